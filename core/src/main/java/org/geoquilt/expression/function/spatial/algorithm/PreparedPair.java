package org.geoquilt.expression.function.spatial.algorithm;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import net.sf.geographiclib.Geodesic;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.geometry.Arrangement;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicCover;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.IndexedEdges;
import org.geoquilt.geometry.Irregularities;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PreparedParts;
import org.geoquilt.geometry.VastDistance;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/**
 * A cache of prepared geometries, as in PostGIS: the two shapes that a function was last called
 * with. An argument that stays the same object from row to row, as a constant or a join's indexed
 * side does, is indexed once.
 */
public final class PreparedPair {
  /** Shapes with this many vertices stay indexed while others come between their rows. */
  private static final int LARGE = 1000;

  private static final long INDEX_BYTES_PER_VERTEX = 150;

  private static final int MOST_VERTICES_KEPT = 250_000;

  private static final int MOST_INVALID_VERTICES_KEPT = 50_000;

  private static final String POINT_IN_AREA = "0FFFFF212";
  private static final String AREA_AROUND_POINT = "0F2FF1FF2";

  private final IdentityHashMap<Geometry, Side> large = new IdentityHashMap<>();
  private long largeVertices;

  /**
   * Small polygons with stray holes or overlapping parts. Preparing one can take an overlay, and a
   * join returns to it for each point, so they are kept, and found by their coordinates.
   */
  private final Map<Geometry, Side> invalid = new HashMap<>();

  private long invalidVertices;
  private Side first;
  private Side second;

  private static final class Side {
    final Geometry given;

    /** What has a place of it, with the greatest double for infinity. */
    final Geometry shape;

    final Box box;
    boolean repeated;
    private Geometry region;
    private Geometry flat;
    private Boolean isIrregular;
    private RelateNG topology;
    private IndexedEdges edges;
    private PreparedParts parts;
    private boolean partsAreCut;
    private GeodesicShape geodesic;
    private boolean geodesicOnSpheroid;

    Side(Geometry given) {
      this.given = given;
      shape = Irregularities.isFinite(given) ? given : Irregularities.bounded(given);
      box = Box.of(shape);
    }

    /**
     * What it means on the plane. It has the same box, and is a collection if it had stray holes.
     */
    Geometry region() {
      if (region == null) {
        region =
            Irregularities.holesMayStray(shape) ? Irregularities.withHolesCutOut(shape) : shape;
      }
      return region;
    }

    /** Without Z and M, which JTS would try to give to the other shape's vertices. */
    Geometry flat() {
      if (flat == null) {
        flat = Dimensions.of(shape) == Dimensions.XY ? shape : Dimensions.XY.force(shape);
      }
      return flat;
    }

    /** Whether RelateNG may locate a point in it wrongly, or differently once it is prepared. */
    boolean isIrregular() {
      if (isIrregular == null) {
        isIrregular = isCollection(region()) || Irregularities.partsMayOverlap(shape);
      }
      return isIrregular;
    }

    boolean isKnownInvalid() {
      return given instanceof Polygonal
          && (Boolean.TRUE.equals(isIrregular) || (region != null && isCollection(region)));
    }

    RelateNG topology() {
      topology = topology == null ? RelateNG.prepare(flat()) : topology;
      return topology;
    }

    IndexedEdges edges() {
      if (edges == null) {
        requireRoomToIndex(shape);
        edges = new IndexedEdges(region());
      }
      return edges;
    }

    /** Cutting is worth its cost for many tests, or for one with another large shape. */
    PreparedParts parts(Side other) {
      boolean cut = isLarge(shape) && (repeated || isLarge(other.shape));
      if (parts == null || (cut && !partsAreCut)) {
        requireRoomToIndex(shape);
        parts = new PreparedParts(region(), cut);
        partsAreCut = cut;
      }
      return parts;
    }

    GeodesicShape geodesic(boolean onSpheroid) {
      if (geodesic == null || geodesicOnSpheroid != onSpheroid) {
        requireRoomToIndex(shape);
        geodesic =
            Geodesy.prepare(Geometries.folded(Irregularities.placed(given)), earth(onSpheroid));
        geodesicOnSpheroid = onSpheroid;
      }
      return geodesic;
    }
  }

  /** Bodies for a function whose first two arguments are shapes. */
  public static Supplier<BoxedCall.Body> bodies(
      BiFunction<PreparedPair, Arguments, Object> function) {
    return bodies(ShapeChecks::requireSameSrid, function);
  }

  /** The same, with another check of their SRIDs. */
  public static Supplier<BoxedCall.Body> bodies(
      BiConsumer<Geometry, Geometry> check, BiFunction<PreparedPair, Arguments, Object> function) {
    return () -> {
      PreparedPair pair = new PreparedPair();
      return row -> {
        check.accept(row.shape(0), row.shape(1));
        return function.apply(pair.of(row.shape(0), row.shape(1)), row);
      };
    };
  }

  /** Moves on to these shapes. */
  PreparedPair of(Geometry one, Geometry other) {
    first = next(first, one);
    second = next(second, other);
    return this;
  }

  private static boolean isLarge(Geometry shape) {
    return shape.getNumPoints() >= LARGE;
  }

  private static void requireRoomToIndex(Geometry shape) {
    HeapGuard.require(INDEX_BYTES_PER_VERTEX * shape.getNumPoints());
  }

  public static Geodesic earth(boolean spheroid) {
    return spheroid ? Geodesic.WGS84 : Geodesy.SPHERE;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing vertices would cost what indexing saves.
  private Side next(Side previous, Geometry shape) {
    Side side = previous != null && previous.given == shape ? previous : large.get(shape);
    if (side == null) {
      keepIfInvalid(previous);
      side = invalid.isEmpty() ? null : invalid.get(shape);
    }
    if (side != null) {
      side.repeated = true;
      return side;
    }
    side = new Side(shape);
    if (isLarge(shape)) {
      largeVertices += shape.getNumPoints();
      if (largeVertices > MOST_VERTICES_KEPT && large.size() > 1) {
        large.clear();
        largeVertices = shape.getNumPoints();
      }
      large.put(shape, side);
    }
    return side;
  }

  private void keepIfInvalid(Side side) {
    if (side == null || !side.isKnownInvalid() || isLarge(side.given)) {
      return;
    }
    if (invalidVertices > MOST_INVALID_VERTICES_KEPT) {
      invalid.clear();
      invalidVertices = 0;
    }
    if (invalid.putIfAbsent(side.given, side) == null) {
      invalidVertices += side.region().getNumPoints();
    }
  }

  /**
   * A predicate that implies contact, of the first and the second; {@code converse} is the same
   * with them exchanged. RelateNG rounds crossings, so it is asked only where there are none, and
   * all that it does is to locate vertices.
   */
  public boolean relate(
      Supplier<TopologyPredicate> predicate, Supplier<TopologyPredicate> converse) {
    if (!mayMeet()) {
      return false;
    }
    TopologyPredicate byBoxes = predicate.get();
    byBoxes.init(first.shape.getEnvelopeInternal(), second.shape.getEnvelopeInternal());
    if (byBoxes.isKnown()) {
      return byBoxes.value();
    }
    Side larger = larger();
    Side smaller = opposite(larger);
    boolean irregular = first.isIrregular() || second.isIrregular();
    if (irregular && !intersects()) {
      return false;
    } else if (irregular || !keepClear()) {
      // Once areas overlap, the dimensions are sure, and so is what follows from a part of the
      // matrix.
      IntersectionMatrix matrix =
          irregular && smaller.shape instanceof Point && keepClear()
              ? new IntersectionMatrix(smaller.equals(first) ? POINT_IN_AREA : AREA_AROUND_POINT)
              : Arrangement.relate(
                  first.edges(),
                  second.edges(),
                  part ->
                      part.get(Location.INTERIOR, Location.INTERIOR) == Dimension.A
                          && informed(predicate.get(), part).isKnown());
      return holds(predicate.get(), matrix);
    }
    return larger.repeated
        ? larger
            .topology()
            .evaluate(smaller.flat(), (larger.equals(first) ? predicate : converse).get())
        : RelateNG.relate(first.flat(), second.flat(), predicate.get());
  }

  /** Returns whether a predicate that has not been used holds of shapes with this matrix. */
  public static boolean holds(TopologyPredicate predicate, IntersectionMatrix matrix) {
    informed(predicate, matrix).finish();
    return predicate.value();
  }

  /** Returns false if the boxes of two shapes settle a predicate that implies contact. */
  public static boolean boxesLeaveOpen(TopologyPredicate predicate, Box one, Box other) {
    if (one.isEmpty() || other.isEmpty() || !one.intersects(other)) {
      return false;
    }
    predicate.init(envelope(one), envelope(other));
    return !predicate.isKnown();
  }

  private static Envelope envelope(Box box) {
    return new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY());
  }

  private boolean keepClear() {
    Side larger = larger();
    Side smaller = opposite(larger);
    return larger.parts(smaller).keepsClearOf(smaller.parts(larger));
  }

  private boolean mayMeet() {
    return !eitherIsNowhere() && first.box.intersects(second.box);
  }

  private boolean eitherIsNowhere() {
    return first.box.isEmpty() || second.box.isEmpty();
  }

  public IntersectionMatrix matrix() {
    return Arrangement.relate(first.edges(), second.edges());
  }

  /** The dimensions are the matrix's, to which an empty part or a line of no length adds none. */
  private static TopologyPredicate informed(
      TopologyPredicate predicate, IntersectionMatrix matrix) {
    predicate.init(dimension(matrix), dimension(new IntersectionMatrix(matrix).transpose()));
    for (int row = 0; row <= Location.EXTERIOR; row++) {
      for (int column = 0; column <= Location.EXTERIOR; column++) {
        if (matrix.get(row, column) != Dimension.FALSE) {
          predicate.updateDimension(row, column, matrix.get(row, column));
        }
      }
    }
    return predicate;
  }

  /** Of the first shape. A polygon that is collapsed has only a boundary. */
  private static int dimension(IntersectionMatrix matrix) {
    int dimension = Dimension.FALSE;
    for (int location = 0; location <= Location.EXTERIOR; location++) {
      dimension = Math.max(dimension, matrix.get(Location.INTERIOR, location));
      dimension = Math.max(dimension, matrix.get(Location.BOUNDARY, location));
    }
    return dimension;
  }

  /** Whether some part of the one shares a point with some part of the other. */
  public boolean intersects() {
    return mayMeet() && first.parts(second).meets(second.parts(first));
  }

  private static boolean isCollection(Geometry shape) {
    return shape.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION);
  }

  /** Correctly rounded, unless a coordinate is beyond 1e100. Null if either has no place. */
  public Double distance() {
    Side larger = larger();
    Side smaller = opposite(larger);
    if (eitherIsNowhere()) {
      return null;
    } else if (first.shape instanceof Point one && second.shape instanceof Point other) {
      return Metric.PLANE.between(one.getX(), one.getY(), other.getX(), other.getY());
    } else if (intersects()) {
      return 0.0;
    }
    return Metric.PLANE.suits(first.box.union(second.box))
        ? larger.parts(smaller).distanceApart(smaller.parts(larger))
        : VastDistance.apart(larger.region(), smaller.region());
  }

  public boolean isWithin(double limit) {
    return !eitherIsNowhere()
        && first.box.widen(2 * limit, 2 * limit).intersects(second.box)
        && distance() <= limit;
  }

  /** Null if either is empty. */
  public Double metres(boolean onSpheroid) {
    double metres = first.geodesic(onSpheroid).distance(second.geodesic(onSpheroid));
    return Double.isInfinite(metres) ? null : metres;
  }

  /** Returns whether the first covers the second on the globe, or if reversed, is covered by it. */
  public boolean coversOnGlobe(boolean reversed) {
    Side inner = reversed ? first : second;
    return inner.shape instanceof Point
        ? isWithinMetres(0, true)
        : new GeodesicCover((reversed ? second : first).geodesic(true), inner.geodesic(true))
            .holds();
  }

  public boolean isWithinMetres(double metres, boolean onSpheroid) {
    GeodesicShape larger = larger().geodesic(onSpheroid);
    Side smaller = opposite(larger());
    return (smaller.shape instanceof Point point && !point.isEmpty())
        ? larger.isWithin(point.getX(), point.getY(), metres)
        : larger.isWithin(smaller.geodesic(onSpheroid), metres);
  }

  private Side larger() {
    return first.shape.getNumPoints() >= second.shape.getNumPoints() ? first : second;
  }

  private Side opposite(Side side) {
    return side.equals(first) ? second : first;
  }
}
