package org.geoquilt.cluster.write;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit, as the committer sees it: it turns waiting loads into an {@link Epoch}. It keeps
 * nothing that safety depends on, so any number of committers may run, and any may die at any
 * moment. It is only fastest if all gateways use the same one.
 *
 * <p>Epochs are pipelined. One thread calls {@link #begin} and {@link #finish}, which make all
 * decisions. Between the two, any thread may {@linkplain Round#replicate replicate} an epoch, so
 * that waiting for its workers holds up no other. Epochs may finish in any order.
 */
final class EpochCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(EpochCommitter.class);

  /** A load that has been put off so often goes back to its sender. */
  private static final int MAX_ROUNDS = 8;

  /** A load that waits for its verdict. */
  static final class Submission {
    final SmallLoad load;
    final CompletableFuture<CommitVerdict> verdict = new CompletableFuture<>();
    private int rounds;

    Submission(SmallLoad load) {
      this.load = load;
    }
  }

  private final Catalog catalog;
  private final LoadPreparation preparation;
  private final Supplier<Transport> transports;
  private final SortSpace room;
  private final EpochValidator validator;
  private final EpochStatistics statistics = new EpochStatistics();
  private final List<Round> unfinished = new ArrayList<>();
  private final List<Submission> putOff = new ArrayList<>();

  EpochCommitter(
      Catalog catalog,
      LoadPreparation preparation,
      Supplier<Transport> transports,
      SortSpace room) {
    this.catalog = catalog;
    this.preparation = preparation;
    this.transports = transports;
    this.room = room;
    validator = new EpochValidator(catalog);
  }

  /** Admits those of the loads that can commit together. It never fails. */
  Round begin(List<Submission> waiting) {
    Round round = new Round(waiting);
    round.attempt(round::begin);
    unfinished.add(round);
    return round;
  }

  /**
   * Commits a replicated epoch, and returns the loads that were put off and may now try again. It
   * never fails.
   */
  List<Submission> finish(Round round) {
    round.attempt(round::commit);
    unfinished.remove(round);
    Collection<Submission> waiting = round.byTicket.values();
    for (Submission each : waiting) {
      if (++each.rounds == MAX_ROUNDS) {
        each.verdict.complete(new CommitVerdict.Declined());
      }
    }
    waiting.stream().filter(each -> !each.verdict.isDone()).forEach(putOff::add);
    if (round.isEmpty() && !unfinished.isEmpty()) {
      // The loads that they collide with are still in flight.
      return List.of();
    }
    List<Submission> due = List.copyOf(putOff);
    putOff.clear();
    return due;
  }

  /** The work for one epoch. Only the first verdict that a load is given counts. */
  final class Round {
    private final Map<Long, Submission> byTicket = new LinkedHashMap<>();
    private List<SmallLoad> admitted = List.of();
    private long checkedVersion;
    private int attempts;
    private long token;
    private Snapshot base;
    private Epoch epoch;
    private boolean failed;

    /** Whether another commit, or a revoked token, has made an admitted load unfit. */
    private boolean overtaken;

    private Round(List<Submission> waiting) {
      waiting.forEach(each -> byTicket.put(each.load.ticket().id(), each));
    }

    private void attempt(Runnable step) {
      try {
        if (!failed) {
          step.run();
        }
      } catch (RuntimeException | VirtualMachineError failure) {
        fail(failure);
      }
    }

    private void begin() {
      List<SmallLoad> loads = byTicket.values().stream().map(each -> each.load).toList();
      base = readHead(loads);
      admitted =
          admit(loads, unfinished.stream().flatMap(each -> each.admitted.stream()).toList(), base);
    }

    private boolean isEmpty() {
      return admitted.isEmpty();
    }

    /** Returns when a quorum has synced the rows, or the loads have been told that none has. */
    void replicate() {
      if (!isEmpty()) {
        attempt(
            () -> {
              epoch = new Epoch(catalog, base, admitted, preparation, transports.get(), room);
              epoch.replicate(statistics);
            });
      }
    }

    private void commit() {
      if (!isEmpty()) {
        long version = epoch.commit(this::requireStillFit);
        settle(load -> new CommitVerdict.Committed(version, epoch.firstRowIdsOf(load)));
        epoch.reportTo(validator);
        epoch.close();
      }
    }

    /** This node's reads may lag behind what a sender has seen. If so, it catches up first. */
    private Snapshot readHead(List<SmallLoad> loads) {
      Snapshot head = catalog.latest();
      token = catalog.fence().lastToken();
      if (loads.stream()
          .map(SmallLoad::ticket)
          .allMatch(ticket -> ticket.token() == token && ticket.after() <= head.version())) {
        return head;
      }
      catalog.mark();
      token = catalog.fence().readToken();
      return catalog.latest();
    }

    private List<SmallLoad> admit(List<SmallLoad> loads, List<SmallLoad> inFlight, Snapshot head) {
      EpochValidator.Decision decision = validator.decide(loads, inFlight, head, token);
      decision
          .rejected()
          .forEach((ticket, verdict) -> byTicket.get(ticket).verdict.complete(verdict));
      checkedVersion = head.version();
      return decision.admitted();
    }

    /** This runs within the compare-and-set, and so decides. The first check only saves work. */
    private void requireStillFit(Snapshot head) {
      long checkedToken = token;
      boolean unchanged = attempts++ == 0 && head.version() == checkedVersion;
      token = catalog.fence().readToken();
      if ((!unchanged || token != checkedToken)
          && admit(admitted, List.of(), head).size() < admitted.size()) {
        overtaken = true;
        throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the epoch was overtaken");
      }
    }

    private void settle(Function<SmallLoad, CommitVerdict> verdicts) {
      admitted.forEach(
          load -> byTicket.get(load.ticket().id()).verdict.complete(verdicts.apply(load)));
    }

    /** Any one load may be the cause, so each is left to commit, or to fail, by itself. */
    private void fail(Throwable failure) {
      failed = true;
      if (epoch != null && epoch.mayBeVisible()) {
        settle(_ -> new CommitVerdict.InDoubt());
      }
      if (!overtaken) {
        byTicket.values().forEach(each -> each.verdict.complete(new CommitVerdict.EpochFailed()));
        LOG.warn(
            "an epoch of {} loads failed: {}",
            byTicket.size(),
            failure.getMessage(),
            failure instanceof SqlException ? null : failure);
      }
      if (epoch != null) {
        epoch.close();
      }
    }
  }
}
