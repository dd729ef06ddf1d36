package org.geoquilt.geometry;

import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.locationtech.jts.geom.Coordinate;

/**
 * An {@link IndexedShape} on the globe.
 *
 * @param arcs of the whole shape, or of the giant's known edges
 * @param giant null for a whole shape
 */
record GlobeShape(GeodesicShape arcs, PartialGiant giant) implements IndexedShape {
  /** Places with a smaller gap coincide, whatever side they are on. */
  private static final double TOUCHING = 1e-12;

  @Override
  public double gapToEdges(double x, double y, double limit) {
    return arcs.gapToEdges(UnitVector.of(x, y), limit);
  }

  @Override
  public Side sideOf(double x, double y) {
    if (giant != null) {
      return giant.sideOnGlobe(x, y);
    }
    return arcs.isArea() && arcs.contains(UnitVector.of(x, y)) ? Side.INSIDE : Side.OUTSIDE;
  }

  @Override
  public boolean isKnownIn(Box box) {
    return giant == null || giant.isKnownIn(box);
  }

  @Override
  public double distance(double x, double y, Metric metric) {
    return switch (sideOf(x, y)) {
      case INSIDE -> 0;
      case OUTSIDE -> arcs.metresToEdges(UnitVector.of(x, y), metric.earth);
      case UNKNOWN -> gapToEdges(x, y, 1) < TOUCHING ? 0 : Double.NaN;
    };
  }

  @Override
  public double distance(IndexedShape other, Metric metric) {
    GeodesicShape theirs = ((GlobeShape) other).arcs;
    Side side = sideOfParts(theirs);
    double metres = side == Side.INSIDE ? 0 : arcs.distance(theirs, metric.earth);
    return side == Side.UNKNOWN && metres > 0 ? Double.NaN : metres;
  }

  @Override
  public Verdict compare(IndexedShape other, Metric metric, double distance) {
    GeodesicShape theirs = ((GlobeShape) other).arcs;
    double error = metric.error(metric.greatestGap(distance), Box.EMPTY);
    double near = metric.leastGap(distance) - error;
    double far = metric.greatestGap(distance) + error;
    Side side = sideOfParts(theirs);
    double gap = side == Side.INSIDE ? 0 : arcs.gap(theirs, near - error, far + error);
    if (gap < near) {
      return Verdict.NEARER;
    }
    return gap > far && side == Side.OUTSIDE ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }

  /**
   * Whether a giant holds a part of the other. The arcs of a whole shape see to that themselves.
   */
  private Side sideOfParts(GeodesicShape other) {
    Side all = Side.OUTSIDE;
    for (int part = 0; giant != null && part < other.firstVertices.size(); part++) {
      Coordinate vertex = other.firstVertices.get(part);
      Side side = giant.sideOnGlobe(vertex.x, vertex.y);
      if (side == Side.INSIDE) {
        return side;
      }
      all = side == Side.UNKNOWN ? side : all;
    }
    return all;
  }

  @Override
  public long heapBytes() {
    return arcs.heapBytes();
  }
}
