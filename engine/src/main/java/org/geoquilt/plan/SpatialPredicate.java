package org.geoquilt.plan;

import org.geoquilt.expression.ir.Expr;

/**
 * A condition on two geometries that can only hold when they are close.
 *
 * @param test the condition itself, on the columns {@link #PROBE}, {@link #SIDE} and, if it has
 *     one, {@link #DISTANCE}
 */
public record SpatialPredicate(Expr.Call test, Reach reach) {
  public static final int PROBE = 0;
  public static final int SIDE = 1;
  public static final int DISTANCE = 2;

  /** How close the two must be. */
  public enum Reach {
    /** They share a point. */
    INTERSECTION,
    /** Their boxes, rounded outwards to floats, do. */
    BOXES,
    /** They are within the distance, on the plane. */
    PLANAR,
    /** They are within the distance, or touch if there is none, on the spheroid. */
    GEODESIC
  }
}
