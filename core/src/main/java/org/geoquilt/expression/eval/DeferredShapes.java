package org.geoquilt.expression.eval;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;

/**
 * Late materialisation of shapes: an argument for a function that can work on a {@code
 * DeferredShape}, and so spares reading or fetching all of it. See {@link
 * LazyVector#withShapesDeferred}.
 */
public final class DeferredShapes extends Evaluator {
  private final Evaluator shapes;

  public DeferredShapes(Evaluator shapes) {
    this.shapes = shapes;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    return deferred(shapes.evaluate(batch, rows));
  }

  private static Vector deferred(Vector shapes) {
    if (shapes instanceof DictionaryVector(Vector entries, int[] ids) && isLazy(entries)) {
      return deferred(entries.take(ids));
    }
    return shapes instanceof LazyVector lazy ? lazy.withShapesDeferred() : shapes;
  }

  private static boolean isLazy(Vector shapes) {
    return shapes instanceof DictionaryVector pointers
        ? isLazy(pointers.dictionary())
        : shapes instanceof LazyVector;
  }
}
