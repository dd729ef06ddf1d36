package org.geoquilt.bench.questions;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.mix.AtlasLoader;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.TestCluster;

/** A cluster that holds Atlas's tables. */
final class AtlasCluster implements AutoCloseable {
  /** One in so many sightings is in the sample that places the tiles. */
  private static final int SAMPLED = 16;

  private final TestCluster nodes;
  private final BenchServer server;
  private final Atlas atlas;

  /** Null unless the layout is fixed. */
  private BenchClient reservation;

  private AtlasCluster(int workers, double scale) {
    nodes = new TestCluster(workers);
    server =
        new BenchServer(
            List.of("127.0.0.1:" + nodes.port(1)), "geoquilt", "geoquilt", TestCluster.PASSWORD);
    atlas = new Atlas(scale, 1);
  }

  static AtlasCluster load(int workers, double scale) throws SQLException, InterruptedException {
    return new AtlasCluster(workers, scale).fill();
  }

  /**
   * The same, on tiles that are placed once, as for a bulk load, and never move. Otherwise the
   * layout depends on when the balancer happens to look between the loads.
   */
  static AtlasCluster loadOnFixedLayout(int workers, double scale)
      throws SQLException, InterruptedException {
    return new AtlasCluster(workers, scale).reserve().fill();
  }

  private AtlasCluster reserve() throws SQLException {
    new AtlasLoader(server, atlas, 1).createMissingTables();
    reservation = server.connect(0);
    reservation.execute("SET idle_in_transaction_session_timeout = 0");
    reservation.execute("BEGIN");
    reservation.execute("CALL system.expect(1)");
    for (AtlasTable table : AtlasTable.values()) {
      int parts = table == AtlasTable.SIGHTINGS ? SAMPLED : 1;
      reservation.copy(table.sqlName(), out -> atlas.writeCsv(table, 0, parts, out, _ -> {}));
      reservation.execute("CALL system.expect(" + parts + ")");
    }
    reservation.execute("CALL system.reserve()");
    return this;
  }

  private AtlasCluster fill() throws SQLException, InterruptedException {
    AtlasLoader loader = new AtlasLoader(server, atlas, 2);
    loader.createMissingTables();
    for (AtlasTable table : AtlasTable.values()) {
      loader.fill(table, _ -> {});
    }
    awaitAllReplicas();
    return this;
  }

  TestCluster nodes() {
    return nodes;
  }

  BenchServer server() {
    return server;
  }

  /** A connection whose queries take the ways that production's sizes would make them take. */
  BenchClient connectAsIfLarge() throws SQLException {
    BenchClient client = server.connect(0);
    client.execute("SET geoquilt.gather_rows = 512");
    return client;
  }

  void awaitAllReplicas() {
    TestCluster.await(
        () -> number("SELECT count(*) FROM system.tiles WHERE healthy_replicas < 3") == 0);
  }

  boolean isRunningAQuery() {
    return number(
            "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system.%'")
        > 0;
  }

  private long number(String sql) {
    try (BenchClient client = server.connect(0)) {
      return client.number(sql);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() throws SQLException {
    try (nodes) {
      if (reservation != null) {
        reservation.close();
      }
    }
  }
}
