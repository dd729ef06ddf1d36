package org.geoquilt.cluster.lock;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.LockKeeperTerm;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.rpc.RpcClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of a gateway as the keeper of the cluster's {@link LockTable}. Thread-safe. */
final class LockKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(LockKeeper.class);

  /** A waiting statement asks again after this long, and so notices a cancellation. */
  private static final long POLL_MILLIS = 100;

  /** All locking stands still while a new keeper waits for the gateways to declare their locks. */
  private static final Duration DECLARATION_LIMIT = Duration.ofSeconds(2);

  private final LockKeeperTerm term;
  private final Catalog catalog;
  private final int recoveriesAtStart;
  private final LockTable table = new LockTable();

  /** It queues requests at once, but grants none before {@link #rebuild} has ended. */
  LockKeeper(LockKeeperTerm term, Catalog catalog) {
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

  /** Collects the locks of this gateway and of all others that are alive. */
  void rebuild(LockProtocol.Declare own, RpcClient client) {
    Set<String> others = catalog.members().gatewaysBeside(term.gateway());
    Map<String, LockProtocol.Declare> answers =
        client.callAll(others, LockProtocol.ANNOUNCE, term, DECLARATION_LIMIT);
    declare(term.gateway(), own);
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

  LockProtocol.Reply answer(String gateway, LockProtocol.Operation operation) {
    return switch (operation) {
      case LockProtocol.Acquire(LockRequest request) ->
          poll(request.transaction(), table.acquire(request, staysAlive(gateway)));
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
        declare(gateway, declaration);
        yield new LockProtocol.Done(List.of());
      }
    };
  }

  void expire() {
    table.expire();
  }

  private void declare(String gateway, LockProtocol.Declare declaration) {
    declaration.locks().forEach(locks -> table.declare(locks, staysAlive(gateway)));
  }

  private LockProtocol.Reply poll(long transaction, CompletableFuture<LockOutcome> outcome) {
    return new LockProtocol.Decided(
        outcome
            .thenApply(Optional::of)
            .completeOnTimeout(Optional.empty(), POLL_MILLIS, TimeUnit.MILLISECONDS)
            .join()
            .orElseGet(() -> new LockOutcome.Waiting(table.blockersOf(transaction))));
  }

  /** Returns a test that fails once the gateway is down, or has started anew. */
  private BooleanSupplier staysAlive(String gateway) {
    Optional<Long> first = cached(gateway).map(Member::incarnation);
    return () ->
        cached(gateway)
            .map(now -> now.isAlive() && first.orElse(now.incarnation()) == now.incarnation())
            .orElse(true);
  }

  private Optional<Member> cached(String name) {
    return catalog
        .members()
        .cached()
        .flatMap(all -> all.stream().filter(member -> member.name().equals(name)).findFirst());
  }
}
