package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.JSONB;
import static org.geoquilt.data.type.Type.TEXT;

import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.GeoJsonParser;
import org.geoquilt.data.format.GeoJsonWriter;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** Shapes to and from text, well-known binary, GeoJSON and geohashes. */
public final class GeometryFormats {
  private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int GEOHASH_LENGTH = 20;

  private GeometryFormats() {}

  public static void defineIn(FunctionRegistry registry) {
    defineInput(registry);
    for (Type type : List.of(GEOMETRY, GEOGRAPHY)) {
      registry
          .define("st_astext", type)
          .optional(INTEGER)
          .returns(
              TEXT, row -> WktWriter.iso(row.shape(0), decimals(row, WktWriter.DEFAULT_DECIMALS)));
      registry
          .define("st_asewkt", type)
          .optional(INTEGER)
          .returns(
              TEXT,
              row -> WktWriter.extended(row.shape(0), decimals(row, WktWriter.DEFAULT_DECIMALS)));
      registry
          .define("st_asbinary", type)
          .optional(TEXT)
          .returns(BYTEA, row -> Ewkb.writeIso(row.shape(0), order(row)));
      int options = type == GEOMETRY ? GeoJsonWriter.SHORT_CRS_UNLESS_WGS_84 : 0;
      registry
          .define("st_asgeojson", type)
          .optional(INTEGER, INTEGER)
          .returns(
              TEXT,
              row ->
                  GeoJsonWriter.write(
                      row.shape(0),
                      decimals(row, GeoJsonWriter.DEFAULT_DECIMALS),
                      (int) row.integer(2, options),
                      CrsTables::authority));
      registry
          .define("st_geohash", type)
          .optional(INTEGER)
          .returns(TEXT, row -> geohash(row.shape(0), row.integer(1, 0)));
    }
    registry
        .define("st_asewkb", GEOMETRY)
        .optional(TEXT)
        .returns(BYTEA, row -> Ewkb.write(row.shape(0), order(row)));
    registry
        .define("st_ashexewkb", GEOMETRY)
        .optional(TEXT)
        .returns(
            TEXT,
            row -> HexFormat.of().withUpperCase().formatHex(Ewkb.write(row.shape(0), order(row))));
  }

  private static void defineInput(FunctionRegistry registry) {
    registry
        .define("st_geomfromtext st_geometryfromtext st_geomfromewkt st_wkttosql", TEXT)
        .optional(INTEGER)
        .returns(GEOMETRY, GeometryFormats::read);
    registry
        .define("st_geomfromwkb st_geomfromewkb", BYTEA)
        .optional(INTEGER)
        .returns(GEOMETRY, GeometryFormats::read);
    registry
        .define("st_geogfromtext st_geographyfromtext", TEXT)
        .returns(GEOGRAPHY, row -> Geometries.toGeography(read(row)));
    registry
        .define("st_geogfromwkb", BYTEA)
        .returns(GEOGRAPHY, row -> Geometries.toGeography(read(row)));
    registry
        .define("st_asgeojson", TEXT)
        .returns(
            TEXT,
            row ->
                GeoJsonWriter.write(
                    read(row), GeoJsonWriter.DEFAULT_DECIMALS, 0, CrsTables::authority));
    registry
        .define("st_geomfromgeojson", TEXT)
        .returns(GEOMETRY, row -> GeoJsonParser.parse(row.text(0)));
    registry
        .define("st_geomfromgeojson", JSONB)
        .returns(GEOMETRY, row -> GeoJsonParser.parse(row.text(0)));
    registry
        .define("st_geomfromgeojson", JSON)
        .returns(GEOMETRY, row -> GeoJsonParser.parse(row.text(0)));
    Map.of(
            "point",
            GeometryType.POINT,
            "line linestring",
            GeometryType.LINESTRING,
            "poly polygon",
            GeometryType.POLYGON,
            "mpoint multipoint",
            GeometryType.MULTIPOINT,
            "mline multiline multilinestring",
            GeometryType.MULTILINESTRING,
            "mpoly multipoly multipolygon",
            GeometryType.MULTIPOLYGON,
            "geomcoll",
            GeometryType.GEOMETRYCOLLECTION)
        .forEach(
            (words, kind) -> {
              BoxedCall.Body body = row -> ifOfKind(read(row), kind);
              registry
                  .define(words.replaceAll("\\w+", "st_$0fromtext"), TEXT)
                  .optional(INTEGER)
                  .returns(GEOMETRY, body);
              registry
                  .define(words.replaceAll("\\w+", "st_$0fromwkb"), BYTEA)
                  .optional(INTEGER)
                  .returns(GEOMETRY, body);
            });
  }

  private static Geometry read(Arguments row) {
    Geometry shape = (Geometry) Casts.convert(row.get(0), row.types().getFirst(), GEOMETRY);
    return Geometries.withSrid(shape, row.integer(1, shape.getSRID()));
  }

  private static Geometry ifOfKind(Geometry shape, GeometryType kind) {
    return GeometryType.of(shape) == kind ? shape : null;
  }

  private static int decimals(Arguments row, int usual) {
    return (int) row.integer(1, usual);
  }

  private static ByteOrder order(Arguments row) {
    return row.text(1, "").equalsIgnoreCase("xdr") ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
  }

  /** Of the centre of the box. Without a length, the smallest cell that holds the whole box. */
  private static String geohash(Geometry shape, long length) {
    Box box = Box.of(shape);
    if (box.isEmpty()) {
      return null;
    }
    if (!new Box(-180, -90, 180, 90).contains(box)) {
      throw Arguments.invalid("Geohash requires inputs in decimal degrees");
    }
    return geohash(
        box.minX() + (box.maxX() - box.minX()) / 2,
        box.minY() + (box.maxY() - box.minY()) / 2,
        length > 0 ? (int) Math.min(length, 4L * GEOHASH_LENGTH) : lengthToHold(box));
  }

  /** Halves the world for as long as the box lies in one half, and does not touch the cut. */
  private static int lengthToHold(Box box) {
    double[] least = {box.minX(), box.minY()};
    double[] greatest = {box.maxX(), box.maxY()};
    if (box.margin() == 0) {
      return GEOHASH_LENGTH;
    }
    double[] low = {-180, -90};
    double[] high = {180, 90};
    for (int bit = 0; ; bit++) {
      int axis = bit % 2;
      double middle = (low[axis] + high[axis]) / 2;
      if (least[axis] <= middle && greatest[axis] >= middle) {
        return bit / 5;
      }
      (least[axis] > middle ? low : high)[axis] = middle;
    }
  }

  private static String geohash(double x, double y, int length) {
    double[] place = {x, y};
    double[] low = {-180, -90};
    double[] high = {180, 90};
    StringBuilder out = new StringBuilder();
    int digit = 0;
    for (int bit = 0; out.length() < length; bit++) {
      int axis = bit % 2;
      double middle = (low[axis] + high[axis]) / 2;
      boolean upper = place[axis] >= middle;
      (upper ? low : high)[axis] = middle;
      digit = (digit << 1 | (upper ? 1 : 0)) % GEOHASH_DIGITS.length();
      if (bit % 5 == 4) {
        out.append(GEOHASH_DIGITS.charAt(digit));
      }
    }
    return out.toString();
  }
}
