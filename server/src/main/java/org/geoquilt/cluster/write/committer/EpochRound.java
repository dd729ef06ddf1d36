package org.geoquilt.cluster.write.committer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.PutOffException;
import org.geoquilt.cluster.write.load.ReplicatedParts;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.SortSpace;
import org.geoquilt.cluster.write.quorum.EpochEvent;
import org.geoquilt.cluster.write.quorum.QuorumWriter;
import org.geoquilt.cluster.write.quorum.Stall;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogSpace;
import org.geoquilt.metadata.CommitOutcome;
import org.geoquilt.metadata.lease.Lease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of an {@link EpochCommitter} for one epoch: it admits loads, replicates and commits
 * them, and gives them their verdicts. No step fails. A load that is left without a verdict has not
 * committed, and is put off until a later epoch. One thread at a time takes its steps, but for
 * {@link EpochAdmission#readAhead}.
 */
final class EpochRound {
  private static final Logger LOG = LoggerFactory.getLogger(EpochRound.class);

  /** After this long without a quorum, the loads that need not wait go on without the others. */
  private static final Duration STALL = Duration.ofMillis(400);

  /** Workers that are all slow stall now here and now there, so a load gives way only so often. */
  private static final int MAX_ROUNDS_TO_LEAVE = 2;

  /**
   * What all the rounds of a committer have in common.
   *
   * @param clock counts nanoseconds
   * @param lacksCatalog is set from a failure to reach the catalog until the next good read
   */
  record Shared(
      Catalog catalog,
      Supplier<Transport> transports,
      SortSpace room,
      LongSupplier clock,
      EpochValidator validator,
      EpochStatistics statistics,
      SpareLeases spares,
      OwnCommits commits,
      AtomicBoolean lacksCatalog) {}

  private final Shared shared;
  private final Catalog catalog;
  private final Map<Long, Submission> byTicket = new LinkedHashMap<>();
  private final EpochEvent event = new EpochEvent();
  private KeyRanges avoided = KeyRanges.NONE;
  private final EpochAdmission admission;
  private Lease lease;
  private boolean hasOpenedLease;
  private Epoch epoch;
  private boolean failed;
  private boolean hasMissedCatalog;
  private boolean hasStalled;
  private volatile Stall stall;
  private volatile long lastStep;

  /** The stall is the one that it expects to wait out. */
  EpochRound(Shared shared, List<Submission> waiting, Stall stall) {
    this.shared = shared;
    catalog = shared.catalog();
    admission = new EpochAdmission(shared, load -> byTicket.get(load).verdict);
    this.stall = stall;
    hasStalled = stall.exists();
    waiting.forEach(each -> byTicket.put(each.load.ticket().id(), each));
    lastStep = now();
    event.begin();
    event.waited =
        waiting.isEmpty() ? 0 : EpochEvent.millis(System.nanoTime() - waiting.getFirst().arrived);
  }

  private long now() {
    return shared.clock().getAsLong();
  }

  private void attempt(Runnable step) {
    try {
      if (!failed) {
        step.run();
      }
    } catch (RuntimeException | VirtualMachineError failure) {
      fail(failure);
    }
    lastStep = now();
  }

  /** Gives up the loads that touch these keys, and returns them. It comes before all else. */
  List<Submission> avoid(KeyRanges keys) {
    List<Submission> touching = new ArrayList<>();
    avoided = keys;
    attempt(
        () -> touching.addAll(undecided().stream().filter(each -> each.touches(keys)).toList()));
    touching.forEach(each -> byTicket.remove(each.load.ticket().id()));
    return touching;
  }

  /** Admits the loads that can commit together, and after those of the other epochs in flight. */
  void begin(List<SmallLoad> inFlight) {
    List<SmallLoad> loads = byTicket.values().stream().map(each -> each.load).toList();
    if (!loads.isEmpty()) {
      attempt(
          () -> {
            admission.admitFirst(loads, inFlight);
            event.admit = event.lap();
            if (!admitted().isEmpty()) {
              takeLease();
            }
          });
    }
  }

  /**
   * Only the deciding thread takes ids. A lease that another opened would make the commit in
   * progress lose its race for them, and so leave the next epoch without a spare lease too.
   */
  private void takeLease() {
    int parts = Epoch.countParts(admitted());
    Optional<Lease> spare = shared.spares().take(admission.checked(), parts);
    hasOpenedLease = spare.isEmpty();
    lease = spare.orElseGet(() -> catalog.openWrite(parts));
    event.lease = event.lap();
  }

  EpochAdmission admission() {
    return admission;
  }

  /** Whether it has taken new ids, so that the states which were read before are out of date. */
  boolean hasOpenedLease() {
    return hasOpenedLease;
  }

  /** Returns when a quorum has synced the rows, or the epoch has been given up. */
  void replicate() {
    if (!admitted().isEmpty()) {
      attempt(
          () -> {
            Transport transport = shared.transports().get();
            epoch =
                new Epoch(
                    catalog,
                    admission.checked().snapshot(),
                    admitted(),
                    avoided,
                    lease,
                    transport,
                    shared.room());
            long stalledAt = now() + STALL.toNanos();
            epoch.sort(shared.statistics());
            event.sort = event.lap();
            epoch.replicate(() -> watchForStall(stalledAt));
            event.replicate = event.lap();
            stall = Stall.NONE;
          });
    }
  }

  private void watchForStall(long stalledAt) {
    lastStep = now();
    if (lastStep - stalledAt >= 0) {
      stall = epoch.stall();
      hasStalled |= stall.exists();
      if (stall.exists()
          && submissions()
              .anyMatch(each -> each.rounds < MAX_ROUNDS_TO_LEAVE && !each.touches(stall.keys()))) {
        throw new PutOffException("some loads need not wait for " + stall.workers());
      }
    }
  }

  /** Returns whether the admitted loads have committed. */
  boolean commit(Runnable yieldToCutover) {
    if (admitted().isEmpty()) {
      return false;
    }
    event.queued = event.lap();
    attempt(
        () -> {
          if (now() - lastStep > QuorumWriter.FRESH.toNanos()) {
            throw new PutOffException("the workers' answers are too old");
          }
          CommitOutcome commit =
              epoch.commit(
                  () -> admission.stateToFollow(yieldToCutover),
                  shared.spares()::idsWantedAt,
                  admission::requireStillFit);
          event.catalog = event.lap();
          long version = commit.version();
          submissions()
              .forEach(
                  each ->
                      each.verdict.complete(
                          new CommitVerdict.Committed(version, epoch.firstRowIdsOf(each.load))));
          commit.nextLease().ifPresent(shared.spares()::add);
          epoch.reportTo(shared.validator());
          shared.commits().add(admission.checked(), commit, now());
          epoch.close();
        });
    record();
    return !failed;
  }

  private void record() {
    if (event.isEnabled() && epoch != null) {
      event.loads = admitted().size();
      event.committed = !failed;
      epoch.describeCalls(event);
      event.commit();
    }
  }

  private void fail(Throwable failure) {
    failed = true;
    boolean isPutOff =
        failure instanceof PutOffException
            || failure instanceof ReplicatedParts.QuorumLostException;
    if (isPutOff) {
      LOG.debug("an epoch of {} loads was put off", admitted().size(), failure);
    } else {
      LOG.warn(
          "an epoch of {} loads failed: {}",
          byTicket.size(),
          failure.getMessage(),
          failure instanceof SqlException || failure instanceof CatalogSpace.FullException
              ? null
              : failure);
    }
    if (epoch != null && epoch.mayBeVisible()) {
      submissions().forEach(each -> each.verdict.complete(new CommitVerdict.InDoubt()));
    }
    if (failure instanceof SqlException error && epoch != null && epoch.wasRefused()) {
      refuseStalled(error);
    } else if (failure instanceof SqlException error && error.state() == SqlState.UNAVAILABLE) {
      shared.lacksCatalog().set(true);
      hasMissedCatalog = true;
      undecided().forEach(each -> missCatalog(each, error));
    } else if (failure instanceof CatalogSpace.FullException) {
      submissions().forEach(each -> each.verdict.complete(new CommitVerdict.NoRoom()));
    } else if (!isPutOff) {
      // Any one load may be the cause, so each is left to find its own error.
      undecided().forEach(each -> each.verdict.complete(new CommitVerdict.Declined()));
    }
    if (epoch != null) {
      epoch.close();
    } else if (lease != null) {
      lease.close();
    }
  }

  private void refuseStalled(SqlException refusal) {
    submissions()
        .filter(each -> admitted().size() == 1 || !stall.exists() || each.touches(stall.keys()))
        .forEach(each -> each.verdict.complete(CommitVerdict.Refused.of(refusal)));
  }

  /** The committer may have lost only its session, so a load goes back only the second time. */
  private static void missCatalog(Submission submission, SqlException error) {
    if (submission.hasMissedCatalog) {
      submission.verdict.complete(new CommitVerdict.CatalogMissed(CommitVerdict.Refused.of(error)));
    }
    submission.hasMissedCatalog = true;
  }

  private Stream<Submission> submissions() {
    return admitted().stream().map(load -> byTicket.get(load.ticket().id()));
  }

  /** Whether it has failed for want of the catalog, or of the session that its lease was in. */
  boolean hasMissedCatalog() {
    return hasMissedCatalog;
  }

  List<SmallLoad> admitted() {
    return admission.admitted();
  }

  /** Gives up the loads that have no verdict yet, whether they were admitted or not. */
  List<Submission> takeUndecided() {
    List<Submission> undecided = undecided();
    byTicket.clear();
    return undecided;
  }

  private List<Submission> undecided() {
    return byTicket.values().stream().filter(each -> !each.verdict.isDone()).toList();
  }

  /** Returns what it is waiting out, or was when it was given up. Any thread may ask. */
  Stall stall() {
    return stall;
  }

  /** Whether it has met a stall, or was begun for the loads that touch one. */
  boolean hasStalled() {
    return hasStalled;
  }

  /** Returns when it was last known to be at work. Any thread may ask. */
  long lastStep() {
    return lastStep;
  }
}
