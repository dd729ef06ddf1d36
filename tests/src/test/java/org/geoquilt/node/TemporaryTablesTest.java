package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.session.SqlClient;
import org.geoquilt.session.state.TemporaryTableSweeper;
import org.geoquilt.sql.tree.TableName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Only its session can reach a temporary table, and it does not outlast that for good. */
class TemporaryTablesTest {
  private static final TestCluster CLUSTER = new TestCluster(1, 1);
  private final Node gateway = CLUSTER.gateway(1);
  private final Catalog catalog = gateway.catalog();
  private final LoadFactory loader =
      new LoadFactory(
          catalog,
          gateway.client(),
          new ControlClient(catalog, gateway.client()),
          gateway.volume().resolve("other scratch"));
  private SqlClient owner;
  private SqlClient other;

  @BeforeEach
  void connect() throws SQLException {
    owner = new SqlClient(CLUSTER.connect(1));
    other = new SqlClient(CLUSTER.connect(1));
    owner.run("CREATE TEMP TABLE mine AS SELECT 42 AS n");
  }

  @AfterEach
  void disconnect() throws SQLException {
    owner.close();
    other.close();
    TestCluster.await(() -> catalog.latest().namespace().schemas().size() == 1);
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void noOtherSessionCanReachIt() throws SQLException {
    other.run("CREATE TABLE loot (n int)");
    for (String sql :
        List.of(
            "TABLE %s",
            "COPY %s TO STDOUT",
            "INSERT INTO %s VALUES (7)",
            "DELETE FROM %s",
            "TRUNCATE %s",
            "ALTER TABLE %s RENAME TO taken",
            "CREATE TEMP VIEW peek AS TABLE %s",
            "CREATE INDEX ON %s (n)",
            "CALL system.append('%s', 'loot')",
            "CALL system.append('loot', '%s')")) {
      assertThat(other.failure(sql.formatted(stored().getFirst()))).as(sql).isEqualTo("0A000");
    }
    String schema = TableName.ofListed(stored().getFirst()).schema();
    assertThat(other.failure("CREATE TABLE " + schema + ".planted ()")).isEqualTo("42P16");
    other.run("SET search_path = public, " + schema);
    assertThat(other.failure("TABLE mine")).isEqualTo("42P01");
    assertThat(other.run("SELECT relname FROM pg_class WHERE relname LIKE '%mine'")).isEmpty();
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  @Test
  void onlyAnAdministratorCanDropIt() throws SQLException {
    owner.run("CREATE TEMP VIEW " + "v".repeat(63) + " AS SELECT 1");
    other.run("CREATE USER lou PASSWORD 'lou loads' IN ROLE loader");
    String url = "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt";
    try (SqlClient lou = new SqlClient(DriverManager.getConnection(url, "lou", "lou loads"))) {
      assertThat(lou.failure("DROP TABLE " + stored().getFirst())).isEqualTo("42501");
      String schema = TableName.ofListed(stored().getFirst()).schema();
      assertThat(lou.failure("DROP SCHEMA " + schema + " CASCADE")).isEqualTo("42501");
    }
    other.run("DROP TABLE " + stored().getFirst() + "; DROP VIEW IF EXISTS " + stored().getLast());
    assertThat(stored()).isEmpty();
    assertThat(owner.failure("TABLE mine")).isEqualTo("42P01");
  }

  @Test
  void testDropOfALongNameTakesNoOtherTable() throws SQLException {
    String name = "s".repeat(59);
    owner.run("CREATE TEMP TABLE %1$s2025 (); CREATE TEMP TABLE %1$s2026 ()".formatted(name));
    other.run("DROP TABLE " + stored().getLast());
    assertThat(owner.run("TABLE " + name + "2025")).isEmpty();
    assertThat(owner.failure("TABLE " + name + "2026")).isEqualTo("42P01");
  }

  @Test
  void testTemporaryTableHidesALastingOne() throws SQLException {
    other.run("CREATE TABLE mine AS SELECT 1 AS n");
    assertThat(owner.run("SELECT a.n, b.n, c.n FROM mine a, public.mine b, pg_temp.mine c"))
        .containsExactly("42|1|42");
    owner.run("UPDATE public.mine SET n = 2; UPDATE mine SET n = 43");
    assertThat(other.run("TABLE mine")).containsExactly("2");
    owner.run("DROP TABLE mine");
    assertThat(owner.run("TABLE mine")).containsExactly("2");
    owner.run("DROP TABLE mine");
  }

  @Test
  void testSchemaIsMadeAgainAfterARollback() throws SQLException {
    other.run("BEGIN; CREATE TEMP TABLE mine (n int); ROLLBACK");
    other.run("CREATE TABLE pg_temp.mine AS SELECT 7 AS n");
    assertThat(other.run("TABLE mine")).containsExactly("7");
    other.run("DISCARD ALL");
    assertThat(other.failure("TABLE mine")).isEqualTo("42P01");
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  @Test
  void itsViewHoldsItAgainstAnAdministratorToo() throws SQLException {
    owner.run("CREATE TEMP VIEW seen AS TABLE mine");
    assertThat(other.failure("DROP TABLE " + stored().getFirst())).isEqualTo("2BP01");
    other.run("DROP TABLE " + stored().getFirst() + " CASCADE");
    assertThat(stored()).isEmpty();
  }

  @Test
  void anotherSessionsViewStillHoldsWhatItReads() throws SQLException {
    owner.run("CREATE TABLE lasting (n int); CREATE TEMP VIEW seen AS TABLE lasting");
    assertThat(other.failure("DROP TABLE lasting")).isEqualTo("2BP01");
    other.run("DROP TABLE lasting CASCADE");
    assertThat(owner.failure("TABLE seen")).isEqualTo("42P01");
  }

  @Test
  @Tag("slow")
  void itsGatewayDropsOneWhoseSessionIsGone() throws SQLException {
    String mine = stored().getFirst();
    leave(gateway.name());
    TestCluster.await(() -> stored().equals(List.of(mine)));
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  @Test
  void othersDropOnlyThoseWhoseGatewayHasLongBeenDown() {
    String mine = stored().getFirst();
    String left = leave("gateway-9");
    long incarnation = catalog.members().named("worker-1").orElseThrow().incarnation();
    var sweeper = new TemporaryTableSweeper(catalog, loader, "worker-1", incarnation);
    for (int sweeps = 0; sweeps < TemporaryTableSweeper.PATIENCE; sweeps++) {
      sweeper.sweep();
    }
    assertThat(stored()).containsExactly(mine, left);
    sweeper.sweep();
    assertThat(stored()).containsExactly(mine);
  }

  @Test
  void testSessionThatHasLostItsSchemaTouchesNoLastingNamesake() throws SQLException {
    other.run("CREATE TABLE mine AS SELECT 1 AS n");
    other.run("DROP SCHEMA " + TableName.ofListed(stored().getFirst()).schema() + " CASCADE");
    assertThat(owner.failure("TRUNCATE mine")).isEqualTo("55000");
    owner.run("DISCARD ALL");
    assertThat(owner.run("TABLE mine")).containsExactly("1");
    owner.run("BEGIN; DROP TABLE mine; SAVEPOINT p; CREATE TEMP TABLE t (); ROLLBACK TO p; COMMIT");
    assertThat(owner.failure("TABLE mine")).isEqualTo("42P01");
  }

  @Test
  void testRowsOfATemporaryTableCommitNoLabel() throws SQLException {
    owner.run("SET geoquilt.load_label = 'staged'");
    owner.run("CREATE TEMP TABLE more AS SELECT 1; TRUNCATE mine; INSERT INTO mine VALUES (1)");
    assertThat(other.run("SELECT 1 FROM system.loads WHERE label = 'staged'")).isEmpty();
  }

  @Test
  void aProcessThatWasReplacedDropsNothing() throws SQLException {
    long incarnation = catalog.members().named(gateway.name()).orElseThrow().incarnation();
    new TemporaryTableSweeper(catalog, loader, gateway.name(), incarnation + 1).sweep();
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  /** Stores a table in the temporary schema of no session, and returns its name. */
  private String leave(String gatewayName) {
    try (SnapshotPin pin = catalog.pin();
        Load load = loader.begin(pin.snapshot(), null)) {
      Schema schema = Schema.temporary(load.ddl().newOid(), "", gatewayName);
      load.ddl().put(schema);
      load.ddl()
          .create(
              new RelationIdentity(load.ddl().newOid(), schema.oid(), "left", ""),
              List.of(),
              List.of());
      load.commit(null);
      return new TableName(schema.name(), "left").sql();
    }
  }

  private List<String> stored() {
    try (SnapshotPin pin = catalog.pin()) {
      Namespace namespace = pin.snapshot().namespace();
      return namespace.tables().stream()
          .filter(namespace::isTemporary)
          .map(table -> new TableName(namespace.schemaOf(table).name(), table.name()).sql())
          .toList();
    }
  }
}
