package org.geoquilt.geometry;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/** The box in space around a geography on the unit sphere: what PostGIS's {@code &&} compares. */
public final class GeocentricBox {
  private static final List<UnitVector> AXES =
      List.of(new UnitVector(1, 0, 0), new UnitVector(0, 1, 0), new UnitVector(0, 0, 1));

  /** More than rounding both sides of a box outwards adds. */
  private static final double FLOAT_SLACK = 0x1p-21;

  private final double[] lows = {2, 2, 2};
  private final double[] highs = {-2, -2, -2};

  public GeocentricBox(Geometry geometry) {
    for (Geometry part : Geodesy.simpleParts(geometry)) {
      ArcTree arcs = new ArcTree(Geodesy.paths(part));
      for (int axis = 0; axis < AXES.size(); axis++) {
        include(arcs, axis);
      }
      if (part instanceof Polygon) {
        includeEnclosedAxes(Geodesy.prepare(part));
      }
    }
  }

  /** In single precision, rounded outwards. */
  public boolean intersects(GeocentricBox other) {
    return IntStream.range(0, AXES.size())
        .allMatch(axis -> extent(axis).intersects(other.extent(axis)));
  }

  /**
   * Metres such that two shapes whose boxes intersect are no farther apart than theirs added up.
   * Seen from the centre of the earth, no place in the box is farther from the shape than this.
   */
  public double reach() {
    double squared = 0;
    for (int axis = 0; axis < AXES.size(); axis++) {
      squared += Math.pow(highs[axis] - lows[axis] + FLOAT_SLACK, 2);
    }
    return Geodesy.GREATEST_RADIUS * (squared < 1 ? Math.asin(Math.sqrt(squared)) : Math.PI);
  }

  /**
   * Roughly where the box lies, as PostGIS estimates that from its corners: a box in degrees, which
   * may reach past the antimeridian or a pole.
   */
  public Box roughExtent() {
    List<UnitVector> corners =
        IntStream.range(0, 8)
            .mapToObj(i -> new UnitVector(side(0, i & 1), side(1, i & 2), side(2, i & 4)).unit())
            .toList();
    UnitVector centre = corners.stream().reduce((sum, next) -> sum.plus(1, next)).orElseThrow();
    DoubleSummaryStatistics latitudes =
        corners.stream().mapToDouble(UnitVector::latitude).summaryStatistics();
    double width = 0;
    for (UnitVector one : corners) {
      for (UnitVector other : corners) {
        width =
            Math.max(width, Math.abs(Math.IEEEremainder(one.longitude() - other.longitude(), 360)));
      }
    }
    return new Box(centre.longitude(), centre.latitude(), centre.longitude(), centre.latitude())
        .widen(width / 2, (latitudes.getMax() - latitudes.getMin()) / 2);
  }

  /** The longitude and latitude of the middle of the box, once that is in single precision. */
  public Coordinate centre() {
    double[] middle = new double[AXES.size()];
    Arrays.setAll(middle, axis -> (extent(axis).minX() + extent(axis).maxX()) / 2);
    UnitVector centre = new UnitVector(middle[0], middle[1], middle[2]);
    return new Coordinate(centre.longitude(), centre.latitude());
  }

  private double side(int axis, int upper) {
    return (upper == 0 ? lows : highs)[axis];
  }

  private Box extent(int axis) {
    return new Box(lows[axis], 0, highs[axis], 0).inSinglePrecision();
  }

  private void include(ArcTree arcs, int axis) {
    UnitVector up = AXES.get(axis);
    for (int arc = 0; arc < arcs.size(); arc++) {
      highs[axis] = Math.max(highs[axis], up.nearestOnArc(arcs.start(arc), arcs.end(arc)).dot(up));
      lows[axis] =
          Math.min(lows[axis], up.times(-1).nearestOnArc(arcs.start(arc), arcs.end(arc)).dot(up));
    }
  }

  private void includeEnclosedAxes(GeodesicShape polygon) {
    for (int axis = 0; axis < AXES.size(); axis++) {
      highs[axis] = polygon.contains(AXES.get(axis)) ? 1 : highs[axis];
      lows[axis] = polygon.contains(AXES.get(axis).times(-1)) ? -1 : lows[axis];
    }
  }
}
