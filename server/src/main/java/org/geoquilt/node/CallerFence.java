package org.geoquilt.node;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Optional;
import java.util.Set;
import org.geoquilt.rpc.Incarnations;

/**
 * Fencing: keeps the nodes of a copied cluster from a worker that has started since the copy was
 * made. Their catalog gives out the same ids, so their loads and discards would displace its rows.
 *
 * <p>A node of the worker's own cluster that joined after it knows its incarnation. One that joined
 * before it may not, if it is cut off from the catalog, but then the worker knows that node's. A
 * node of the copy does neither. So no call needs the catalog.
 */
final class CallerFence {
  private final Node node;
  private final long incarnation;
  private volatile Set<Long> elders = Set.of();

  /** Guards the methods that the connected node serves from now on. */
  CallerFence(Node node, long incarnation) {
    this.node = node;
    this.incarnation = incarnation;
    noteMembers();
    node.server().admitOnly(this::admits);
  }

  /** Once more when the worker has joined, since others may have done so meanwhile. */
  void noteMembers() {
    elders =
        node.retryUntilPresent(() -> Optional.of(node.catalog().members().incarnations())).stream()
            .filter(known -> known != Incarnations.NOT_JOINED)
            .collect(toUnmodifiableSet());
  }

  private boolean admits(Incarnations call) {
    return call.called() == incarnation || elders.contains(call.caller());
  }
}
