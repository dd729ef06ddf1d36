package org.geoquilt.cli;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.TextResults;

/**
 * What the workers hold of their tiles, as a gateway finds it by asking them.
 *
 * @param healthy for each set of replicas, the fewest that are up to date in any of its tiles
 * @param labels the host label of each worker that is up
 */
record TileHealth(Map<List<String>, Integer> healthy, Map<String, String> labels) {
  static TileHealth of(BenchServer server) throws SQLException {
    Map<List<String>, Integer> healthy = new HashMap<>();
    Map<String, String> labels = new HashMap<>();
    try (Connection connection = server.open("geoquilt status")) {
      TextResults.rows(
              connection, "SELECT replicas, min(healthy_replicas) FROM system.tiles GROUP BY 1")
          .forEach(
              row -> healthy.put(List.of(row.get(0).split(",", -1)), Integer.valueOf(row.get(1))));
      TextResults.rows(connection, "SELECT name, host FROM system.workers WHERE state <> 'down'")
          .forEach(row -> labels.put(row.get(0), row.get(1)));
    }
    return new TileHealth(healthy, labels);
  }

  /** Whether every tile can be read. */
  boolean allServe() {
    return !healthy.containsValue(0);
  }

  List<String> describe() {
    return SingleLosses.describe(healthy, labels);
  }
}
