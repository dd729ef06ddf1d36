package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.session.SqlClient;
import org.geoquilt.session.state.TemporaryTableSweeper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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
    TestCluster.await(() -> stored().isEmpty());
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
            "CALL system.append('%s', 'loot')",
            "CALL system.append('loot', '%s')")) {
      assertThat(other.failure(sql.formatted(stored().getFirst()))).as(sql).isEqualTo("42P01");
    }
    assertThat(other.run("SELECT relname FROM pg_class WHERE relname LIKE '%mine'")).isEmpty();
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  @Test
  void onlyAnAdministratorCanDropIt() throws SQLException {
    owner.run("CREATE TEMP VIEW " + "v".repeat(63) + " AS SELECT 1");
    other.run("CREATE USER lou PASSWORD 'lou loads' IN ROLE loader");
    String url = "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt";
    try (SqlClient lou = new SqlClient(DriverManager.getConnection(url, "lou", "lou loads"))) {
      assertThat(lou.failure("DROP TABLE " + stored().getFirst())).isEqualTo("42P01");
    }
    other.run("DROP TABLE " + stored().getFirst() + "; DROP VIEW IF EXISTS " + stored().getLast());
    assertThat(stored()).isEmpty();
    assertThat(owner.failure("TABLE mine")).isEqualTo("42P01");
  }

  @Test
  void aNameThatIsCutShortDropsNoOtherTable() throws SQLException {
    String name = "sightings_in_nature_reserves_";
    owner.run("CREATE TEMP TABLE %1$s2025 (); CREATE TEMP TABLE %1$s2026 ()".formatted(name));
    assertThat(other.failure("DROP TABLE " + stored().getLast())).isEqualTo("0A000");
    other.run("DROP TABLE pg_temp_" + catalog.latest().requireTable(stored().getLast()).id());
    assertThat(owner.run("TABLE " + name + "2025")).isEmpty();
    assertThat(owner.failure("TABLE " + name + "2026")).isEqualTo("42P01");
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
  void itsGatewayDropsOneWhoseSessionIsGone() throws SQLException {
    String mine = stored().getFirst();
    leave(mine.replaceFirst("[0-9a-f]+_mine", "0_left"));
    TestCluster.await(() -> stored().equals(List.of(mine)));
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  @Test
  void othersDropOnlyThoseWhoseGatewayHasLongBeenDown() {
    String mine = stored().getFirst();
    String left = Table.TEMPORARY + "5eed_left";
    leave(left);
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
  void aProcessThatWasReplacedDropsNothing() throws SQLException {
    long incarnation = catalog.members().named(gateway.name()).orElseThrow().incarnation();
    new TemporaryTableSweeper(catalog, loader, gateway.name(), incarnation + 1).sweep();
    assertThat(owner.run("TABLE mine")).containsExactly("42");
  }

  private void leave(String name) {
    try (SnapshotPin pin = catalog.pin();
        Load load = loader.begin(pin.snapshot(), null)) {
      load.create(name, List.of(), List.of());
      load.commit(null);
    }
  }

  private List<String> stored() {
    try (SnapshotPin pin = catalog.pin()) {
      return pin.snapshot().tables().stream().filter(Table::isTemporary).map(Table::name).toList();
    }
  }
}
