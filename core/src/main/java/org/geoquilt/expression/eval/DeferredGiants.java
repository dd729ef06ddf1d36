package org.geoquilt.expression.eval;

import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.Vector;

/**
 * Late materialisation of giants: an argument for a function that can work on a {@code GiantShape},
 * and so spares fetching all of it. See {@link LazyVector#withGiantsDeferred}.
 */
public final class DeferredGiants extends Evaluator {
  private final Evaluator shapes;

  public DeferredGiants(Evaluator shapes) {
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
    return shapes instanceof LazyVector lazy ? lazy.withGiantsDeferred() : shapes;
  }

  private static boolean isLazy(Vector shapes) {
    return shapes instanceof DictionaryVector pointers
        ? isLazy(pointers.dictionary())
        : shapes instanceof LazyVector;
  }
}
