package org.geoquilt.geometry;

/**
 * A space-filling curve: maps every finite coordinate to a <em>key</em>: its position along a
 * Hilbert curve.
 *
 * <p>Each axis is cut into 2^27 half-open steps whose edges are exact doubles. Half of the steps
 * divide [-256, 256) evenly, about 0.8 m each in degrees. The others grow with the exponent, like
 * floating-point numbers, so projected coordinates spread over tiles with no configuration. The
 * outermost steps are unbounded.
 *
 * <p>The last eight bits of a key are not spatial. They are the row's <em>slice</em>, taken from
 * its id, so that rows on one coordinate can still be divided between tiles.
 *
 * <p>Law: {@code edge(step(v)) <= v < edge(step(v) + 1)}.
 */
public final class Grid {
  /** Quadtree levels that divide space. */
  public static final int SPATIAL_LEVELS = 27;

  /** All quadtree levels: the spatial ones, then those that divide rows. */
  public static final int LEVELS = 31;

  /** One more than the greatest key. */
  public static final long KEY_LIMIT = 1L << (2 * LEVELS);

  static final int SLICE_BITS = 2 * (LEVELS - SPATIAL_LEVELS);

  private static final int STEPS = 1 << SPATIAL_LEVELS;
  private static final int OUTER_STEPS = STEPS / 4;
  private static final double INNER_LIMIT = 256;
  private static final double INNER_STEPS_PER_UNIT = OUTER_STEPS / INNER_LIMIT;
  private static final long INNER_LIMIT_BITS = Double.doubleToRawLongBits(INNER_LIMIT);

  /** An outer step keeps the first 20 of a double's 52 mantissa bits. */
  private static final int DROPPED_BITS = 32;

  private Grid() {}

  /** The first key of the smallest cell that holds the point. */
  public static long key(double x, double y) {
    return HilbertCurve.position(step(x), step(y)) << SLICE_BITS;
  }

  /** The key by which computed shapes are put in curve order. */
  public static long keyOfCentre(Box box) {
    return key(box.minX() / 2 + box.maxX() / 2, box.minY() / 2 + box.maxY() / 2);
  }

  /** The key of a row at the point. */
  public static long key(double x, double y, long rowId) {
    return key(x, y) | slice(rowId);
  }

  /** The key of a row with no place: NULL or empty geometry, or a table that has none. */
  public static long placelessKey(long rowId) {
    return slice(rowId);
  }

  /** False of every key that is greater than all that {@link #placelessKey} gives. */
  public static boolean mayBePlaceless(long key) {
    return key < 1 << SLICE_BITS;
  }

  private static long slice(long rowId) {
    return (rowId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLICE_BITS);
  }

  /** The step that holds the ordinate. Infinities fall in the outermost steps. */
  static int step(double ordinate) {
    if (ordinate >= -INNER_LIMIT && ordinate < INNER_LIMIT) {
      return STEPS / 2 + (int) Math.floor(ordinate * INNER_STEPS_PER_UNIT);
    }
    long beyond = Double.doubleToRawLongBits(Math.abs(ordinate)) - INNER_LIMIT_BITS;
    return ordinate > 0
        ? STEPS - OUTER_STEPS + (int) Math.min(beyond >>> DROPPED_BITS, OUTER_STEPS - 1)
        : OUTER_STEPS - (int) Math.min(Math.ceilDiv(beyond, 1L << DROPPED_BITS), OUTER_STEPS);
  }

  /** The least ordinate of a step. */
  static double edge(int step) {
    if (step == 0) {
      return Double.NEGATIVE_INFINITY;
    } else if (step == STEPS) {
      return Double.POSITIVE_INFINITY;
    } else if (step < OUTER_STEPS) {
      return -outerEdge(OUTER_STEPS - step);
    } else if (step > STEPS - OUTER_STEPS) {
      return outerEdge(step - (STEPS - OUTER_STEPS));
    }
    return (step - STEPS / 2) / INNER_STEPS_PER_UNIT;
  }

  private static double outerEdge(long stepsBeyond) {
    return Double.longBitsToDouble(INNER_LIMIT_BITS + (stepsBeyond << DROPPED_BITS));
  }
}
