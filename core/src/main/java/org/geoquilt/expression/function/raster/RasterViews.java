package org.geoquilt.expression.function.raster;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBytes;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;

/**
 * Gives a function each raster of its first argument as a {@link Raster}, so that no stored tile is
 * copied. These are no SQL values, and never leave the call.
 */
final class RasterViews extends Evaluator {
  private final Evaluator rasters;
  private final boolean takesClips;

  private RasterViews(Evaluator rasters, boolean takesClips) {
    this.rasters = rasters;
    this.takesClips = takesClips;
  }

  /** Replaces the first evaluator. If the function takes clips, it may get a {@link Clip} too. */
  static List<Evaluator> first(List<Evaluator> arguments, boolean takesClips) {
    List<Evaluator> all = new ArrayList<>(arguments);
    all.set(0, new RasterViews(arguments.getFirst(), takesClips));
    return all;
  }

  /** Returns a view as a raster, which builds a clip. */
  static Raster built(Object view) {
    return view instanceof Clip clip ? Raster.of(clip.toBytes()) : (Raster) view;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rows that share their bytes share a view.
  public Vector evaluate(Batch batch, int[] rows) {
    Vector values = rasters.evaluate(batch, rows);
    while (values instanceof DictionaryVector(Vector entries, int[] ids)
        && !(entries instanceof ObjectVector)
        && !(entries instanceof LazyVector lazy && lazy.isLoaded())) {
      values = entries.take(ids);
    }
    if (takesClips && values instanceof ClippedRasters clips) {
      return new ObjectVector(clips.views);
    }
    Raster[] stored = values instanceof LazyVector lazy ? lazy.rasters() : null;
    if (stored != null) {
      return new ObjectVector(stored);
    }
    Object[] views = new Object[values.size()];
    Object last = null;
    for (int row = 0; row < views.length; row++) {
      Object bytes = values.get(row);
      if (bytes != null) {
        views[row] = bytes == last ? views[row - 1] : new Raster(RasterBytes.of((byte[]) bytes));
      }
      last = bytes;
    }
    return new ObjectVector(views);
  }
}
