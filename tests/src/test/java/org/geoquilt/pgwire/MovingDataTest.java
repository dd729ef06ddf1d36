package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.peers.Programs;
import org.geoquilt.plan.PlanBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Carries a database between Geoquilt and a real PostGIS, with PostgreSQL's own programs. */
@Tag("peers")
@Tag("slow")
class MovingDataTest {
  private static final String CONTENTS =
      """
      TABLE field.sites ORDER BY 1; TABLE visits ORDER BY 1; TABLE visited ORDER BY 1; TABLE busy ORDER BY 1;
      TABLE tagged; TABLE located ORDER BY 1; SELECT site, name, twins FROM by_key ORDER BY 1;
      TABLE field.areas ORDER BY 1; SELECT * FROM spatial_ref_sys WHERE srid > 900913;
      SELECT sequencename, last_value, increment_by FROM pg_sequences ORDER BY 1;
      SELECT conname, contype FROM pg_constraint WHERE conrelid = 'field.sites'::regclass ORDER BY 1;
      SELECT indexname FROM pg_indexes WHERE tablename IN ('sites', 'visits') ORDER BY 1;
      SELECT obj_description('busy'::regclass), has_sequence_privilege('warden', 'tickets', 'USAGE');
      INSERT INTO presets DEFAULT VALUES RETURNING *;
      SET client_min_messages = warning; SET ROLE warden; SELECT id FROM visits;
      """;

  private TestCluster cluster;
  private Postgis peer;
  private String geoquilt;
  private String postgis;

  @TempDir private Path directory;

  @BeforeEach
  void start() throws SQLException {
    cluster = new TestCluster(3);
    peer = new Postgis();
    geoquilt =
        "host=127.0.0.1 port=%d dbname=postgres user=geoquilt password=%s"
            .formatted(cluster.port(1), TestCluster.PASSWORD);
    postgis = "host=127.0.0.1 port=%d dbname=postgres user=postgres".formatted(peer.port());
    sql(geoquilt, "CREATE ROLE warden");
    sql(postgis, "CREATE ROLE warden");
  }

  @AfterEach
  void stop() {
    peer.close();
    cluster.close();
  }

  @Test
  void testPlainDumpGoesIntoPostgis() throws Exception {
    script(geoquilt, resource("estate.sql"));
    script(postgis, dump(geoquilt, "--no-owner"));
    assertSameContents();
  }

  @Test
  void testDefaultsOfEveryFormGoIntoPostgis() {
    List<String> defaults =
        """
        timestamp | timestamptz '2020-01-02 03:04+00' AT TIME ZONE 'Asia/Tokyo'
        boolean | NOT true
        boolean | NOT (true)
        text | CASE WHEN true THEN 'a' END
        int[] | ARRAY[1, 2]
        interval | interval '1' day
        text | ST_AsGeoJSON(ST_Point(1.234, 2), maxdecimaldigits := 1)
        """
            .lines()
            .toList();
    sql(
        geoquilt,
        "CREATE TABLE t (\"current_depth\" int, copy int GENERATED ALWAYS AS (current_depth) STORED)");
    for (int at = 0; at < defaults.size(); at++) {
      String[] parts = defaults.get(at).split(" \\| ", 2);
      sql(geoquilt, "ALTER TABLE t ADD c%d %s".formatted(at, parts[0]));
      sql(geoquilt, "ALTER TABLE t ALTER c%d SET DEFAULT %s".formatted(at, parts[1]));
    }
    sql(
        geoquilt,
        "CREATE VIEW v AS SELECT *, ST_AsGeoJSON(ST_Point(copy, 0.12), maxdecimaldigits := 1) FROM t");
    script(postgis, dump(geoquilt, "--no-owner"));
    String question = "INSERT INTO t (current_depth) VALUES (5); TABLE v";
    assertThat(sql(postgis, question)).isEqualTo(sql(geoquilt, question)).startsWith("5|5|");
  }

  @Test
  void testViewsThatCompareShapesGoOutAndComeBack() {
    List<String> views =
        """
        SELECT id FROM t WHERE g && ANY (ARRAY[h]) OR g = ALL (SELECT h FROM t)
        SELECT id, g <> h AS a, g <> ALL (ARRAY[h, g]) AS b, g <> ANY (SELECT h FROM t) AS c FROM t
        SELECT id, g IN (h, 'POINT(3 3)') AS a, g NOT IN (h, NULL) AS b, id IN (1, 2) AS c FROM t
        SELECT id, g IN (SELECT h FROM t) AS a, NOT g NOT IN (SELECT h FROM t WHERE id < 3) AS b FROM t
        SELECT id, (id, g) = (id, h) AS a, (g, 1) <> (h, 1) AS b, (id, g) IN ((1, h), (2, h)) AS c FROM t
        SELECT id, CASE g WHEN h THEN 1 WHEN 'POINT(2 2)' THEN 2 ELSE CASE id WHEN 3 THEN 3 END END FROM t
        SELECT id, g IS DISTINCT FROM h AS a, g::geography IS NOT DISTINCT FROM h::geography AS b FROM t
        SELECT id, nullif(g, h), ST_X(nullif(nullif(g, h), 'POINT(2 2)')), nullif(id, 1) AS n FROM t
        SELECT count(*), g IS DISTINCT FROM h AS differs FROM t GROUP BY g IS DISTINCT FROM h
        SELECT id, path FROM t, ST_Dump(t.g) st_dump(path, part)
        WITH st_area(n) AS (SELECT 1) SELECT n FROM st_area
        """
            .lines()
            .toList();
    sql(
        geoquilt,
        """
        CREATE TABLE t (id int, g geometry, h geometry CHECK (h IS DISTINCT FROM 'POINT(9 9)'));
        INSERT INTO t VALUES (1, 'POINT(1 1)', 'POINT(1 1)'), (2, 'POINT(2 2)', 'POINT(3 3)'),
          (3, 'POINT(3 3)', NULL), (4, NULL, NULL)""");
    StringBuilder question = new StringBuilder();
    for (int at = 0; at < views.size(); at++) {
      sql(geoquilt, "CREATE VIEW v%d AS %s".formatted(at, views.get(at)));
      question.append("TABLE v%d ORDER BY 1;".formatted(at));
    }
    String expected = sql(geoquilt, question.toString());

    String dump = dump(geoquilt, "--no-owner");
    script(postgis, dump);
    sql(geoquilt, "DROP TABLE t CASCADE; DROP VIEW v" + (views.size() - 1));
    script(geoquilt, dump);

    assertThat(sql(postgis, question.toString())).isEqualTo(expected);
    assertThat(sql(geoquilt, question.toString())).isEqualTo(expected);
  }

  @Test
  @KnownBug(name = "dumped-join-on-shapes-does-not-load", failsWith = "operator")
  void testViewThatJoinsOnAShapeGoesIntoPostgis() {
    sql(
        geoquilt,
        """
        CREATE TABLE t AS SELECT 1 AS id, ST_Point(1, 2) AS g;
        CREATE VIEW v AS SELECT a.id FROM t a JOIN t b USING (g)""");
    script(postgis, dump(geoquilt, "--no-owner"));
    assertThat(sql(postgis, "TABLE v")).isEqualTo(sql(geoquilt, "TABLE v"));
  }

  @Test
  void testParallelDumpGoesIntoPostgis() throws Exception {
    script(geoquilt, resource("estate.sql"));
    Programs.run(
        List.of("pg_restore", "--no-owner", "-j3", "-d", postgis, dump(geoquilt, "-Fd", "-j3")));
    assertSameContents();
  }

  @Test
  void testDumpOfPostgisComesIn() throws Exception {
    script(postgis, resource("estate.sql"));
    Programs.run(
        List.of(
            "pg_restore",
            "--no-owner",
            "--single-transaction",
            "-d",
            geoquilt,
            dump(postgis, "-Fc")));
    assertSameContents();
    String questions = resource("catalog_questions.sql");
    assertThat(script(geoquilt, questions)).isEqualTo(script(postgis, questions));
  }

  @Test
  void testFunctionsGoOutAndComeBack() {
    sql(
        geoquilt,
        """
        CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 2 AS n, ST_Point(3, 4) AS geom;
        CREATE FUNCTION s.east(g geometry) RETURNS float8 IMMUTABLE STRICT RETURN ST_X(g);
        CREATE FUNCTION s.above(int) RETURNS SETOF s.t LANGUAGE sql AS 'SELECT * FROM s.t WHERE n > $1';
        CREATE VIEW s.v AS SELECT s.east(geom) FROM s.t;
        REVOKE EXECUTE ON FUNCTION s.above FROM PUBLIC
        """);
    sql(
        geoquilt,
        """
        CREATE TABLE s.keyed (id int PRIMARY KEY, n int); INSERT INTO s.keyed VALUES (1, 7);
        CREATE FUNCTION s.grouped(wanted int) RETURNS int RETURN (SELECT n FROM s.keyed WHERE id = wanted GROUP BY id);
        CREATE MATERIALIZED VIEW s.stored AS SELECT s.grouped(1)""");
    String question =
        "SELECT east, n, (SELECT cardinality(proacl) FROM pg_proc WHERE proname = 'above') FROM s.v, s.above(1)";
    script(postgis, dump(geoquilt, "--no-owner"));
    assertThat(sql(postgis, question).strip()).isEqualTo("3|2|1");
    assertThat(sql(postgis, "SELECT grouped, s.grouped(1) FROM s.stored").strip()).isEqualTo("7|7");
    sql(geoquilt, "DROP SCHEMA s CASCADE");
    script(geoquilt, dump(postgis, "--no-owner"));
    assertThat(sql(geoquilt, question).strip()).isEqualTo("3|2|1");
  }

  @Test
  void testRulesMeanTheSameAfterADump() {
    sql(
        geoquilt,
        """
        CREATE TABLE nests (
          kind text, seen timestamptz DEFAULT '2024-06-01' CHECK (seen >= '2024-05-31 12:00'),
          day date DEFAULT '03/04/2024', geom geometry);
        INSERT INTO nests VALUES
          ('crow', '2024-05-31 23:00', '2024-03-20', 'POINT(1 1)'), ('owl', DEFAULT, DEFAULT, 'POINT(2 2)');
        CREATE FUNCTION common(name text) RETURNS boolean RETURN name <> 'owl';
        CREATE FUNCTION quoted(text) RETURNS boolean LANGUAGE sql AS $$SELECT $1 = 'crow'$$;
        CREATE FUNCTION meets(a geometry, geometry) RETURNS boolean RETURN a && $2 AND meets.a && $2;
        CREATE FUNCTION counted(area geometry) RETURNS bigint STABLE
          RETURN (SELECT count(*) FROM nests WHERE geom && area AND common(kind) AND quoted(kind));
        CREATE VIEW june AS SELECT kind FROM nests WHERE seen >= '2024-06-01' AND meets(geom, geom);
        CREATE VIEW spring AS SELECT kind FROM nests WHERE day > '03/04/2024';
        CREATE VIEW twice AS SELECT kind, '03/04/2024' || kind AS said FROM nests
          WHERE day > '03/04/2024' AND kind <> '03/04/2024';
        CREATE VIEW grouped AS SELECT seen >= '2024-06-01' AS late, min(kind || '2024-06-01') AS said
          FROM nests GROUP BY seen >= '2024-06-01';
        CREATE VIEW once AS SELECT kind, '03/04/2024' IN (day, kind) AS a, '03/04/2024' NOT IN (kind, day) AS b,
          '03/04/2024' BETWEEN day AND kind AS c, ('03/04/2024' NOT BETWEEN day + 1 AND kind) AS d FROM nests;
        CREATE MATERIALIZED VIEW total AS SELECT counted('LINESTRING(0 0,5 5)'::geometry);
        GRANT SELECT ON nests TO warden; ALTER TABLE nests ENABLE ROW LEVEL SECURITY;
        CREATE POLICY every ON nests USING (true);
        CREATE POLICY plain ON nests AS RESTRICTIVE USING (common(kind) AND quoted(kind));
        ALTER TABLE nests RENAME TO kept; CREATE TABLE nests (kind text, geom geometry)
        """);
    String abroad = " options='-c TimeZone=Europe/Berlin -c DateStyle=DMY'";
    String question =
        """
        TABLE june; TABLE spring; TABLE total; SELECT counted('POINT(1 1)');
        TABLE twice; TABLE grouped ORDER BY 1; TABLE once;
        BEGIN; INSERT INTO kept DEFAULT VALUES RETURNING seen = '2024-06-01 00:00+00', day; ROLLBACK;
        SET ROLE warden; SELECT kind FROM kept""";
    String expected = sql(geoquilt, question);
    assertThat(expected)
        .startsWith("owl\ncrow\n1\n1\n")
        .contains("t|2024-03-04")
        .endsWith("crow\n");

    String dump = dump(geoquilt, "--no-owner");
    script(postgis + abroad, dump);
    sql(geoquilt, "DROP TABLE kept, nests CASCADE; DROP FUNCTION common, quoted, meets CASCADE");
    script(geoquilt + abroad, dump);

    assertThat(sql(postgis, question)).isEqualTo(expected);
    assertThat(sql(geoquilt, question)).isEqualTo(expected);

    // Now the stored texts have their schemas already.
    sql(postgis, "DROP TABLE kept, nests CASCADE; DROP FUNCTION common, quoted, meets CASCADE");
    script(postgis, dump(geoquilt, "--no-owner"));
    assertThat(sql(postgis, question)).isEqualTo(expected);
  }

  @Test
  void testAuditedRelationsComeBackFromADump() {
    sql(
        geoquilt,
        """
        CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t;
        ALTER TABLE t SET (audit_reads); ALTER VIEW v SET (audit_reads); ALTER TABLE m SET (audit_reads)""");
    Programs.run(List.of("pg_restore", "--clean", "-d", geoquilt, dump(geoquilt, "-Fc")));

    assertThat(
            sql(
                geoquilt,
                "SELECT count(*), (TABLE m) FROM pg_class WHERE reloptions::text ~ 'audit_reads=true'"))
        .isEqualTo("3|1\n");
  }

  @Test
  void testDumpNamesWhatIsLacking() {
    sql(
        postgis,
        """
        CREATE EXTENSION hstore;
        CREATE TYPE mood AS ENUM ('calm');
        CREATE DOMAIN small AS int CHECK (VALUE < 9);
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int REFERENCES parent);
        CREATE TRIGGER idle BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        INSERT INTO parent VALUES (1);
        INSERT INTO child VALUES (1)""");
    String output =
        Programs.run(List.of("psql", "-Xq", geoquilt, "-f", dump(postgis, "--no-owner")));
    assertThat(output)
        .containsIgnoringCase("foreign key")
        .contains("hstore", "TYPE", "DOMAIN", "TRIGGER");
    assertThat(output.lines().filter(line -> line.contains("ERROR")))
        .hasSize(5)
        .allMatch(line -> line.endsWith("not supported"));
    assertThat(sql(geoquilt, "TABLE child")).isEqualTo("1\n");
  }

  @Test
  void testBinaryCopyBothWays() throws Exception {
    script(geoquilt, resource("estate.sql"));
    script(postgis, resource("estate.sql"));
    for (List<String> way : List.of(List.of(geoquilt, postgis), List.of(postgis, geoquilt))) {
      for (String table : List.of("field.sites", "visits")) {
        Path file = directory.resolve(table);
        sql(way.getFirst(), "\\copy %s TO '%s' (FORMAT binary)".formatted(table, file));
        sql(way.getLast(), "TRUNCATE " + table);
        sql(way.getLast(), "\\copy %s FROM '%s' (FORMAT binary)".formatted(table, file));
      }
      assertSameContents();
    }
  }

  @Test
  void testForeignTablesReadAndInsert() throws Exception {
    script(geoquilt, resource("estate.sql"));
    sql(
        postgis,
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', extensions 'postgis');
        CREATE USER MAPPING FOR postgres SERVER far OPTIONS (user 'geoquilt', password '%s');
        CREATE SCHEMA field;
        IMPORT FOREIGN SCHEMA field FROM SERVER far INTO field;
        IMPORT FOREIGN SCHEMA public LIMIT TO (visits) FROM SERVER far INTO public;
        INSERT INTO field.sites (id, "Full name") VALUES (7, 'new');
        UPDATE visits SET who = 'guest' WHERE id = 7;
        DELETE FROM visits WHERE id = 8"""
            .formatted(cluster.port(1), TestCluster.PASSWORD));
    String questions =
        """
        TABLE field.sites ORDER BY 1; TABLE visits ORDER BY 1;
        SELECT s.id, count(*) FROM field.sites s JOIN visits v ON ST_Intersects(s.geom, v.place::geometry) GROUP BY 1 ORDER BY 1""";
    assertThat(sql(postgis, questions))
        .isEqualTo(sql(geoquilt, questions))
        .contains("7|new|", "guest")
        .doesNotContain("8|105|");
  }

  private void assertSameContents() {
    assertThat(sql(geoquilt, CONTENTS))
        .isEqualTo(sql(postgis, CONTENTS))
        .contains("bow tie", "900914");
  }

  private String dump(String server, String... options) {
    String file = directory.resolve("dump").toString();
    Programs.run(
        PlanBuilder.concat(List.of("pg_dump", "-d", server, "-f", file), List.of(options)));
    return file;
  }

  private static String sql(String server, String text) {
    return Programs.run(List.of("psql", "-XqAt", server, "-c", text));
  }

  private static String script(String server, String file) {
    return Programs.run(List.of("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", server, "-f", file));
  }

  private static String resource(String name) throws Exception {
    return Path.of(Resources.getResource(MovingDataTest.class, name).toURI()).toString();
  }
}
