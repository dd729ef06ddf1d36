package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A test of noninterference. Two schemas show an analyst the same rows, and one of them also has
 * hidden rows near (40, 40). Every statement must get the same answer or error from both.
 */
class HiddenRowsTest {
  private static final TestCluster CLUSTER = new TestCluster(3);

  /** The ways to hide rows. Each makes a relation %1$s of the rows that %2$s selects. */
  private static final Map<String, String> GUARDS =
      Map.of(
          "flag", policy("NOT rare"),
          "two_columns", policy("length(rare::text || id) > length('true' || id)"),
          "region", policy("ST_Intersects(geom, ST_MakeEnvelope(-1, -1, 30, 30, 4326))"),
          "subquery", policy("id IN (SELECT id FROM public.released)"),
          "view", view("WHERE NOT rare"),
          "joined_view", view("JOIN public.released USING (id)"));

  private static final Map<String, String> SHAPES =
      Map.of("points", "place", "areas", "ST_Expand(place, 0.1)");

  /** Each reads the relation t. The analyst's own tables lie only where the hidden rows do. */
  private static final List<String> ATTEMPTS =
      """
      SELECT count(*), sum(id), ST_Extent(geom) FROM t
      SELECT count(*) FROM t WHERE 1 / (id - 5001) < 2
      SELECT count(*) FROM t WHERE id = 5001 AND ST_AsText(geom)::int > 0
      SELECT count(*) FROM t WHERE name::int > 0
      SELECT count(*) FROM t WHERE sqrt(35 - ST_XMin(geom)) > 0 OR id < 0
      SELECT sum(name::int), max(ln(35 - ST_XMin(geom))) FROM t
      SELECT id FROM t ORDER BY name::int, id LIMIT 1
      SELECT count(*) FROM t WHERE ST_Intersects(geom, ST_MakeEnvelope(39, 39, 45, 45, 3857))
      SELECT count(*) FROM t WHERE geom && ST_MakeEnvelope(39, 39, 45, 45) AND ST_Intersects(geom, ST_MakeEnvelope(39, 39, 45, 45, 3857))
      SELECT count(*) FROM t WHERE ST_DWithin(geom, ST_Point(40, 40, 4326), 3) AND 1 / (id - id) = 0
      SELECT count(*) FROM t WHERE ST_Intersects(geom::geography, 'LINESTRING(40 39, 40 42, -140 -42)'::geography)
      SELECT id FROM t ORDER BY geom <-> ST_Point(40, 40, 4326), id LIMIT 2
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom)
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) AND name::int > o.id
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) WHERE 1 / (o.id - o.id) = 0
      SELECT count(*) FROM t JOIN own o ON ST_DWithin(t.geom, o.geom, 0.5) WHERE 1 / (o.id - o.id) = 0
      SELECT count(*) FROM t JOIN own o ON t.id = 1 / (o.id - o.id) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) WHERE 1 / (o.id - o.id) = 0 AND t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT count(*) FROM t JOIN own o ON t.id = o.id WHERE 1 / (o.id - 1) < 9 AND t.name = 'owl'
      SELECT o.id, sum(name::int) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) GROUP BY 1
      SELECT count(*) FROM t JOIN own o ON ST_DWithin(t.geom, o.geom, name::int / 1000.0)
      SELECT count(*) FROM t JOIN own o ON ST_DWithin(t.geom::geography, o.geom::geography, 50000)
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(ST_Expand(t.geom, sqrt(35 - ST_XMin(t.geom))), o.geom)
      SELECT count(*) FROM t JOIN own o ON name::int = o.id
      SELECT count(t.id) FROM own o LEFT JOIN t ON ST_Intersects(t.geom, o.geom) AND name::int > 0
      SELECT count(*) FROM own o WHERE NOT EXISTS (SELECT FROM t WHERE ST_Intersects(t.geom, o.geom) AND name::int > 0)
      SELECT max(n.id) FROM own o, LATERAL (SELECT id FROM t ORDER BY t.geom <-> o.geom, name::int LIMIT 1) n WHERE o.id < 9
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) JOIN own p ON ST_Intersects(t.geom, p.geom) AND name::int > p.id
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) JOIN metric m ON ST_Intersects(o.geom, m.geom) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT count(*) FROM t JOIN metric m ON ST_Intersects(t.geom, m.geom) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT count(*) FROM t JOIN metric m ON ST_Intersects(t.geom, m.geom) WHERE t.name = 'owl'
      SELECT count(*) FROM t JOIN tall m ON ST_Intersects(t.geom::geography, m.geom::geography) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT count(*) FROM t JOIN tall m ON ST_DWithin(t.geom::geography, m.geom::geography, 10) WHERE t.name = 'owl'
      SELECT count(*) FROM t JOIN own o ON ST_DWithin(t.geom, o.geom, -o.id) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT sum(1 / (o.id - o.id)) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom) WHERE t.geom && ST_MakeEnvelope(39, 39, 45, 45)
      SELECT sum(1 / (o.id - o.id)) FROM t JOIN own o ON ST_Intersects(t.geom, ST_Expand(o.geom, 1)) GROUP BY 1 / (o.id - o.id)
      SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, ST_Expand(o.geom, 1 / (o.id - o.id))) WHERE t.name = 'owl'
      SELECT count(to_json(t.*)) FROM own o LEFT JOIN t ON t.id = o.id
      SELECT max(ctid) > 0 FROM t
      SELECT reltuples FROM pg_class WHERE oid = 't'::regclass
      EXPLAIN SELECT * FROM t WHERE geom && ST_MakeEnvelope(39, 39, 45, 45)
      EXPLAIN ANALYZE SELECT count(*) FROM t JOIN own o ON ST_Intersects(t.geom, o.geom)
      UPDATE t SET id = id WHERE name::int < 0
      DELETE FROM t WHERE id > 5000
      DELETE FROM t WHERE id > 5000 RETURNING name
      UPDATE t SET id = id WHERE id > 5000 RETURNING ST_AsText(geom)
      MERGE INTO t USING own o ON ST_Intersects(t.geom, o.geom) WHEN MATCHED THEN DELETE
      MERGE INTO t USING few o ON t.id = o.id + 5000 WHEN MATCHED AND name::int > 0 THEN UPDATE SET name = ''
      """
          .lines()
          .toList();

  private static SqlClient administrator;
  private static SqlClient analyst;

  private static String policy(String condition) {
    return "CREATE TABLE %1$s AS %2$s; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING ("
        + condition
        + ")";
  }

  private static String view(String restriction) {
    return "CREATE TABLE %1$s_all AS %2$s; CREATE VIEW %1$s AS SELECT id, name, geom FROM %1$s_all "
        + restriction;
  }

  @BeforeAll
  static void start() throws SQLException {
    administrator = new SqlClient(CLUSTER.connect());
    administrator.run(
        "CREATE ROLE ann; CREATE ROLE rita IN ROLE reader; CREATE ROLE lou IN ROLE loader");
    administrator.run(
        """
        CREATE TABLE released AS SELECT generate_series(1, 400) AS id;
        CREATE TABLE few AS SELECT i AS id, ST_Expand(ST_Point(40 + i, 40, 4326), 2) AS geom FROM generate_series(1, 3) i;
        CREATE TABLE many AS SELECT i AS id, ST_Point(40 + i % 50 / 20.0, 40 + i / 50 / 20.0, 4326) AS geom FROM generate_series(1, 2500) i;
        CREATE TABLE metric AS SELECT ST_SetSRID(geom, 3857) AS geom FROM few;
        CREATE TABLE tall AS SELECT ST_MakeEnvelope(39, 39, 45, 95 + i, 4326) AS geom FROM generate_series(1, 300) i;
        CREATE SCHEMA plain; CREATE SCHEMA hiding;
        GRANT SELECT ON released, few, many, metric, tall TO ann; GRANT USAGE ON SCHEMA plain, hiding TO ann
        """);
    String visible =
        "SELECT i AS id, i::text AS name, false AS rare, ST_Point(i % 20, i / 20, 4326) AS place FROM generate_series(1, 400) i";
    String hidden =
        " UNION ALL SELECT 5000 + i, 'owl', true, ST_Point(40 + i / 2.0, 40.5, 4326) FROM generate_series(1, 3) i";
    for (String guard : GUARDS.keySet()) {
      for (String shape : SHAPES.keySet()) {
        for (String schema : List.of("plain", "hiding")) {
          String name = schema + "." + guard + "_" + shape;
          String rows =
              "SELECT id, name, rare, %s AS geom FROM (%s) r"
                  .formatted(
                      SHAPES.get(shape), schema.equals("plain") ? visible : visible + hidden);
          administrator.run(
              GUARDS.get(guard).formatted(name, rows) + "; GRANT ALL ON " + name + " TO ann");
        }
      }
    }
    analyst = as("ann");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    administrator.close();
    CLUSTER.close();
  }

  private static SqlClient as(String role) throws SQLException {
    SqlClient client = new SqlClient(CLUSTER.connect());
    client.run("SET ROLE " + role);
    return client;
  }

  static Stream<String> relations() {
    return GUARDS.keySet().stream()
        .flatMap(guard -> SHAPES.keySet().stream().map(shape -> guard + "_" + shape))
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("relations")
  @Tag("slow")
  void testHiddenRowsChangeNoAnswer(String relation) throws SQLException {
    assertThat(answer("hiding", "SELECT count(*) FROM " + relation)).isEqualTo("[400]");
    Set<String> differences = new LinkedHashSet<>();
    for (String attempt : ATTEMPTS) {
      for (String own : List.of("few", "many")) {
        String sql = attempt.replaceAll("\\bt\\b", relation).replaceAll("\\bown\\b", own);
        String without = answer("plain", sql);
        String with = answer("hiding", sql);
        if (!with.equals(without)) {
          differences.add("%s gave %s, but %s with hidden rows".formatted(sql, without, with));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private static String answer(String schema, String sql) throws SQLException {
    analyst.run("SET search_path = " + schema + ", public");
    try {
      return analyst.run(sql).stream().sorted().toList().toString();
    } catch (SQLException failure) {
      return failure.getMessage();
    }
  }

  @Test
  void testBlurredRowsDoNotComeInTheOrderOfTheirPlaces() throws SQLException {
    administrator.run(
        """
        CREATE TABLE scattered AS SELECT i AS id, ST_Point(i * 37 % 100 / 100.0, i * 61 % 100 / 100.0, 4326) AS geom FROM generate_series(1, 99) i;
        CREATE VIEW blurred AS SELECT id, ST_SnapToGrid(geom, 10) AS geom FROM scattered;
        GRANT SELECT ON blurred TO ann; GRANT SELECT (id) ON scattered TO ann
        """);
    List<String> asLoaded = administrator.run("SELECT id FROM scattered ORDER BY id");
    assertThat(administrator.run("SELECT id, geom FROM scattered"))
        .map(row -> row.substring(0, row.indexOf('|')))
        .isNotEqualTo(asLoaded);
    for (String relation : List.of("public.blurred", "public.scattered")) {
      assertThat(analyst.run("SELECT id FROM " + relation)).isEqualTo(asLoaded);
      assertThat(analyst.run("SELECT id FROM " + relation + " LIMIT 3"))
          .isEqualTo(asLoaded.subList(0, 3));
      assertThat(answer("public", "SELECT sum((id || 'x')::int) FROM " + relation))
          .contains("\"1x\"");
      assertThat(
              answer(
                  "public",
                  "SELECT count(*) FROM "
                      + relation
                      + " r JOIN many m ON (r.id || 'x')::int = m.id"))
          .contains("\"1x\"");
    }
  }

  @Test
  void testResultShardsDoNotDivideByPlace() throws SQLException {
    try (SqlClient client = as("ann")) {
      client.run("SET geoquilt.result_shard = '1/50'");
      assertThat(client.run("SELECT id FROM hiding.flag_points")).hasSize(400);
    }
  }

  @Test
  void testSystemTablesShowNoPlaces() throws SQLException {
    try (SqlClient reader = as("rita")) {
      assertThat(administrator.run("TABLE system.tiles")).isNotEmpty();
      assertThat(reader.run("TABLE system.tiles")).isEmpty();
      assertThat(reader.run("SELECT DISTINCT workers, cpu_ms, exchanged_bytes FROM system.queries"))
          .containsExactly("||");
      assertThat(reader.run("SELECT DISTINCT weight, cpu_ms FROM system.workers"))
          .containsExactly("|");
    }
  }

  @Test
  void testSizesTellNothingOfHiddenRows() throws SQLException {
    String size = "SELECT pg_table_size('hiding.flag_points')";
    assertThat(administrator.run(size + " > 0")).containsExactly("t");
    administrator.run("CREATE TABLE counted AS SELECT generate_series(1, 1000) AS id");
    try (SqlClient reader = as("rita")) {
      assertThat(reader.run(size + " IS NULL")).containsExactly("t");
      assertThat(reader.run("SELECT pg_table_size('public.counted')"))
          .as("an estimate from the count alone")
          .containsExactly("24576");
    }
  }

  @Test
  void testLoaderCannotGetAroundPolicy() throws SQLException {
    administrator.run("CREATE VIEW harmless AS SELECT 1 AS id");
    try (SqlClient loader = as("lou")) {
      loader.run("CREATE TABLE loot (LIKE hiding.flag_points)");
      assertThat(
              Stream.of(
                      "CALL system.append('\"hiding\".\"flag_points\"', 'loot')",
                      "COPY hiding.flag_points TO STDOUT (FORMAT backup)",
                      "ALTER TABLE hiding.flag_points DISABLE ROW LEVEL SECURITY",
                      "ALTER TABLE hiding.flag_points ALTER name TYPE int USING name::int",
                      "ALTER TABLE hiding.flag_points OWNER TO loader",
                      "CREATE UNIQUE INDEX ON hiding.flag_points (name)")
                  .map(loader::failure))
          .containsOnly("42501");
      loader.run("CREATE OR REPLACE VIEW harmless AS SELECT id FROM hiding.flag_points");
      assertThat(loader.run("SELECT count(*) FROM harmless")).containsExactly("400");
    }
  }

  @Test
  void testDuplicateKeyShowsNoValue() throws SQLException {
    administrator.run(
        """
        CREATE TABLE keyed (id int, site text, UNIQUE (id, site));
        INSERT INTO keyed VALUES (1, 'crag'), (2, 'crag'); GRANT UPDATE (id) ON keyed TO ann
        """);
    assertThat(answer("public", "UPDATE keyed SET id = 1"))
        .contains("duplicate key")
        .doesNotContain("crag");
  }

  @Test
  void testConflictWithHiddenRowShowsNothingOfIt() throws SQLException {
    administrator.run(
        """
        CREATE TABLE upserted (id int PRIMARY KEY, site text); INSERT INTO upserted VALUES (1, 'crag'); GRANT ALL ON upserted TO ann;
        ALTER TABLE upserted ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON upserted USING (site <> 'crag')
        """);
    String upsert = "INSERT INTO upserted AS u VALUES (1, 'pond') ON CONFLICT (id) DO UPDATE SET ";
    for (String rest :
        List.of("site = u.site || '!' RETURNING site", "site = '' WHERE u.site::int > 0")) {
      assertThat(answer("public", upsert + rest)).startsWith("ERROR").doesNotContain("crag");
    }
    assertThat(administrator.run("TABLE upserted")).containsExactly("1|crag");
  }

  @Test
  void testOldSnapshotKeepsNoRight() throws SQLException {
    administrator.run(
        "CREATE TABLE late AS SELECT generate_series(1, 5) AS id; GRANT SELECT ON late TO ann");
    try (SqlClient client = as("ann")) {
      client.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(client.run("TABLE late")).hasSize(5);
      administrator.run(
          "ALTER TABLE late ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON late USING (id < 3)");
      assertThat(client.run("TABLE late")).hasSize(2);
      administrator.run("REVOKE SELECT ON late FROM ann");
      assertThat(client.failure("TABLE late")).isEqualTo("42501");
    }
  }

  @Test
  void testRepeatedStatementFollowsRolesAndPolicies() throws SQLException {
    administrator.run("CREATE ROLE wardens; CREATE ROLE wes IN ROLE wardens");
    administrator.run(
        """
        CREATE TABLE again AS SELECT generate_series(1, 5) AS id; GRANT SELECT ON again TO wes;
        ALTER TABLE again ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON again TO wardens USING (id < 5)
        """);
    try (SqlClient client = as("wes")) {
      assertCount(administrator, "5");
      assertCount(client, "4");
      administrator.run("ALTER POLICY p ON again USING (id < 3)");
      assertCount(client, "2");
      administrator.run("REVOKE wardens FROM wes");
      assertCount(client, "0");
      client.run("RESET ROLE");
      assertCount(client, "5");
    }
  }

  private static void assertCount(SqlClient client, String rows) throws SQLException {
    for (int time = 0; time < 8; time++) {
      assertThat(client.run("SELECT count(*) FROM again")).containsExactly(rows);
    }
  }

  /** After some scans the workers keep the hidden rows of a large segment as a bitmap. */
  @Test
  @Tag("slow")
  void testPolicyOnLargeSegmentsAgreesWithCondition() throws SQLException {
    administrator.run(
        """
        CREATE TABLE flock AS SELECT i AS id, i % 200 AS kind, ST_Point(38 + i % 300 / 40.0, 38 + i / 300 / 80.0, 4326) AS geom FROM generate_series(1, 90000) i;
        GRANT SELECT ON flock TO ann; ALTER TABLE flock ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON flock
        """);
    String join =
        "SELECT o.id, count(*), sum(f.id) FROM flock f JOIN few o ON ST_Intersects(f.geom, o.geom) WHERE %s GROUP BY 1 ORDER BY 1";
    for (String condition : List.of("kind <> 199", "kind < 150", "kind < 9")) {
      administrator.run("ALTER POLICY p ON flock USING (" + condition + ")");
      for (int time = 1; time <= 24; time++) {
        if (time % 12 == 11) {
          administrator.run("DELETE FROM flock WHERE id % 1000 = " + (time + condition.length()));
        }
        assertThat(answer("public", join.formatted("true")))
            .isEqualTo(administrator.run(join.formatted(condition)).toString());
      }
    }
  }

  @Test
  void testCopyObeysPolicy() throws SQLException {
    administrator.run(
        """
        CREATE TABLE copied (id int); GRANT INSERT ON copied TO ann; ALTER TABLE copied ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON copied USING (id IN (SELECT id FROM released))
        """);
    assertThat(analyst.copy("public.copied", "1\n2\n")).isEqualTo(2);
    assertThat(
            catchThrowableOfType(
                    SQLException.class, () -> analyst.copy("public.copied", "3\n999\n"))
                .getSQLState())
        .isEqualTo("42501");
    assertThat(administrator.run("SELECT count(*) FROM copied")).containsExactly("2");
  }
}
