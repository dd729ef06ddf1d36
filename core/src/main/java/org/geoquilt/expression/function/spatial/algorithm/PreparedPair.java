package org.geoquilt.expression.function.spatial.algorithm;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.geometry.Arrangement;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.IndexedEdges;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.operation.distance.IndexedFacetDistance;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/**
 * A cache of prepared geometries, as in PostGIS: the two shapes that a function was last called
 * with. An argument that stays the same object from row to row, as a constant or a join's indexed
 * side does, is indexed once.
 */
public final class PreparedPair {
  /** Pairs of edges up to which comparing them all is cheaper than building an index. */
  private static final long FEW_PAIRS = 2000;

  /** Shapes with this many vertices stay indexed while others come between their rows. */
  private static final int LARGE = 1000;

  private static final long INDEX_BYTES_PER_VERTEX = 150;

  private static final int MOST_VERTICES_KEPT = 250_000;

  private final IdentityHashMap<Geometry, Side> large = new IdentityHashMap<>();
  private long largeVertices;
  private Side first;
  private Side second;

  private static final class Side {
    final Geometry shape;
    boolean repeated;
    private Geometry relatable;
    private RelateNG topology;
    private IndexedEdges edges;
    private IndexedFacetDistance facets;
    private GeodesicShape geodesic;
    private boolean geodesicOnSpheroid;

    Side(Geometry shape) {
      this.shape = shape;
    }

    Geometry relatable() {
      relatable = relatable == null ? RingTouches.asVertices(flat(shape)) : relatable;
      return relatable;
    }

    RelateNG topology() {
      topology = topology == null ? RelateNG.prepare(relatable()) : topology;
      return topology;
    }

    IndexedEdges edges() {
      if (edges == null) {
        if (!Stream.of(shape.getCoordinates()).allMatch(Coordinate::isValid)) {
          throw Arguments.invalid("a shape with a coordinate that is not finite has no topology");
        }
        requireRoomToIndex(shape);
        edges = new IndexedEdges(shape);
      }
      return edges;
    }

    IndexedFacetDistance facets() {
      if (facets == null) {
        requireRoomToIndex(shape);
        facets = new IndexedFacetDistance(withoutEmptyParts(shape));
      }
      return facets;
    }

    GeodesicShape geodesic(boolean onSpheroid) {
      if (geodesic == null || geodesicOnSpheroid != onSpheroid) {
        requireRoomToIndex(shape);
        geodesic = Geodesy.prepare(shape, earth(onSpheroid));
        geodesicOnSpheroid = onSpheroid;
      }
      return geodesic;
    }
  }

  /** Bodies for a function whose first two arguments are shapes. */
  public static Supplier<BoxedCall.Body> bodies(
      BiFunction<PreparedPair, Arguments, Object> function) {
    return () -> {
      PreparedPair pair = new PreparedPair();
      return row -> {
        ShapeChecks.requireSameSrid(row.shape(0), row.shape(1));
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

  private static void requireRoomToIndex(Geometry shape) {
    HeapGuard.require(INDEX_BYTES_PER_VERTEX * shape.getNumPoints());
  }

  public static Geodesic earth(boolean spheroid) {
    return spheroid ? Geodesic.WGS84 : Geodesy.SPHERE;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing vertices would cost what indexing saves.
  private Side next(Side previous, Geometry shape) {
    Side side = previous != null && previous.shape == shape ? previous : large.get(shape);
    if (side != null) {
      side.repeated = true;
      return side;
    }
    side = new Side(shape);
    if (shape.getNumPoints() >= LARGE) {
      largeVertices += shape.getNumPoints();
      if (largeVertices > MOST_VERTICES_KEPT && large.size() > 1) {
        large.clear();
        largeVertices = shape.getNumPoints();
      }
      large.put(shape, side);
    }
    return side;
  }

  /**
   * A predicate that implies contact, of the first and the second; {@code converse} is the same
   * with them exchanged. RelateNG 1.20 errs inside collections, and where it rounds a crossing of
   * lines.
   */
  public boolean relate(
      Supplier<TopologyPredicate> predicate, Supplier<TopologyPredicate> converse) {
    if (hasCollection() || (first.shape instanceof Lineal && second.shape instanceof Lineal)) {
      return Box.of(first.shape).intersects(Box.of(second.shape))
          && decide(predicate.get(), matrix());
    }
    return byRelateNg(predicate, converse);
  }

  private boolean byRelateNg(
      Supplier<TopologyPredicate> predicate, Supplier<TopologyPredicate> converse) {
    Side larger = larger();
    if (larger.topology == null) {
      requireRoomToIndex(larger.shape);
    }
    if (!larger.repeated) {
      return RelateNG.relate(first.relatable(), second.relatable(), predicate.get());
    }
    return larger
        .topology()
        .evaluate(
            opposite(larger).relatable(), (larger.equals(first) ? predicate : converse).get());
  }

  public IntersectionMatrix matrix() {
    return Arrangement.relate(first.edges(), second.edges());
  }

  /** The dimensions are the matrix's, to which an empty part or a line of no length adds none. */
  private static boolean decide(TopologyPredicate predicate, IntersectionMatrix matrix) {
    int ofFirst = Dimension.FALSE;
    int ofSecond = Dimension.FALSE;
    for (int location = 0; location <= Location.EXTERIOR; location++) {
      ofFirst = Math.max(ofFirst, matrix.get(Location.INTERIOR, location));
      ofSecond = Math.max(ofSecond, matrix.get(location, Location.INTERIOR));
    }
    predicate.init(ofFirst, ofSecond);
    for (int row = 0; row <= Location.EXTERIOR; row++) {
      for (int column = 0; column <= Location.EXTERIOR; column++) {
        if (matrix.get(row, column) != Dimension.FALSE) {
          predicate.updateDimension(row, column, matrix.get(row, column));
        }
      }
    }
    predicate.finish();
    return predicate.value();
  }

  /** Collections are taken apart, since RelateNG can fail on the nodes between their members. */
  public boolean intersects() {
    if (!hasCollection()) {
      return byRelateNg(RelatePredicate::intersects, RelatePredicate::intersects);
    }
    List<Geometry> others = Geodesy.simpleParts(flat(second.shape));
    return Geodesy.simpleParts(flat(first.shape)).stream()
        .anyMatch(
            part ->
                others.stream()
                    .anyMatch(other -> RelateNG.relate(part, other, RelatePredicate.intersects())));
  }

  private boolean hasCollection() {
    return isCollection(first.shape) || isCollection(second.shape);
  }

  /** Without Z and M, which JTS would try to give to the other shape's vertices. */
  private static Geometry flat(Geometry shape) {
    return Dimensions.of(shape) == Dimensions.XY ? shape : Dimensions.XY.force(shape);
  }

  private static boolean isCollection(Geometry shape) {
    return shape.getGeometryType().equals(Geometry.TYPENAME_GEOMETRYCOLLECTION);
  }

  /** Null if either is empty. */
  public Double distance() {
    if (first.shape.isEmpty() || second.shape.isEmpty()) {
      return null;
    }
    if ((long) first.shape.getNumPoints() * second.shape.getNumPoints() <= FEW_PAIRS) {
      return flat(first.shape).distance(flat(second.shape));
    }
    return intersects()
        ? 0
        : larger().facets().distance(withoutEmptyParts(opposite(larger()).shape));
  }

  /** Null if either is empty. */
  public Double metres(boolean onSpheroid) {
    double metres = first.geodesic(onSpheroid).distance(second.geodesic(onSpheroid));
    return Double.isInfinite(metres) ? null : metres;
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

  private static Geometry withoutEmptyParts(Geometry shape) {
    return shape.getFactory().buildGeometry(Geodesy.simpleParts(flat(shape)));
  }
}
