package org.geoquilt.geometry;

import org.geoquilt.geometry.EdgeDistance.Verdict;

/**
 * An {@link IndexedShape} on the plane, which searches the shape's {@link EdgeTree}.
 *
 * @param giant null for a whole shape
 */
record PlanarShape(PreparedShape shape, PartialGiant giant) implements IndexedShape {
  @Override
  public double gapToEdges(double x, double y, double limit) {
    return shape.edgeTree().gap(x, y, 1, 0, limit);
  }

  @Override
  public Side sideOf(double x, double y) {
    return shape.holds(x, y) ? Side.INSIDE : Side.OUTSIDE;
  }

  @Override
  public boolean isKnownIn(Box box) {
    return giant == null || giant.isKnownIn(box);
  }

  @Override
  public double distance(double x, double y, Metric metric) {
    return shape.holds(x, y) ? 0 : shape.edgeTree().distance(x, y);
  }

  @Override
  public double distance(IndexedShape other, Metric metric) {
    PreparedShape theirs = ((PlanarShape) other).shape;
    if (!Metric.PLANE.suits(boundsWith(theirs))) {
      return Double.NaN;
    }
    return shape.meets(theirs) ? 0 : shape.edgeTree().distanceApart(theirs.edgeTree());
  }

  @Override
  public Verdict compare(double x, double y, Metric metric, double distance) {
    return Verdict.TOO_CLOSE_TO_CALL;
  }

  @Override
  public Verdict compare(IndexedShape other, Metric metric, double distance) {
    PreparedShape theirs = ((PlanarShape) other).shape;
    LocalPlane plane = LocalPlane.of(Metric.PLANE, distance, boundsWith(theirs), 0);
    return plane == null ? Verdict.TOO_CLOSE_TO_CALL : plane.compare(shape, theirs);
  }

  private Box boundsWith(PreparedShape other) {
    return shape.edgeTree().bounds.union(other.edgeTree().bounds);
  }

  @Override
  public long heapBytes() {
    return shape.heapBytes();
  }
}
