package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.RowSource;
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

/** A load stores what its files say, or fails. */
@Tag("slow")
class LoadedValuesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final InputOptions NO_HINTS = new InputOptions(null, null, null, null);
  private static final String POINT = "{\"type\": \"Point\", \"coordinates\": [1, 2]}";

  @TempDir Path directory;
  private Workspace workspace;
  private SqlClient analyst;

  @BeforeEach
  void sitDown() throws SQLException {
    workspace = new Workspace(CLUSTER, directory);
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run("DROP TABLE IF EXISTS t");
  }

  @AfterEach
  void leave() throws SQLException {
    analyst.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private Path feature(String name, String properties, String geometry) throws IOException {
    return workspace.write(
        name,
        "{\"type\": \"Feature\", \"properties\": %s, \"geometry\": %s}"
            .formatted(properties, geometry));
  }

  @Test
  void theFieldsOfTheGeometryAlsoFillColumnsOfTheirNames() throws Exception {
    analyst.run("CREATE TABLE t (longitude numeric, latitude float8, wkt text, geom geometry)");
    workspace.load(
        "t",
        workspace.write("a.csv", "Latitude,Longitude\n2.5,1.50\n"),
        workspace.write("b.csv", "wkt\nPOINT(3 4)\n"));
    assertThat(analyst.run("SELECT longitude, latitude, wkt, ST_AsText(geom) FROM t ORDER BY 1"))
        .containsExactly("1.50|2.5||POINT(1.5 2.5)", "||POINT(3 4)|POINT(3 4)");
  }

  @Test
  void numbersOfGeoJsonStayAsTheyAreWritten() throws Exception {
    analyst.run("CREATE TABLE t (cost numeric, code text, more json, geom geometry)");
    workspace.load(
        "t",
        feature(
            "a.json",
            "{\"cost\": 98765432109876543.21, \"code\": 20000000.50, \"more\": {\"a\": [1e400, null, \"x\"]}}",
            POINT));
    assertThat(analyst.run("SELECT cost, code, more FROM t"))
        .containsExactly("98765432109876543.21|20000000.50|{\"a\":[1e400,null,\"x\"]}");
  }

  @Test
  void aNewColumnIsADoubleOnlyIfThatRoundsNothing() throws Exception {
    Path file =
        workspace.write(
            "a.csv",
            "a,b,c,d\n0.5,0.12345678901234567891,0.30000000000000004,9007199254740993\n9007199254740993,1,9007199254740992,1\n");
    assertThat(workspace.load("t", file).created())
        .containsExactly("a numeric", "b numeric", "c double precision", "d bigint");
  }

  @Test
  void aColumnOfAnySystemGetsThatOfTheLoad() throws Exception {
    analyst.run("CREATE TABLE t (geom geometry(Point))");
    workspace.load("t", workspace.write("a.csv", "wkt\nSRID=3857;POINT(222638.981586547 0)\n"));
    assertThat(analyst.run("SELECT ST_AsEWKT(geom, 6) FROM t"))
        .containsExactly("SRID=4326;POINT(2 0)");
  }

  @Test
  void aGeometryMayNameItsOwnSystem() throws Exception {
    String projected =
        "{\"type\": \"Point\", \"coordinates\": [111.319490793, 0], \"crs\": {\"properties\": {\"name\": \"EPSG:3857\"}}}";
    workspace.load("t", feature("a.json", "{}", projected));
    assertThat(analyst.run("SELECT ST_AsText(geom, 6) FROM t")).containsExactly("POINT(0.001 0)");
    Path mixed =
        feature(
            "b.json",
            "{}",
            "{\"type\": \"GeometryCollection\", \"geometries\": [%s, %s]}"
                .formatted(POINT, projected));
    assertThatThrownBy(() -> workspace.load("t", mixed)).hasMessageContaining("different systems");
  }

  @Test
  void aFieldFillsTheSameColumnFromEveryFile() throws Exception {
    Path first = workspace.write("a.csv", "Size,size\n1,2\n");
    Path second = workspace.write("b.csv", "size,Size\n2,1\n");
    workspace.load("t", first, second, workspace.write("c.csv", "size\n2\n"));
    assertThat(analyst.run("SELECT DISTINCT size, size_2 FROM t ORDER BY 1"))
        .containsExactly("1|2", "|2");

    analyst.run("TRUNCATE t");
    List<InputFile> files =
        List.of(new InputFile(first, NO_HINTS), new InputFile(second, NO_HINTS));
    RowSource source =
        new FileLoad("t", files, 0, false, false, null, "two").source(analyst.connection(), 2, 1);
    for (RowSource.Share share : source.shares().reversed()) {
      try (Connection writer = CLUSTER.connect()) {
        share.rows().copy(writer, "t", _ -> {});
      }
    }
    assertThat(analyst.run("SELECT size, size_2 FROM t")).containsExactly("1|2", "1|2");
  }

  @Test
  void aBlankLineIsANullOnlyUnderAHeaderOfOneName() throws Exception {
    assertThat(workspace.load("t", workspace.write("a.csv", "\nkind\r\nelm\r\n\r\nfir\r\n")).rows())
        .isEqualTo(3);
    analyst.run("ALTER TABLE t ADD n int");
    assertThat(workspace.load("t", workspace.write("b.csv", "kind,n\n\nelm,1\n\n")).rows())
        .isEqualTo(1);
  }

  @Test
  @Tag("slow")
  void gzipThatIsCutAnywhereButBetweenMembersFails() throws Exception {
    byte[] first = gzip("n\n1\n");
    byte[] whole = Bytes.concat(first, gzip("2\n"));
    Path file = directory.resolve("a.csv.gz");
    for (int length = 0; length < whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));
      if (length != first.length) {
        assertThatThrownBy(() -> workspace.load("t", file), "cut at %d", length)
            .hasMessageStartingWith(file + ": ");
      }
    }
    Files.write(
        file,
        Bytes.concat(
            whole,
            gzip(""),
            gzip(
                IntStream.range(0, 99_998).mapToObj(n -> n + "\n").collect(Collectors.joining()))));
    assertThat(workspace.load("t", file).rows()).isEqualTo(100_000);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  @Test
  void aRowThatIsCutIsNotSetAside() throws Exception {
    Path rejects = directory.resolve("bad.csv");
    for (String cut : List.of("n,x,y\n1,2,3\n4,5", "n,x,y\n1,2,3\n4,5,", "n,wkt\n1,POINT(1")) {
      Path file = workspace.write("a.csv", cut);
      assertThatThrownBy(() -> workspace.run(workspace.request("t", file).rejectingTo(rejects)))
          .hasMessageContaining("cut short");
    }
    assertThat(workspace.load("t", workspace.write("a.csv", "n,x,y\n1,2,3")).rows()).isEqualTo(1);
  }

  @Test
  void textThatIsNotUnicodeMakesABadRow() throws Exception {
    Path half = feature("a.json", "{\"word\": \"\\ud83c\"}", POINT);
    assertThatThrownBy(() -> workspace.load("t", half)).hasMessageContaining("UTF8");
    assertThat(
            workspace.run(workspace.request("t", half).rejectingTo(directory.resolve("bad.csv"))))
        .isInstanceOfSatisfying(
            FileLoad.Loaded.class, loaded -> assertThat(loaded.rejected()).isEqualTo(1));

    String sound =
        Files.readString(Path.of(getClass().getResource("plots-3857.fgb").toURI()), ISO_8859_1);
    Path latin =
        Files.writeString(directory.resolve("a.fgb"), sound.replace("spot", "spöt"), ISO_8859_1);
    assertThatThrownBy(() -> workspace.load("latin", latin)).hasMessageContaining("UTF8");
  }

  @Test
  void valuesOfParquetAreNeitherMendedNorRespelt() throws Exception {
    analyst.run("CREATE TABLE t (word text, size text)");
    workspace.load("t", parquet("sound.parquet", "né".getBytes(UTF_8)));
    assertThat(analyst.run("TABLE t")).containsExactly("né|20000000.5");
    Path latin = parquet("latin.parquet", "né".getBytes(ISO_8859_1));
    assertThatThrownBy(() -> workspace.load("t", latin)).hasMessageContaining("UTF8");
  }

  private Path parquet(String name, byte[] word) throws IOException {
    Path file = directory.resolve(name);
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message row { required binary word (UTF8); required double size; }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(
          new SimpleGroup(schema)
              .append("word", Binary.fromConstantByteArray(word))
              .append("size", 20_000_000.5));
    }
    return file;
  }

  @Test
  void aLastValueThatLooksLikeTheEndOfCopyIsAValue() throws SQLException {
    analyst.run("CREATE TABLE t (note text)");
    assertThat(analyst.copy("t", "a\n\\.")).isEqualTo(2);
    assertThat(analyst.copy("t", "a\n\\.\nb\n")).isEqualTo(1);
  }

  @Test
  void aHeightOrMeasureOfNanIsRefused() throws SQLException {
    analyst.run("CREATE TABLE t (geom geometry)");
    for (String shape :
        List.of(
            "'LINESTRING Z (0 0 NaN, 1 1 5)'",
            "'LINESTRING ZM (0 0 1 2, 1 1 5 NaN)'",
            "'01010000800000000000000000000000000000F03F000000000000F87F'",
            "ST_MakePointM(1, 2, 'NaN')",
            "ST_PointZ(1, 2, 'NaN')")) {
      assertThat(analyst.failure("INSERT INTO t VALUES (" + shape + ")"))
          .as(shape)
          .isEqualTo("0A000");
    }
    analyst.run("INSERT INTO t VALUES ('POINT ZM EMPTY')");
    assertThat(analyst.run("SELECT ST_AsText(geom) FROM t")).containsExactly("POINT ZM EMPTY");
  }
}
