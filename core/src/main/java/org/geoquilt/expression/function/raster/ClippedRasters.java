package org.geoquilt.expression.function.raster;

import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.runtime.HeapGuard;

/** The results of {@code ST_Clip}, which are built only if somebody wants their bytes. */
final class ClippedRasters extends LazyVector {
  /** Each is a {@link Clip}, a {@link Raster} or null. */
  final Object[] views;

  ClippedRasters(Object[] views) {
    this.views = views;
  }

  @Override
  public int size() {
    return views.length;
  }

  @Override
  public Vector take(int[] rows) {
    return isLoaded()
        ? loaded().take(rows)
        : new ClippedRasters(((ObjectVector) new ObjectVector(views).take(rows).flat()).values());
  }

  @Override
  protected Vector load() {
    Object[] values = new Object[views.length];
    HeapGuard guard = new HeapGuard();
    for (int row = 0; row < values.length; row++) {
      if (views[row] != null) {
        byte[] bytes = RasterViews.built(views[row]).bytes.whole();
        guard.took(bytes.length);
        values[row] = bytes;
      }
    }
    return new ObjectVector(values);
  }
}
