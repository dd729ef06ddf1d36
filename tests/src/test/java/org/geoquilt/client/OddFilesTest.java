package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that could be read in more than one way are read as they were meant, or refused. */
@Tag("slow")
class OddFilesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final Binary POINT_1_1 = wkb("0101000000000000000000f03f000000000000f03f");
  private static final Binary POINT_2_0 = wkb("010100000000000000000000400000000000000000");

  @TempDir Path directory;
  private Workspace workspace;
  private SqlClient analyst;

  @BeforeEach
  void connect() throws SQLException {
    workspace = new Workspace(CLUSTER, directory);
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run("DROP TABLE IF EXISTS t");
  }

  @AfterEach
  void disconnect() throws SQLException {
    analyst.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  /** The rows of a new table. */
  private List<String> loaded(Path file, String columns) throws Exception {
    analyst.run("DROP TABLE IF EXISTS t");
    workspace.load("t", file);
    return analyst.run("SELECT " + columns + " FROM t ORDER BY 1");
  }

  private List<String> loaded(String text, String columns) throws Exception {
    return loaded(workspace.write("a", text), columns);
  }

  @Test
  void theSeparatorIsFoundBetweenTheNames() throws Exception {
    assertThat(loaded("Area, ha;Height, m\n1,5;2,5\n", "area_ha, height_m"))
        .containsExactly("1.5|2.5");
    assertThat(loaded("a,b\tc\n1,5\t2\n", "a_b, c")).containsExactly("1.5|2");
    assertThat(loaded("\"a;b;c\",d\n1,2\n", "a_b_c, d")).containsExactly("1|2");
    assertThat(loaded("\"a\nb\";c\n1;2\n", "a_b, c")).containsExactly("1|2");
    assertThat(loaded("\uFEFF\r\na;b\r\n1;2\r\n", "a, b")).containsExactly("1|2");
    assertThat(loaded("sep=;\r\na,b;c\r\n1,5;2\r\n", "a_b, c")).containsExactly("1.5|2");
    assertThat(loaded("a, b\nx;y,2\n", "a, b")).containsExactly("x;y|2");
    assertThat(loaded("a\",b\",c\n1,2,3\n", "*")).containsExactly("1|2|3");
  }

  @Test
  void theRowsTellWhichOfTheHeadersMarksSeparates() throws Exception {
    assertThat(loaded("a, b (c;d), e\nx, y, z\n", "trim(e)")).containsExactly("z");
    assertThat(loaded("a, b (c;d), e\nx, y;w, z\n", "trim(e)")).containsExactly("z");
    assertThat(loaded("a,b,c;d\n1;2\n", "a_b_c, d")).containsExactly("1|2");
    assertThat(loaded("a, b;c\n1;x, y\n", "a_b, c")).containsExactly("1|x, y");
    assertThat(loaded("a,\tlon,\tlat\nx,\t1,\t2\n", "a, ST_Y(geom)")).containsExactly("x|2");
  }

  @Test
  void aMarkWithinNamesAndValuesDoesNotSeparate() throws Exception {
    assertThat(loaded("a,b (c;d)\nx,y;z\n", "a")).containsExactly("x");
    assertThat(loaded("a, b\tc, d\nw, x\ty, z\n", "a_b")).containsExactly("w, x");
    assertThat(loaded("a, b;c, d\nw, x;1,5\n", "a_b")).containsExactly("w, x");
  }

  @Test
  void aTabBesideAnotherMarkOrAtTheEndDoesNotSeparate() throws Exception {
    assertThat(loaded("a,b,c\t\nx,y,z\t\n", "b")).containsExactly("y");
    assertThat(loaded("a, \tb\nx, \ty\n", "a")).containsExactly("x");
    assertThat(loaded("a\t,lon\t,lat\nx\t,1\t,2\n", "ST_Y(geom)")).containsExactly("2");
  }

  @Test
  void whereOnlyItsAuthorCanTellTheSeparatorAFileIsRefused() throws Exception {
    for (String text :
        List.of(
            "a; b; c,d\nx; y; 1,5\n",
            "a,b; c; d\n1,2; 3; 4\n",
            "a; b; c,d\nx; y; 1,5\nx; y; 2,5\nx; 1,5\n",
            "a; b, c\nx; 1,5\n")) {
      assertThatThrownBy(() -> loaded(text, "*"), text).hasMessageContaining("sep=");
    }
    assertThat(loaded("a, b; c\nw, x; y\nz, z\n", "a")).containsExactly("w", "z");
  }

  @Test
  void badRowsDoNotChooseAnotherSeparator() {
    for (String text :
        List.of(
            "a,b,c (d;e)\nw,x,y;z\nw,y;z\n",
            "a;b, c;d\nx;1,5;y\nx;2,5\n",
            "a;b, c;d\nx;1,5;y;\n")) {
      assertThatThrownBy(() -> loaded(text, "*"), text).hasMessageContaining("line");
    }
  }

  @Test
  void aLineBeforeTheHeaderIsNotTakenForIt() throws Exception {
    for (String first : List.of("SEP=;", "\"sep=;\"", " ")) {
      assertThat(loaded(first + "\na;b\n1;2\n", "a, b")).containsExactly("1|2");
    }
    assertThat(loaded("sep=|\na|b\n1,5|2\n", "b")).containsExactly("2");
  }

  @Test
  void featuresMayFollowRecordSeparators() throws Exception {
    String feature = "\u001e{\"type\": \"Feature\", \"properties\": {\"n\": %d}}\n";
    assertThat(loaded(feature.formatted(1) + feature.formatted(2), "n")).containsExactly("1", "2");
  }

  @Test
  void anEmptyLabelIsRefusedForItWouldBeNone() {
    assertThatThrownBy(() -> new FileLoad("t", List.of(), 4326, false, false, null, ""))
        .hasMessageContaining("--label");
    assertThatThrownBy(() -> new BulkLoad.WriterGroup("", 1, 1)).hasMessageContaining("--label");
  }

  @Test
  void anExportQuotesWhatWouldEndACopy() throws Exception {
    assertThat(workspace.csv("SELECT unnest(ARRAY['\\.', '', NULL, 'z']) AS v"))
        .containsExactly("\"\\.\"", "\"\"", "", "z");
  }

  @Test
  void aValueOfAnyTypeMayBeCut() throws Exception {
    analyst.run(
        "CREATE TABLE t (n int, day date, id uuid, j json, i interval, a geometry, b geometry)");
    Path file = directory.resolve("a.csv");
    var request = workspace.request("t", file).rejectingTo(directory.resolve("bad.csv"));
    for (String cut :
        List.of(
            "n,day\n1,Jan 5",
            "n,day\nx,2024-0",
            "n,id\n1,a0eebc99-9c0b",
            "n,j\n1,[tr",
            "n,id\n1,a0ee",
            "n,i\n1,1 da",
            "n,day\n1,05-JAN-",
            "b\nPOI",
            "b\nPOINT(")) {
      Files.writeString(file, "wkt," + cut.replace("\n", "\n,"));
      assertThatThrownBy(() -> workspace.run(request), cut).hasMessageContaining("cut short");
    }
  }

  @Test
  void testCutThatLeavesASoundRowLoadsWithARemark() throws Exception {
    Path file = workspace.write("a.csv", "lon,lat\n10.25,20.125\n11.25,5");
    assertThat(loaded(file, "ST_Y(geom)")).containsExactly("5", "20.125");
    assertThat(new InputFile(file, FileCases.NO_HINTS).remarks())
        .singleElement()
        .asString()
        .contains("no line end");
  }

  @Test
  void testCutInTheLastValueShowsBesideTheRowsBeforeIt() throws Exception {
    for (int rows : List.of(101, 102, 900, 40_000)) {
      for (String title : List.of("", "Nests of 2026\n\n")) {
        StringBuilder text = new StringBuilder(title + "id,lon,lat");
        for (int id = 1; id <= rows; id++) {
          text.append("\n%d,10.25,%d.%03d".formatted(id, id % 2 == rows % 2 ? 45 : 5, id % 997));
        }
        for (int lost : List.of(1, 4)) {
          Path cut = workspace.write("a.csv", text.substring(0, text.length() - lost));
          assertThatThrownBy(() -> workspace.load("t", cut))
              .hasMessageContainingAll("cut short", "add a line end");
        }
        assertThat(workspace.load("t", workspace.write("a.csv", text.toString())).rows())
            .isEqualTo(rows);
      }
    }
  }

  @Test
  void testCutBetweenTheHalvesOfADoubledQuoteIsRefused() throws Exception {
    String rows = "id,tags" + "\n1,\"{\"\"kind\"\": \"\"nest\"\"}\"".repeat(200);
    Path cut = workspace.write("a.csv", rows + "\n2,\"{\"\"kind\"");
    assertThatThrownBy(() -> workspace.load("t", cut)).hasMessageContaining("cut short");

    assertThat(workspace.load("t", workspace.write("a.csv", rows)).rows()).isEqualTo(200);
    String plain = "id,name" + "\n1,\"a long name\"".repeat(200) + "\n2,\"a\"";
    assertThat(workspace.load("u", workspace.write("b.csv", plain)).rows()).isEqualTo(201);
  }

  @Test
  void anEmptyNameInQuotesIsAHeader() throws Exception {
    workspace.load("t", workspace.write("a.csv", " \r\n\n\"\"\na\nb\n"));
    assertThat(analyst.run("SELECT * FROM t ORDER BY 1")).containsExactly("a", "b");
  }

  @Test
  void aFileWithoutQuotingKeepsEveryCharacter() throws Exception {
    assertThat(loaded("gbifID\tb\n1\t\uFFFFx\uFFFF\n", "length(b)")).containsExactly("3");
  }

  @Test
  void aValueThatIsCutIsNotSetAside() throws Exception {
    analyst.run("CREATE TABLE t (n int, day date, note text)");
    Path file = directory.resolve("a.csv");
    var request = workspace.request("t", file).rejectingTo(directory.resolve("bad.csv"));
    for (String cut : List.of("n,day\n1,2024-0", "day,n\n,-", "n,note\n1,caf\u00c3")) {
      Files.writeString(file, cut, ISO_8859_1);
      assertThatThrownBy(() -> workspace.run(request), cut).hasMessageContaining("cut short");
    }
    for (String whole : List.of("n,day\n1,2024-0\n", "n,day\n1,never", "day,n\nnever,1")) {
      Files.writeString(file, whole);
      assertThat(workspace.run(workspace.request("t", file).rejectingTo(request.rejects())))
          .isEqualTo(new FileLoad.Loaded(0, 1, List.of()));
    }
  }

  @Test
  void aSecondSpatialColumnOfTheGeometrysNameGetsItInItsOwnSystem() throws Exception {
    analyst.run("CREATE TABLE t (place geometry(Point, 4326), geom geometry(Point, 3857))");
    Path file = workspace.write("a.csv", "geom\nPOINT(1 0)\n");
    workspace.run(workspace.request("t", file).reading(new InputOptions(null, "geom", null, null)));
    assertThat(analyst.run("SELECT ST_AsText(place), round(ST_X(geom)) FROM t"))
        .containsExactly("POINT(1 0)|111319");
  }

  @Test
  void noPropertyOfAFeatureIsDropped() throws Exception {
    String feature = "{\"type\": \"Feature\", \"geometry\": null, \"properties\": %s}";
    for (String odd : List.of("[1, 2]", "{\"a\": 1, \"a\": 2}", "{\"a\": 1}, \"features\": []")) {
      assertThatThrownBy(() -> loaded(feature.formatted(odd), "*"), odd)
          .hasMessageContaining("line 1");
    }
    for (String plain : List.of("[]", "null", "{\"a\": 1, \"a\": 1}")) {
      assertThat(loaded(feature.formatted(plain), "count(*)")).containsExactly("1");
    }
  }

  @Test
  void parquetsOwnSpatialTypeTellsTheColumnAndItsSystem() throws Exception {
    assertThat(loaded(nativePoint("geometry", "EPSG:3857"), "ST_AsText(geom, 6)"))
        .containsExactly("POINT(0.000018 0)");
    assertThat(loaded(nativePoint("shape", "srid:3857"), "ST_AsText(geom, 6)"))
        .containsExactly("POINT(0.000018 0)");
    String described = "{\"id\": {\"authority\": \"EPSG\", \"code\": 3857}}";
    assertThat(loaded(nativePoint("geom", described), "ST_AsText(geom, 6)"))
        .containsExactly("POINT(0.000018 0)");
    assertThat(loaded(nativePoint("geometry", null), "ST_AsText(geom)"))
        .containsExactly("POINT(2 0)");
    assertThatThrownBy(() -> loaded(nativePoint("geometry", "projjson:absent"), "*"))
        .hasMessageContaining("--from-srid");
  }

  private Path nativePoint(String column, String system) throws IOException {
    MessageType schema =
        Types.buildMessage()
            .optional(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.geometryType(system))
            .named(column)
            .named("row");
    return parquet(schema, Map.of(), row -> row.add(0, POINT_2_0));
  }

  @Test
  void geoParquetLosesNoColumnThatResemblesItsOwn() throws Exception {
    String geo =
        """
        {"primary_column": "geom",
         "columns": {"geom": {"encoding": "WKB", "covering": {"bbox": {"xmin": ["west"]}}}}}""";
    Path file =
        parquet(
            schema("required binary Geom; required binary geom; required int32 west;"),
            Map.of("geo", geo),
            row -> row.append("Geom", POINT_1_1).append("geom", POINT_2_0).append("west", 2));
    assertThat(loaded(file, "ST_AsText(geom)")).containsExactly("POINT(2 0)");
    assertThat(analyst.run("SELECT west FROM t")).containsExactly("2");
  }

  @Test
  void nestedValuesAndTheEndOfADayAreKept() throws Exception {
    Path file =
        parquet(
            schema(
                """
                required group costs (LIST) { repeated group array { required int64 net (DECIMAL(18,2)); } }
                required int64 closes (TIME(MICROS,false));"""),
            Map.of(),
            row -> {
              row.addGroup("costs").addGroup("array").add("net", 10_000L);
              row.add("closes", 86_400_000_000L);
            });
    assertThat(loaded(file, "closes, costs")).containsExactly("24:00:00|[{\"net\":100.00}]");
  }

  @Test
  void flatGeobufMayHoldCollections() throws Exception {
    Path file = Path.of(getClass().getResource("collections.fgb").toURI());
    assertThat(loaded(file, "ST_AsEWKT(geom)"))
        .containsExactly(
            "SRID=4326;GEOMETRYCOLLECTION(POINT(1 2 3),GEOMETRYCOLLECTION(LINESTRING(0 0 1,1 1 2)),"
                + "MULTIPOLYGON(((0 0 1,1 0 1,0 1 1,0 0 1))))");
  }

  private static Binary wkb(String hex) {
    return Binary.fromConstantByteArray(HexFormat.of().parseHex(hex));
  }

  private static MessageType schema(String fields) {
    return MessageTypeParser.parseMessageType("message row { " + fields + " }");
  }

  private Path parquet(MessageType schema, Map<String, String> metadata, Consumer<Group> values)
      throws IOException {
    Path file = directory.resolve("a.parquet");
    Files.deleteIfExists(file);
    Group row = new SimpleGroup(schema);
    values.accept(row);
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withExtraMetaData(metadata)
            .build()) {
      writer.write(row);
    }
    return file;
  }
}
