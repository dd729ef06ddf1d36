package org.geoquilt.geometry;

import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/** A closed rectangle, possibly unbounded. It is empty when a minimum exceeds its maximum. */
public record Box(double minX, double minY, double maxX, double maxY) {
  private static final double FAR = Double.POSITIVE_INFINITY;

  public static final Box EMPTY = new Box(FAR, FAR, -FAR, -FAR);
  public static final Box EVERYWHERE = new Box(-FAR, -FAR, FAR, FAR);

  public static Box of(Geometry geometry) {
    Envelope envelope = geometry.getEnvelopeInternal();
    return envelope.isNull()
        ? EMPTY
        : new Box(envelope.getMinX(), envelope.getMinY(), envelope.getMaxX(), envelope.getMaxY());
  }

  /** Returns the box of the vertices from one offset to another, in an array of x, y, x, y. */
  static Box ofVertices(double[] xy, int first, int last) {
    double minX = xy[first];
    double minY = xy[first + 1];
    double maxX = minX;
    double maxY = minY;
    for (int at = first + 2; at <= last; at += 2) {
      minX = Math.min(minX, xy[at]);
      maxX = Math.max(maxX, xy[at]);
      minY = Math.min(minY, xy[at + 1]);
      maxY = Math.max(maxY, xy[at + 1]);
    }
    return new Box(minX, minY, maxX, maxY);
  }

  public boolean isEmpty() {
    return minX > maxX || minY > maxY;
  }

  /** Such a box meets none, and spoils every box that it is united with. */
  public boolean hasNaN() {
    return Double.isNaN(minX) || Double.isNaN(minY) || Double.isNaN(maxX) || Double.isNaN(maxY);
  }

  public boolean intersects(Box other) {
    return minX <= other.maxX && other.minX <= maxX && minY <= other.maxY && other.minY <= maxY;
  }

  public boolean contains(double x, double y) {
    return minX <= x && x <= maxX && minY <= y && y <= maxY;
  }

  public boolean contains(Box other) {
    return minX <= other.minX && other.maxX <= maxX && minY <= other.minY && other.maxY <= maxY;
  }

  /** How far a value lies outside a range that is not empty. */
  static double outside(double value, double least, double greatest) {
    return value < least ? least - value : value > greatest ? value - greatest : 0;
  }

  /** Zero if empty. */
  public double area() {
    return isEmpty() ? 0 : (maxX - minX) * (maxY - minY);
  }

  /** Width plus height; zero if empty. */
  public double margin() {
    return isEmpty() ? 0 : maxX - minX + (maxY - minY);
  }

  /** The greatest absolute value of any ordinate in a box that is not empty. */
  public double magnitude() {
    return Math.max(Math.max(-minX, maxX), Math.max(-minY, maxY));
  }

  public Box union(Box other) {
    return new Box(
        Math.min(minX, other.minX),
        Math.min(minY, other.minY),
        Math.max(maxX, other.maxX),
        Math.max(maxY, other.maxY));
  }

  public Box intersection(Box other) {
    Box shared =
        new Box(
            Math.max(minX, other.minX),
            Math.max(minY, other.minY),
            Math.min(maxX, other.maxX),
            Math.min(maxY, other.maxY));
    return shared.isEmpty() ? EMPTY : shared;
  }

  /** Rounded outwards to floats, as PostGIS's box operators see it. */
  public Box inSinglePrecision() {
    return new Box(floatBelow(minX), floatBelow(minY), -floatBelow(-maxX), -floatBelow(-maxY));
  }

  /**
   * Returns the places that meet this box once both are {@link #inSinglePrecision}. So it meets
   * just the boxes that {@code &&} accepts. It is null for a box that floats do not bound.
   */
  public Box reachInSinglePrecision() {
    if (isEmpty() || !(magnitude() < Float.MAX_VALUE / 2)) {
      return null;
    }
    return new Box(
        leastReached(minX), leastReached(minY), -leastReached(-maxX), -leastReached(-maxY));
  }

  private static double leastReached(double least) {
    return Math.nextUp((double) Math.nextDown((float) floatBelow(least)));
  }

  private static double floatBelow(double value) {
    float nearest = (float) value;
    return nearest <= value ? nearest : Math.nextDown(nearest);
  }

  /** Grown by at least these amounts on each side, whatever the rounding. It has no NaN. */
  public Box widen(double byX, double byY) {
    if (isEmpty()) {
      return EMPTY;
    }
    Box wide =
        new Box(
            Math.nextDown(minX - byX),
            Math.nextDown(minY - byY),
            Math.nextUp(maxX + byX),
            Math.nextUp(maxY + byY));
    return wide.hasNaN() ? EVERYWHERE : wide;
  }
}
