package org.geoquilt.cluster.lock;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.Checkpoint;

/**
 * The locks of one gateway's transactions. It is their record, of which the keeper has a leased
 * copy: the gateway renews the leases, repeats releases that got no answer, and declares whatever
 * the keeper lacks. Thread-safe.
 */
public final class GatewayLocks {
  /** The pause between calls of {@link #renew}, and between those of each maintenance. */
  public static final Duration TICK = Duration.ofMillis(500);

  /** Beyond so many locks at one gateway, only transactions that have few get more single ones. */
  private static final int MAX_ITEMS = 1 << 19;

  /**
   * A gateway that is silent for so long keeps its fast path, and leaves conflicts to the commit.
   */
  private static final Duration CONTENTION_LIMIT = Duration.ofSeconds(1);

  private final String gateway;
  private final RpcClient client;
  private final Supplier<Set<String>> otherGateways;
  private final FastPathLocks fastPath = new FastPathLocks();

  /** The tables that each transaction wants alone. */
  private final Map<Long, List<Long>> contended = new ConcurrentHashMap<>();

  private final CommitterElection keeper;
  private final Map<Long, TransactionLocks> open = new ConcurrentHashMap<>();
  private final Set<LockRelease> unanswered = ConcurrentHashMap.newKeySet();
  private final AtomicLong items = new AtomicLong();

  public GatewayLocks(String gateway, Catalog catalog, RpcClient client) {
    this.gateway = gateway;
    this.client = client;
    otherGateways = () -> catalog.members().gatewaysBeside(gateway);
    keeper =
        new CommitterElection(
            gateway,
            catalog,
            new GatewayMonitor(client, catalog.members()::cached),
            () -> declaration(open.keySet()));
  }

  public void serveOn(RpcServer server) {
    keeper.serveOn(server);
    server.serve(LockProtocol.CONTEND, this::closeFastPath);
  }

  /** Returns the election of the keeper, which is the committer too. */
  public CommitterElection election() {
    return keeper;
  }

  /** Returns the locks of a session's new transaction. They cost nothing until it asks for one. */
  public TransactionLocks begin(int session) {
    return new TransactionLocks(session, new Service());
  }

  private final class Service implements LockService {
    /** The transaction that it serves, once that has used the fast path. */
    private Optional<TransactionLocks> onFastPath = Optional.empty();

    @Override
    public boolean isContended(long table) {
      return fastPath.isContended(table);
    }

    @Override
    public boolean tryShare(TransactionLocks transaction, long table, Runnable onGrant) {
      onFastPath = Optional.of(transaction);
      return fastPath.tryShare(transaction, table, onGrant);
    }

    @Override
    public void contend(long transaction, List<Long> tables) {
      if (!tables.isEmpty()) {
        contended.merge(transaction, tables, PlanBuilder::concat);
        closeAllFastPaths(tables);
      }
    }

    @Override
    public LockOutcome ask(
        TransactionLocks transaction, LockProtocol.Operation request, Runnable onGrant) {
      open.put(transaction.id(), transaction);
      Optional<CommitterElection.Answer> answer = callUnlessOutOfReach(request);
      LockOutcome outcome =
          answer
              .map(given -> ((LockProtocol.Decided) given.reply()).outcome())
              .orElseGet(LockOutcome.Uncertain::new);
      if (outcome instanceof LockOutcome.Grant) {
        onGrant.run();
      }
      return answer.isEmpty() || keeper.isCurrent(answer.get().term())
          ? outcome
          : new LockOutcome.Forgotten();
    }

    @Override
    public void release(LockRelease release) {
      if (!release.endsTransaction()) {
        send(release);
        return;
      }
      onFastPath.ifPresent(fastPath::end);
      contended.remove(release.transaction());
      if (open.remove(release.transaction()) != null) {
        // The client does not wait for this. If it is lost, the lease ends the locks.
        Thread.startVirtualThread(() -> send(release));
      }
    }

    @Override
    public boolean hasRoomFor(long more) {
      return items.get() + more <= MAX_ITEMS;
    }

    @Override
    public void count(long more) {
      items.addAndGet(more);
    }
  }

  private LockProtocol.Declare closeFastPath(LockProtocol.Contention contention) {
    List<Long> holders = new ArrayList<>();
    fastPath.contend(
        contention.tables(),
        holder -> {
          open.put(holder.id(), holder);
          holders.add(holder.id());
        });
    // Its other locks may be released before the keeper hears of these.
    return new LockProtocol.Declare(
        gateway,
        declaration(holders).locks().stream()
            .map(
                all ->
                    new HeldLocks(
                        all.transaction(),
                        Map.copyOf(Maps.filterValues(all.claims(), LockClaim::isShared))))
            .toList());
  }

  private void closeAllFastPaths(List<Long> tables) {
    LockProtocol.Contention contention = new LockProtocol.Contention(tables);
    List<LockProtocol.Declare> declarations = new ArrayList<>(List.of(closeFastPath(contention)));
    declarations.addAll(
        client
            .callAll(otherGateways.get(), LockProtocol.CONTEND, contention, CONTENTION_LIMIT)
            .values());
    for (LockProtocol.Declare declaration : declarations) {
      if (!declaration.locks().isEmpty()) {
        Optional<CommitterElection.Answer> _ = callUnlessOutOfReach(declaration);
      }
    }
  }

  /** Keeps every fast path closed to the tables that are wanted here, and reopens its own. */
  public void maintainFastPaths() {
    fastPath.expire();
    List<Long> tables = contended.values().stream().flatMap(List::stream).distinct().toList();
    if (!tables.isEmpty()) {
      closeAllFastPaths(tables);
    }
  }

  private void send(LockRelease release) {
    if (callUnlessOutOfReach(new LockProtocol.Release(List.of(release))).isEmpty()) {
      unanswered.add(release);
    }
  }

  /** Only {@link #renew} keeps trying a keeper that is out of reach, so no client waits for it. */
  private Optional<CommitterElection.Answer> callUnlessOutOfReach(
      LockProtocol.Operation operation) {
    // A cancellation in the middle of a call would be taken for a failure of the keeper.
    return keeper.isOutOfReach()
        ? Optional.empty()
        : Checkpoint.during(() -> {}, () -> keeper.call(operation));
  }

  /** Brings the keeper's copy up to date, and extends its leases. */
  public void renew() {
    List<LockRelease> releases = List.copyOf(unanswered);
    if (!releases.isEmpty()) {
      boolean answered = keeper.call(new LockProtocol.Release(releases)).isPresent();
      releases.stream()
          .filter(release -> answered || !open.containsKey(release.transaction()))
          .forEach(unanswered::remove);
    }
    Map<Long, Integer> claims = new HashMap<>();
    open.forEach((id, transaction) -> claims.put(id, transaction.claimCount()));
    if (!claims.isEmpty() || keeper.isOutOfReach()) {
      keeper
          .call(new LockProtocol.Renew(claims))
          .map(answer -> declaration(((LockProtocol.Done) answer.reply()).toDeclare()))
          .filter(declaration -> !declaration.locks().isEmpty())
          .ifPresent(this::declare);
    }
  }

  /** If this fails, the next renewal finds the same locks missing. */
  private void declare(LockProtocol.Declare declaration) {
    Optional<CommitterElection.Answer> _ = keeper.call(declaration);
  }

  /** Follows the election, and does the keeper's periodic work if this gateway has the role. */
  public void maintainKeeper() {
    keeper.maintain();
  }

  private LockProtocol.Declare declaration(Collection<Long> transactions) {
    return new LockProtocol.Declare(
        gateway,
        transactions.stream()
            .map(open::get)
            .filter(Objects::nonNull)
            .map(TransactionLocks::held)
            .toList());
  }
}
