package org.geoquilt.differential;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import net.sf.geographiclib.Geodesic;
import org.geoquilt.geometry.RationalReferee;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Point;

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

  private final Map<Question, IntersectionMatrix> matrices = new HashMap<>();
  private final Map<Question, Geometry> collected = new HashMap<>();
  private final Map<Question, Double> distances = new HashMap<>();

  boolean holds(String name, Geometry first, Geometry second) {
    if (isNowhere(first) || isNowhere(second)) {
      return name.equals("Equals") && first.isEmpty() && second.isEmpty();
    }
    return first.getEnvelopeInternal().intersects(second.getEnvelopeInternal())
        && RationalReferee.holds(
            name,
            matrices.computeIfAbsent(
                new Question("matrix", first, second), _ -> RationalReferee.relate(first, second)));
  }

  /** Whether it is empty, or a point with a NaN. */
  static boolean isNowhere(Geometry shape) {
    return shape.isEmpty()
        || (shape instanceof Point point && Double.isNaN(point.getX() + point.getY()));
  }

  /** The same object each time. */
  Geometry collect(Geometry first, Geometry second) {
    return collected.computeIfAbsent(
        new Question("collect", first, second),
        _ -> first.getFactory().createGeometryCollection(new Geometry[] {first, second}));
  }

  /** PostGIS's {@code &&}, whose boxes are rounded outwards to single precision. */
  static boolean boxesMeet(Geometry first, Geometry second) {
    return !isNowhere(first) && !isNowhere(second) && floatBox(first).intersects(floatBox(second));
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
    return measure(
        "plane",
        first,
        second,
        () ->
            holds("Intersects", first, second) ? 0 : RationalReferee.distanceApart(first, second));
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
    return isNowhere(first) || isNowhere(second)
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
