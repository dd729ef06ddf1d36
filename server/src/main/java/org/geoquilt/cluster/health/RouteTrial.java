package org.geoquilt.cluster.health;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Decides whether one call should leave its route. That another route has answered a probe first
 * proves nothing, since all routes to a slow gateway are about equally slow. So it only raises a
 * suspicion, which a probe on the call's own route settles. For one thread.
 */
final class RouteTrial {
  private final Supplier<CompletableFuture<Boolean>> probes;
  private final IntSupplier patience;
  private CompletableFuture<Boolean> probe;
  private int ticksSinceProbe;

  /**
   * @param probes sends a probe by the route, and tells whether it was answered
   * @param patience for how many ticks the gateway may leave a probe unanswered
   */
  RouteTrial(Supplier<CompletableFuture<Boolean>> probes, IntSupplier patience) {
    this.probes = probes;
    this.patience = patience;
  }

  /** Counts one tick, and returns whether the route is dead. */
  boolean isDead(boolean isOutrun) {
    if (!isOutrun) {
      probe = null;
      return false;
    }
    boolean isOverdue = ++ticksSinceProbe >= patience.getAsInt();
    if (probe == null || (isOverdue && probe.getNow(false))) {
      probe = probes.get();
      ticksSinceProbe = 0;
      return false;
    }
    return !probe.getNow(!isOverdue);
  }
}
