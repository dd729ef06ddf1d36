package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.Thinning;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;

/** Set-returning functions that take a shape apart. */
public final class DumpFunctions {
  private static final int USUAL_VERTICES = 256;
  private static final int MAX_SUBDIVISIONS = 50;

  /** PostGIS makes no half narrower than this. */
  private static final double LEAST_MARGIN = 1e-12;

  /** A part, and its position at each level, from 1. */
  private record Dumped(List<Long> path, Geometry shape) {
    Dumped child(int index, Geometry part) {
      return new Dumped(Stream.concat(path.stream(), Stream.of(index + 1L)).toList(), part);
    }
  }

  private DumpFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    dump(registry, "st_dump", DumpFunctions::parts);
    dump(registry, "st_dumprings", DumpFunctions::rings);
    dump(registry, "st_dumppoints", whole -> paths(whole).flatMap(path -> runs(path, 1)));
    dump(registry, "st_dumpsegments", whole -> paths(whole).flatMap(path -> runs(path, 2)));
    registry
        .defineSet("st_subdivide", GEOMETRY)
        .optional(INTEGER)
        .returns(GEOMETRY_ARRAY, DumpFunctions::subdivide);
  }

  private static void dump(
      FunctionRegistry registry, String name, Function<Dumped, Stream<Dumped>> pieces) {
    registry
        .defineSet(name, GEOMETRY)
        .returns(
            Type.RECORD_ARRAY,
            row ->
                row.shape(0).isEmpty()
                    ? List.of()
                    : pieces
                        .apply(new Dumped(List.of(), row.shape(0)))
                        .map(
                            piece ->
                                RecordFields.DUMP.of(
                                    piece.path, standalone(piece.shape, row.shape(0))))
                        .toList());
  }

  /** A part with the SRID and the dimensions of the whole, which an empty one may not know. */
  private static Geometry standalone(Geometry part, Geometry whole) {
    return Geometries.withSrid(
        part.isEmpty() ? Dimensions.of(whole).force(part) : part, whole.getSRID());
  }

  private static Stream<Dumped> parts(Dumped whole) {
    return whole.shape instanceof GeometryCollection all
        ? IntStream.range(0, all.getNumGeometries())
            .boxed()
            .flatMap(i -> parts(whole.child(i, all.getGeometryN(i))))
        : Stream.of(whole);
  }

  /** The shell is ring 0. */
  private static Stream<Dumped> rings(Dumped whole) {
    if (!(whole.shape instanceof Polygon polygon)) {
      throw Arguments.invalid("Input is not a polygon");
    }
    List<CoordinateSequence> rings = Geometries.rings(polygon);
    return IntStream.range(0, rings.size())
        .mapToObj(i -> whole.child(i - 1, polygon.getFactory().createPolygon(rings.get(i))));
  }

  /** Points, lines and rings. */
  private static Stream<Dumped> paths(Dumped whole) {
    return parts(whole)
        .flatMap(
            part ->
                part.shape instanceof Polygon polygon
                    ? IntStream.rangeClosed(0, polygon.getNumInteriorRing())
                        .mapToObj(
                            i ->
                                part.child(
                                    i,
                                    i == 0
                                        ? polygon.getExteriorRing()
                                        : polygon.getInteriorRingN(i - 1)))
                    : Stream.of(part));
  }

  /** Each run of one or two vertices. */
  private static Stream<Dumped> runs(Dumped path, int length) {
    List<Coordinate> all = Geometries.verticesAsGiven(path.shape);
    Dimensions dimensions = Dimensions.of(path.shape);
    GeometryFactory factory = path.shape.getFactory();
    return IntStream.rangeClosed(0, all.size() - length)
        .mapToObj(
            i -> {
              CoordinateSequence run = Geometries.vertices(all.subList(i, i + length), dimensions);
              return path.child(
                  i, length == 1 ? factory.createPoint(run) : factory.createLineString(run));
            });
  }

  private static List<Geometry> subdivide(Arguments row) {
    long most = row.integer(1, USUAL_VERTICES);
    if (row.shape(0).isEmpty()) {
      return List.of();
    }
    if (most < 5) {
      throw Arguments.invalid("cannot subdivide to fewer than 5 vertices per output");
    }
    List<Geometry> pieces = new ArrayList<>();
    // PostGIS starts from the box that it stores with a shape, which is in single precision.
    Box stored = Box.of(row.shape(0)).inSinglePrecision();
    halve(
        row.shape(0),
        stored.magnitude() < Float.MAX_VALUE ? stored : Box.of(row.shape(0)),
        most,
        0,
        pieces);
    return pieces.stream()
        .map(piece -> Geometries.withSrid(piece, row.shape(0).getSRID()))
        .toList();
  }

  /**
   * Cuts across the longer side of the box, at the vertex nearest to its middle. As in PostGIS,
   * only the parts of the highest dimension count, a line also ends where it touches its box, and
   * each half keeps only its corners.
   */
  private static void halve(Geometry shape, Box box, long most, int depth, List<Geometry> pieces) {
    if (shape instanceof GeometryCollection && !(shape instanceof Puntal)) {
      Geometries.parts(shape).stream()
          .filter(part -> part.getDimension() == shape.getDimension())
          .forEach(part -> halve(part, Box.of(part), most, depth, pieces));
    } else if (shape.getNumPoints() > most
        && depth < MAX_SUBDIVISIONS
        && shape.getEnvelopeInternal().maxExtent() > 0) {
      for (Box half : halves(shape, box)) {
        Geometry inside = KEEP_Z.apply(shape, Geometries.ofBox(half, 0), Overlays::intersection);
        Geometry solid = ShapeBuilders.extract(inside, shape.getDimension());
        Geometry corners = Thinning.thin(solid, true, (path, _) -> Thinning.corners(path));
        halve(ShapeBuilders.compact(corners), Box.of(corners), most, depth + 1, pieces);
      }
    } else if (!shape.isEmpty()) {
      pieces.add(shape);
    }
  }

  private static List<Box> halves(Geometry shape, Box tight) {
    double across = tight.minX() == tight.maxX() ? LEAST_MARGIN : 0;
    double up = tight.minY() == tight.maxY() ? LEAST_MARGIN : 0;
    Box box =
        new Box(tight.minX() - across, tight.minY() - up, tight.maxX() + across, tight.maxY() + up);
    boolean wide = box.maxX() - box.minX() > box.maxY() - box.minY();
    double low = wide ? box.minX() : box.minY();
    double high = wide ? box.maxX() : box.maxY();
    double middle = (low + high) / 2;
    double cut =
        Stream.of(pivots(shape))
            .map(at -> wide ? at.x : at.y)
            .min(Comparator.comparingDouble(at -> Math.abs(at - middle)))
            .filter(at -> at > low + LEAST_MARGIN && at < high - LEAST_MARGIN)
            .orElse(middle);
    return List.of(
        new Box(box.minX(), box.minY(), wide ? cut : box.maxX(), wide ? box.maxY() : cut),
        new Box(wide ? cut : box.minX(), wide ? box.minY() : cut, box.maxX(), box.maxY()));
  }

  /** A polygon is cut at a vertex of its shell, or of its largest hole if holes have more. */
  private static Coordinate[] pivots(Geometry shape) {
    if (!(shape instanceof Polygon polygon)) {
      return new Coordinate[0];
    }
    List<CoordinateSequence> rings = Geometries.rings(polygon);
    return (polygon.getNumPoints() < 2 * rings.getFirst().size()
            ? rings.getFirst()
            : Collections.max(
                rings.subList(1, rings.size()).reversed(),
                Comparator.comparingDouble(Area::ofRing)))
        .toCoordinateArray();
  }
}
