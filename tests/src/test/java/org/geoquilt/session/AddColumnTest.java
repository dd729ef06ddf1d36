package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.cluster.controller.LayerWatch;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that ADD COLUMN copies no rows, and that old rows read as if it had. */
class AddColumnTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    sql = new SqlClient(CLUSTER.connect());
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    CLUSTER.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    sql.run("DROP TABLE IF EXISTS t, other CASCADE");
    sql.run(
        "CREATE TABLE t AS SELECT i AS id, ST_Point(i, i % 7) AS geom FROM generate_series(1, 300) i");
  }

  private static long storage() {
    return CLUSTER.gateway(1).catalog().latest().requireTable("t").id();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int",
        "text",
        "numeric",
        "geometry",
        "int NOT NULL DEFAULT -7",
        "float8 DEFAULT '-0'",
        "real DEFAULT 0.1",
        "boolean DEFAULT true",
        "text DEFAULT 'é'",
        "text DEFAULT ''",
        "char(3) DEFAULT 'a'",
        "numeric(5, 2) DEFAULT 1.005",
        "date DEFAULT '0044-03-15 BC'",
        "timestamptz DEFAULT '2020-02-02 02:02+02'",
        "interval DEFAULT '1 day'",
        "jsonb DEFAULT '[1]'",
        "int[] DEFAULT '{1,NULL}'",
        "bytea DEFAULT ''",
        "geometry(Point, 4326) DEFAULT 'POINT(1 2)'"
      })
  void testOldRowsEqualANewRowWithTheDefault(String definition) throws SQLException {
    long before = storage();
    sql.run("ALTER TABLE t ADD c " + definition);
    sql.run("INSERT INTO t (id) VALUES (0)");

    assertThat(storage()).isEqualTo(before);
    assertThat(sql.run("SELECT count(*) FROM t GROUP BY c::text")).containsExactly("301");
    assertThat(sql.run("SELECT count(*) FROM t GROUP BY c")).containsExactly("301");
    String test =
        sql.run("SELECT coalesce('= ' || quote_literal(c::text), 'IS NULL') FROM t WHERE id = 0")
            .getFirst();
    assertThat(sql.run("SELECT count(*) FROM t WHERE c " + test)).containsExactly("301");
  }

  @Test
  void testVolatileDefaultsAndConstraintsSeeEveryRow() throws SQLException {
    assertThat(sql.failure("ALTER TABLE t ADD c int NOT NULL")).isEqualTo("23502");
    assertThat(sql.failure("ALTER TABLE t ADD c int DEFAULT 1 UNIQUE")).isEqualTo("23505");
    assertThat(sql.failure("ALTER TABLE t ADD c int DEFAULT 1 CHECK (c > id)")).isEqualTo("23514");
    assertThat(sql.failure("ALTER TABLE t ADD c varchar(1) DEFAULT 'ab'")).isEqualTo("22001");
    sql.run("ALTER TABLE t ADD k int DEFAULT 4; ALTER TABLE t ADD c float8 DEFAULT random()");
    assertThat(sql.run("SELECT count(DISTINCT c) > 1, sum(k) FROM t")).containsExactly("t|1200");
  }

  @Test
  void testValueOutlastsTheDefaultButNotARollback() throws SQLException {
    sql.run("BEGIN; ALTER TABLE t ADD c text DEFAULT 'undone'");
    assertThat(sql.run("SELECT DISTINCT c FROM t")).containsExactly("undone");
    sql.run("ROLLBACK");
    sql.run(
        "BEGIN; ALTER TABLE t ADD PRIMARY KEY (id); INSERT INTO t VALUES (-1); ALTER TABLE t ADD c int DEFAULT 1, ADD u int UNIQUE;"
            + " ALTER TABLE t ALTER c SET DEFAULT 2; INSERT INTO t VALUES (-2); UPDATE t SET u = c WHERE id = 5; COMMIT");
    assertThat(sql.run("SELECT c, count(*), sum(u) FROM t GROUP BY c ORDER BY c"))
        .containsExactly("1|301|1", "2|1|");
    assertThat(sql.failure("INSERT INTO t (id, u) VALUES (-3, 1)")).isEqualTo("23505");
  }

  @Test
  void testViewsAndGrantsFollowItAndRenames() throws SQLException {
    sql.run("CREATE ROLE whole; CREATE ROLE part");
    sql.run(
        "CREATE VIEW v AS SELECT * FROM t; GRANT SELECT ON t, v TO whole; GRANT SELECT (id) ON t TO part");
    sql.run(
        "ALTER TABLE t ADD c int DEFAULT 2; ALTER TABLE t RENAME id TO n; ALTER TABLE t RENAME TO other");
    try (SqlClient reader = new SqlClient(CLUSTER.connect())) {
      reader.run("SET ROLE whole");
      assertThat(reader.run("SELECT sum(c), (SELECT max(id) FROM v) FROM other"))
          .containsExactly("600|300");
      assertThat(reader.failure("SELECT c FROM v")).isEqualTo("42703");
      reader.run("SET ROLE part");
      assertThat(reader.run("SELECT max(n) FROM other")).containsExactly("300");
      assertThat(reader.failure("SELECT c FROM other")).isEqualTo("42501");
    }
  }

  @Test
  void testAppendedRowsKeepTheirValue() throws SQLException {
    sql.run(
        "ALTER TABLE t ADD c int DEFAULT 2; CREATE TABLE other (id int, geom geometry, c int); INSERT INTO other (c) VALUES (5)");
    sql.run("CALL system.append('t', 'other')");
    assertThat(sql.run("SELECT sum(c) FROM other")).containsExactly("605");
  }

  @Test
  @Tag("slow")
  void testValuesSurviveMergesAndRepairs() throws SQLException {
    for (int column = 1; column <= 3; column++) {
      sql.run("ALTER TABLE t ADD c%1$d text DEFAULT 'old%1$d'".formatted(column));
      sql.run("INSERT INTO t (c%d) VALUES ('new')".formatted(column));
      sql.run("UPDATE t SET c%1$d = NULL WHERE id = %1$d".formatted(column));
    }
    String query = "SELECT c1, c2, c3, count(*) FROM t GROUP BY 1, 2, 3 ORDER BY 1, 2, 3";
    List<String> expected = sql.run(query);
    assertThat(expected).hasSize(7).contains("old1|old2|old3|297");
    LayerWatch.awaitOneLayer(CLUSTER, "t");
    for (String worker : List.of("worker-1", "worker-2")) {
      CLUSTER.kill(worker);
      CLUSTER.wipe(worker);
      CLUSTER.start(worker);
      TestCluster.await(() -> sql.sees("SELECT min(healthy_replicas) FROM system.tiles", "2"));
    }
    assertThat(sql.run(query)).isEqualTo(expected);
  }

  @Test
  void testLoadCommitsRowsFromBeforeAndAfterEachNewColumn() throws SQLException {
    sql.run(
        "BEGIN; INSERT INTO t VALUES (-1); SAVEPOINT s; ALTER TABLE t ADD c int; INSERT INTO t VALUES (-2); ROLLBACK TO s");
    sql.run(
        "ALTER TABLE t ADD c text DEFAULT 'x'; INSERT INTO t VALUES (-3); UPDATE t SET c = 'y' WHERE id = 1; COMMIT");
    assertThat(sql.run("SELECT c, count(*) FROM t GROUP BY c ORDER BY c"))
        .containsExactly("x|301", "y|1");
  }
}
