package org.geoquilt.bench.reference;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasRow;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.AffineTransformation;

/** A parcel, burn or reserve, and the predicates on it. Boundaries count. Thread-safe. */
final class Area {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  /** Polygons of more vertices keep indexes; the others are walked for each test. */
  private static final int MOST_UNINDEXED_VERTICES = 1000;

  /**
   * JTS casts its rays along the x axis, and so along the coast and the rivers. With x and y
   * swapped, a ray crosses two of their edges instead of hundreds.
   */
  private static final AffineTransformation SWAP_AXES = new AffineTransformation(0, 1, 0, 1, 0, 0);

  private record Indexes(PreparedGeometry prepared, IndexedPointInAreaLocator swapped) {}

  private final long id;
  private final List<String> attributes;
  private final double[][] rings;
  private final Envelope bounds;

  /** Null for a small polygon. */
  private final Indexes indexes;

  Area(AtlasRow row) {
    id = row.id();
    attributes = row.attributes();
    rings = row.rings();
    bounds = row.roughBounds();
    if (rings[0].length / 2 > MOST_UNINDEXED_VERTICES) {
      Polygon polygon = polygon();
      indexes =
          new Indexes(
              PreparedGeometryFactory.prepare(polygon),
              new IndexedPointInAreaLocator(SWAP_AXES.transform(polygon)));
    } else {
      indexes = null;
    }
  }

  long id() {
    return id;
  }

  Envelope bounds() {
    return bounds;
  }

  String landUse() {
    return attributes.getFirst();
  }

  String name() {
    return attributes.getFirst();
  }

  String category() {
    return attributes.getLast();
  }

  String severity() {
    return attributes.getLast();
  }

  /** The day of a burn, counted from {@link Atlas#EPOCH}. */
  int parseDay() {
    return (int) (LocalDate.parse(attributes.getFirst()).toEpochDay() - Atlas.EPOCH.toEpochDay());
  }

  boolean covers(Coordinate point) {
    if (!bounds.contains(point)) {
      return false;
    }
    if (indexes != null) {
      return indexes.swapped.locate(new Coordinate(point.y, point.x)) != Location.EXTERIOR;
    }
    RayCrossingCounter crossings = new RayCrossingCounter(point);
    Coordinate from = new Coordinate();
    Coordinate to = new Coordinate();
    for (double[] ring : rings) {
      for (int at = 2; at < ring.length; at += 2) {
        if (ring[at - 1] > point.y
            ? ring[at + 1] > point.y
            : ring[at - 1] < point.y && ring[at + 1] < point.y) {
          // Most edges lie wholly above the ray or below it.
          continue;
        }
        from.x = ring[at - 2];
        from.y = ring[at - 1];
        to.x = ring[at];
        to.y = ring[at + 1];
        crossings.countSegment(from, to);
      }
    }
    return crossings.isPointInPolygon();
  }

  /** False only if no point of the box is in this area. */
  boolean mayMeet(Envelope box) {
    return bounds.intersects(box)
        && (indexes == null || indexes.prepared.intersects(FACTORY.toGeometry(box)));
  }

  /** A test of whether other areas intersect this one, for use on many of them. */
  Predicate<Area> intersectionTest() {
    PreparedGeometry own =
        indexes == null ? PreparedGeometryFactory.prepare(polygon()) : indexes.prepared;
    return other ->
        bounds.intersects(other.bounds)
            && (other.indexes == null
                ? own.intersects(other.polygon())
                : other.indexes.prepared.intersects(own.getGeometry()));
  }

  /**
   * The distance from a point nearby, as PostGIS and Geoquilt define it: the nearest place of the
   * outline is chosen on a sphere, and the way to it is measured on WGS 84. Within a kilometre, a
   * plane with the scale of that latitude finds each edge's nearest place well enough.
   */
  double metresFrom(Coordinate point) {
    if (covers(point)) {
      return 0;
    }
    double xScale = Math.cos(Math.toRadians(point.y));
    Coordinate origin = new Coordinate(0, 0);
    Coordinate nearest = point;
    double least = Double.POSITIVE_INFINITY;
    for (double[] ring : rings) {
      for (int at = 2; at < ring.length; at += 2) {
        Coordinate offset =
            new LineSegment(
                    (ring[at - 2] - point.x) * xScale,
                    ring[at - 1] - point.y,
                    (ring[at] - point.x) * xScale,
                    ring[at + 1] - point.y)
                .closestPoint(origin);
        Coordinate place = new Coordinate(point.x + offset.x / xScale, point.y + offset.y);
        double separation = haversine(point, place);
        if (separation < least) {
          least = separation;
          nearest = place;
        }
      }
    }
    return Geodesic.WGS84.Inverse(point.y, point.x, nearest.y, nearest.x, GeodesicMask.DISTANCE)
        .s12;
  }

  /** The haversine of the angle between two places, which grows with their distance on a sphere. */
  private static double haversine(Coordinate from, Coordinate to) {
    double north = Math.sin(Math.toRadians(to.y - from.y) / 2);
    double east = Math.sin(Math.toRadians(to.x - from.x) / 2);
    return north * north
        + Math.cos(Math.toRadians(from.y)) * Math.cos(Math.toRadians(to.y)) * east * east;
  }

  private Polygon polygon() {
    LinearRing[] holes = Arrays.stream(rings).skip(1).map(Area::ring).toArray(LinearRing[]::new);
    return FACTORY.createPolygon(ring(rings[0]), holes);
  }

  private static LinearRing ring(double[] ordinates) {
    Coordinate[] vertices = new Coordinate[ordinates.length / 2];
    Arrays.setAll(vertices, i -> new Coordinate(ordinates[2 * i], ordinates[2 * i + 1]));
    return FACTORY.createLinearRing(vertices);
  }
}
