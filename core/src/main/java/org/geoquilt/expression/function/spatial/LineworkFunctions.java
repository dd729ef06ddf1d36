package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.GEOMETRY_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.expression.function.spatial.DimensionRule.AS_FIRST;
import static org.geoquilt.expression.function.spatial.DimensionRule.FLAT;
import static org.geoquilt.expression.function.spatial.DimensionRule.KEEP_Z;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.LineAssembly;
import org.geoquilt.expression.function.spatial.algorithm.LinearReferencing;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.function.spatial.algorithm.PreparedPair;
import org.geoquilt.expression.function.spatial.algorithm.ShapeBuilders;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.expression.function.spatial.algorithm.Snapping;
import org.geoquilt.expression.function.spatial.algorithm.TrimmedOffset;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/** Functions that cut lines where they meet, build areas from them, or change their vertices. */
public final class LineworkFunctions {
  private LineworkFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry.define("st_node", GEOMETRY).returns(GEOMETRY, KEEP_Z.on(row -> node(row.shape(0))));
    registry
        .define("st_polygonize", GEOMETRY_ARRAY)
        .returns(
            GEOMETRY, KEEP_Z.on(row -> LineAssembly.polygonize(ShapeChecks.shapes(row.array(0)))));
    registry
        .define("st_buildarea", GEOMETRY)
        .returns(
            GEOMETRY,
            row ->
                row.shape(0).isEmpty()
                    ? noArea(row.shape(0))
                    : KEEP_Z.apply(row, plain -> buildArea(plain.shape(0))));
    registry
        .define("st_split", GEOMETRY, GEOMETRY)
        .remembers(
            GEOMETRY,
            PreparedPair.bodies(
                (_, row) ->
                    (row.shape(1) instanceof Puntal ? AS_FIRST : zOfFirst(row))
                        .apply(row, LineworkFunctions::split)));
    registry
        .define("st_snap", GEOMETRY, GEOMETRY, DOUBLE)
        .remembers(
            GEOMETRY,
            PreparedPair.bodies(
                (_, row) ->
                    zOfFirst(row)
                        .apply(
                            row.shape(0),
                            row.shape(1),
                            (shape, reference) -> Snapping.snap(shape, reference, row.real(2)))));
    registry
        .define("st_offsetcurve", GEOMETRY, DOUBLE)
        .returns(GEOMETRY, FLAT.on(row -> offset(row.shape(0), row.real(1))));
    registry
        .define("st_linefrommultipoint", GEOMETRY)
        .returns(GEOMETRY, row -> lineThrough(row.shape(0)));
    registry
        .define("st_addpoint", GEOMETRY, GEOMETRY)
        .optional(INTEGER)
        .returns(
            GEOMETRY,
            row ->
                edited(row, row.integer(2, -1), 1, (all, at) -> all.add(at, vertex(row.shape(1)))));
    registry
        .define("st_setpoint", GEOMETRY, INTEGER, GEOMETRY)
        .returns(
            GEOMETRY,
            row -> edited(row, row.integer(1), 0, (all, at) -> all.set(at, vertex(row.shape(2)))));
    registry
        .define("st_removepoint", GEOMETRY, INTEGER)
        .returns(GEOMETRY, LineworkFunctions::removePoint);
  }

  /** A flat shape stays flat, whatever it is cut by or snapped to. */
  private static DimensionRule zOfFirst(Arguments row) {
    return Dimensions.of(row.shape(0)).hasZ() ? KEEP_Z : FLAT;
  }

  private static Geometry noArea(Geometry like) {
    return Dimensions.of(Dimensions.of(like).hasZ(), false).mark(like.getFactory().createPolygon());
  }

  /**
   * Lines are cut where they meet and where one of them ends, but not all along a shared stretch.
   */
  private static Geometry node(Geometry lines) {
    if (lines.getDimension() != 1) {
      throw Arguments.invalid("ST_Node takes only lines");
    }
    Set<Coordinate> ends = new HashSet<>();
    for (Geometry part : Geodesy.simpleParts(lines)) {
      if (part instanceof LineString line && !line.isEmpty()) {
        ends.add(line.getCoordinateN(0));
        ends.add(line.getCoordinateN(line.getNumPoints() - 1));
      }
    }
    List<Geometry> pieces = new ArrayList<>();
    for (Geometry merged : Geodesy.simpleParts(LineAssembly.mergeLines(Overlays.union(lines)))) {
      Coordinate[] path = merged.getCoordinates();
      for (int from = 0, to = 1; to < path.length; to++) {
        if (to == path.length - 1 || ends.contains(path[to])) {
          pieces.add(lines.getFactory().createLineString(Arrays.copyOfRange(path, from, to + 1)));
          from = to;
        }
      }
    }
    return lines.getFactory().buildGeometry(pieces);
  }

  private static Geometry offset(Geometry lines, double distance) {
    if (lines.isEmpty() || distance == 0) {
      return lines;
    }
    return lines
        .getFactory()
        .buildGeometry(
            Geodesy.simpleParts(lines).stream()
                .flatMap(
                    line ->
                        Geometries.parts(TrimmedOffset.of(ShapeChecks.line(line), distance))
                            .stream())
                .toList());
  }

  private static Geometry lineThrough(Geometry points) {
    if (!(points instanceof MultiPoint)) {
      throw Arguments.invalid("Argument must have type MULTIPOINT, not " + GeometryType.of(points));
    }
    return ShapeBuilders.lineLike(points, Geometries.verticesAsGiven(points));
  }

  /** The faces that lie within an odd number of rings. */
  private static Geometry buildArea(Geometry lines) {
    List<Geometry> faces = Geometries.parts(LineAssembly.polygonize(List.of(lines)));
    List<Polygon> shells =
        faces.stream()
            .map(face -> lines.getFactory().createPolygon(((Polygon) face).getExteriorRing()))
            .toList();
    List<Geometry> odd =
        faces.stream()
            .filter(
                face -> {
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

  private static Geometry split(Arguments row) {
    Geometry shape = row.shape(0);
    Geometry blade = row.shape(1);
    return ShapeBuilders.collection(shape, pieces(shape, blade).stream());
  }

  private static List<Geometry> pieces(Geometry part, Geometry blade) {
    if (part instanceof GeometryCollection && !(part instanceof MultiPoint)) {
      return Geometries.parts(part).stream().flatMap(each -> pieces(each, blade).stream()).toList();
    }
    if (part instanceof Polygon && blade instanceof Lineal) {
      Geometry noded = Overlays.overlay(part.getBoundary(), blade, OverlayNG.UNION);
      IndexedPointInAreaLocator area = new IndexedPointInAreaLocator(part);
      return Geometries.parts(LineAssembly.polygonize(List.of(noded))).stream()
          .filter(face -> area.locate(face.getInteriorPoint().getCoordinate()) == Location.INTERIOR)
          .toList();
    }
    if (!(part instanceof LineString line)
        || GeometryType.of(blade) == GeometryType.GEOMETRYCOLLECTION) {
      throw SqlException.unsupported(
          "splitting a " + part.getGeometryType() + " by a " + blade.getGeometryType());
    }
    if (blade instanceof Puntal) {
      return cutAt(line, blade);
    }
    Geometry edge = blade instanceof Lineal ? blade : blade.getBoundary();
    if (Overlays.intersection(line, edge).getLength() > 0) {
      throw Arguments.invalid("Splitter line has linear intersection with input");
    }
    return Geometries.parts(Overlays.difference(line, edge));
  }

  /** At those of the points that lie exactly on the line. */
  private static List<Geometry> cutAt(LineString line, Geometry points) {
    List<Geometry> pieces = List.of(line);
    for (Coordinate place : points.getCoordinates()) {
      pieces =
          pieces.stream().flatMap(piece -> LinearReferencing.split(piece, place).stream()).toList();
    }
    return pieces;
  }

  private static Coordinate vertex(Geometry point) {
    return Geometries.verticesAsGiven(ShapeChecks.fullPoint(point)).getFirst();
  }

  private static Geometry removePoint(Arguments row) {
    if (row.integer(1) < 0) {
      throw Arguments.invalid("ST_RemovePoint takes no negative index");
    } else if (ShapeChecks.line(row.shape(0)).getNumPoints() == 2) {
      throw Arguments.invalid("ST_RemovePoint leaves a line at least two points");
    }
    return edited(row, row.integer(1), 0, (all, at) -> all.remove((int) at));
  }

  /** A negative index counts from the end, which may lie beyond the last vertex. */
  private static Geometry edited(
      Arguments row, long index, int beyond, BiConsumer<List<Coordinate>, Integer> edit) {
    List<Coordinate> all =
        new ArrayList<>(Geometries.verticesAsGiven(ShapeChecks.line(row.shape(0))));
    long at = index < 0 ? index + all.size() + beyond : index;
    if (at < 0 || at >= all.size() + beyond) {
      throw Arguments.invalid("point index " + index + " is out of range");
    }
    edit.accept(all, (int) at);
    return ShapeBuilders.lineLike(row.shape(0), all);
  }
}
