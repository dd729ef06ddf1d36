package org.geoquilt.cluster.lock;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.member.LockKeeperTerm;
import org.geoquilt.metadata.member.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of a gateway as the keeper of the cluster's {@link LockTable}. Thread-safe. */
final class LockKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(LockKeeper.class);

  /** A waiting statement asks again after this long, and so notices a cancellation. */
  private static final long POLL_MILLIS = 100;

  /** All locking stands still while a new keeper waits for a gateway that is not lost. */
  private static final Duration DECLARATION_LIMIT = Duration.ofSeconds(2);

  /** The call outlasts that wait, so that a paused keeper learns of its successor as it wakes. */
  private static final Duration ANNOUNCEMENT_LIMIT = Duration.ofMinutes(1);

  private final LockKeeperTerm term;
  private final Catalog catalog;
  private final GatewayMonitor monitor;
  private final int recoveriesAtStart;
  private final LockTable table = new LockTable();

  /** It queues requests at once, but grants none before {@link #rebuild} has ended. */
  LockKeeper(LockKeeperTerm term, Catalog catalog, GatewayMonitor monitor) {
    this.monitor = monitor;
    this.term = term;
    this.catalog = catalog;
    recoveriesAtStart = catalog.lockKeeper().recoveriesSeen();
  }

  LockKeeperTerm term() {
    return term;
  }

  /** A forced recovery ends its term, since the versions that it remembers are then used anew. */
  boolean serves(long termNumber) {
    return term.number() == termNumber
        && catalog.lockKeeper().recoveriesSeen() == recoveriesAtStart;
  }

  /** Collects the locks of this gateway and of all others that are not lost. */
  void rebuild(LockProtocol.Declare own) {
    Set<String> others = catalog.members().gatewaysBeside(term.gateway());
    Map<String, CompletableFuture<Optional<LockProtocol.Declare>>> calls =
        Maps.toMap(others, this::announce);
    awaitUnlessLost(calls);
    List<LockProtocol.Declare> answers =
        calls.values().stream().flatMap(call -> call.getNow(Optional.empty()).stream()).toList();
    declare(own);
    answers.forEach(this::declare);
    try (SnapshotPin latest = catalog.pin()) {
      table.open(latest.snapshot().version());
    }
    LOG.info(
        "{} keeps the row locks in term {}; {} of {} other gateways have declared theirs",
        term.gateway(),
        term.number(),
        answers.size(),
        others.size());
  }

  private CompletableFuture<Optional<LockProtocol.Declare>> announce(String gateway) {
    return CompletableFuture.supplyAsync(
        () ->
            monitor.callByAnyRoute(
                gateway, LockProtocol.ANNOUNCE, term, ANNOUNCEMENT_LIMIT, () -> false),
        Thread::startVirtualThread);
  }

  private void awaitUnlessLost(Map<String, ? extends CompletableFuture<?>> calls) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new));
    for (long tick = 0; tick < DECLARATION_LIMIT.dividedBy(GatewayMonitor.TICK); tick++) {
      all.copy()
          .completeOnTimeout(null, GatewayMonitor.TICK.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      // Each gateway is asked about, so that all their silences are counted at once.
      if (calls.keySet().stream()
          .filter(other -> !calls.get(other).isDone() && !isLost(other))
          .toList()
          .isEmpty()) {
        return;
      }
    }
  }

  private boolean isLost(String gateway) {
    return !gateway.equals(term.gateway())
        && monitor.verdictOn(gateway) == GatewayMonitor.Verdict.LOST;
  }

  LockProtocol.Reply answer(String gateway, LockProtocol.Operation operation) {
    return switch (operation) {
      case LockProtocol.Acquire(LockRequest request) ->
          poll(request.transaction(), table.acquire(request, holder(gateway)));
      case LockProtocol.Await(long transaction, int first) ->
          poll(transaction, table.await(transaction, first));
      case LockProtocol.Release(List<LockRelease> releases) -> {
        releases.forEach(table::release);
        yield new LockProtocol.Done(List.of());
      }
      case LockProtocol.Renew(Map<Long, Integer> claims) ->
          new LockProtocol.Done(
              claims.keySet().stream().filter(id -> table.renew(id) < claims.get(id)).toList());
      case LockProtocol.Declare declaration -> {
        declare(declaration);
        yield new LockProtocol.Done(List.of());
      }
    };
  }

  void expire() {
    table.expire();
  }

  private void declare(LockProtocol.Declare declaration) {
    declaration.locks().forEach(locks -> table.declare(locks, holder(declaration.gateway())));
  }

  private LockProtocol.Reply poll(long transaction, CompletableFuture<LockOutcome> outcome) {
    return new LockProtocol.Decided(
        outcome
            .thenApply(Optional::of)
            .completeOnTimeout(Optional.empty(), POLL_MILLIS, TimeUnit.MILLISECONDS)
            .join()
            .orElseGet(() -> stillWaiting(transaction)));
  }

  private LockOutcome stillWaiting(long transaction) {
    table.evictLostBlockersOf(transaction);
    return new LockOutcome.Waiting(table.blockersOf(transaction));
  }

  private HolderGateway holder(String gateway) {
    Optional<Long> first = cached(gateway).map(Member::incarnation);
    return new HolderGateway() {
      @Override
      public boolean isListedAsUp() {
        return cached(gateway)
            .map(now -> now.isAlive() && first.orElse(now.incarnation()) == now.incarnation())
            .orElse(true);
      }

      @Override
      public boolean isLost() {
        return LockKeeper.this.isLost(gateway);
      }
    };
  }

  private Optional<Member> cached(String name) {
    return catalog
        .members()
        .cached()
        .flatMap(all -> all.stream().filter(member -> member.name().equals(name)).findFirst());
  }
}
