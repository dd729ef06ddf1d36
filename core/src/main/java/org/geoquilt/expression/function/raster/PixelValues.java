package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.RASTER;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.List;
import java.util.Locale;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.ir.Expr;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/** {@code ST_Value}: one pixel, by its column and row or by a point. For one evaluator. */
public final class PixelValues {
  private final Expr.Call call;

  /** The argument that is the point or the column. Any band comes before it. */
  private final int place;

  private final byte[] room = new byte[Double.BYTES];

  private PixelValues(Expr.Call call, int place) {
    this.call = call;
    this.place = place;
  }

  public static void defineIn(FunctionRegistry registry) {
    define(registry.define("st_value", RASTER, GEOMETRY).optional(BOOLEAN), 1);
    define(registry.define("st_value", RASTER, INTEGER, GEOMETRY).optional(BOOLEAN, TEXT), 2);
    define(registry.define("st_value", RASTER, INTEGER, INTEGER).optional(BOOLEAN), 1);
    define(registry.define("st_value", RASTER, INTEGER, INTEGER, INTEGER).optional(BOOLEAN), 2);
  }

  private static void define(FunctionRegistry.Definition definition, int place) {
    definition.compiles(DOUBLE, (call, arguments) -> new PixelValues(call, place).over(arguments));
  }

  private Evaluator over(List<Evaluator> arguments) {
    List<Evaluator> views = RasterViews.first(arguments, false);
    return call.arguments().get(place).type() == GEOMETRY
        ? BoxedCall.strict(call, views, this::atPoint, this::atPoints)
        : BoxedCall.strict(call, views, this::atCell);
  }

  /** Fails unless the shape is a point in the raster's system. */
  static Point pointIn(Raster raster, Geometry shape) {
    if (!(shape instanceof Point point) || point.isEmpty()) {
      throw Arguments.invalid("Attempting to get a pixel with a non-point geometry");
    } else if (point.getSRID() != raster.srid) {
      throw Geometries.mixedSrids("Raster, " + raster.srid, "Point, " + point.getSRID());
    }
    return point;
  }

  private Object atCell(Arguments row) {
    RasterBand band = ((Raster) row.get(0)).band(place == 1 ? 1 : row.integer(1));
    return band == null
        ? null
        : pixel(
            band, row.integer(place) - 1d, row.integer(place + 1) - 1d, row.truth(place + 2, true));
  }

  private Double pixel(RasterBand band, double column, double row, boolean skipsNoData) {
    if (!band.has(column, row)) {
      return null;
    }
    double value = band.get((int) column, (int) row, room);
    return skipsNoData && band.isNoData(value) ? null : value;
  }

  private Object atPoint(Arguments row) {
    Raster raster = (Raster) row.get(0);
    long number = place == 1 ? 1 : row.integer(1);
    if (number < 1) {
      return null;
    }
    Point point = pointIn(raster, row.shape(place));
    String method = row.text(place + 2, "nearest").toLowerCase(Locale.ROOT);
    RasterBand band = raster.band(number);
    if (!method.startsWith("nearest") && !method.startsWith("bilinear")) {
      throw Arguments.invalid("Unknown resample type '" + method + "' requested");
    } else if (band == null) {
      throw Arguments.invalid("Could not find raster band of index " + number);
    }
    double column = raster.inverse().x(point.getX(), point.getY());
    double line = raster.inverse().y(point.getX(), point.getY());
    Double nearest = pixel(band, column, line, row.truth(place + 1, true));
    if (nearest == null || method.startsWith("nearest")) {
      return nearest;
    }
    return band.isNoData(nearest) ? band.noData() : bilinear(band, column, line, nearest);
  }

  /** The nearest pixel stands in for each neighbour that has no data or lies beyond the tile. */
  private double bilinear(RasterBand band, double column, double row, double nearest) {
    double left = Math.floor(column) - (column % 1 < 0.5 ? 1 : 0);
    double top = Math.floor(row) - (row % 1 < 0.5 ? 1 : 0);
    double across = column - (left + 0.5);
    double down = row - (top + 0.5);
    double sum = 0;
    for (int corner = 0; corner < 4; corner++) {
      Double value = pixel(band, left + corner % 2, top + (corner >> 1), true);
      sum +=
          (value == null ? nearest : value)
              * (corner % 2 == 0 ? 1 - across : across)
              * (corner < 2 ? 1 - down : down);
    }
    return sum;
  }

  /** This is the kernel for plain points and constant options. It leaves errors to the body. */
  private Vector atPoints(Vector[] arguments) {
    for (int i = 1; i < arguments.length; i++) {
      if (i != place && (i > place + 1 || !(call.arguments().get(i) instanceof Expr.Constant))) {
        return null;
      }
    }
    PointColumn points = PointColumn.of(arguments[place]);
    Object number = place == 1 ? (Object) 1L : arguments[1].get(0);
    Object skips = arguments.length > place + 1 ? arguments[place + 1].get(0) : (Object) 1L;
    if (points == null || number == null || skips == null) {
      return null;
    }
    Object[] rasters = ((ObjectVector) arguments[0]).values();
    double[] values = new double[rasters.length];
    boolean[] nulls = new boolean[rasters.length];
    for (int i = 0; i < rasters.length; i++) {
      Double value = null;
      if (rasters[i] instanceof Raster raster) {
        RasterBand band = raster.band((Long) number);
        if (band == null || raster.srid != points.srid()) {
          return null;
        }
        Georeference back = raster.inverse();
        double x = points.x()[i];
        double y = points.y()[i];
        value = pixel(band, back.x(x, y), back.y(x, y), (Long) skips != 0);
      }
      nulls[i] = value == null;
      values[i] = value == null ? 0 : value;
    }
    return new DoubleVector(values, nulls);
  }
}
