package org.geoquilt.node;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CopyHistory;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.version.CommitTimes;
import org.geoquilt.metadata.zookeeper.EmbeddedZooKeeper;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.Leadership;
import org.geoquilt.metadata.zookeeper.LogPosition;
import org.geoquilt.metadata.zookeeper.RejoinRule;
import org.geoquilt.metadata.zookeeper.RejoinRule.Verdict;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.TransactionClock;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.HistoryRule.CopyReport;
import org.geoquilt.node.HistoryRule.Ruling;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a coordinator's ZooKeeper server when {@link HistoryRule} and {@link RejoinRule} allow, and
 * not before.
 */
final class QuorumRejoin implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumRejoin.class);

  /** Asked by one that waits to vote. The answer has the position that its log has reached. */
  private static final RpcMethod.Unary<CopyReport, CopyReport> REPORT =
      new RpcMethod.Unary<>("gate/Report", CopyReport.class, CopyReport.class);

  /** Asked of an election's winner, by one that would follow it. It reads no log. */
  private static final RpcMethod.Unary<CopyReport, CopyReport> FOLLOW =
      new RpcMethod.Unary<>("gate/Follow", CopyReport.class, CopyReport.class);

  /** Asked of a voter that lags, by one that would take its place. */
  private static final RpcMethod.Unary<CopyReport, CopyReport> STEP_BACK =
      new RpcMethod.Unary<>("gate/StepBack", CopyReport.class, CopyReport.class);

  /** Voters that commit nothing for this long are taken to be unable to form a quorum. */
  private static final Duration DEADLOCK_LIMIT = Duration.ofSeconds(20);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
  private static final Duration PURGE_PAUSE = Duration.ofSeconds(30);
  private static final Duration ROOM_PAUSE = Duration.ofMillis(500);
  private static final Duration ELECTION_PAUSE = Duration.ofMillis(200);

  /** A call ends by itself at its limit, unless this process is stuck. */
  private static final Duration STUCK_LIMIT = Duration.ofMinutes(2);

  /** How long a forced start listens for the others, which may be starting too. */
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(10);

  /** How long it goes on answering after a refusal, so that the others need not wait for it. */
  private static final Duration REFUSAL_LIMIT = Duration.ofSeconds(10);

  private final Node node;
  private final Ensemble ensemble;
  private final int number;
  private final ZooKeeperDirectory disk;
  private final RpcClient client;
  private final AtomicBoolean withdrawing = new AtomicBoolean();
  private final AgreedClock clock = new AgreedClock(InstantSource.system(), System::nanoTime);
  private boolean intact;
  private boolean inDoubt;
  private boolean displaced;

  /** While its disk is full it does not know what its copy has, and so answers nobody. */
  private volatile boolean isSilent;

  /** As it was last seen. While a server runs, it may have gone further. */
  private volatile CopyReport known;

  /** The sessions whose commits its server takes while it leads. */
  private volatile LongPredicate committers = _ -> true;

  /** Null while it does not vote. */
  private volatile EmbeddedZooKeeper server;

  private QuorumRejoin(Node node, Ensemble ensemble, int number) {
    this.node = node;
    this.ensemble = ensemble;
    this.number = number;
    disk = new ZooKeeperDirectory(node.path("zookeeper"));
    client = new RpcClient(this::addressOf, node.options().certificates());
  }

  /**
   * Waits for as long as it takes, and says in the node's status for whom. Throws if the copy is of
   * a history that it must not give up.
   *
   * @param forced whether to go on without those that never answer, and with what a damaged copy
   *     has
   */
  static QuorumRejoin awaitAndStart(Node node, Ensemble ensemble, int number, boolean forced) {
    node.directory().report(NodeStatus.STARTING);
    QuorumRejoin rejoin = node.own(new QuorumRejoin(node, ensemble, number));
    rejoin.takeCommitsOf(_ -> !forced);
    Optional<StoreImage> copy = rejoin.examine(forced);
    if (new RelocationGuard(node, ensemble, rejoin.disk, rejoin::runsAt).admit(copy)) {
      rejoin.examine(false);
    }
    AgreedClock.serve(node);
    node.server().serve(REPORT, asker -> rejoin.answer(asker, rejoin.report()));
    node.server().serve(FOLLOW, asker -> rejoin.answer(asker, rejoin.applied()));
    node.server().serve(STEP_BACK, rejoin::stepBackFor);
    rejoin.join(forced, node.directory()::report);
    node.repeat("purge ZooKeeper's logs", PURGE_PAUSE, rejoin::purge);
    return rejoin;
  }

  private Optional<StoreImage> examine(boolean forced) {
    Optional<StoreImage> copy = disk.examine().or(() -> forced ? disk.salvage() : Optional.empty());
    intact = copy.isPresent();
    inDoubt = intact && disk.isInDoubt();
    known = copy.map(image -> describe(image, false)).orElse(empty());
    return copy;
  }

  /** Ask before this process serves reports, so that only another process can answer. */
  private boolean runsAt(String address) {
    try (RpcClient probe =
        new RpcClient(_ -> Optional.of(address), node.options().certificates())) {
      CopyReport other = probe.call(node.name(), REPORT, empty(), ANSWER_LIMIT);
      return !intact || other.history().cluster().equals(known.history().cluster());
    } catch (RpcException | SqlException e) {
      return false;
    }
  }

  private CopyReport empty() {
    return new CopyReport(number, false, LogPosition.EMPTY, CopyHistory.NONE);
  }

  private CopyReport describe(StoreImage copy, boolean voting) {
    CopyHistory history = CopyHistory.of(copy);
    for (Lineage seen : node.directory().lineage().read()) {
      history = history.witnessedBy(seen);
    }
    return new CopyReport(number, voting, copy.position(), history);
  }

  /** As far as its server has applied its log. */
  CopyReport applied() {
    EmbeddedZooKeeper running = server;
    return running == null ? known : running.read(copy -> describe(copy, true)).orElse(known);
  }

  /** Nothing while it does not vote, or is being replaced by the leader's. */
  <T> Optional<T> read(Function<StoreImage, T> reader) {
    return Optional.ofNullable(server).flatMap(running -> running.read(reader));
  }

  boolean isInQuorum() {
    EmbeddedZooKeeper running = server;
    return running != null && running.isInQuorum();
  }

  Optional<Leadership> leadership() {
    return Optional.ofNullable(server).flatMap(EmbeddedZooKeeper::leadership);
  }

  /** Returns the clock by which its server dates transactions while it leads. */
  AgreedClock clock() {
    return clock;
  }

  /**
   * Says whose commits its server takes. After a forced start it takes none until it is told, since
   * one that came before the loss is recorded would get the number of a lost version.
   */
  void takeCommitsOf(LongPredicate sessions) {
    committers = sessions;
  }

  int number() {
    return number;
  }

  /** Whether its disk is sure to have this transaction. */
  boolean hasSynced(long transaction) {
    EmbeddedZooKeeper running = server;
    return running != null && running.hasSynced(transaction);
  }

  private CopyReport report() {
    CopyReport idle = known;
    return idle.voting()
        ? new CopyReport(number, true, disk.position(), applied().history())
        : idle;
  }

  private CopyReport answer(CopyReport asker, CopyReport self) {
    withdrawIfOutdated(asker);
    return unlessSilent(self);
  }

  private CopyReport unlessSilent(CopyReport self) {
    if (isSilent) {
      throw new SqlException(SqlState.UNAVAILABLE, node.name() + " waits for room on its disk");
    }
    return self;
  }

  private void join(boolean forced, Consumer<String> status) {
    node.retryUntil(new Attempts(forced, status)::mayVote);
    clock.pollEnsemble(client, others().mapToObj(Coordinator::name).toList());
    synchronized (this) {
      if (displaced) {
        supersede();
      } else if (!intact) {
        LOG.warn("this copy of the catalog is not used, and is kept in {}", disk.setAside());
      }
      CopyReport copy = displaced || !intact ? empty() : known;
      known = new CopyReport(number, true, copy.position(), copy.history());
    }
    server =
        node.own(
            new EmbeddedZooKeeper(
                disk,
                ensemble,
                number,
                node.options().bind(),
                node.options().certificates(),
                this::mayFollow,
                new TransactionClock.Dating(
                    clock,
                    clock::isSettled,
                    session -> committers.test(session),
                    CatalogEntries.HEAD,
                    CommitTimes.BARRIER),
                this::noteFailure));
  }

  /** After a full disk the server starts again from its files, as after a crash of the process. */
  private void noteFailure(Throwable cause) {
    EmbeddedZooKeeper running = server;
    if (running != null && DiskRoom.isLacking(cause) && withdrawing.compareAndSet(false, true)) {
      LOG.warn("this copy of the catalog does not vote until its disk has room");
      Thread.ofPlatform().daemon().name("rejoin").start(() -> withdraw(running, true));
    } else {
      node.fail("ZooKeeper cannot go on; is the disk full?");
    }
  }

  /** What this machine remembers of that history would make it refuse the one that goes on. */
  private void supersede() {
    node.directory().lineage().forgetIf(known.history()::accountsFor);
    new LineageFile(node.path(GatewayProcess.DIRECTORY)).forgetIf(known.history()::accountsFor);
    LOG.warn("this copy of the catalog is of another history, and is kept in {}", disk.supersede());
  }

  private synchronized void purge() {
    if (server != null) {
      disk.purge();
    }
  }

  private boolean mayFollow(int leader) {
    Optional<CopyReport> elected = ask(FOLLOW, leader, applied());
    if (elected.isPresent() && HistoryRule.mayFollow(applied(), elected.get())) {
      return true;
    }
    elected.ifPresent(this::withdrawIfOutdated);
    node.pause(ELECTION_PAUSE);
    return false;
  }

  private void withdrawIfOutdated(CopyReport other) {
    withdrawIf(
        running ->
            running
                .read(copy -> HistoryRule.mustWithdraw(describe(copy, true), other))
                .orElse(false),
        Coordinator.name(other.number()) + " has a later history of the catalog");
  }

  private CopyReport stepBackFor(CopyReport other) {
    withdrawIf(
        _ -> true, Coordinator.name(other.number()) + " is further ahead, and finds no quorum");
    return unlessSilent(known);
  }

  private void withdrawIf(Predicate<EmbeddedZooKeeper> isDue, String reason) {
    EmbeddedZooKeeper running = server;
    if (running != null
        && !running.isInQuorum()
        && isDue.test(running)
        && withdrawing.compareAndSet(false, true)) {
      LOG.warn(reason);
      Thread.ofPlatform().daemon().name("rejoin").start(() -> withdraw(running, false));
    }
  }

  private void withdraw(EmbeddedZooKeeper running, boolean isDiskFull) {
    try {
      synchronized (this) {
        known = applied();
        server = null;
        running.close();
        isSilent = isDiskFull;
        if (!isDiskFull) {
          examine(false);
        }
      }
      while (isSilent && node.pause(ROOM_PAUSE)) {
        // On a full disk, a sound copy can look damaged.
        synchronized (this) {
          isSilent = !DiskRoom.exists(node) || (examine(false).isEmpty() && !DiskRoom.exists(node));
        }
      }
      join(false, LOG::debug);
      withdrawing.set(false);
    } catch (RuntimeException e) {
      if (DiskRoom.isLacking(e) && node.pause(Duration.ZERO)) {
        withdraw(running, true);
      } else {
        node.fail(e.getMessage());
      }
    }
  }

  /** One wait for the right to vote. */
  private final class Attempts {
    private final boolean forced;
    private final Consumer<String> status;
    private final long began = System.nanoTime();

    /** One that has answered and is silent now is being restarted, and is not given up. */
    private final Set<Integer> heard = new HashSet<>();

    private long lastWithoutRefusal = began;
    private long lastWithoutDeadlock = began;

    Attempts(boolean forced, Consumer<String> status) {
      this.forced = forced;
      this.status = status;
    }

    boolean mayVote() {
      boolean listened = System.nanoTime() - began > SILENCE_LIMIT.toNanos();
      List<CopyReport> others = askOthers();
      others.forEach(other -> heard.add(other.number()));
      Set<Integer> givenUp =
          others()
              .filter(other -> forced && listened && !heard.contains(other))
              .boxed()
              .collect(toSet());
      return switch (HistoryRule.decide(known, others, ensemble.size(), givenUp)) {
        case Ruling.Refuse(String reason) -> {
          if (System.nanoTime() - lastWithoutRefusal > REFUSAL_LIMIT.toNanos()) {
            throw new IllegalStateException("%s (%s)".formatted(reason, summary(others)));
          }
          status.accept(NodeStatus.WAITING + "the coordinators' copies to agree");
          yield false;
        }
        case Ruling.Proceed proceed -> {
          displaced = proceed.displaced();
          boolean allowed = obey(relyOnOthersIfInDoubt(proceed.verdict(), others));
          lastWithoutRefusal = System.nanoTime();
          breakDeadlock(!allowed && proceed.verdict() instanceof Verdict.CommitThrough, others);
          yield allowed;
        }
      };
    }

    private void breakDeadlock(boolean couldNotCommit, List<CopyReport> others) {
      if (!couldNotCommit || inDoubt || displaced) {
        lastWithoutDeadlock = System.nanoTime();
      } else if (System.nanoTime() - lastWithoutDeadlock > DEADLOCK_LIMIT.toNanos()) {
        RejoinRule.laggards(
                known.inElection(),
                others.stream().map(CopyReport::inElection).toList(),
                ensemble.size())
            .forEach(laggard -> ask(STEP_BACK, laggard, known));
        lastWithoutDeadlock = System.nanoTime();
      }
    }

    private boolean obey(Verdict verdict) {
      return switch (verdict) {
        case Verdict.Vote _ when !intact ->
            throw new IllegalStateException(
                "the catalog in "
                    + disk.directory()
                    + " is damaged, and the other coordinators cannot replace it. Restore it, or"
                    + " go on with what they and its sound part have, by --force-recover");
        case Verdict.Vote _ -> true;
        case Verdict.CommitThrough(List<Integer> voters) -> {
          await(voters, " to commit a write");
          String servers = voters.stream().map(ensemble::server).collect(joining(","));
          try (ZooKeeperStore others =
              new ZooKeeperStore(servers, ANSWER_LIMIT, node.options().certificates())) {
            boolean committed = others.canCommit();
            if (committed) {
              new Catalog(others).copyPins().rejoin(number, known.history().version());
            }
            // The others now have all that this copy has, so one that is in doubt can go.
            intact = intact && !(committed && inDoubt);
            yield committed;
          }
        }
        case Verdict.Await(List<Integer> servers) -> {
          await(servers, ", which may hold commits that this one lacks");
          yield false;
        }
      };
    }

    private void await(List<Integer> servers, String why) {
      String names = servers.stream().map(Coordinator::name).collect(joining(" and "));
      status.accept(NodeStatus.WAITING + names + why);
    }
  }

  /** A copy that is in doubt relies on the others if they can do without it. */
  private Verdict relyOnOthersIfInDoubt(Verdict verdict, List<CopyReport> others) {
    Verdict ifEmpty =
        RejoinRule.decide(
            known.emptied(), others.stream().map(CopyReport::inElection).toList(), ensemble.size());
    return ifEmpty instanceof Verdict.CommitThrough && inDoubt ? ifEmpty : verdict;
  }

  private String summary(List<CopyReport> others) {
    return Stream.concat(Stream.of(known), others.stream())
        .map(CopyReport::toString)
        .sorted()
        .collect(joining("; "));
  }

  private IntStream others() {
    return IntStream.rangeClosed(1, ensemble.size()).filter(other -> other != number);
  }

  private Optional<String> addressOf(String name) {
    return others()
        .filter(other -> Coordinator.name(other).equals(name))
        .mapToObj(other -> ensemble.address(other).toString())
        .findFirst();
  }

  /** Not on virtual threads, which hold on to their few carriers while classes are initialised. */
  private List<CopyReport> askOthers() {
    List<CompletableFuture<Optional<CopyReport>>> answers =
        others()
            .mapToObj(
                other ->
                    CompletableFuture.supplyAsync(
                            () -> ask(REPORT, other, known),
                            Thread.ofPlatform().daemon().name("ask")::start)
                        .orTimeout(STUCK_LIMIT.toNanos(), TimeUnit.NANOSECONDS))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  private Optional<CopyReport> ask(
      RpcMethod.Unary<CopyReport, CopyReport> method, int other, CopyReport self) {
    try {
      return Optional.of(client.call(Coordinator.name(other), method, self, ANSWER_LIMIT));
    } catch (RpcException | SqlException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
