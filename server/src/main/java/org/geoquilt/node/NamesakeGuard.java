package org.geoquilt.node;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.Optional;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.rpc.Ports;

/**
 * Keeps a copy of a node's directory from taking the place of the running node. A process that
 * joins stops the earlier one of its name, and new loads would then be stored in the copy.
 */
final class NamesakeGuard {
  /** The session of a node that has died or hangs has ended by then. */
  private static final Duration WAIT_LIMIT = ZooKeeperStore.SESSION_TIMEOUT.multipliedBy(2);

  private NamesakeGuard() {}

  /** Returns once no other process runs under the connected node's name, or throws. */
  static void awaitAbsence(Node node) {
    long start = System.nanoTime();
    node.retryUntil(
        () -> {
          Optional<String> running = namesake(node);
          if (running.isPresent()) {
            checkState(
                System.nanoTime() - start < WAIT_LIMIT.toNanos(),
                "%s is still running at %s, so this directory is a copy. To move that node, stop"
                    + " it first. To run a clone, give this one the clone's coordinators",
                node.name(),
                running.get());
            node.directory().report(NodeStatus.WAITING + "its namesake at " + running.get());
          }
          return running.isEmpty();
        });
  }

  private static Optional<String> namesake(Node node) {
    return node.catalog()
        .members()
        .named(node.name())
        .filter(Member::isAlive)
        .map(Member::address)
        .filter(address -> !address.isEmpty() && !address.equals(node.address().toString()))
        // This spares a node that restarts on another port the wait for its old session.
        .filter(address -> !Ports.refusesConnections(address));
  }
}
