package org.geoquilt.bench.peak;

import java.sql.SQLException;
import java.time.Duration;

/** Polling: the clients of a run begin together by waiting for the same row in the database. */
final class StartSignal {
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** A bulk load of the largest Atlas takes minutes. */
  private static final Duration LONGEST_WAIT = Duration.ofHours(6);

  private static final String UNDEFINED_TABLE = "42P01";

  private StartSignal() {}

  /** Returns once the query gives a row. It waits through faults, and for a missing table. */
  static void await(Gateways gateways, String query) throws InterruptedException {
    long began = System.nanoTime();
    try (GatewayLink link = new GatewayLink(gateways, 0)) {
      while (!givesRow(link, query)) {
        if (System.nanoTime() - began > LONGEST_WAIT.toNanos()) {
          throw new IllegalStateException(
              "the query of --start-when gave no row in " + LONGEST_WAIT.toHours() + " hours");
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private static boolean givesRow(GatewayLink link, String query) {
    try {
      return !link.client().rows(query).isEmpty();
    } catch (SQLException e) {
      if (!GatewayLink.isTransient(e) && !UNDEFINED_TABLE.equals(e.getSQLState())) {
        throw new IllegalArgumentException(
            "the query of --start-when failed: " + e.getMessage(), e);
      }
      link.recoverFrom(e);
      return false;
    }
  }
}
