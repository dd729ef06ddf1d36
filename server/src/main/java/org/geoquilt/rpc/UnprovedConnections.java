package org.geoquilt.rpc;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Admission control by eviction: the connections whose peer has not yet proved to be a member. A
 * newcomer pushes out the oldest, so strangers cannot use up a node's file descriptors. A member
 * proves itself within a few round trips, and is never evicted after that.
 */
final class UnprovedConnections {
  /** Every node of the largest cluster can connect at once, twice over. */
  private static final int CAPACITY = 2000;

  private final SequencedSet<Connection> waiting = new LinkedHashSet<>();

  synchronized void add(Connection connection) {
    waiting.add(connection);
    if (waiting.size() > CAPACITY) {
      Connection oldest = waiting.removeFirst();
      oldest.execute(
          () -> {
            if (!oldest.isEstablished()) {
              oldest.close("too many connections await their handshake");
            }
          });
    }
  }

  synchronized void remove(Connection connection) {
    waiting.remove(connection);
  }
}
