package org.geoquilt.geometry;

import static org.locationtech.jts.geom.Location.BOUNDARY;
import static org.locationtech.jts.geom.Location.EXTERIOR;
import static org.locationtech.jts.geom.Location.INTERIOR;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Polygon;

/**
 * Predicates and distances in rational arithmetic, sharing neither code nor method with the engine.
 * A shape is the union of its parts. A vertical line stops at each vertex and crossing, and sees
 * what lies on it, just left of it and just right of it.
 */
public final class RationalReferee {
  private static final Fraction ZERO = Fraction.of(0);
  private static final Fraction ONE = Fraction.of(1);

  /** From its lesser end to its greater. A point is an edge too. */
  private record Edge(int shape, int part, boolean ofRing, Coordinate from, Coordinate to) {
    Fraction slope() {
      return difference(to.y, from.y).over(difference(to.x, from.x));
    }

    Fraction heightAt(Fraction x) {
      return Fraction.of(from.y).plus(slope().times(x.minus(Fraction.of(from.x))));
    }
  }

  /** An edge as it leaves the vertical line. */
  private record Ray(Edge edge, Fraction height, Fraction rise) {}

  /** A face beside the line, from one height to another; null where it has no end. */
  private record Face(Fraction low, Fraction high, boolean[] isIn) {
    boolean touches(Fraction y) {
      return (low == null || low.compareTo(y) <= 0) && (high == null || y.compareTo(high) <= 0);
    }
  }

  /** What the line shares with a line or a point of a shape. */
  private record Stretch(int shape, Fraction low, Fraction high) {}

  private final List<List<Edge>> parts = new ArrayList<>();
  private final List<Edge> lineEnds = new ArrayList<>();
  private final IntersectionMatrix matrix = new IntersectionMatrix();

  private RationalReferee(Geometry first, Geometry second) {
    add(0, first);
    add(1, second);
  }

  /** The DE-9IM matrix. */
  public static IntersectionMatrix relate(Geometry first, Geometry second) {
    RationalReferee referee = new RationalReferee(first, second);
    Envelope shared = first.getEnvelopeInternal().intersection(second.getEnvelopeInternal());
    boolean plain = !(first instanceof GeometryCollection || second instanceof GeometryCollection);
    referee.stops(shared, plain).forEach(referee::look);
    referee.matrix.set(EXTERIOR, EXTERIOR, 2);
    return referee.matrix;
  }

  /** A predicate by its name without {@code ST_}, of shapes that are not empty. */
  public static boolean holds(String name, IntersectionMatrix matrix) {
    int first = IntStream.range(0, 3).map(i -> matrix.get(INTERIOR, i)).max().orElseThrow();
    int second = IntStream.range(0, 3).map(i -> matrix.get(i, INTERIOR)).max().orElseThrow();
    return switch (name) {
      case "Intersects" -> matrix.isIntersects();
      case "Contains" -> matrix.isContains();
      case "ContainsProperly" -> matrix.matches("T**FF*FF*");
      case "Within" -> matrix.isWithin();
      case "Covers" -> matrix.isCovers();
      case "CoveredBy" -> matrix.isCoveredBy();
      case "Touches" -> matrix.isTouches(first, second);
      case "Overlaps" -> matrix.isOverlaps(first, second);
      case "Crosses" -> matrix.isCrosses(first, second);
      case "Equals" -> matrix.isEquals(first, second);
      default -> throw new IllegalArgumentException(name);
    };
  }

  /** The double nearest to the distance of shapes that are not empty, and do not intersect. */
  public static double distanceApart(Geometry first, Geometry second) {
    Envelope both = first.getEnvelopeInternal();
    both.expandToInclude(second.getEnvelopeInternal());
    double slack = 1e-9 * both.getDiameter();
    double roughly = Double.POSITIVE_INFINITY;
    record Pair(Edge edge, Coordinate vertex) {}
    List<Pair> nearest = new ArrayList<>();
    List<Coordinate[]> vertices = List.of(second.getCoordinates(), first.getCoordinates());
    for (List<Edge> part : new RationalReferee(first, second).parts) {
      for (Edge edge : part) {
        for (Coordinate vertex : vertices.get(edge.shape)) {
          // Floating point only spares the pairs that are far from being the nearest.
          double rough = Distance.pointToSegment(vertex, edge.from, edge.to);
          if (rough + slack < roughly && slack > 1e-100) {
            nearest.clear();
          }
          if (!(rough > roughly + slack) || slack <= 1e-100) {
            roughly = rough < roughly ? rough : roughly;
            nearest.add(new Pair(edge, vertex));
          }
        }
      }
    }
    return nearest.stream()
        .map(pair -> squaredDistance(pair.edge, pair.vertex))
        .min(Comparator.naturalOrder())
        .orElseThrow()
        .root();
  }

  private static Fraction squaredDistance(Edge edge, Coordinate point) {
    Fraction across = difference(edge.to.x, edge.from.x);
    Fraction up = difference(edge.to.y, edge.from.y);
    Fraction x = difference(point.x, edge.from.x);
    Fraction y = difference(point.y, edge.from.y);
    Fraction ahead = x.times(across).plus(y.times(up));
    Fraction length = across.times(across).plus(up.times(up));
    Fraction share =
        ahead.compareTo(ZERO) <= 0 ? ZERO : ahead.compareTo(length) >= 0 ? ONE : ahead.over(length);
    x = x.minus(share.times(across));
    y = y.minus(share.times(up));
    return x.times(x).plus(y.times(y));
  }

  private static Fraction difference(double one, double other) {
    return Fraction.of(one).minus(Fraction.of(other));
  }

  private void add(int shape, Geometry geometry) {
    if (geometry instanceof GeometryCollection) {
      IntStream.range(0, geometry.getNumGeometries())
          .forEach(member -> add(shape, geometry.getGeometryN(member)));
    } else if (geometry instanceof Polygon polygon && !polygon.isEmpty()) {
      parts.add(new ArrayList<>());
      addPath(shape, true, polygon.getExteriorRing().getCoordinates());
      IntStream.range(0, polygon.getNumInteriorRing())
          .forEach(hole -> addPath(shape, true, polygon.getInteriorRingN(hole).getCoordinates()));
    } else if (!geometry.isEmpty()) {
      Coordinate[] path = geometry.getCoordinates();
      parts.add(new ArrayList<>());
      addPath(shape, false, path);
      if (geometry instanceof LineString) {
        for (Coordinate end : List.of(path[0], path[path.length - 1])) {
          lineEnds.add(new Edge(shape, 0, false, end, end));
        }
      }
    }
  }

  private void addPath(int shape, boolean ofRing, Coordinate[] path) {
    for (int end = Math.min(1, path.length - 1); end < path.length; end++) {
      Coordinate one = path[Math.max(0, end - 1)];
      boolean ascends = one.compareTo(path[end]) < 0;
      parts
          .getLast()
          .add(
              new Edge(
                  shape,
                  parts.size(),
                  ofRing,
                  ascends ? one : path[end],
                  ascends ? path[end] : one));
    }
  }

  /** Away from the other shape, a part that is alone shows all that it has at its extremes. */
  private Set<Fraction> stops(Envelope shared, boolean plain) {
    TreeSet<Fraction> stops = new TreeSet<>();
    lineEnds.forEach(end -> stops.add(Fraction.of(end.from.x)));
    for (int part = 0; part < parts.size(); part++) {
      TreeSet<Double> all = new TreeSet<>();
      for (Edge edge : parts.get(part)) {
        all.addAll(List.of(edge.from.x, edge.to.x));
        for (List<Edge> others : parts.subList(0, part)) {
          others.forEach(other -> addCrossing(edge, other, stops));
        }
      }
      all.stream()
          .filter(
              x ->
                  (!plain && all.size() < 100)
                      || x.equals(all.first())
                      || x.equals(all.last())
                      || (shared.getMinX() <= x && x <= shared.getMaxX()))
          .forEach(x -> stops.add(Fraction.of(x)));
    }
    return stops;
  }

  private static void addCrossing(Edge one, Edge other, Set<Fraction> stops) {
    if (one.from.x == one.to.x
        || other.from.x == other.to.x
        || !Envelope.intersects(one.from, one.to, other.from, other.to)) {
      return;
    }
    Fraction closing = one.slope().minus(other.slope());
    if (closing.compareTo(ZERO) != 0) {
      Fraction x = other.heightAt(ZERO).minus(one.heightAt(ZERO)).over(closing);
      Fraction from = Fraction.of(Math.max(one.from.x, other.from.x));
      if (x.isBetween(from, Fraction.of(Math.min(one.to.x, other.to.x)))) {
        stops.add(x);
      }
    }
  }

  private void look(Fraction x) {
    double near = Math.copySign(x.times(x).root(), x.top().signum());
    List<Ray> left = new ArrayList<>();
    List<Ray> right = new ArrayList<>();
    List<Stretch> lines = new ArrayList<>();
    TreeSet<Fraction> heights = new TreeSet<>();
    for (List<Edge> part : parts) {
      for (Edge edge : part) {
        if (edge.from.x > near
            || edge.to.x < near
            || !x.isBetween(Fraction.of(edge.from.x), Fraction.of(edge.to.x))) {
          continue;
        }
        boolean upright = edge.from.x == edge.to.x;
        Fraction low = upright ? Fraction.of(edge.from.y) : edge.heightAt(x);
        Fraction high = upright ? Fraction.of(edge.to.y) : low;
        heights.addAll(List.of(low, high));
        if (!edge.ofRing) {
          lines.add(new Stretch(edge.shape, low, high));
        }
        if (x.compareTo(Fraction.of(edge.from.x)) > 0) {
          left.add(new Ray(edge, low, ZERO.minus(edge.slope())));
        }
        if (x.compareTo(Fraction.of(edge.to.x)) < 0) {
          right.add(new Ray(edge, low, edge.slope()));
        }
      }
    }
    List<Face> faces = facesBetween(left);
    faces.addAll(facesBetween(right));
    for (Fraction y : heights) {
      matrix.setAtLeast(locate(0, x, y, faces, lines), locate(1, x, y, faces, lines), 0);
      Fraction next = heights.higher(y);
      if (next != null) {
        Fraction middle = y.plus(next).times(Fraction.of(0.5));
        matrix.setAtLeast(
            locate(0, x, middle, faces, lines), locate(1, x, middle, faces, lines), 1);
      }
    }
  }

  /** From the bottom up, noting each face and each edge on the way. */
  private List<Face> facesBetween(List<Ray> rays) {
    Comparator<Ray> upwards = Comparator.comparing(Ray::height).thenComparing(Ray::rise);
    rays.sort(upwards);
    List<Face> faces = new ArrayList<>();
    BitSet[] polygons = {new BitSet(), new BitSet()};
    boolean[] below = new boolean[2];
    Fraction low = null;
    for (int next = 0; next < rays.size(); ) {
      Ray first = rays.get(next);
      boolean[] onLine = new boolean[2];
      for (; next < rays.size() && upwards.compare(first, rays.get(next)) == 0; next++) {
        Edge edge = rays.get(next).edge;
        onLine[edge.shape] |= !edge.ofRing;
        polygons[edge.shape].set(edge.part, polygons[edge.shape].get(edge.part) ^ edge.ofRing);
      }
      boolean[] above = {!polygons[0].isEmpty(), !polygons[1].isEmpty()};
      matrix.setAtLeast(
          location(below[0] && above[0], below[0] || above[0], onLine[0]),
          location(below[1] && above[1], below[1] || above[1], onLine[1]),
          1);
      matrix.setAtLeast(above[0] ? INTERIOR : EXTERIOR, above[1] ? INTERIOR : EXTERIOR, 2);
      faces.add(new Face(low, first.height, below));
      low = first.height;
      below = above;
    }
    faces.add(new Face(low, null, below));
    return faces;
  }

  private int locate(int shape, Fraction x, Fraction y, List<Face> faces, List<Stretch> lines) {
    List<Boolean> around =
        faces.stream().filter(face -> face.touches(y)).map(face -> face.isIn[shape]).toList();
    long ends =
        lineEnds.stream()
            .filter(end -> end.shape == shape && x.compareTo(Fraction.of(end.from.x)) == 0)
            .filter(end -> y.compareTo(Fraction.of(end.from.y)) == 0)
            .count();
    return location(
        !around.contains(false),
        around.contains(true) || ends % 2 == 1,
        lines.stream().anyMatch(line -> line.shape == shape && y.isBetween(line.low, line.high)));
  }

  private static int location(boolean surrounded, boolean bounding, boolean onLine) {
    return surrounded ? INTERIOR : bounding ? BOUNDARY : onLine ? INTERIOR : EXTERIOR;
  }
}
