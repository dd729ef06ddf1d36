package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BIGINT;
import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.H3INDEX;
import static org.geoquilt.data.type.Type.H3INDEX_ARRAY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.TEXT;

import com.google.common.base.Enums;
import com.google.common.base.Suppliers;
import com.uber.h3core.AreaUnit;
import com.uber.h3core.H3Core;
import com.uber.h3core.LengthUnit;
import com.uber.h3core.exceptions.H3Exception;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * The main functions of the extensions h3 and h3_postgis, on Uber's native library. A native call
 * cannot be cancelled, so its size is checked before it is made.
 */
public final class H3Functions {
  private static final double MAX_CELLS = 1 << 22;

  /** The library tests each cell against each vertex. So many tests take some seconds. */
  private static final double MAX_VERTEX_TESTS = 4e9;

  private static final int CELL_BYTES = 48;
  private static final int MAX_RADIUS = 100;

  /** It is loaded by the first call, so a node that makes none needs no native code. */
  private static final Supplier<H3Core> LIBRARY = Suppliers.memoize(H3Functions::load);

  private interface CellFunction {
    Object apply(H3Core h3, Arguments row);
  }

  private static final int FINEST_RESOLUTION = 15;

  private H3Functions() {}

  public static void defineIn(FunctionRegistry registry) {
    defineInspection(registry);
    defineHierarchy(registry);
    defineTraversal(registry);
    for (Type shape : List.of(Type.GEOMETRY, Type.GEOGRAPHY)) {
      registry
          .define("h3_latlng_to_cell h3_lat_lng_to_cell", shape, INTEGER)
          .returns(H3INDEX, of(H3Functions::cellAt));
      registry
          .defineSet("h3_polygon_to_cells", shape, INTEGER)
          .returns(H3INDEX_ARRAY, of(H3Functions::cellsIn));
      registry
          .define("h3_cell_to_" + shape.sqlName(), H3INDEX)
          .returns(shape, of((h3, row) -> H3Shapes.point(h3.cellToLatLng(row.integer(0)))));
      registry
          .define("h3_cell_to_boundary_" + shape.sqlName(), H3INDEX)
          .returns(
              shape, of((h3, row) -> H3Shapes.polygon(h3.cellToBoundary(row.integer(0)), shape)));
    }
  }

  private static void defineInspection(FunctionRegistry registry) {
    registry
        .define("h3_is_valid_cell", H3INDEX)
        .returns(BOOLEAN, row -> LIBRARY.get().isValidCell(row.integer(0)));
    registry
        .define("h3_is_pentagon", H3INDEX)
        .returns(BOOLEAN, of((h3, row) -> h3.isPentagon(row.integer(0))));
    registry
        .define("h3_get_resolution", H3INDEX)
        .returns(INTEGER, of((h3, row) -> (long) h3.getResolution(row.integer(0))));
    registry
        .define("h3_get_base_cell_number", H3INDEX)
        .returns(INTEGER, of((h3, row) -> (long) h3.getBaseCellNumber(row.integer(0))));
    registry
        .define("h3_get_num_cells", INTEGER)
        .returns(BIGINT, of((h3, row) -> h3.getNumCells((int) row.integer(0))));
    registry
        .define("h3_cell_area", H3INDEX)
        .optional(TEXT)
        .returns(
            DOUBLE, of((h3, row) -> h3.cellArea(row.integer(0), unit(AreaUnit.class, row, "2"))));
    registry
        .define("h3_get_hexagon_area_avg", INTEGER)
        .optional(TEXT)
        .returns(
            DOUBLE,
            of(
                (h3, row) ->
                    h3.getHexagonAreaAvg((int) row.integer(0), unit(AreaUnit.class, row, "2"))));
    registry
        .define("h3_get_hexagon_edge_length_avg", INTEGER)
        .optional(TEXT)
        .returns(
            DOUBLE,
            of(
                (h3, row) ->
                    h3.getHexagonEdgeLengthAvg(
                        (int) row.integer(0), unit(LengthUnit.class, row, ""))));
  }

  private static void defineHierarchy(FunctionRegistry registry) {
    registry
        .define("h3_cell_to_parent", H3INDEX)
        .optional(INTEGER)
        .returns(
            H3INDEX, of((h3, row) -> h3.cellToParent(row.integer(0), resolution(h3, row, -1))));
    registry
        .define("h3_cell_to_center_child", H3INDEX)
        .optional(INTEGER)
        .returns(
            H3INDEX, of((h3, row) -> h3.cellToCenterChild(row.integer(0), resolution(h3, row, 1))));
    registry
        .defineSet("h3_cell_to_children", H3INDEX)
        .optional(INTEGER)
        .returns(
            H3INDEX_ARRAY,
            of((h3, row) -> descendants(h3, List.of(row.integer(0)), resolution(h3, row, 1))));
    registry
        .defineSet("h3_uncompact_cells", H3INDEX_ARRAY)
        .optional(INTEGER)
        .returns(H3INDEX_ARRAY, of(H3Functions::uncompact));
    registry
        .defineSet("h3_compact_cells", H3INDEX_ARRAY)
        .returns(H3INDEX_ARRAY, of((h3, row) -> h3.compactCells(cells(row))));
  }

  private static void defineTraversal(FunctionRegistry registry) {
    registry
        .defineSet("h3_grid_disk", H3INDEX)
        .optional(INTEGER)
        .returns(H3INDEX_ARRAY, of((h3, row) -> h3.gridDisk(row.integer(0), radius(row))));
    registry
        .defineSet("h3_grid_ring", H3INDEX)
        .optional(INTEGER)
        .returns(H3INDEX_ARRAY, of((h3, row) -> h3.gridRing(row.integer(0), radius(row))));
    registry
        .defineSet("h3_grid_ring_unsafe", H3INDEX)
        .optional(INTEGER)
        .returns(H3INDEX_ARRAY, of((h3, row) -> h3.gridRingUnsafe(row.integer(0), radius(row))));
    registry
        .defineSet("h3_grid_path_cells", H3INDEX, H3INDEX)
        .returns(H3INDEX_ARRAY, of(H3Functions::path));
    registry
        .define("h3_grid_distance", H3INDEX, H3INDEX)
        .returns(BIGINT, of((h3, row) -> h3.gridDistance(row.integer(0), row.integer(1))));
    registry
        .define("h3_are_neighbor_cells", H3INDEX, H3INDEX)
        .returns(BOOLEAN, of((h3, row) -> h3.areNeighborCells(row.integer(0), row.integer(1))));
  }

  private static H3Core load() {
    try {
      return H3Core.newInstance();
    } catch (IOException | UnsatisfiedLinkError e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "the H3 library cannot be loaded: " + e.getMessage(),
          "It is unpacked into java.io.tmpdir, which must allow programs to run.",
          e);
    }
  }

  /** The native code assumes valid cells, so every argument that is one is checked first. */
  private static BoxedCall.Body of(CellFunction function) {
    return row -> {
      for (int at = 0; at < row.size(); at++) {
        if (row.types().get(at) == H3INDEX) {
          validCell(row.get(at));
        }
      }
      try {
        return function.apply(LIBRARY.get(), row);
      } catch (H3Exception | IllegalArgumentException e) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "H3: " + e.getMessage(), null, e);
      }
    };
  }

  private static Long validCell(Object value) {
    if (value instanceof Long cell && LIBRARY.get().isValidCell(cell)) {
      return cell;
    }
    throw Arguments.invalid(
        (value == null ? "NULL" : TextFormat.print(H3INDEX, value)) + " is not an H3 cell");
  }

  private static List<Long> cells(Arguments row) {
    return row.array(0).stream().map(H3Functions::validCell).toList();
  }

  private static <U extends Enum<U>> U unit(Class<U> units, Arguments row, String power) {
    String name = row.text(1, "km");
    return Enums.getIfPresent(units, name.replace("^" + power, "") + power)
        .toJavaUtil()
        .orElseThrow(() -> Arguments.invalid("H3 has no unit \"" + name + "\""));
  }

  /** Returns the second argument, or by default the resolution that is a step from the cell's. */
  private static int resolution(H3Core h3, Arguments row, long step) {
    return (int) row.integer(1, h3.getResolution(row.integer(0)) + step);
  }

  /** Near a pentagon the library searches recursively, in a time that grows with the cube. */
  private static int radius(Arguments row) {
    long radius = row.integer(1, 1);
    if (radius < 0 || radius > MAX_RADIUS) {
      throw Arguments.invalid("an H3 grid distance must be from 0 to " + MAX_RADIUS);
    }
    return (int) radius;
  }

  /** By default the resolution is one finer than that of the finest cell. */
  private static List<Long> uncompact(H3Core h3, Arguments row) {
    List<Long> cells = cells(row);
    long finest = cells.stream().mapToInt(h3::getResolution).max().orElse(0);
    return descendants(h3, cells, (int) row.integer(1, Math.min(finest + 1, FINEST_RESOLUTION)));
  }

  private static List<Long> descendants(H3Core h3, List<Long> cells, int resolution) {
    requireRoom(
        cells.stream().mapToDouble(cell -> (double) h3.cellToChildrenSize(cell, resolution)).sum());
    return h3.uncompactCells(cells, resolution);
  }

  private static List<Long> path(H3Core h3, Arguments row) {
    requireRoom((double) h3.gridDistance(row.integer(0), row.integer(1)));
    return h3.gridPathCells(row.integer(0), row.integer(1));
  }

  private static Long cellAt(H3Core h3, Arguments row) {
    Point point = ShapeChecks.point(H3Shapes.inDegrees(row.shape(0)));
    return point.isEmpty()
        ? null
        : h3.latLngToCell(point.getY(), point.getX(), (int) row.integer(1));
  }

  /** Returns the cells whose centres lie in the shape's polygons. */
  private static List<Long> cellsIn(H3Core h3, Arguments row) {
    int resolution = (int) row.integer(1);
    List<Long> cells = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(H3Shapes.inDegrees(row.shape(0)))) {
      if (part instanceof Polygon polygon) {
        double most =
            H3Shapes.squareKilometresAround(polygon)
                / h3.getHexagonAreaAvg(resolution, AreaUnit.km2);
        requireRoom(cells.size() + most);
        if (most * polygon.getNumPoints() > MAX_VERTEX_TESTS) {
          throw tooLarge("the polygon has too many vertices for so many H3 cells");
        }
        List<List<LatLng>> rings = H3Shapes.rings(polygon);
        cells.addAll(
            h3.polygonToCells(rings.getFirst(), rings.subList(1, rings.size()), resolution));
      }
    }
    return cells;
  }

  private static void requireRoom(double cells) {
    if (cells > MAX_CELLS) {
      throw tooLarge("one call can span at most four million H3 cells");
    }
    HeapGuard.require((long) (cells * CELL_BYTES));
  }

  private static SqlException tooLarge(String message) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        message,
        "Use a coarser resolution, or divide the shape with ST_Subdivide.",
        null);
  }
}
