package org.geoquilt.geometry;

/**
 * How a row's geometry is spread over keys. It is decided once, when the row is loaded, and does
 * not depend on the tiling, so splitting a tile rewrites nothing.
 */
public enum SpatialForm {
  /** NULL or empty. The row is present only at its home, {@link Grid#placelessKey}. */
  PLACELESS(0),

  /** One point. The row is present only at its home: the point's key, in the row's slice. */
  POINT(1),

  /** Present, whole, at every key that its box touches. Its home is the centre of its box. */
  ORDINARY(2),

  /**
   * Present in the cells of its {@link Fragment}s. Only its home, which is its first vertex, also
   * holds the whole geometry.
   */
  GIANT(3);

  private final int code;

  SpatialForm(int code) {
    this.code = code;
  }

  /** What segments store, so it never changes. Forms without an extent have the lowest. */
  public int code() {
    return code;
  }
}
