package org.geoquilt.expression.function.raster;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.RASTER;
import static org.geoquilt.data.type.Type.RECORD;
import static org.geoquilt.data.type.Type.RECORD_ARRAY;
import static org.geoquilt.data.type.Type.TEXT;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.raster.Georeference;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/** The accessors of rasters and their bands, and their conversions to and from bytes. */
public final class RasterAccessors {
  /** The outline of a raster. A stored one is read from its segment, like a table's geometry. */
  public static final String HULL = "raster_hull";

  /** The envelope of such an outline, whose ring begins elsewhere than that of a geometry's. */
  public static final String ENVELOPE = "raster_envelope";

  /** This comes before the name of a function that geometries have too. */
  public static final String PREFIX = "raster_";

  private RasterAccessors() {}

  public static void defineIn(FunctionRegistry registry) {
    plain(registry, HULL, GEOMETRY, Raster::hull);
    registry.define(ENVELOPE, GEOMETRY).returns(GEOMETRY, row -> envelope(row.shape(0)));
    plain(registry, PREFIX + "st_isempty", BOOLEAN, Raster::isEmpty);
    plain(registry, "st_width", INTEGER, raster -> raster.width);
    plain(registry, "st_height", INTEGER, raster -> raster.height);
    plain(registry, "st_numbands", INTEGER, raster -> raster.bandCount);
    plain(registry, "st_upperleftx", DOUBLE, raster -> raster.place.originX());
    plain(registry, "st_upperlefty", DOUBLE, raster -> raster.place.originY());
    plain(registry, "st_scalex", DOUBLE, raster -> raster.place.scaleX());
    plain(registry, "st_scaley", DOUBLE, raster -> raster.place.scaleY());
    plain(registry, "st_skewx", DOUBLE, raster -> raster.place.skewX());
    plain(registry, "st_skewy", DOUBLE, raster -> raster.place.skewY());
    plain(
        registry, "st_pixelwidth", DOUBLE, each -> length(each.place.scaleX(), each.place.skewY()));
    plain(
        registry,
        "st_pixelheight",
        DOUBLE,
        each -> length(each.place.scaleY(), each.place.skewX()));
    plain(registry, "st_metadata", RECORD, RasterAccessors::metadata);
    defineOfBands(registry);
    defineCoordinates(registry);
    registry
        .define(PREFIX + "st_asbinary st_aswkb", RASTER)
        .optional(BOOLEAN)
        .returns(BYTEA, row -> row.bytes(0));
    registry.define("st_ashexwkb", RASTER).optional(BOOLEAN).returns(TEXT, row -> row.printed(0));
    registry
        .define("st_rastfromwkb", BYTEA)
        .returns(RASTER, row -> RasterWkb.checked(row.bytes(0)));
    registry
        .define("st_rastfromhexwkb", TEXT)
        .returns(RASTER, row -> TextFormat.parse(RASTER, row.text(0)));
  }

  private static void defineOfBands(FunctionRegistry registry) {
    ofBand(registry, "st_bandpixeltype", TEXT, band -> band.type().label);
    ofBand(registry, "st_bandnodatavalue", DOUBLE, RasterAccessors::noData);
    ofBand(registry, "st_bandpath", TEXT, _ -> null);
    define(
        registry.define("st_hasnoband", RASTER).optional(INTEGER),
        BOOLEAN,
        (raster, row) -> raster.band(row.integer(1, 1)) == null);
    define(
        registry.define("st_bandisnodata", RASTER).optional(INTEGER, BOOLEAN),
        BOOLEAN,
        (raster, row) -> hasOnlyNoData(raster.band(row.integer(1, 1)), row.truth(2, false)));
    define(
        registry.define("st_bandisnodata", RASTER, BOOLEAN),
        BOOLEAN,
        (raster, row) -> hasOnlyNoData(raster.band(1), row.truth(1, false)));
    define(
        registry.defineSet("st_bandmetadata", RASTER).optional(INTEGER),
        RECORD_ARRAY,
        (raster, row) -> List.of(metadata(raster.band(row.integer(1, 1)))));
  }

  private static void defineCoordinates(FunctionRegistry registry) {
    for (String axis : List.of("", "x", "y")) {
      for (List<Type> place : List.of(List.of(GEOMETRY), List.of(DOUBLE, DOUBLE))) {
        Type[] parameters = {RASTER, place.getFirst(), place.getLast()};
        define(
            registry.define(
                "st_worldtorastercoord" + axis, Arrays.copyOf(parameters, 1 + place.size())),
            axis.isEmpty() ? RECORD : INTEGER,
            (raster, row) -> {
              Point point = row.size() == 2 ? PixelValues.pointIn(raster, row.shape(1)) : null;
              double x = point == null ? row.real(1) : point.getX();
              double y = point == null ? row.real(2) : point.getY();
              long column = (int) Georeference.cell(raster.inverse().x(x, y)) + 1L;
              long line = (int) Georeference.cell(raster.inverse().y(x, y)) + 1L;
              return along(axis, RecordFields.PIXEL, column, line);
            });
      }
      define(
          registry.define("st_rastertoworldcoord" + axis, RASTER, INTEGER, INTEGER),
          axis.isEmpty() ? RECORD : DOUBLE,
          (raster, row) -> {
            Georeference at = raster.place.from(row.integer(1) - 1d, row.integer(2) - 1d);
            return along(axis, RecordFields.CORNER, at.originX(), at.originY());
          });
    }
  }

  private static Object along(String axis, RecordFields both, Object x, Object y) {
    return axis.isEmpty() ? both.of(x, y) : axis.equals("x") ? x : y;
  }

  /** Completes a strict function whose first argument is a raster. */
  static void define(
      FunctionRegistry.Definition definition,
      Type result,
      BiFunction<Raster, Arguments, Object> body) {
    definition.compiles(
        result,
        (call, arguments) ->
            BoxedCall.strict(
                call,
                RasterViews.first(arguments, false),
                row -> body.apply((Raster) row.get(0), row)));
  }

  private static void plain(
      FunctionRegistry registry, String name, Type result, Function<Raster, Object> body) {
    define(registry.define(name, RASTER), result, (raster, _) -> body.apply(raster));
  }

  private static void ofBand(
      FunctionRegistry registry, String name, Type result, Function<RasterBand, Object> body) {
    define(
        registry.define(name, RASTER).optional(INTEGER),
        result,
        (raster, row) ->
            Optional.ofNullable(raster.band(row.integer(1, 1))).map(body).orElse(null));
  }

  private static Double noData(RasterBand band) {
    return band.hasNoData() ? band.noData() : null;
  }

  private static Boolean hasOnlyNoData(RasterBand band, boolean looksAtPixels) {
    if (band == null || !looksAtPixels || !band.hasNoData()) {
      return band == null ? null : band.isBlank();
    }
    byte[] run = new byte[band.width() * band.type().bytes];
    for (int row = 0; row < band.height(); row++) {
      band.read(0, row, band.width(), run);
      for (int at = 0; at < run.length; at += band.type().bytes) {
        if (!band.isNoData(band.type().read(run, at))) {
          return false;
        }
      }
    }
    return true;
  }

  private static double length(double x, double y) {
    return Math.sqrt(x * x + y * y);
  }

  private static Object metadata(Raster raster) {
    Georeference place = raster.place;
    return RecordFields.RASTER.of(
        place.originX(),
        place.originY(),
        (long) raster.width,
        (long) raster.height,
        place.scaleX(),
        place.scaleY(),
        place.skewX(),
        place.skewY(),
        (long) raster.srid,
        (long) raster.bandCount);
  }

  private static Object metadata(RasterBand band) {
    return band == null
        ? RecordFields.BAND.of(null, null, null, null, null, null, null)
        : RecordFields.BAND.of(band.type().label, noData(band), 0L, null, null, null, null);
  }

  static Geometry envelope(Geometry hull) {
    if (!(hull instanceof Polygon)) {
      return hull;
    }
    Box box = Box.of(hull);
    double west = box.minX();
    double east = box.maxX();
    double south = box.minY();
    double north = box.maxY();
    return hull.getFactory()
        .createPolygon(
            Dimensions.XY.vertices(
                west, north, east, north, east, south, west, south, west, north));
  }
}
