package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The analysts' own tools, as the real programs: Debian's postgresql-client, gdal-bin,
 * python3-psycopg, python3-geopandas with python3-geoalchemy2, and python3-qgis.
 */
@Tag("peers")
class ToolsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static SqlClient analyst;

  @TempDir private Path directory;

  @BeforeAll
  static void load() throws SQLException {
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run("CREATE USER ann PASSWORD 'ann''s password' IN ROLE loader");
    analyst.createNumbers();
    analyst.run(
        """
        CREATE TABLE parks (id integer NOT NULL, name varchar(20), geom geometry(Polygon, 4326));
        INSERT INTO parks VALUES (1, 'Old Wood', 'POLYGON((0 0, 4 0, 4 4, 0 4, 0 0))'),
                                 (2, 'Fen', 'POLYGON((3 3, 9 3, 9 9, 3 3))')
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  @Test
  void psqlListsAndDescribesTables() throws Exception {
    assertThat(psql("\\dt")).contains("public|parks|table|geoquilt");
    assertThat(psql("\\d parks"))
        .isEqualTo(
            "id|integer||not null|\nname|character varying(20)|||\ngeom|geometry(Polygon,4326)|||\n");
    assertThat(psql("\\d system.loads", "\\dn", "\\l"))
        .contains("label|text", "system|geoquilt", "atlas|geoquilt|UTF8");
  }

  @Test
  void testPsqlListsTheDatabaseWithItsSize() throws Exception {
    assertThat(psql("\\l+"))
        .matches("atlas\\|geoquilt\\|UTF8.*\\d+ (bytes|kB|MB)\\|pg_default\\|\n");
  }

  @Test
  void psqlReplacesATableOnceUnderALabel() throws Exception {
    psql(
        "CREATE TABLE reissued AS SELECT * FROM parks WHERE id = 2",
        "\\copy parks TO parks.csv CSV HEADER");
    String[] reissue = {
      "SET geoquilt.load_label = 'reissue'",
      "BEGIN",
      "DELETE FROM reissued WHERE name = 'Fen'",
      "\\copy reissued FROM parks.csv CSV HEADER",
      "COMMIT"
    };
    assertThat(psql(reissue)).isEqualTo("SET\nBEGIN\nDELETE 1\nCOPY 2\nCOMMIT\n");
    assertThatThrownBy(() -> psql(reissue)).hasMessageContaining("is already committed");
    assertThat(psql("SELECT * FROM reissued ORDER BY id"))
        .isEqualTo(psql("SELECT * FROM parks ORDER BY id"));
  }

  /** Without ON_ERROR_STOP, psql goes on after each error. */
  @Test
  void testPsqlScriptUnderLabel() throws Exception {
    String script =
        """
        SET geoquilt.load_label = 'script';
        DROP TABLE IF EXISTS scripted;
        CREATE TABLE scripted (n int);
        INSERT INTO scripted VALUES (%s);
        INSERT INTO scripted VALUES (2);
        """;
    String[] command = {"psql", "-Xq", "-v", "VERBOSITY=sqlstate", "-f", "script.sql"};
    Files.writeString(directory.resolve("script.sql"), script.formatted("'bad'"));
    assertThat(run(command)).containsSubsequence(":4: ERROR:  22P02", ":5: ERROR:  55000");
    assertThat(analyst.run("TABLE scripted")).isEmpty();

    Files.writeString(directory.resolve("script.sql"), script.formatted("1"));
    assertThat(run(command)).doesNotContain("ERROR");
    assertThat(run(command).lines()).hasSize(4).allMatch(line -> line.endsWith("23G01"));
    assertThat(analyst.run("SELECT n FROM scripted ORDER BY n")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"overwrite", "append"})
  void testOgr2ogrUnderLabel(String mode) throws Exception {
    Files.writeString(directory.resolve("two.csv"), "WKT,kind\nPOINT (1 1),a\nPOINT (2 2),b\n");
    String command =
        "PGOPTIONS='-c geoquilt.load_label=%s' ogr2ogr -%s -gt unlimited -nln gdal_%<s PG:dbname=atlas two.csv";
    String count = "SELECT count(*) FROM gdal_" + mode;
    run("bash", "-c", command.formatted("first_" + mode, mode));
    assertThat(analyst.run(count)).containsExactly("2");

    String second = command.formatted("second_" + mode, mode);
    run("bash", "-c", second);
    assertThat(output(start("bash", "-c", second))).contains("is already committed");
    assertThat(analyst.run(count)).containsExactly(mode.equals("append") ? "4" : "2");
    assertThat(analyst.run("SELECT rows FROM system.loads WHERE label LIKE '%_" + mode + "'"))
        .containsExactly("2", "2");
  }

  @Test
  void controlCInPsqlCancelsTheQuery() throws Exception {
    Process psql = start("psql", "-X", "-c", SqlClient.ENDLESS);
    TestCluster.await(
        () ->
            analyst.sees(
                "SELECT state FROM system.queries WHERE sql LIKE 'SELECT count(*) FROM numbers a%'",
                "running"));
    run("bash", "-c", "kill -INT " + psql.pid());
    assertThat(output(psql)).contains("canceling statement due to user request");
  }

  @Test
  void pgbenchRunsInEveryQueryMode() throws Exception {
    Files.writeString(
        directory.resolve("script.sql"),
        "\\set n random(0, 9)\nSELECT n FROM numbers WHERE n = :n;\n");
    for (String mode : List.of("simple", "extended", "prepared")) {
      assertThat(run("pgbench", "-n", "-c4", "-t10", "-M", mode, "-f", "script.sql"))
          .contains("40/40");
    }
  }

  @Test
  void gdalLoadsAppendsInspectsAndExports() throws Exception {
    String towns = resource("towns.geojson");
    assertThat(run("ogr2ogr", "PG:", towns)).isEmpty();
    assertThat(run("ogr2ogr", "-f", "GPKG", "towns.gpkg", "PG:", "towns")).isEmpty();
    assertThat(run("ogr2ogr", "-overwrite", "PG:", "towns.gpkg")).isEmpty();
    assertThat(run("ogr2ogr", "-append", "PG:", towns)).isEmpty();
    assertThat(run("ogr2ogr", "-append", "--config", "PG_USE_COPY", "YES", "PG:", towns)).isEmpty();
    assertThat(run("ogrinfo", "PG:")).contains("parks (Polygon)", "towns (Point)");
    assertThat(run("ogrinfo", "-so", "PG:", "towns"))
        .contains(
            "Feature Count: 9",
            "FID Column = ogc_fid",
            "(40.000000, 50.000000)",
            "WGS 84",
            "founded: Date");
    assertThat(run("ogrinfo", "-q", "-spat", "0", "0", "2", "2", "PG:", "towns"))
        .contains("name (String) = Ålby", "founded (Date) = 1901/05/02", "POINT (1 1)")
        .doesNotContain("Far");
    String join =
        """
        SELECT DISTINCT t.name, p.name AS park, t.wkb_geometry FROM towns t
        JOIN parks p ON ST_Intersects(p.geom, t.wkb_geometry) ORDER BY 1
        """;
    assertThat(
            run(
                "ogr2ogr",
                "-f",
                "CSV",
                "-lco",
                "GEOMETRY=AS_XY",
                "/vsistdout/",
                "PG:",
                "-sql",
                join))
        .isEqualTo("X,Y,name,park\n2.5,3.0,\"O'Hara \"\"East\"\"\",Old Wood\n1,1,Ålby,Old Wood\n");
  }

  @Test
  void gdalKeepsDefaultsAndSerialValuesInATableOfAnyName() throws Exception {
    psql(
        "CREATE TABLE surveys (survey serial, state text DEFAULT 'new', geom geometry(Point, 4326))");
    Files.writeString(directory.resolve("surveys.csv"), "WKT,survey\nPOINT(1 1),70\n");
    run(
        "ogr2ogr",
        "-append",
        "--config",
        "PG_USE_COPY",
        "YES",
        "-nln",
        "surveys",
        "PG:",
        "surveys.csv");
    assertThat(psql("SELECT survey, state FROM surveys")).isEqualTo("70|new\n");
    assertThat(psql("\\d surveys")).contains("'new'::text");

    assertThat(run("ogr2ogr", "-nln", "val d'or", "surveys.gpkg", "PG:", "surveys")).isEmpty();
    assertThat(run("ogr2ogr", "-lco", "LAUNDER=NO", "PG:", "surveys.gpkg")).isEmpty();
    assertThat(psql("SELECT survey, state FROM \"val d'or\"")).isEqualTo("70|new\n");
  }

  @Test
  void gdalCarriesAShapefileThroughInAnotherProjection() throws Exception {
    assertThat(run("ogr2ogr", "-t_srs", "EPSG:3857", "parks.shp", "PG:", "parks")).isEmpty();
    assertThat(run("ogr2ogr", "-nln", "projected", "-nlt", "PROMOTE_TO_MULTI", "PG:", "parks.shp"))
        .isEmpty();
    assertThat(
            analyst.run(
                "SELECT id, name, ST_SRID(wkb_geometry), GeometryType(wkb_geometry) FROM projected ORDER BY id"))
        .containsExactly("1|Old Wood|3857|MULTIPOLYGON", "2|Fen|3857|MULTIPOLYGON");
  }

  @Test
  void psycopg() throws Exception {
    assertThat(python("psycopg_statements.py"))
        .isEqualTo(
            """
            [(datetime.date(2020, 2, 29), 'tab\\tbed')]
            [(2,), (3,)] [(5,)]
            42P01 INERROR
            (9,)
            """);
  }

  @Test
  void testAsyncpgPool() throws Exception {
    assertThat(python("asyncpg_pool.py").lines())
        .containsExactly("[0, 1, 2, 3, 4]", "(2, ['a', None], 'POINT(1 2)')", "DROP TABLE");
  }

  @Test
  void testQgisKeepsStylesAndProjects() throws Exception {
    assertThat(python("qgis_styles.py").lines())
        .contains("style ['faint', 'half'] 0.25", "project True second 1");
  }

  @Test
  void testOgr2ogrAddsTheSystemOfItsFile() throws Exception {
    Files.writeString(directory.resolve("local.csv"), "WKT,kind\nPOINT (0 0),a\n");
    run(
        "ogr2ogr",
        "-a_srs",
        "+proj=laea +lat_0=50 +lon_0=11 +datum=WGS84",
        "-nln",
        "local",
        "PG:",
        "local.csv");
    assertThat(psql("SELECT ST_AsText(ST_Transform(wkb_geometry, 4326), 6) FROM local"))
        .isEqualTo("POINT(11 50)\n");
  }

  @Test
  void geoPandasWritesAndReads() throws Exception {
    String nest = "('Old Wood', 'wren', 5, 'POINT (1 1)')";
    assertThat(python("geopandas_round_trip.py"))
        .endsWithIgnoringCase("epsg:4326 [" + nest + ", " + nest + "]\n4\n");
  }

  @Test
  void qgisListsAndDraws() throws Exception {
    assertThat(python("qgis_layers.py"))
        .endsWith("True\nEPSG:4326 ['Fen', 'Old Wood'] True\nEPSG:4326 ['Old Wood'] True\n");
  }

  @Test
  void qgisReadsEveryTypeAndEdits() throws Exception {
    try {
      assertThat(python("qgis_edits.py").lines())
          .containsSubsequence(
              "[(False, [1, 2], ['a b'])]",
              "True",
              "[('dry', True), ('open', True)]",
              "True [[2, '5c7800ff']]",
              "['LineString (0 0, 9 0)']");
    } finally {
      analyst.run("DROP TABLE IF EXISTS ponds, brooks");
    }
  }

  @Test
  void testQgisKeepsEditsBesideRefusalAndOtherEditor() throws Exception {
    assertThat(qgisSaving("duplicate_key", "other_row"))
        .contains(
            "duplicate_key False ['b', 'c', 'x'] saved [(1, 'x'), (2, 'b'), (3, 'c')]",
            "other_row ['theirs', 'x'] True saved [(1, 'x'), (2, 'theirs'), (3, 'c')]");
  }

  @Test
  void testQgisSavesEditsThatOthersWaitFor() throws Exception {
    assertThat(qgisSaving("same_row", "long_edit"))
        .contains(
            "same_row saved saved [(1, 'x and theirs'), (2, 'b')]",
            "long_edit ['b', 'c', 'x'] True saved UniqueViolation"
                + " [(1, 'x and theirs'), (2, 'b'), (3, 'c'), (4, 'd')]");
  }

  @Test
  void testQgisReportsEditsThatLostARace() throws Exception {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      assertThat(qgisSaving("same_row_and_more_edits", "same_new_key", "failed_read"))
          .contains(
              "same_row_and_more_edits False failed [(1, 'theirs'), (2, 'b')]",
              "same_new_key failed [(1, 'a'), (2, 'b'), (3, 'theirs')]",
              "failed_read failed [(1, 'a'), (2, 'b')]");
    }
  }

  @Test
  void testQgisOnlyAddsToTableWithoutKey() throws Exception {
    assertThat(qgisSaving("no_key"))
        .contains("no_key False ['a', 'b'] True saved [(1, 'a'), (2, 'b'), (3, 'c')]");
  }

  @Test
  void testQgisExportsWithOverwrite() throws Exception {
    assertThat(qgisSaving("overwrite")).contains("overwrite ['', ''] [(1, 'c')]");
  }

  @Test
  void testQgisNumbersSerialBesideKey() throws Exception {
    assertThat(qgisSaving("serial_beside_the_key"))
        .contains("serial_beside_the_key True saved [(1, 1), (2, 2), (7, 3)]");
  }

  private List<String> qgisSaving(String... scenes) throws Exception {
    List<String> words = new ArrayList<>(List.of("/usr/bin/python3", resource("qgis_saving.py")));
    words.addAll(List.of(scenes));
    return run(words.toArray(String[]::new)).lines().toList();
  }

  private String psql(String... commands) throws Exception {
    List<String> words = new ArrayList<>(List.of("psql", "-X", "-At", "-v", "ON_ERROR_STOP=1"));
    for (String command : commands) {
      words.addAll(List.of("-c", command));
    }
    return run(words.toArray(String[]::new));
  }

  private String python(String script) throws Exception {
    return run("/usr/bin/python3", resource(script));
  }

  private static String resource(String name) throws Exception {
    return Path.of(Resources.getResource(ToolsTest.class, name).toURI()).toString();
  }

  private String run(String... command) throws Exception {
    Process process = start(command);
    String output = output(process);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static String output(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private Process start(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                String.valueOf(CLUSTER.port(1)),
                "PGUSER",
                "ann",
                "PGPASSWORD",
                "ann's password",
                "PGDATABASE",
                "atlas"));
    return builder.redirectErrorStream(true).start();
  }
}
