package org.geoquilt.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.mix.AtlasLoader;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.TestCluster;

/** A cluster that holds Atlas's tables. */
record AtlasCluster(TestCluster nodes, BenchServer server) implements AutoCloseable {
  static AtlasCluster load(int workers, double scale) throws SQLException, InterruptedException {
    TestCluster nodes = new TestCluster(workers);
    BenchServer server =
        new BenchServer(
            List.of("127.0.0.1:" + nodes.port(1)), "geoquilt", "geoquilt", TestCluster.PASSWORD);
    new AtlasLoader(server, new Atlas(scale, 1), 2)
        .load(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
    AtlasCluster cluster = new AtlasCluster(nodes, server);
    cluster.awaitAllReplicas();
    return cluster;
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
  public void close() {
    nodes.close();
  }
}
