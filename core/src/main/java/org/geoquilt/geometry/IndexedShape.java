package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Geometry;

/**
 * A shape that is not empty, indexed for distances on the plane or on the globe. It may be only the
 * part of a giant that lies in some region. Then it speaks for the giant as far as that region
 * reaches. Immutable.
 *
 * <p>Law: a distance that it gives is, to the bit, that of SQL's function before any rounding. NaN
 * means that only the function itself can tell, from the whole geometry.
 */
public sealed interface IndexedShape permits PlanarShape, GlobeShape {
  /** Where a place lies. One that is within rounding of an edge may be given either side. */
  enum Side {
    INSIDE,
    OUTSIDE,
    UNKNOWN
  }

  /** For this metric, and on the globe for both. On the plane, null unless chains suit it. */
  static IndexedShape of(Geometry geometry, Metric metric) {
    return metric.isGeodesic() ? new GlobeShape(geometry) : onPlane(PreparedShape.of(geometry));
  }

  /** Of a whole shape; null for null. */
  static IndexedShape onPlane(PreparedShape whole) {
    return whole == null ? null : new PlanarShape(whole, null);
  }

  static IndexedShape onPlane(PartialGiant giant) {
    return new PlanarShape(giant.fragments(), giant);
  }

  /** The arcs are {@link GeodesicShape#ofEdges} of all its fragments, in any shares. */
  static IndexedShape onGlobe(PartialGiant giant, Supplier<List<GeodesicShape>> arcs) {
    return new GlobeShape(
        giant,
        () -> {
          List<GeodesicShape> all = new ArrayList<>(arcs.get());
          PreparedShape none = new PreparedShape(List.of());
          all.add(Geodesy.prepare(PartialGiant.edges(none, giant.longEdges().ends())));
          return new GeodesicShape(all);
        });
  }

  /** The gap from a place to the nearest edge or point that is known, or the limit if less. */
  double gapToEdges(double x, double y, double limit);

  Side sideOf(double x, double y);

  /** Whether every edge that passes through the box is known. */
  boolean isKnownIn(Box box);

  double distance(double x, double y, Metric metric);

  /** To a whole shape that was indexed alike. */
  double distance(IndexedShape other, Metric metric);

  /** How the distance to a place compares with this one, where that is quicker than measuring. */
  EdgeDistance.Verdict compare(double x, double y, Metric metric, double distance);

  /** How the distance to a whole shape compares with this one, where gaps can tell. */
  EdgeDistance.Verdict compare(IndexedShape other, Metric metric, double distance);

  long heapBytes();
}
