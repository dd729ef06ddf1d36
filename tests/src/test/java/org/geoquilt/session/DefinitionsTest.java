package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a definition cannot do what it would in PostgreSQL, it fails. */
class DefinitionsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS t, u CASCADE; DROP SEQUENCE IF EXISTS t_id_seq, u_id_seq CASCADE;
        CREATE TABLE t (id serial PRIMARY KEY, a int, b int); INSERT INTO t (a, b) VALUES (1, 2);
        CREATE TABLE u (c int)
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER id TYPE text",
        "CREATE VIEW v AS SELECT DISTINCT * FROM u; ALTER TABLE u DROP c",
        "CREATE VIEW v AS SELECT row_to_json(u)::text FROM u; ALTER TABLE u DROP c",
        "CREATE VIEW v AS SELECT c, row_to_json(u)::text FROM u; ALTER TABLE u RENAME c TO d",
        "CREATE VIEW v AS SELECT row_to_json(u.*)::text FROM u; ALTER TABLE u ADD d int",
        "CREATE VIEW v AS SELECT x FROM t AS n (w, x); ALTER TABLE t DROP a",
        "CREATE VIEW v AS SELECT c FROM u; ALTER TABLE u RENAME c TO d; ALTER TABLE u ALTER d TYPE text",
        "CREATE VIEW v AS SELECT public.u.c FROM u; ALTER TABLE u RENAME TO w",
        "CREATE VIEW v AS SELECT a FROM t GROUP BY id; ALTER TABLE t RENAME a TO x",
        "CREATE SCHEMA s CREATE TABLE t ()",
        "CREATE SCHEMA s; CREATE TABLE s.u (c int); SELECT FROM s.u WHERE EXISTS (SELECT FROM u WHERE s.u.c = public.u.c)",
        "DROP SCHEMA public CASCADE",
        "DELETE FROM system.loads",
        "SET search_path = system, public; CREATE VIEW public.v AS TABLE workers",
        "CREATE VIEW v AS SELECT a FROM t GROUP BY id; ALTER TABLE t DROP CONSTRAINT t_pkey",
        "ALTER TABLE u ADD CHECK (c < nextval('t_id_seq'))",
        "SELECT CASE WHEN a = 5 THEN (SELECT setval('t_id_seq', 9)) END FROM t",
        "ALTER TABLE u ADD CHECK (c < '10'); ALTER TABLE u ALTER c TYPE text",
        "SELECT DropGeometryTable(tablename) FROM pg_tables"
      })
  void whatWouldMeanSomethingElseIsRefused(String sql) {
    assertThat(ann.failure(sql)).isEqualTo("0A000");
  }

  @Test
  void testDropGeometryTableDropsOnlyIfItIsCalled() throws SQLException {
    String call = "SELECT DropGeometryTable('public', 'u') FROM pg_class WHERE relname = ";
    assertThat(ann.run(call + "'other'")).isEmpty();
    ann.run("TABLE u");
    assertThat(ann.run(call + "'u'")).containsExactly("public.u dropped.");
    assertThat(ann.failure("TABLE u")).isEqualTo("42P01");
    assertThat(ann.run("SELECT DropGeometryTable('u')")).containsExactly("public.u dropped.");
  }

  @Test
  void ofANewViewAndAChangeOfItsTableTheSecondToCommitFails() throws SQLException {
    String swap =
        "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b";
    ann.run("BEGIN; CREATE VIEW v AS SELECT a FROM t");
    bob.run(swap);
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");

    bob.run("BEGIN; " + swap);
    ann.run("CREATE VIEW v AS SELECT a FROM t");
    assertThat(bob.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run("TABLE v")).containsExactly("2");

    bob.run("BEGIN; DROP TABLE u");
    ann.run("CREATE VIEW w AS TABLE u");
    assertThat(bob.failure("COMMIT")).isEqualTo("40001");
  }

  @Test
  void aCascadeSparesTheViewsOfAnotherSessionsNamesake() throws SQLException {
    ann.run("CREATE TEMP TABLE mine AS SELECT 1; CREATE TEMP VIEW seen AS TABLE mine");
    bob.run("CREATE TEMP TABLE mine (); DROP TABLE mine CASCADE");
    assertThat(ann.run("TABLE seen")).containsExactly("1");
  }

  @Test
  void aLabelledRetypingHappensOnce() throws SQLException {
    String sql = "SET geoquilt.load_label = 'once'; ALTER TABLE t ALTER a TYPE int USING a + 1";
    ann.run(sql);
    assertThat(bob.failure(sql)).isEqualTo("23G01");
    assertThat(ann.run("SELECT a FROM t")).containsExactly("2");
  }

  @Test
  void testSetvalTakesNamesAndSubqueries() throws SQLException {
    String next = "INSERT INTO t DEFAULT VALUES RETURNING id";
    assertThat(ann.run("SELECT setval('t_id_seq', 50, false)")).containsExactly("50");
    assertThat(ann.run(next)).containsExactly("50");
    ann.run("SELECT setval(pg_get_serial_sequence('public.t', 'id'), 7)");
    ann.run("SELECT setval('t_id_seq', (SELECT max(id) FROM t))");
    assertThat(ann.run(next)).containsExactly("51");
  }

  @ParameterizedTest
  @ValueSource(strings = {"spatial_ref_sys", "geometry_columns", "geography_columns"})
  void nothingNewHidesAListOfPostgis(String list) throws SQLException {
    ann.run("CREATE TABLE IF NOT EXISTS %s (mine int)".formatted(list));
    assertThat(ann.failure("SELECT mine FROM " + list)).isEqualTo("42703");
    assertThat(ann.failure("CREATE TABLE %s AS TABLE u".formatted(list))).isEqualTo("42P07");
    assertThat(ann.failure("CREATE VIEW %s AS TABLE u".formatted(list))).isEqualTo("42P07");
    assertThat(ann.failure("ALTER TABLE u RENAME TO " + list)).isEqualTo("42P07");
  }

  @Test
  void aRestoredTableThatHidesOneCanBeUsedAndRenamed() throws SQLException {
    ann.run("DROP TABLE u");
    ann.run(
        "CALL system.define('table', 'geography_columns', 'CREATE TABLE geography_columns (c integer)')");
    ann.run("INSERT INTO geography_columns VALUES (1); ALTER TABLE geography_columns ADD d int");
    ann.run("ALTER TABLE geography_columns RENAME TO u");
    assertThat(ann.run("SELECT c FROM u")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (id int NOT NULL DEFAULT nextval('t_id_seq'))",
        "CREATE TABLE t (id int NOT NULL); ALTER TABLE t ALTER id SET DEFAULT nextval('t_id_seq')"
      })
  void testNewTableSharesTheSequenceOfARenamedOne(String successor) throws SQLException {
    ann.run("DROP TABLE u; ALTER TABLE t RENAME TO u; " + successor);
    assertThat(ann.run("INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("2");
    assertThat(ann.run("INSERT INTO u DEFAULT VALUES RETURNING id")).containsExactly("3");
  }

  @Test
  void aSequenceOutlivesATableThatDoesNotOwnIt() throws SQLException {
    String create = "DROP TABLE u; CREATE TABLE u (id int NOT NULL DEFAULT nextval('u_id_seq'))";
    String next = "INSERT INTO u DEFAULT VALUES RETURNING id";
    ann.run("CREATE SEQUENCE u_id_seq; " + create);
    ann.run(next);
    ann.run(create);
    assertThat(ann.run(next)).as("counts on").containsExactly("2");
    ann.run("ALTER TABLE u ADD n int; CREATE SEQUENCE IF NOT EXISTS u_id_seq; " + create);
    assertThat(ann.run(next)).containsExactly("3");

    ann.run("ALTER SEQUENCE u_id_seq OWNED BY public.u.id");
    ann.run(create.replace(";", "; CREATE SEQUENCE public.u_id_seq START WITH 1;"));
    assertThat(ann.run(next)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SEQUENCE t_id_seq OWNED BY NONE; DROP TABLE t",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER id DROP DEFAULT"
      })
  void aSequenceThatIsGivenUpCountsOn(String release) throws SQLException {
    ann.run("DROP TABLE u; SELECT setval('t_id_seq', 40); " + release);
    bob.run("CREATE TABLE t AS SELECT 1 AS n");
    bob.run("ALTER TABLE t ADD id int NOT NULL DEFAULT nextval('t_id_seq')");
    assertThat(bob.run("SELECT id FROM t")).containsExactly("41");
  }

  @Test
  void setvalFindsTheCounterThatIsMeant() throws SQLException {
    ann.run("DROP TABLE u; ALTER TABLE t RENAME TO u; ALTER TABLE IF EXISTS t_id_seq RENAME TO s");
    ann.run("CREATE TABLE t (id serial); SELECT setval('t_id_seq', 700)");
    assertThat(ann.run("INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("701");
    ann.run("CREATE TABLE road (seg_id serial); CREATE TABLE road_seg (id serial)");
    ann.run("SELECT setval(pg_get_serial_sequence('road_seg', 'id'), 10)");
    assertThat(ann.run("INSERT INTO road_seg DEFAULT VALUES RETURNING id")).containsExactly("11");
  }

  @Test
  void aRenamedTableKeepsTheNameOfItsSequence() throws SQLException {
    String names = "SELECT pg_get_serial_sequence('u', 'n'), pg_get_serial_sequence('t', 'id')";
    ann.run("DROP TABLE u; ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t RENAME TO u");
    ann.run("ALTER TABLE u RENAME id TO n; ALTER TABLE u ADD c int");

    ann.run("CREATE TABLE t (id serial)");
    assertThat(bob.run(names)).containsExactly("public.t_id_seq|public.t_id_seq1");

    String define = "CALL system.define('table', 'u', '%s')";
    // A backup of format 2 has the sequence's name as a parameter.
    String dumped =
        "CREATE TABLE u (n integer GENERATED BY DEFAULT AS IDENTITY NOT NULL) WITH (sequence = t_id_seq)";
    ann.run("DROP TABLE u; " + define.formatted(dumped));
    ann.run("SELECT setval('t_id_seq', 50); SELECT setval('t_id_seq', max(n)) FROM u");
    ann.run("SELECT setval(pg_get_serial_sequence('t', 'id'), 7)");
    assertThat(ann.run("INSERT INTO u DEFAULT VALUES RETURNING n")).containsExactly("51");
    assertThat(ann.run("INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("8");

    assertThat(ann.failure("ALTER SEQUENCE t_id_seq1 RENAME TO t_id_seq")).isEqualTo("42P07");
    ann.run("ALTER SEQUENCE t_id_seq RENAME TO old; ALTER SEQUENCE t_id_seq1 RENAME TO t_id_seq");
    assertThat(bob.run(names)).containsExactly("public.old|public.t_id_seq");
  }

  @Test
  void aSequenceCannotTakeTheNameOfARelation() throws SQLException {
    ann.run("CREATE VIEW over_u AS TABLE u");
    for (String name : new String[] {"t", "u", "over_u", "spatial_ref_sys"}) {
      assertThat(ann.failure("ALTER SEQUENCE t_id_seq RENAME TO " + name)).isEqualTo("42P07");
      assertThat(ann.failure("ALTER TABLE t_id_seq RENAME TO " + name)).isEqualTo("42P07");
    }
    ann.run("BEGIN; DROP TABLE u CASCADE; ALTER SEQUENCE t_id_seq RENAME TO u; COMMIT");
    assertThat(bob.run("SELECT pg_get_serial_sequence('t', 'id')")).containsExactly("public.u");
    ann.run("DROP TABLE t");
  }

  @Test
  void aSequenceThatNoColumnHasKeepsItsNumberWhenItIsRenamed() throws SQLException {
    ann.run("ALTER SEQUENCE t_id_seq OWNED BY NONE; DROP TABLE t, u");
    ann.run("ALTER SEQUENCE t_id_seq RENAME TO u_id_seq");
    ann.run("CREATE TABLE u (id int NOT NULL DEFAULT nextval('u_id_seq'))");
    assertThat(ann.run("INSERT INTO u DEFAULT VALUES RETURNING id"))
        .as("the number after the rename")
        .containsExactly("2");
  }

  @Test
  void aTableCannotTakeTheNameOfASequence() {
    assertThatThrownBy(() -> ann.run("CREATE TABLE t_id_seq (n int); DROP TABLE t_id_seq"))
        .hasFieldOrPropertyWithValue("SQLState", "42P07");
  }

  @Test
  void overridingGivesAValueOnlyToAnIdentity() throws SQLException {
    ann.run(
        """
        DROP TABLE u; CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
          n int, twice int GENERATED ALWAYS AS (2 * n) STORED);
        INSERT INTO u OVERRIDING SYSTEM VALUE VALUES (DEFAULT, 1);
        INSERT INTO u (id, n) OVERRIDING SYSTEM VALUE SELECT 7, 2
        """);
    assertThat(bob.run("TABLE u ORDER BY id")).containsExactly("1|1|2", "7|2|4");
    String insert = "INSERT INTO u OVERRIDING SYSTEM VALUE ";
    assertThat(ann.failure(insert + "VALUES (7, 3)")).isEqualTo("23505");
    assertThat(ann.failure(insert + "VALUES (NULL, 3)")).isEqualTo("23502");
    assertThat(ann.failure(insert + "VALUES (9, 3, 6)")).isEqualTo("428C9");
    assertThat(ann.failure(insert + "DEFAULT VALUES")).isEqualTo("42601");
    assertThat(ann.failure("INSERT INTO u VALUES (9, 3)")).isEqualTo("428C9");
    assertThat(ann.failure("UPDATE u SET id = 9")).isEqualTo("428C9");
  }

  @Test
  void rowsAreNotRelabelledWithAnUnknownSystem() throws SQLException {
    ann.run("ALTER TABLE t ADD g geometry(Point, 4326) DEFAULT 'SRID=4326;POINT(1 2)'");
    ann.run("ALTER TABLE t ALTER g DROP DEFAULT");
    assertThat(ann.failure("SELECT UpdateGeometrySRID('t', 'g', 43260)")).isEqualTo("22023");
    ann.run("SELECT UpdateGeometrySRID('t', 'g', 0)");
    assertThat(ann.run("SELECT ST_SRID(g) FROM t")).containsExactly("0");
  }

  @Test
  void theRemovalOfANewerCommentIsNotPassedOver() throws SQLException {
    ann.run("BEGIN; INSERT INTO u VALUES (1)");
    bob.run("COMMENT ON TABLE u IS 'new'");
    assertThat(ann.failure("COMMENT ON TABLE u IS NULL; COMMIT")).isEqualTo("40001");
  }
}
