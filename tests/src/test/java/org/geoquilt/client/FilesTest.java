package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.reflect.Reflection;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.FileLoad.Loaded;
import org.geoquilt.error.SqlException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads and exports real files on a real cluster. The binary ones are described in their README.
 */
class FilesTest {
  private static final String BOW_TIE = "\"POLYGON((0 0,2 2,2 0,0 2,0 0))\"";

  private static TestCluster cluster;

  @TempDir Path directory;
  private Workspace workspace;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void sitDown() {
    workspace = new Workspace(cluster, directory);
  }

  @Test
  void infersTypesFromEveryRowOfEveryFile() throws Exception {
    Path first =
        workspace.write(
            "a.csv",
            "\uFEFFName,n,size,zip,day,at,ok,none,lon,lat\n\"a,\n\"\"b\",1,2,01234,2024-02-29,2024-01-01,true,,1.5,2\n");
    Path second =
        workspace.write("b.csv", "lat;lon;size;at;Extra Field\n;;2.5;2024-01-01T10:00:00;\\N\n");
    assertThat(workspace.load("typed", first, second).created())
        .containsExactly(
            "name text",
            "n bigint",
            "size double precision",
            "zip text",
            "day date",
            "at timestamp without time zone",
            "ok boolean",
            "none text",
            "extra_field text",
            "geom geometry(Point, 4326)");
    assertThat(workspace.csv("SELECT * FROM typed ORDER BY size"))
        .containsExactly(
            "\"a,",
            "\"\"b\",1,2,01234,2024-02-29,2024-01-01 00:00:00,true,,,POINT(1.5 2)",
            ",,2.5,,,2024-01-01 10:00:00,,,\\N,");
  }

  @Test
  void pairsXOnlyWithY() throws Exception {
    workspace.load("numbered", workspace.write("numbered.csv", "X,Lat,Long_\n1,38.5,-122.25\n"));
    workspace.load("paired", workspace.write("both.csv", "lat,x,y\n38.5,1,2\n"));
    assertThat(workspace.csv("SELECT * FROM numbered")).containsExactly("1,POINT(-122.25 38.5)");
    assertThat(workspace.csv("SELECT * FROM paired")).containsExactly("38.5,POINT(1 2)");
  }

  @Test
  void readsWhatGbifAndEbirdPublish() throws Exception {
    Path gbif =
        workspace.write(
            "gbif.csv",
            "gbifID\tlocality\tdecimalLatitude\tdecimalLongitude\n7\t\"Dry creek, 3 km\t38.5\t-122.25\n");
    Path ebird = directory.resolve("ebird.txt.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(ebird))) {
      out.write(
          "GLOBAL UNIQUE IDENTIFIER\tOBSERVATION COUNT\tLATITUDE\tLONGITUDE\t\nURN:1\t2\t1\t2\t\nURN:2\tX\t3\t4\t\n"
              .getBytes(UTF_8));
    }
    workspace.load("gbif", gbif);
    workspace.load("ebird", ebird);
    assertThat(workspace.csv("SELECT * FROM gbif"))
        .containsExactly("7,\"\"\"Dry creek, 3 km\",POINT(-122.25 38.5)");
    assertThat(workspace.csv("SELECT observation_count, geom FROM ebird ORDER BY 1"))
        .containsExactly("2,POINT(2 1)", "X,POINT(4 3)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "fgb", "geojson"})
  void reprojectsFromTheSystemThatAFileNames(String extension) throws Exception {
    workspace.load(extension, sample("plots-3857." + extension));
    assertThat(
            workspace.csv(
                "SELECT name, rank, share, ST_AsText(geom, 6), ST_SRID(geom) FROM "
                    + extension
                    + " ORDER BY rank"))
        .containsExactly(
            "Zürich,1,0.25,\"POLYGON((8 47,9 47,9 48,8 47))\",4326",
            ",2,,\"MULTILINESTRING((0 0,1 1),(2 2,3 3))\",4326",
            "spot,3,-1e-07,POINT(-122.5 38),4326");
  }

  @Test
  void keepsParquetsOwnTypes() throws Exception {
    workspace.load("kinds", sample("kinds.parquet"));
    assertThat(workspace.csv("SELECT * FROM kinds WHERE big IS NOT NULL"))
        .containsExactly(
            "18446744073709551615,12.30,2024-02-29,2024-02-29 10:00:00+00,\\x00ff,\"[\"\"a\"\",null]\",\"{\"\"k\"\":1}\",POINT(1.5 2.5)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "fgb", "geojson"})
  void refusesAFileThatWasCutShort(String extension) throws Exception {
    byte[] whole = Files.readAllBytes(sample("plots-3857." + extension));
    Path cut =
        Files.write(directory.resolve("cut." + extension), Arrays.copyOf(whole, whole.length - 20));
    assertThatThrownBy(() -> workspace.load("cut", cut))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith(cut + ": ");
  }

  @Test
  void aBadRowInTheLastFileIsNamedAndNothingIsLoaded() throws Exception {
    Path good = workspace.write("good.csv", "id,wkt\n" + "1,POINT(1 1)\n".repeat(20_000));
    Path bad =
        workspace.write(
            "bad.csv", "id,wkt\n2,\"POINT\n(2 2)\"\n3," + "\"LINESTRING(0 0,1 NaN)\"\n");
    Path tied = workspace.write("tied.csv", "id,wkt\n2,POINT(2 2)\n3," + BOW_TIE + "\n");
    assertThatThrownBy(() -> workspace.load("atomic", good, bad))
        .hasMessageStartingWith(bad + ", line 4: column geom: coordinate (1.0 NaN) is not finite");
    assertThat(workspace.csv("SELECT 1 FROM pg_class WHERE relname = 'atomic'")).isEmpty();

    workspace.load("as_given", tied);
    assertThat(workspace.csv("SELECT id FROM as_given WHERE NOT ST_IsValid(geom)"))
        .containsExactly("3");
    workspace.run(workspace.request("atomic", good, tied).makingValid());
    assertThat(workspace.csv("SELECT ST_Area(geom) FROM atomic WHERE id = 3")).containsExactly("2");
    assertThatThrownBy(() -> workspace.run(workspace.request("atomic", good, bad).replacing()))
        .isInstanceOf(SqlException.class);
    assertThat(workspace.csv("SELECT count(*) FROM atomic")).containsExactly("20002");

    workspace.run(workspace.request("atomic", tied).makingValid().replacing());
    assertThat(workspace.csv("SELECT count(*) FROM atomic")).containsExactly("2");
  }

  @Test
  void setsEveryKindOfBadRowAside() throws Exception {
    try (SqlClient analyst = new SqlClient(cluster.connect())) {
      analyst.run(
          "CREATE TABLE strict (id serial, \"N\" smallint NOT NULL, s varchar(2), place geometry(Point, 3857))");
    }
    String rows =
        "N,s,x,y\n1,ok,0,0\n99999,,0,0\n,,0,0\n1,long,0,0\n1,,0,\n1,,0,95\n1,,0\n1,\u00e9,0,0\n";
    Path file = Files.writeString(directory.resolve("latin.csv"), rows, ISO_8859_1);
    Path rejects = directory.resolve("rejects.csv");
    assertThat(workspace.run(workspace.request("strict", file).rejectingTo(rejects)))
        .isEqualTo(new Loaded(1, 7, List.of()));
    assertThat(workspace.csv("SELECT id, s, ST_SRID(place) FROM strict"))
        .containsExactly("1,ok,3857");
    assertThat(rejects)
        .content()
        .containsSubsequence(
            "line 3",
            "out of range",
            "line 4",
            "not-null",
            "line 5",
            "too long",
            "line 6",
            "only one of",
            "line 7",
            "--from-srid",
            "line 8",
            "3 fields",
            "line 9",
            "UTF8");
  }

  @Test
  void refusesAFileThatDoesNotFitTheTable() throws Exception {
    workspace.load("narrow", workspace.write("a.csv", "id,x,y\n1,1,1\n"));
    assertThatThrownBy(
            () -> workspace.load("narrow", workspace.write("b.csv", "more,x,y\n2,1,1\n")))
        .hasMessageContaining("b.csv: the table has no column \"more\"");
    assertThatThrownBy(() -> workspace.load("narrow", workspace.write("c.csv", "id\n1\n")))
        .hasMessageContaining("no geometry found");
    assertThatThrownBy(
            () -> workspace.load("narrow", workspace.write("d.csv", "x,y,id\n1,1,\"1\n")))
        .hasMessageContaining("d.csv: ");
  }

  @Test
  void aLoadWhoseAnswerWasLostCanBeRepeated() throws Exception {
    Workspace.Request request = workspace.request("once", workspace.write("a.csv", "x,y\n1,1\n"));
    assertThat(workspace.run(request, FilesTest::losingTheAnswerToCommit))
        .isInstanceOf(FileLoad.InDoubt.class);
    assertThat(workspace.run(request)).isEqualTo(new FileLoad.Repeated());
    assertThat(workspace.csv("SELECT count(*) FROM once")).containsExactly("1");

    workspace.write("a.csv", "x,y\n2,2\n");
    assertThatThrownBy(() -> workspace.run(request)).hasMessageContaining("with other files");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv", "geojson"})
  void whatItWritesComesBackExactly(String extension) throws Exception {
    String query =
        """
        SELECT i::bigint AS i, i / 7.0::float8 AS part, 'é"' || i AS name, i % 2 = 0 AS even,
          date '2024-01-01' + i AS day, timestamptz '2024-01-01 10:00:00.123456Z' AS at,
          CASE WHEN i > 1 THEN ST_SetSRID(ST_MakePoint(1e-9::float8 / i, 80.0::float8 / i, i), 4326) END AS geom
        FROM generate_series(1, 5000) i""";
    workspace.load("back_" + extension, workspace.export(query, "out." + extension));
    String digest = "SELECT i, part, name, even, day, at, geom::text FROM (%s) t ORDER BY i";
    assertThat(workspace.csv(digest.formatted("TABLE back_" + extension)))
        .isEqualTo(workspace.csv(digest.formatted(query)));
  }

  @Test
  void aQueryThatFailsLateLeavesTheFileAsItWas() throws Exception {
    Path file = workspace.write("out.csv", "before");
    assertThatThrownBy(
            () ->
                workspace.export(
                    "SELECT 1 / (i - 50000) FROM generate_series(1, 50000) i", "out.csv"))
        .hasMessageContaining("division by zero");
    assertThat(file).hasContent("before");
    assertThat(directory.toFile().list()).containsExactly("out.csv");
  }

  @Test
  void aQueryCannotWrite() {
    assertThatThrownBy(() -> workspace.csv("CREATE TABLE written (n integer)"))
        .hasMessageContaining("read-only");
  }

  private static Connection losingTheAnswerToCommit(Connection real) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          Object result = method.invoke(real, arguments);
          if (method.getName().equals("commit")) {
            throw new SQLException("the connection was reset", "08006");
          }
          return result;
        });
  }

  private static Path sample(String name) throws Exception {
    return Path.of(Resources.getResource(FilesTest.class, name).toURI());
  }
}
