package org.geoquilt.cluster.write.committer;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.cluster.health.GatewayMonitor;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.LoadPreparation;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.SortSpace;
import org.geoquilt.cluster.write.quorum.Stall;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;

/**
 * Group commit, as the committer sees it: it turns waiting loads into an {@link Epoch}. It keeps
 * nothing that safety depends on, so any number of committers may run, and any may die at any
 * moment. It is only fastest if all gateways use the same one.
 *
 * <p>Epochs are pipelined. One thread calls {@link #begin} and {@link #finish}, which make all
 * decisions and never wait for a worker. Between the two, any thread may {@linkplain
 * EpochRound#replicate replicate} an epoch. Epochs may finish in any order.
 *
 * <p>While a region has no quorum, the loads that touch it are <em>held</em>, and the others go on
 * without them. Held loads get epochs of their own, which wait as long as any load would.
 */
public final class EpochCommitter {
  /** A load that has been put off so often goes back to its sender, and takes a turn. */
  private static final int MAX_ROUNDS = 8;

  /** While a stall lasts, the held loads get an epoch this often. */
  private static final Duration HELD_INTERVAL = Duration.ofSeconds(1);

  /** A stall that no epoch is waiting out is avoided for this long. */
  private static final Duration STALL_MEMORY = Duration.ofSeconds(5);

  /** Each range that is avoided may add one to the footprint of a part. */
  private static final int MAX_AVOIDED_RANGES = 32;

  /** An epoch that takes no step for so long has a fault of this gateway's, such as no catalog. */
  private static final Duration STUCK = Duration.ofSeconds(1);

  private final EpochRound.Shared shared;
  private final LoadPreparation preparation;
  private final List<EpochRound> unfinished = new CopyOnWriteArrayList<>();
  private final List<Submission> putOff = new ArrayList<>();
  private final Deque<Submission> held = new ArrayDeque<>();
  private long lastHeldEpoch;
  private Stall lastStall = Stall.NONE;
  private long lastStallAt;
  private volatile long yieldedAt;

  /** The clock counts nanoseconds, and the executor closes leases. */
  public EpochCommitter(
      Catalog catalog,
      LoadPreparation preparation,
      Supplier<Transport> transports,
      SortSpace room,
      LongSupplier clock,
      Executor background) {
    this.preparation = preparation;
    shared =
        new EpochRound.Shared(
            catalog,
            transports,
            room,
            clock,
            new EpochValidator(),
            new EpochStatistics(),
            new SpareLeases(background),
            new OwnCommits(clock.getAsLong()),
            new AtomicBoolean());
    yieldedAt = now();
  }

  private long now() {
    return shared.clock().getAsLong();
  }

  /** Admits those of the loads that can commit together. It never fails. */
  EpochRound begin(List<Submission> waiting) {
    KeyRanges stalled = stalledKeys();
    EpochRound round = new EpochRound(shared, waiting, Stall.NONE);
    held.addAll(round.avoid(stalled));
    return admit(round);
  }

  /** Whether it is time for {@link #beginHeld}. */
  boolean areHeldDue() {
    return !held.isEmpty()
        && (!isWaitingOutAStall() || now() - lastHeldEpoch >= HELD_INTERVAL.toNanos());
  }

  /** Does as {@link #begin} for the held loads. */
  EpochRound beginHeld() {
    lastHeldEpoch = now();
    Stall expected = new Stall(stalledKeys(), lastStall.workers());
    return admit(new EpochRound(shared, Submission.takeEpoch(held), expected));
  }

  private EpochRound admit(EpochRound round) {
    List<SmallLoad> inFlight =
        unfinished.stream().flatMap(each -> each.admitted().stream()).toList();
    unfinished.add(round);
    round.begin(inFlight);
    if (round.hasOpenedLease()) {
      noteOvertaken();
    }
    if (round.admitted().isEmpty() && !inFlight.isEmpty()) {
      // They collide with loads in flight, and are due when one of those epochs ends.
      putOff(round);
    }
    return round;
  }

  private boolean isWaitingOutAStall() {
    return unfinished.stream().anyMatch(round -> round.stall().exists());
  }

  private KeyRanges stalledKeys() {
    if (now() - lastStallAt > STALL_MEMORY.toNanos()) {
      lastStall = Stall.NONE;
    }
    return unfinished.stream()
        .map(round -> round.stall().keys())
        .reduce(lastStall.keys(), KeyRanges::union)
        .coarsen(MAX_AVOIDED_RANGES);
  }

  /**
   * Commits a replicated epoch, and returns the loads that were put off and may now try again. It
   * never fails.
   */
  List<Submission> finish(EpochRound round) {
    boolean committed = round.commit(this::yieldToCutover);
    unfinished.remove(round);
    if (!committed && !round.admitted().isEmpty()) {
      shared.commits().dropForecast();
    }
    if (round.hasMissedCatalog()) {
      // The spare leases may have ended with the same session.
      shared.spares().drop();
    }
    boolean hasPutOff = putOff(round);
    if (committed && round.hasStalled()) {
      lastStall = Stall.NONE;
    } else if (round.stall().exists() && !round.admitted().isEmpty()) {
      lastStall = round.stall();
      lastStallAt = now();
    }
    if (round.admitted().isEmpty() && !hasPutOff) {
      return List.of();
    }
    List<Submission> due = new ArrayList<>(putOff);
    putOff.clear();
    if (!held.isEmpty() && stalledKeys().isEmpty()) {
      due.addAll(held);
      held.clear();
    }
    return due;
  }

  /** Returns whether the round had any load without a verdict. */
  private boolean putOff(EpochRound round) {
    List<Submission> undecided = round.takeUndecided();
    for (Submission each : undecided) {
      if (++each.rounds == MAX_ROUNDS) {
        each.verdict.complete(new CommitVerdict.Declined());
      } else {
        putOff.add(each);
      }
    }
    return !undecided.isEmpty();
  }

  private void yieldToCutover() {
    preparation.yieldToCutover(this::noteYielding);
  }

  /** Any other committer would have to wait as long, so the pause does not count as being stuck. */
  void noteYielding() {
    yieldedAt = now();
    noteOvertaken();
  }

  private void noteOvertaken() {
    unfinished.forEach(round -> round.admission().noteOvertaken());
    shared.commits().dropForecast();
  }

  /** Whether {@link #begin} will probably ask the catalog nothing. */
  boolean hasForecast() {
    return shared.commits().forecast(now()).isPresent();
  }

  /** Gives up the leases that are kept for later epochs. Whoever stops for a while must call it. */
  void rest() {
    shared.spares().drop();
  }

  /** Whether it has no load at all. */
  boolean isIdle() {
    return unfinished.isEmpty() && held.isEmpty();
  }

  /** Counts the epochs in flight, without those that wait out a stall. Any thread may ask. */
  int movingEpochs() {
    return (int) unfinished.stream().filter(round -> !round.stall().exists()).count();
  }

  /** Returns the loads of those epochs. */
  Stream<SmallLoad> movingLoads() {
    return unfinished.stream()
        .filter(round -> !round.stall().exists())
        .flatMap(round -> round.admitted().stream());
  }

  /** Says whether its epochs move. Any thread may ask. */
  GatewayMonitor.Status status() {
    long longAgo = now() - STUCK.toNanos();
    boolean standsStill =
        yieldedAt - longAgo < 0
            && unfinished.stream().anyMatch(round -> round.lastStep() - longAgo < 0);
    return new GatewayMonitor.Status(
        standsStill || shared.lacksCatalog().get(),
        unfinished.stream()
            .flatMap(round -> round.stall().workers().stream())
            .collect(toUnmodifiableSet()));
  }
}
