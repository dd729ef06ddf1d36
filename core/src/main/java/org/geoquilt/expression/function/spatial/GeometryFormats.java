package org.geoquilt.expression.function.spatial;

import static org.geoquilt.data.type.Type.BYTEA;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.JSON;
import static org.geoquilt.data.type.Type.JSONB;
import static org.geoquilt.data.type.Type.TEXT;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.Transformation;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.format.GeoJsonParser;
import org.geoquilt.data.format.GeoJsonWriter;
import org.geoquilt.data.format.KmlWriter;
import org.geoquilt.data.format.WktWriter;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.PointKernels;
import org.geoquilt.expression.function.spatial.algorithm.Geohash;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;

/** Shapes to and from text, well-known binary, GeoJSON and geohashes. */
public final class GeometryFormats {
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
      registry.define("st_askml", type).optional(INTEGER, TEXT).returns(TEXT, GeometryFormats::kml);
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
          .kernel(PointKernels.of(GeometryFormats::geohashes))
          .remembers(
              TEXT,
              () -> {
                Geohash geohash = new Geohash();
                return row -> geohash.of(Box.of(row.shape(0)), row.integer(1, 0));
              });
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

  private static String kml(Arguments row) {
    Geometry shape = row.shape(0);
    if (shape.getSRID() == 0) {
      throw Arguments.invalid("ST_AsKML: Input geometry has unknown (0) SRID");
    }
    if (shape.getSRID() != Geometries.WGS_84) {
      shape =
          Transformation.between(shape.getSRID(), Geometries.WGS_84)
              .apply(shape, Geometries.WGS_84);
    }
    return shape.isEmpty()
        ? null
        : new KmlWriter(decimals(row, WktWriter.DEFAULT_DECIMALS), row.text(2, "")).write(shape);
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

  /** With an entry for each run of points in one cell. */
  private static Vector geohashes(PointColumn points, Arguments constants) {
    Geohash geohash = new Geohash();
    List<String> runs = new ArrayList<>();
    int[] ids = new int[points.x().length];
    for (int row = 0; row < ids.length; row++) {
      double x = points.x()[row];
      double y = points.y()[row];
      String hash = geohash.of(new Box(x, y, x, y), constants.integer(1, 0));
      if (row == 0 || !hash.equals(runs.getLast())) {
        runs.add(hash);
      }
      ids[row] = runs.size() - 1;
    }
    return new DictionaryVector(new ObjectVector(runs.toArray()), ids);
  }
}
