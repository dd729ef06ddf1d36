package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiLineString;
import org.locationtech.jts.geom.Point;

/**
 * Linear referencing: places on a line, named by the share of its planar length that lies before
 * them. A place between two vertices has their Z and M in proportion.
 */
public final class LinearReferencing {
  private static final long POINT_BYTES = 150;

  private final LineString line;
  private final Coordinate[] path;

  /** The length up to each vertex. */
  private final double[] reached;

  public LinearReferencing(Geometry shape) {
    line = ShapeChecks.line(shape);
    path = line.getCoordinates();
    reached = new double[path.length];
    for (int i = 1; i < path.length; i++) {
      reached[i] = reached[i - 1] + path[i - 1].distance(path[i]);
    }
  }

  private double length() {
    return reached[path.length - 1];
  }

  /** So many points, a step apart. */
  public Geometry points(double step, long count) {
    if (line.isEmpty()) {
      return line.getFactory().createPoint();
    }
    HeapGuard.require(Math.min(count, Integer.MAX_VALUE) * POINT_BYTES);
    return line.getFactory()
        .buildGeometry(
            LongStream.rangeClosed(1, count)
                .mapToObj(
                    i ->
                        ShapeBuilders.pointAt(
                            i * step == 0 ? path[0] : leaving(i * step * length()), line))
                .toList());
  }

  /** The last place at a distance: there are several where a vertex repeats. */
  private Coordinate leaving(double distance) {
    int next = firstVertex(at -> at > distance);
    return next == path.length ? path[next - 1] : onEdgeTo(next, distance);
  }

  /** The first place at a distance. */
  private Coordinate arriving(double distance) {
    int next = Math.min(firstVertex(at -> at >= distance), path.length - 1);
    return reached[next] <= distance ? path[next] : onEdgeTo(next, distance);
  }

  private Coordinate onEdgeTo(int end, double distance) {
    return Vertices.between(
        path[end - 1],
        path[end],
        (distance - reached[end - 1]) / (reached[end] - reached[end - 1]));
  }

  /** The first vertex whose distance passes a test, by binary search; past the end if none does. */
  private int firstVertex(DoublePredicate isFarEnough) {
    int low = 0;
    int high = path.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isFarEnough.test(reached[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The parts of a multi-line are measured one after another. */
  public static Geometry substring(Geometry shape, double from, double to) {
    if (from > to) {
      throw Arguments.invalid("2nd arg must be smaller than 3rd arg");
    }
    if (!(shape instanceof MultiLineString)) {
      LinearReferencing whole = new LinearReferencing(shape);
      return shape.isEmpty() ? null : whole.stretch(from * whole.length(), to * whole.length());
    }
    List<Geometry> stretches = new ArrayList<>();
    double start = from * shape.getLength();
    double end = to * shape.getLength();
    for (Geometry part : Geodesy.simpleParts(shape)) {
      double length = part.getLength();
      if (start <= length && end >= 0) {
        stretches.add(
            new LinearReferencing(part).stretch(Math.max(start, 0), Math.min(end, length)));
      }
      start -= length;
      end -= length;
    }
    boolean lines = stretches.stream().allMatch(LineString.class::isInstance);
    return shape.isEmpty()
        ? null
        : (lines ? GeometryType.MULTILINESTRING : GeometryType.GEOMETRYCOLLECTION)
            .collect(shape.getFactory(), stretches);
  }

  /** From one distance to another: a line, or a point if that has no length. */
  private Geometry stretch(double from, double to) {
    List<Coordinate> kept = new ArrayList<>(List.of(leaving(from)));
    IntStream.range(0, path.length)
        .filter(i -> reached[i] > from && reached[i] < to)
        .forEach(i -> kept.add(path[i]));
    kept.add(arriving(to));
    return from == to
        ? ShapeBuilders.pointAt(kept.getFirst(), line)
        : ShapeBuilders.lineLike(line, Thinning.withoutRepeats(kept, 2));
  }

  /** The fraction at which the line comes nearest to a point, the first if there are several. */
  public Double locate(Point point) {
    if (point.isEmpty() || line.isEmpty()) {
      return null;
    }
    int end = nearestEdge(point.getCoordinate());
    double into = edgeTo(end).closestPoint(point.getCoordinate()).distance(path[end - 1]);
    if (length() == 0) {
      // PostGIS gives 1 only if the nearest edge is the last.
      return end == path.length - 1 ? 1.0 : 0.0;
    }
    return (reached[end - 1] + into) / length();
  }

  private int nearestEdge(Coordinate place) {
    return IntStream.range(1, path.length)
        .boxed()
        .min(Comparator.comparingDouble(end -> edgeTo(end).distance(place)))
        .orElseThrow();
  }

  private LineSegment edgeTo(int end) {
    return new LineSegment(path[end - 1], path[end]);
  }

  /** The line in two, if the place lies exactly on it and is not one of its ends. */
  public static List<Geometry> split(Geometry shape, Coordinate place) {
    LinearReferencing whole = new LinearReferencing(shape);
    List<Coordinate> path = List.of(whole.path);
    for (int end = 1; end < path.size(); end++) {
      if (PointLocation.isOnSegment(place, path.get(end - 1), path.get(end))) {
        Coordinate cut =
            Vertices.between(
                path.get(end - 1), path.get(end), whole.edgeTo(end).segmentFraction(place));
        cut.setX(place.x);
        cut.setY(place.y);
        List<Coordinate> before = new ArrayList<>(path.subList(0, end));
        List<Coordinate> after = new ArrayList<>(path.subList(end, path.size()));
        if (!before.getLast().equals2D(cut)) {
          before.add(cut);
        }
        if (!after.getFirst().equals2D(cut)) {
          after.addFirst(cut);
        }
        return Stream.of(before, after).anyMatch(piece -> piece.stream().allMatch(cut::equals2D))
            ? List.of(shape)
            : List.of(ShapeBuilders.lineLike(shape, before), ShapeBuilders.lineLike(shape, after));
      }
    }
    return List.of(shape);
  }
}
