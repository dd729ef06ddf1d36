package org.geoquilt.data.vector;

import java.util.OptionalInt;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.geometry.Box;

/**
 * Late materialisation: stored values that are not read until somebody looks at them. Taking rows
 * reads nothing, so only the rows that survive every filter and join are ever decoded. For one
 * thread at a time, and valid only while the task that made it runs.
 */
public abstract non-sealed class LazyVector implements Vector {
  private Vector read;
  private Vector loaded;

  /** Reads the values, as a {@link DecimalVector} or any vector that is not lazy. */
  protected abstract Vector load();

  /** Whether these are numbers, which are quick to read. */
  public boolean hasNumbers() {
    return false;
  }

  /** Whether the values are stored as ids in a dictionary, and so are read as one. */
  public boolean hasDictionary() {
    return false;
  }

  /** Whether these are points that are held as coordinates. */
  public boolean isPoints() {
    return false;
  }

  /** The x (0) or y (1) of such points; null if some row is not at one. */
  public DoubleVector ordinates(int axis) {
    return null;
  }

  /** Such points, without an object for each; null if they are not all plain, and of one SRID. */
  public PointColumn asPoints() {
    return null;
  }

  /** The SRID of these shapes, if it is known unread that they all have that one, and a place. */
  public OptionalInt srid() {
    return OptionalInt.empty();
  }

  /** The values, but with a {@code DeferredShape} in place of any that is dear to read. */
  public Vector withShapesDeferred() {
    return this;
  }

  /** The boxes of these shapes, with null for NULL, if they are known unread; otherwise null. */
  public Box[] boxes() {
    return null;
  }

  /** These shapes, if they are a segment's lines or polygons; otherwise null. */
  public StoredShapes asStoredShapes() {
    return null;
  }

  /** Views of these rasters where they are stored, with null for NULL; otherwise null. */
  public Raster[] rasters() {
    return null;
  }

  public final boolean isLoaded() {
    return loaded != null;
  }

  /** The values, read at most once. They may be a dictionary, unlike {@link #flat}. */
  public final Vector loaded() {
    if (loaded == null) {
      loaded = read() instanceof DecimalVector numbers ? numbers.loaded() : read();
    }
    return loaded;
  }

  /** The same, but numerics may be left as a {@link DecimalVector}, and shapes unread. */
  public Vector unboxed() {
    return read();
  }

  private Vector read() {
    if (read == null) {
      read = load();
    }
    return read;
  }

  @Override
  public final boolean isNull(int row) {
    return loaded().isNull(row);
  }

  @Override
  public final Object get(int row) {
    return loaded().get(row);
  }

  @Override
  public final Vector flat() {
    return loaded().flat();
  }
}
