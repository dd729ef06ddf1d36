package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.data.type.Geometries;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.io.WKBWriter;

/** A column of GeoParquet has one system, and what the file says of it is true and is obeyed. */
class ParquetSystemsTest extends FileCases {
  private static final InputOptions FROM_3857 = new InputOptions(3857, null, null, null);

  /** Writes the point 10 50 into a GEOMETRY column for each system. They are called g0, g1... */
  private Path typed(String... systems) throws IOException {
    Types.MessageTypeBuilder fields = Types.buildMessage();
    for (int at = 0; at < systems.length; at++) {
      fields.addField(
          Types.optional(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.geometryType(systems[at]))
              .named("g" + at));
    }
    MessageType schema = fields.named("shapes");
    SimpleGroup row = new SimpleGroup(schema);
    for (int at = 0; at < systems.length; at++) {
      row.add(at, Binary.fromConstantByteArray(new WKBWriter().write(Geometries.point(10, 50, 0))));
    }
    Path file = workspace.directory().resolve("typed.parquet");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(row);
    }
    return file;
  }

  private static FileMetaData footer(Path file) throws IOException {
    try (var reader =
        ParquetFileReader.open(new LocalInputFile(file), ParquetReadOptions.builder().build())) {
      return reader.getFileMetaData();
    }
  }

  private static String geo(Path file) throws IOException {
    return footer(file).getKeyValueMetaData().get("geo");
  }

  private List<Path> exportInTwo(String query)
      throws IOException, SQLException, InterruptedException {
    Path name = workspace.directory().resolve("a.parquet");
    try (Connection reader = workspace.cluster().connect()) {
      new Export(query, ExportFormat.GEOPARQUET).toFiles(reader, name, 2, Workspace.SILENT);
    }
    return List.of(Export.numbered(name, 1, 2), Export.numbered(name, 2, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"srid:0", "EPSG:0", "urn:ogc:def:crs:EPSG::000"})
  void testUnknownSystemIsRefusedUntilItIsNamed(String system) throws Exception {
    Path file = typed(system);
    assertRefused(null, workspace.request("t", file), "--from-srid");
    assertThat(loaded("geom geometry(Point, 3857)", FROM_3857, "ST_AsText(geom)", file))
        .containsExactly("POINT(10 50)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"srid:0", "OWN:SITE"})
  void testFurtherColumnOfUnknownSystemDoesNotGetThatOfTheGeometry(String system) throws Exception {
    Path file = typed("EPSG:4326", system);
    assertRefused(
        "geom geometry, g1 geometry(Point, 4326)", workspace.request("t", file), "g1", "SRID");
    assertRefused("geom geometry, g1 geography", workspace.request("t", file), "g1", "SRID");
    assertThat(loaded("geom geometry, g1 geometry", NO_HINTS, "ST_AsEWKT(g1)", file))
        .containsExactly("POINT(10 50)");
  }

  @ParameterizedTest
  @CsvSource({
    "OGC:CRS83, 4269",
    "OGC:CRS27, 4267",
    "ogc:crs84, 4326",
    "OGC:CRS84h, 4326",
    "urn:ogc:def:crs:OGC:1.3:CRS27, 4267",
    "http://www.opengis.net/def/crs/OGC/1.3/CRS84, 4326",
    "CRS:27, 4267",
    "'{\"id\": {\"authority\": \"OGC\", \"code\": \"CRS27\"}}', 4267"
  })
  void testCodeOfTheOgcIsKnownInEveryFormat(String code, int srid) throws Exception {
    String columns = "geom geometry(Point, " + srid + "), crs text";
    assertThat(loaded(columns, NO_HINTS, "ST_AsText(geom)", typed(code)))
        .containsExactly("POINT(10 50)");
    if (!code.startsWith("{")) {
      String feature =
          """
          {"type": "Feature", "crs": {"properties": {"name": "%s"}},
           "geometry": {"type": "Point", "coordinates": [-100, 40]}}""";
      for (String text : List.of(feature.formatted(code), "lon,lat,crs\n-100,40," + code + "\n")) {
        assertThat(loaded(columns, text, "ST_AsText(geom)")).containsExactly("POINT(-100 40)");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"parquet, 3857, 0", "parquet, 0, 4326", "geojson, 0, 3857"})
  void testExportRefusesAColumnOfWhichOnlyAPartHasASystem(String extension, int one, int other) {
    String query =
        "SELECT ST_Point(1, 2, srid) AS place FROM (VALUES (%d), (%d)) v (srid)"
            .formatted(one, other);
    assertThatThrownBy(() -> workspace.export(query, "a." + extension))
        .hasMessageContainingAll("place", "SRID");
    assertThat(workspace.directory()).isEmptyDirectory();
  }

  @Test
  void testEmptyShapeNeedsNoSystem() throws Exception {
    Path file =
        workspace.export(
            "VALUES (ST_Point(111319.49, 0, 3857)), ('POINT EMPTY'::geometry)", "a.parquet");
    assertThat(loaded(null, NO_HINTS, "ST_AsText(geom, 3)", file))
        .containsExactlyInAnyOrder("POINT(1 0)", "POINT EMPTY");
  }

  @Test
  void testFilesOfOneExportDescribeTheirShapesAlike() throws Exception {
    List<Path> files = exportInTwo("SELECT ST_MakePointM(1, 2, 3) AS geom");
    assertThat(geo(files.getLast())).isEqualTo(geo(files.getFirst())).contains("\"crs\":null");
    assertThat(footer(files.getLast()).getSchema()).isEqualTo(footer(files.getFirst()).getSchema());
  }

  @Test
  void testMeasuresAreWrittenAsVersionTwo() throws Exception {
    String query =
        """
        SELECT id, ST_Point(id, 2, 4326) AS geom, ST_Point(3, 4)::geography AS goal, ST_Point(5, 6) AS plot,
          CASE id WHEN 50 THEN 'SRID=4326;LINESTRING M (0 0 5, 1 1 6)'::geometry END AS track
        FROM generate_series(1, 50) id""";
    Path file = workspace.export(query, "a.parquet");
    assertThat(geo(file)).contains("\"version\":\"2.0.0\"");
    assertThat(footer(file).getSchema().toString())
        .contains("geom (GEOMETRY)", "goal (GEOGRAPHY)", "plot (GEOMETRY(srid:0))");
    assertThat(loaded(null, NO_HINTS, "max(ST_AsEWKT(track)), count(goal), sum(ST_X(geom))", file))
        .containsExactly("SRID=4326;LINESTRINGM(0 0 5,1 1 6)|50|1275");

    Path heights = workspace.export("SELECT ST_PointZ(1, 2, 3, 4326) AS geom", "b.parquet");
    assertThat(geo(heights)).contains("\"version\":\"1.0.0\"");
    assertThat(footer(heights).getSchema().toString()).doesNotContain("GEOMETRY");
  }
}
