package org.geoquilt.bench.reference;

import com.google.common.base.Suppliers;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasRow;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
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

  /** A walk passes over so many edges at once if they all lie above its ray, or all below. */
  private static final int EDGES_PER_RUN = 16;

  private static final int SAMPLED_VERTICES = 8;

  /** Both index the polygon with its axes swapped. */
  private record Indexes(PreparedGeometry prepared, IndexedPointInAreaLocator locator) {
    boolean intersects(Geometry other) {
      return prepared.intersects(SWAP_AXES.transform(other));
    }

    boolean covers(Coordinate point) {
      return locator.locate(new Coordinate(point.y, point.x)) != Location.EXTERIOR;
    }
  }

  private final long id;
  private final List<String> attributes;
  private final double[][] rings;
  private final Envelope bounds;

  /** For each ring, the least and the greatest y of each run of edges, by turns. */
  private final double[][] runRanges;

  /** Null for a small polygon. */
  private final Indexes indexes;

  Area(AtlasRow row) {
    id = row.id();
    attributes = row.attributes();
    rings = row.rings();
    bounds = row.roughBounds();
    runRanges = new double[rings.length][];
    Arrays.setAll(runRanges, ring -> runRanges(rings[ring]));
    if (rings[0].length / 2 > MOST_UNINDEXED_VERTICES) {
      Geometry swapped = SWAP_AXES.transform(polygon());
      indexes =
          new Indexes(
              PreparedGeometryFactory.prepare(swapped), new IndexedPointInAreaLocator(swapped));
    } else {
      indexes = null;
    }
  }

  private static double[] runRanges(double[] ring) {
    int edges = ring.length / 2 - 1;
    double[] ranges = new double[2 * Math.ceilDiv(edges, EDGES_PER_RUN)];
    for (int run = 0; 2 * run < ranges.length; run++) {
      double least = Double.POSITIVE_INFINITY;
      double greatest = Double.NEGATIVE_INFINITY;
      for (int vertex = run * EDGES_PER_RUN; vertex <= lastVertex(ring, run); vertex++) {
        least = Math.min(least, ring[2 * vertex + 1]);
        greatest = Math.max(greatest, ring[2 * vertex + 1]);
      }
      ranges[2 * run] = least;
      ranges[2 * run + 1] = greatest;
    }
    return ranges;
  }

  private static int lastVertex(double[] ring, int run) {
    return Math.min((run + 1) * EDGES_PER_RUN, ring.length / 2 - 1);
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
      return indexes.covers(point);
    }
    RayCrossingCounter crossings = new RayCrossingCounter(point);
    for (int ring = 0; ring < rings.length; ring++) {
      double[] ranges = runRanges[ring];
      for (int run = 0; 2 * run < ranges.length; run++) {
        if (ranges[2 * run] <= point.y && point.y <= ranges[2 * run + 1]) {
          countRun(rings[ring], run, crossings);
        }
      }
    }
    return crossings.isPointInPolygon();
  }

  private static void countRun(double[] ring, int run, RayCrossingCounter crossings) {
    Coordinate from = new Coordinate();
    Coordinate to = new Coordinate();
    for (int vertex = run * EDGES_PER_RUN; vertex < lastVertex(ring, run); vertex++) {
      from.x = ring[2 * vertex];
      from.y = ring[2 * vertex + 1];
      to.x = ring[2 * vertex + 2];
      to.y = ring[2 * vertex + 3];
      crossings.countSegment(from, to);
    }
  }

  /** False only if no point of the box is in this area. */
  boolean mayMeet(Envelope box) {
    return bounds.intersects(box)
        && (indexes == null || indexes.intersects(FACTORY.toGeometry(box)));
  }

  /** A test of whether other areas intersect this one, for use on many of them. */
  Predicate<Area> intersectionTest() {
    Supplier<PreparedGeometry> own =
        Suppliers.memoize(() -> PreparedGeometryFactory.prepare(polygon()));
    return other -> {
      if (!bounds.intersects(other.bounds) || !other.mayMeet(bounds)) {
        return false;
      }
      if (coversSampledVertexOf(other) || other.coversSampledVertexOf(this)) {
        return true;
      }
      return other.indexes == null
          ? own.get().intersects(other.polygon())
          : other.indexes.intersects(own.get().getGeometry());
    };
  }

  /** Proves most intersections at a small part of the cost of making the polygons. */
  private boolean coversSampledVertexOf(Area other) {
    double[] shell = other.rings[0];
    int step = 2 * Math.ceilDiv(shell.length / 2, SAMPLED_VERTICES);
    for (int at = 0; at < shell.length; at += step) {
      if (covers(new Coordinate(shell[at], shell[at + 1]))) {
        return true;
      }
    }
    return false;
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
