package org.geoquilt.differential;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import org.geoquilt.geometry.Arrangement;
import org.geoquilt.geometry.IndexedEdges;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.GeometryEditor;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/** What the spatial predicates mean, on whole geometries. Each pair is worked out only once. */
final class Predicates {
  static final List<String> TOPOLOGICAL =
      List.of(
          "Intersects",
          "Contains",
          "ContainsProperly",
          "Within",
          "Covers",
          "CoveredBy",
          "Touches",
          "Overlaps",
          "Crosses",
          "Equals");

  /** Geometries are told apart by identity, since their own equality reads every vertex. */
  private record Question(String what, Geometry first, Geometry second) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object object) {
      return object instanceof Question other
          && what.equals(other.what)
          && first == other.first
          && second == other.second;
    }

    @Override
    public int hashCode() {
      return (what.hashCode() * 31 + System.identityHashCode(first)) * 31
          + System.identityHashCode(second);
    }
  }

  private final IdentityHashMap<Geometry, Geometry> noded = new IdentityHashMap<>();
  private final Map<Question, Boolean> truths = new HashMap<>();
  private final Map<Question, Double> distances = new HashMap<>();

  boolean holds(String name, Geometry first, Geometry second) {
    if (first.isEmpty() || second.isEmpty()) {
      return name.equals("Equals") && first.isEmpty() && second.isEmpty();
    }
    return first.getEnvelopeInternal().intersects(second.getEnvelopeInternal())
        && truths.computeIfAbsent(
            new Question(name, first, second),
            _ ->
                defeatsRelateNg(first, second)
                    ? holdsExactly(name, first, second)
                    : RelateNG.relate(noded(first), noded(second), test(name)));
  }

  private static boolean defeatsRelateNg(Geometry first, Geometry second) {
    return (first instanceof Lineal && second instanceof Lineal)
        || Stream.of(first, second).anyMatch(shape -> shape.getClass() == GeometryCollection.class);
  }

  /** ArrangementTest checks the matrix itself. */
  private static boolean holdsExactly(String name, Geometry first, Geometry second) {
    IntersectionMatrix matrix =
        Arrangement.relate(new IndexedEdges(first), new IndexedEdges(second));
    return switch (name) {
      case "Intersects" -> matrix.isIntersects();
      case "Contains" -> matrix.isContains();
      case "ContainsProperly" -> matrix.matches("T**FF*FF*");
      case "Within" -> matrix.isWithin();
      case "Covers" -> matrix.isCovers();
      case "CoveredBy" -> matrix.isCoveredBy();
      case "Touches" -> matrix.isTouches(first.getDimension(), second.getDimension());
      case "Overlaps" -> matrix.isOverlaps(first.getDimension(), second.getDimension());
      case "Crosses" -> matrix.isCrosses(first.getDimension(), second.getDimension());
      case "Equals" -> matrix.isEquals(first.getDimension(), second.getDimension());
      default -> throw new IllegalArgumentException(name);
    };
  }

  /**
   * RelateNG errs where an area has one of its own vertices inside an edge, so edges are split
   * there.
   */
  private Geometry noded(Geometry shape) {
    if (!(shape instanceof Polygonal) || shape.getBoundary().getNumGeometries() < 2) {
      return shape;
    }
    return noded.computeIfAbsent(
        shape,
        _ ->
            new GeometryEditor()
                .edit(
                    shape,
                    new GeometryEditor.CoordinateOperation() {
                      @Override
                      public Coordinate[] edit(Coordinate[] ring, Geometry unused) {
                        return split(ring, shape.getCoordinates());
                      }
                    }));
  }

  private static Coordinate[] split(Coordinate[] ring, Coordinate[] vertices) {
    CoordinateList split = new CoordinateList();
    for (int end = 1; end < ring.length; end++) {
      Coordinate from = ring[end - 1];
      Coordinate to = ring[end];
      Arrays.stream(vertices)
          .filter(vertex -> PointLocation.isOnSegment(vertex, from, to))
          .sorted(
              from.compareTo(to) < 0
                  ? Comparator.<Coordinate>naturalOrder()
                  : Comparator.<Coordinate>reverseOrder())
          .forEach(vertex -> split.add(vertex, false));
    }
    return split.toCoordinateArray();
  }

  private static TopologyPredicate test(String name) {
    return switch (name) {
      case "Intersects" -> RelatePredicate.intersects();
      case "Contains" -> RelatePredicate.contains();
      case "ContainsProperly" -> RelatePredicate.matches("T**FF*FF*");
      case "Within" -> RelatePredicate.within();
      case "Covers" -> RelatePredicate.covers();
      case "CoveredBy" -> RelatePredicate.coveredBy();
      case "Touches" -> RelatePredicate.touches();
      case "Overlaps" -> RelatePredicate.overlaps();
      case "Crosses" -> RelatePredicate.crosses();
      case "Equals" -> RelatePredicate.equalsTopo();
      default -> throw new IllegalArgumentException(name);
    };
  }

  /** PostGIS's {@code &&}, whose boxes are rounded outwards to single precision. */
  static boolean boxesMeet(Geometry first, Geometry second) {
    return !first.isEmpty() && !second.isEmpty() && floatBox(first).intersects(floatBox(second));
  }

  private static Envelope floatBox(Geometry geometry) {
    Envelope box = geometry.getEnvelopeInternal();
    return new Envelope(
        -floatAbove(-box.getMinX()),
        floatAbove(box.getMaxX()),
        -floatAbove(-box.getMinY()),
        floatAbove(box.getMaxY()));
  }

  private static double floatAbove(double value) {
    float nearest = (float) value;
    return nearest < value ? Math.nextUp(nearest) : nearest;
  }

  /** Null if either is empty. */
  Double distance(Geometry first, Geometry second) {
    return measure("plane", first, second, () -> first.distance(second));
  }

  /** Between points or multipoints, on WGS 84. Null if either is empty. */
  Double metres(Geometry first, Geometry second) {
    return measure("globe", first, second, () -> leastGeodesic(first, second));
  }

  /** Null if either is empty. */
  Double metresOnSphere(Geometry first, Geometry second) {
    return measure("sphere", first, second, () -> Sphere.metres(first, second));
  }

  private Double measure(String what, Geometry first, Geometry second, Supplier<Double> distance) {
    return first.isEmpty() || second.isEmpty()
        ? null
        : distances.computeIfAbsent(new Question(what, first, second), _ -> distance.get());
  }

  private static double leastGeodesic(Geometry first, Geometry second) {
    double least = Double.POSITIVE_INFINITY;
    for (Coordinate from : first.getCoordinates()) {
      for (Coordinate to : second.getCoordinates()) {
        least = Math.min(least, Geodesic.WGS84.Inverse(from.y, from.x, to.y, to.x).s12);
      }
    }
    return least;
  }
}
