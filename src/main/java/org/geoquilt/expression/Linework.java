package org.geoquilt.expression;

import static org.geoquilt.data.Type.DOUBLE;
import static org.geoquilt.data.Type.GEOMETRY;
import static org.geoquilt.data.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.Type.INTEGER;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.Shapes;
import org.geoquilt.data.SqlException;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.linearref.LengthIndexedLine;
import org.locationtech.jts.operation.buffer.OffsetCurve;
import org.locationtech.jts.operation.overlay.snap.LineStringSnapper;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/** Functions that cut lines where they meet, build areas from them, or change their vertices. */
final class Linework {
  private Linework() {}

  static void defineIn(Library library) {
    library
        .define("st_node", GEOMETRY)
        .returns(GEOMETRY, row -> ShapeConstructors.multi(Overlays.union(row.shape(0))));
    library
        .define("st_polygonize", GEOMETRY_ARRAY)
        .returns(GEOMETRY, row -> polygonize(ShapeConstructors.shapes(row.array(0))));
    library.define("st_buildarea", GEOMETRY).returns(GEOMETRY, row -> buildArea(row.shape(0)));
    library
        .define("st_split", GEOMETRY, GEOMETRY)
        .remembers(GEOMETRY, ShapePair.bodies((_, row) -> split(row.shape(0), row.shape(1))));
    library
        .define("st_snap", GEOMETRY, GEOMETRY, DOUBLE)
        .remembers(GEOMETRY, ShapePair.bodies((_, row) -> snap(row)));
    library
        .define("st_offsetcurve", GEOMETRY, DOUBLE)
        .returns(
            GEOMETRY, row -> OffsetCurve.getCurve(ShapeAccessors.line(row.shape(0)), row.real(1)));
    library
        .define("st_linefrommultipoint", GEOMETRY)
        .returns(GEOMETRY, row -> lineLike(row.shape(0), List.of(row.shape(0).getCoordinates())));
    library
        .define("st_addpoint", GEOMETRY, GEOMETRY)
        .optional(INTEGER)
        .returns(
            GEOMETRY,
            row ->
                edited(row, row.integer(2, -1), 1, (all, at) -> all.add(at, vertex(row.shape(1)))));
    library
        .define("st_setpoint", GEOMETRY, INTEGER, GEOMETRY)
        .returns(
            GEOMETRY,
            row -> edited(row, row.integer(1), 0, (all, at) -> all.set(at, vertex(row.shape(2)))));
    library
        .define("st_removepoint", GEOMETRY, INTEGER)
        .returns(
            GEOMETRY, row -> edited(row, row.integer(1), 0, (all, at) -> all.remove((int) at)));
  }

  private static Geometry collection(Geometry like, Stream<Geometry> parts) {
    return like.getFactory().createGeometryCollection(parts.toArray(Geometry[]::new));
  }

  /** In normal form, since JTS finds the faces in an order that differs from run to run. */
  static Geometry polygonize(List<Geometry> lines) {
    Polygonizer polygonizer = new Polygonizer();
    polygonizer.add(lines);
    return lines.isEmpty()
        ? null
        : collection(lines.getFirst(), Shapes.parts(polygonizer.getGeometry().norm()).stream());
  }

  /** The faces that lie within an odd number of rings. */
  private static Geometry buildArea(Geometry lines) {
    List<Geometry> faces = Shapes.parts(polygonize(List.of(lines)));
    List<Polygon> shells =
        faces.stream()
            .map(face -> lines.getFactory().createPolygon(((Polygon) face).getExteriorRing()))
            .toList();
    List<Geometry> odd =
        faces.stream()
            .filter(
                face -> {
                  Checkpoint.pass();
                  Point inside = face.getInteriorPoint();
                  return shells.stream()
                              .filter(
                                  shell ->
                                      shell.getEnvelopeInternal().contains(inside.getCoordinate())
                                          && SimplePointInAreaLocator.isContained(
                                              inside.getCoordinate(), shell))
                              .count()
                          % 2
                      == 1;
                })
            .toList();
    return odd.isEmpty() ? null : Overlays.union(odd, lines.getFactory());
  }

  private static Geometry split(Geometry shape, Geometry blade) {
    return collection(
        shape, Geodesy.simpleParts(shape).stream().flatMap(part -> pieces(part, blade).stream()));
  }

  private static List<Geometry> pieces(Geometry part, Geometry blade) {
    if (part instanceof Polygon && blade instanceof Lineal) {
      Geometry noded = Overlays.overlay(part.getBoundary(), blade, OverlayNG.UNION);
      IndexedPointInAreaLocator area = new IndexedPointInAreaLocator(part);
      return Shapes.parts(polygonize(List.of(noded))).stream()
          .filter(face -> area.locate(face.getInteriorPoint().getCoordinate()) == Location.INTERIOR)
          .toList();
    }
    if (!(part instanceof LineString line)) {
      throw SqlException.unsupported(
          "splitting a " + part.getGeometryType() + " by a " + blade.getGeometryType());
    }
    if (blade instanceof Puntal) {
      return cutAt(line, blade);
    }
    Geometry edge = blade instanceof Lineal ? blade : blade.getBoundary();
    if (ShapeProcessing.intersection(line, edge).getLength() > 0) {
      throw Arguments.invalid("Splitter line has linear intersection with input");
    }
    return Shapes.parts(Overlays.overlay(line, edge, OverlayNG.DIFFERENCE));
  }

  /** At those of the points that lie exactly on the line. */
  private static List<Geometry> cutAt(LineString line, Geometry points) {
    LengthIndexedLine along = new LengthIndexedLine(line);
    double[] cuts =
        DoubleStream.concat(
                DoubleStream.of(0, line.getLength()),
                Shapes.parts(points).stream()
                    .filter(line::intersects)
                    .mapToDouble(point -> along.project(point.getCoordinate())))
            .sorted()
            .distinct()
            .toArray();
    return IntStream.range(1, cuts.length)
        .mapToObj(i -> along.extractLine(cuts[i - 1], cuts[i]))
        .toList();
  }

  private static Geometry snap(Arguments row) {
    // JTS skips the last target if it equals the first, so they are given as a ring.
    List<Coordinate> targets =
        new ArrayList<>(new TreeSet<>(List.of(row.shape(1).getCoordinates())));
    targets.addAll(targets.stream().limit(1).toList());
    Geometry shape = row.shape(0);
    return Shapes.rebuild(
        shape,
        shape.getSRID(),
        path ->
            path.size() == 0
                ? path
                : ShapeConstructors.vertices(
                    List.of(
                        new LineStringSnapper(path.toCoordinateArray(), row.real(2))
                            .snapTo(targets.toArray(Coordinate[]::new))),
                    Dimensions.of(shape)));
  }

  private static Coordinate vertex(Geometry point) {
    if (point.isEmpty()) {
      throw Arguments.invalid("the point must not be empty");
    }
    return ShapeAccessors.point(point).getCoordinate();
  }

  /** A negative index counts from the end, which may lie beyond the last vertex. */
  private static Geometry edited(
      Arguments row, long index, int beyond, BiConsumer<List<Coordinate>, Integer> edit) {
    List<Coordinate> all =
        new ArrayList<>(List.of(ShapeAccessors.line(row.shape(0)).getCoordinates()));
    long at = index < 0 ? index + all.size() + beyond : index;
    if (at < 0 || at >= all.size() + beyond) {
      throw Arguments.invalid("point index " + index + " is out of range");
    }
    edit.accept(all, (int) at);
    return lineLike(row.shape(0), all);
  }

  private static Geometry lineLike(Geometry shape, List<Coordinate> vertices) {
    return Shapes.line(
        shape.getFactory(), ShapeConstructors.vertices(vertices, Dimensions.of(shape)));
  }
}
