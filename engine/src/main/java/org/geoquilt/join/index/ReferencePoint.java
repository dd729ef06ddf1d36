package org.geoquilt.join.index;

import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;

/**
 * Duplicate avoidance by reference point: a pair of ordinary shapes belongs to the lower left
 * corner of the intersection of their boxes, where both are present.
 */
public final class ReferencePoint {
  private ReferencePoint() {}

  /** Returns the key of the reference point of two boxes that meet. */
  public static long keyOf(Box one, Box other) {
    return Grid.key(Math.max(one.minX(), other.minX()), Math.max(one.minY(), other.minY()));
  }
}
