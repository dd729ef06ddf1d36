package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.read.InputOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code query} writes, or a typed file declares, comes back with the same meaning. */
@Tag("slow")
class RoundTripsTest extends FileCases {
  private static final String FIJI = "'POLYGON((177 -19,-179 -19,-179 -16,177 -16,177 -19))'";
  private static final String SUVA_AND_HARARE =
      "ST_Intersects(geom, 'SRID=4326;POINT(178.4 -18.1)'), ST_Intersects(geom, 'SRID=4326;POINT(31 -17.8)')";

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv", "geojson"})
  void testEveryTypeKeepsItsValue(String extension) throws Exception {
    analyst.run("DROP TABLE IF EXISTS source");
    analyst.run(
        """
        CREATE TABLE source AS
        SELECT id, 9007199254740993::numeric(20, 0) AS declared, (-0.01 * id)::numeric(38, 2) AS cents,
          CASE id WHEN 1 THEN 12345678901234567.89 ELSE -0.000000000000000001 END AS free,
          1e60 + 1 AS wide, NULL::numeric AS none, 9223372036854775807 AS big,
          'NaN'::float8 AS nan, 0.1::real AS single, interval '-1 month 2 days 0.000001 seconds' AS span,
          date '0044-03-15 BC' AS day, time '23:59:59.999999' AS clock, ARRAY[1.5, NULL] AS list,
          ST_Point(1, 2, 4326) AS geom
        FROM generate_series(1, 2) id""");
    loaded("LIKE source", NO_HINTS, "id", workspace.export("TABLE source", "a." + extension));
    assertThat(analyst.run("SELECT count(*) FROM (TABLE source INTERSECT TABLE t) same"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"parquet, 4326", "geojson, 4326", "csv, 4326", "csv, 3857", "csv, 0"})
  void testTrackOfOneFixComesBack(String extension, int srid) throws Exception {
    Path file =
        workspace.export(
            """
            SELECT track AS geom, ST_Multi(track) AS further
            FROM (SELECT ST_MakeLine(ST_Point(1, 2, %d)) AS track) tracks"""
                .formatted(srid),
            "a." + extension);
    String system = srid == 0 ? "" : "SRID=" + srid + ";";
    assertThat(
            loaded(
                "geom geometry(Geometry, %d), further geometry".formatted(srid),
                NO_HINTS,
                "ST_AsEWKT(geom), ST_AsEWKT(further)",
                file))
        .containsExactly(system + "LINESTRING(1 2)|" + system + "MULTILINESTRING((1 2))");
  }

  @Test
  void testFilesOfOneExportShareTheScaleOfANumeric() throws Exception {
    table("n numeric");
    analyst.run("INSERT INTO t VALUES (1.5), (0.125), (9007199254740993)");
    Path name = workspace.directory().resolve("a.parquet");
    try (Connection reader = workspace.cluster().connect()) {
      new Export("TABLE t", ExportFormat.GEOPARQUET).toFiles(reader, name, 2, Workspace.SILENT);
    }
    assertThat(
            loaded(null, NO_HINTS, "n", Export.numbered(name, 1, 2), Export.numbered(name, 2, 2)))
        .containsExactly("0.125", "1.500", "9007199254740993.000");
    assertThat(workspace.directory().toFile().list()).hasSize(2);
  }

  @Test
  void testTypedNumberIsNoInterval() throws Exception {
    Path file = workspace.export("SELECT 90000::bigint AS span", "a.parquet");
    assertRefused("span interval", workspace.request("t", file), "no unit");
  }

  @Test
  void testSphericalEdgesMakeAGeography() throws Exception {
    Path fiji = workspace.export("SELECT " + FIJI + "::geography AS geom", "fiji.parquet");
    assertThat(loaded(null, NO_HINTS, SUVA_AND_HARARE, fiji)).containsExactly("t|f");
    assertRefused("geom geometry", workspace.request("t", fiji).reading(ROUNDING), "spherical");

    Path line = workspace.export("SELECT 'LINESTRING(0 0,1 1)'::geography AS geom", "line.parquet");
    assertRefused("geom geometry", workspace.request("t", line), "spherical", "--round");
    assertThat(loaded("geom geometry", ROUNDING, "ST_NPoints(geom)", line)).containsExactly("2");
    assertRefused(
        null, workspace.request("t", line, file("wkt\n\"LINESTRING(0 0,2 2)\"\n")), "spherical");
  }

  @Test
  void testPlanarEdgesFitAGeographyOnlyIfTheyRunAlike() throws Exception {
    Path wide =
        workspace.export("SELECT ST_GeomFromText(" + FIJI + ", 4326) AS geom", "wide.parquet");
    assertRefused("geom geography", workspace.request("t", wide), "planar", "--round");
    Path small =
        workspace.export("SELECT ST_MakeEnvelope(0, 50, 1, 51, 4326) AS geom", "small.parquet");
    assertThat(loaded("geom geography", NO_HINTS, "count(geom)", small)).containsExactly("1");
  }

  @Test
  void testGeoJsonRefusesWhatItWouldChange() {
    assertThatThrownBy(() -> workspace.export("SELECT " + FIJI + "::geography", "a.geojson"))
        .hasMessageContaining("spherical");
    assertThatThrownBy(() -> workspace.export("SELECT ST_MakePointM(1, 2, 3)", "a.geojson"))
        .hasMessageContaining("the M");
    assertThat(workspace.directory()).isEmptyDirectory();
  }

  @Test
  void testHeightsAndMeasuresAreKeptOrRefused() throws Exception {
    String track =
        """
        {"type": "Feature", "geometry": {"type": "LineString", "coordinates": [[1, 2, 3, 4], [5, 6, 7, 8]]}}""";
    assertThat(loaded(null, track, "ST_AsEWKT(geom)"))
        .containsExactly("SRID=4326;LINESTRING(1 2 3 4,5 6 7 8)");
    assertRefused("geom geometry(LineStringZ)", track, "M dimension");
    assertThat(loaded("geom geometry(LineString)", ROUNDING, "ST_AsText(geom)", file(track)))
        .containsExactly("LINESTRING(1 2,5 6)");
  }

  @Test
  void testFurtherSpatialColumnsKeepTheirType() throws Exception {
    Path file =
        workspace.export(
            "SELECT ST_Point(1, 2, 4326) AS spot, " + FIJI + "::geography AS area", "a.parquet");
    assertThat(
            loaded(
                null, NO_HINTS, "ST_AsText(geom), ST_Intersects(area, 'POINT(178.4 -18.1)')", file))
        .containsExactly("POINT(1 2)|t");
    assertThat(loaded(null, new InputOptions(null, "area", null, null), SUVA_AND_HARARE, file))
        .containsExactly("t|f");
    assertThat(loaded("geom geometry, area bytea", NO_HINTS, "length(area)", file))
        .containsExactly("93");
  }

  @Test
  void testDeclaredGeometryGoesBeforeColumnsWithUsualNames() throws Exception {
    String geo =
        "{\"primary_column\": \"shape\", \"columns\": {\"shape\": {\"encoding\": \"WKB\"}}}";
    for (Map<String, String> metadata : List.of(Map.<String, String>of(), Map.of("geo", geo))) {
      Path file = pointBesideWkt(LogicalTypeAnnotation.geometryType("EPSG:3857"), metadata);
      assertThat(loaded(null, NO_HINTS, "wkt, ST_AsText(geom, 6)", file))
          .containsExactly("POINT(2 0)|POINT(0.000018 0)");
    }
    Path geography = pointBesideWkt(LogicalTypeAnnotation.geographyType(), Map.of());
    assertThat(loaded(null, NO_HINTS, "pg_typeof(geom)", geography)).containsExactly("geography");
  }

  private Path pointBesideWkt(LogicalTypeAnnotation type, Map<String, String> metadata)
      throws IOException {
    MessageType schema =
        Types.buildMessage()
            .optional(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.stringType())
            .named("wkt")
            .optional(PrimitiveTypeName.BINARY)
            .as(type)
            .named("shape")
            .named("row");
    Path file = workspace.directory().resolve(type.toString().length() + "-" + metadata.size());
    byte[] point = HexFormat.of().parseHex("010100000000000000000000400000000000000000");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withExtraMetaData(metadata)
            .build()) {
      writer.write(
          new SimpleGroup(schema)
              .append("wkt", "POINT(2 0)")
              .append("shape", Binary.fromConstantByteArray(point)));
    }
    return file;
  }

  @Test
  void testCsvKeepsACoordinateSystem() throws Exception {
    Path file = workspace.export("SELECT ST_Point(10, 20, 3857) AS geom", "a.csv");
    assertThat(loaded("geom geometry(Point, 3857)", NO_HINTS, "ST_AsEWKT(geom)", file))
        .containsExactly("SRID=3857;POINT(10 20)");
  }

  @Test
  void testGeoJsonKeepsTheSystemOfASecondShape() throws Exception {
    Path file =
        workspace.export(
            "SELECT ST_Point(1, 2, 4326) AS geom, ST_Point(10, 20, 3857) AS other", "a.geojson");
    assertThat(loaded("geom geometry, other geometry", NO_HINTS, "ST_AsEWKT(other)", file))
        .containsExactly("SRID=3857;POINT(10 20)");
  }

  @Test
  void testGeoJsonRefusesAGeodesicThatMeetsItsChordOnlyAtTheEquator() {
    assertThatThrownBy(
            () -> workspace.export("SELECT 'LINESTRING(-60 -60,60 60)'::geography", "a.geojson"))
        .hasMessageContaining("spherical");
  }

  @Test
  void testNamedRangeIndexOfPandasIsAColumn() throws Exception {
    Path file = Path.of(Resources.getResource(getClass(), "range-index.parquet").toURI());
    assertThat(loaded(null, NO_HINTS, "plot, v", file)).containsExactly("10|a", "12|b", "14|c");
  }
}
