package org.geoquilt.cli;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.TextResults;

/** Whether a cluster can spare any one node: nothing that matters is down, or still catching up. */
record Settling(BenchServer server) {
  static final long USUAL_SECONDS = 600;
  private static final Duration QUIET_LIMIT = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(250);

  /** Each row is a reason to wait. A worker that is down with no tiles has been replaced. */
  private static final List<String> TROUBLES =
      List.of(
          "SELECT name || ' is down' FROM system.coordinators WHERE state <> 'up'",
          "SELECT 'there is no controller' FROM system.coordinators HAVING NOT bool_or(leader)",
          """
          SELECT name || CASE state WHEN 'down' THEN ' is down' ELSE ' is warming up' END
          FROM system.workers WHERE (state = 'down' OR warming) AND tiles > 0
          """,
          """
          SELECT count(*) || ' tiles lack a reachable, up-to-date replica' FROM system.tiles
          WHERE healthy_replicas <= length(replicas) - length(replace(replicas, ',', ''))
          HAVING count(*) > 0
          """,
          """
          SELECT count(*) || ' tiles have yet to get all their replicas' FROM system.tiles
          WHERE length(replicas) - length(replace(replicas, ',', '')) + 1
            < least(3, (SELECT count(*) FROM system.workers WHERE state = 'up'))
          HAVING count(*) > 0
          """);

  /** A role that may not see the tiles gets no rows of them, which must not pass for health. */
  private static final String IS_BLIND = "SELECT 1 FROM system.workers WHERE tiles IS NULL LIMIT 1";

  private static final String BLINDNESS =
      "this role cannot see whether the tiles are healthy, since rows are hidden from it; log in as one that can read them all";

  /** None if it has settled. */
  List<String> troubles() {
    List<String> troubles = new ArrayList<>();
    try (Connection connection = server.open("geoquilt settle")) {
      for (String query : TROUBLES) {
        troubles.addAll(TextResults.values(connection, query));
      }
      if (!TextResults.values(connection, IS_BLIND).isEmpty()) {
        troubles.add(BLINDNESS);
      }
    } catch (SQLException e) {
      troubles.add(e.getMessage());
    }
    List<String> silent = silentGateways();
    if (server.gateways().size() - silent.size() == 1) {
      troubles.addAll(silent);
    }
    return troubles;
  }

  /** Returns a line for each gateway that cannot be reached. Only the client has a list of them. */
  List<String> silentGateways() {
    List<String> silent = new ArrayList<>();
    for (int gateway = 0; gateway < server.gateways().size(); gateway++) {
      try {
        server.openOnly(gateway).close();
      } catch (SQLException _) {
        silent.add("the gateway " + server.gateways().get(gateway) + " does not answer");
      }
    }
    return silent;
  }

  /** Throws, with the reasons, if it has not settled in time. */
  void await(Duration limit) throws InterruptedException {
    long start = System.nanoTime();
    long told = start;
    for (List<String> troubles = troubles(); !troubles.isEmpty(); troubles = troubles()) {
      if (troubles.contains(BLINDNESS) || System.nanoTime() - start > limit.toNanos()) {
        throw new IllegalStateException("no node can be spared: " + String.join("; ", troubles));
      }
      if (System.nanoTime() - told > QUIET_LIMIT.toNanos()) {
        told = System.nanoTime();
        System.err.println("Waiting: " + String.join("; ", troubles));
      }
      Thread.sleep(POLL);
    }
  }
}
