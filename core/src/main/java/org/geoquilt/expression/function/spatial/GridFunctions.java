package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.geometry.Box;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.GeometryFactory;

/** Tilings of the plane by squares and by hexagons. Cell (0, 0) is at the origin. */
public final class GridFunctions {
  /** The cells of one call are all in memory at once. */
  private static final double MAX_CELLS = 1 << 20;

  private static final int CELL_BYTES = 600;
  private static final double HALF_HEIGHT = Math.sqrt(3) / 2;

  /** In sides, from the centre. */
  private static final double[] HEXAGON_X = {-1, -0.5, 0.5, 1, 0.5, -0.5, -1};

  /** In heights, from the centre. */
  private static final double[] HEXAGON_Y = {0, -0.5, -0.5, 0, 0.5, 0.5, 0};

  private GridFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry
        .defineSet("st_squaregrid", DOUBLE, GEOMETRY)
        .returns(Type.RECORD_ARRAY, row -> cells(row, false));
    registry
        .defineSet("st_hexagongrid", DOUBLE, GEOMETRY)
        .returns(Type.RECORD_ARRAY, row -> cells(row, true));
  }

  /**
   * The cells whose boxes reach that of a shape, as PostGIS chooses them: a cell's box holds its
   * lower side and not its upper one, and a square's likewise its left side alone.
   */
  private static List<Object> cells(Arguments row, boolean hexagons) {
    double size = row.real(0);
    Box box = Box.of(row.shape(1));
    if (!(size > 0) || box.isEmpty()) {
      return List.of();
    }
    double width = hexagons ? 1.5 * size : size;
    double height = hexagons ? 2 * HALF_HEIGHT * size : size;
    double left = Math.floor(box.minX() / width);
    double right = hexagons ? Math.ceil(box.maxX() / width) : Math.floor(box.maxX() / width);
    if (hexagons) {
      left += box.minX() - left * width > size ? 1 : 0;
      right -= right * width - box.maxX() > size ? 1 : 0;
    }
    double bottom = box.minY() / height;
    double top = box.maxY() / height;
    double count = (right - left + 1) * (top - bottom + 2);
    if (!(count <= MAX_CELLS
        && Double.isFinite(height)
        && Math.abs(left) + Math.abs(bottom) < Integer.MAX_VALUE - MAX_CELLS)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a grid can have at most a million cells, of a finite size");
    }
    HeapGuard.require((long) (count * CELL_BYTES));
    GeometryFactory factory = Geometries.factory(row.shape(1).getSRID());
    List<Object> cells = new ArrayList<>();
    for (long i = (long) left; i <= (long) right; i++) {
      double lowered = hexagons && i % 2 == 0 ? 0.5 : 0;
      for (long j = (long) Math.floor(bottom + lowered);
          j <= (long) Math.floor(top + lowered);
          j++) {
        double[] ring = hexagons ? hexagon(size, i, j) : square(size, i, j);
        cells.add(RecordFields.CELL.of(factory.createPolygon(Dimensions.XY.vertices(ring)), i, j));
      }
    }
    return cells;
  }

  private static double[] square(double size, long column, long row) {
    double left = size * column;
    double right = size * (column + 1);
    double bottom = size * row;
    double top = size * (row + 1);
    return new double[] {left, bottom, left, top, right, top, right, bottom, left, bottom};
  }

  /** Odd columns lie half a hexagon higher. */
  private static double[] hexagon(double size, long column, long row) {
    double height = size * 2 * HALF_HEIGHT;
    double[] ring = new double[2 * HEXAGON_X.length];
    for (int corner = 0; corner < HEXAGON_X.length; corner++) {
      ring[2 * corner] = size * (1.5 * column + HEXAGON_X[corner]);
      ring[2 * corner + 1] = height * (row + 0.5 * Math.abs(column % 2) + HEXAGON_Y[corner]);
    }
    return ring;
  }
}
