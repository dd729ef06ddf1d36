package org.geoquilt.cluster.write.committer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.PutOffException;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.WriteSet;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CommitState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which loads an {@link EpochRound} has, and which state of the catalog its commit follows.
 * It gives the loads that cannot commit their verdicts. Only {@link #readAhead} may run beside the
 * thread that decides.
 */
final class EpochAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(EpochAdmission.class);

  private final EpochRound.Shared shared;
  private final Catalog catalog;
  private final LongFunction<CompletableFuture<CommitVerdict>> verdicts;
  private List<SmallLoad> admitted = List.of();

  /** The state against which the admitted loads were last checked. */
  private CommitState checked;

  /** Whether its loads were admitted by a forecast, and so without a look at their labels. */
  private boolean isForecast;

  /** A state that was read for the admitted loads, and which its commit tries first. */
  private volatile Optional<CommitState> read = Optional.empty();

  private int attempts;
  private boolean isOvertaken;

  /** The function finds a load's verdict by the id of its ticket. */
  EpochAdmission(
      EpochRound.Shared shared, LongFunction<CompletableFuture<CommitVerdict>> verdicts) {
    this.shared = shared;
    catalog = shared.catalog();
    this.verdicts = verdicts;
  }

  List<SmallLoad> admitted() {
    return admitted;
  }

  CommitState checked() {
    return checked;
  }

  /** Admits the loads that can commit together, and after those that are in flight. */
  void admitFirst(List<SmallLoad> loads, List<SmallLoad> inFlight) {
    if (!tryAdmitByForecast(loads, inFlight)) {
      admitted = admit(loads, inFlight, readAfterSenders(loads));
      read = Optional.of(checked);
      shared.lacksCatalog().set(false);
    }
  }

  /** No load gets a verdict by a forecast, so the catalog is read if any seems unfit. */
  private boolean tryAdmitByForecast(List<SmallLoad> loads, List<SmallLoad> inFlight) {
    CommitState state = shared.commits().forecast(shared.clock().getAsLong()).orElse(null);
    if (state == null
        || !catalog.isNewestSeen(state.snapshot())
        || !loads.stream()
            .map(SmallLoad::ticket)
            .allMatch(ticket -> state.seemsToFollow(ticket) && state.upholdsRights(ticket))) {
      return false;
    }
    EpochValidator.Decision decision =
        shared.validator().decideWithoutLabels(loads, inFlight, state.snapshot(), state.token());
    isForecast = decision.rejected().isEmpty();
    if (isForecast) {
      admitted = decision.admitted();
      checked = state;
    }
    return isForecast;
  }

  /** Whether {@link #readAhead} has anything to do. */
  boolean lacksState() {
    return isForecast && !admitted.isEmpty();
  }

  /** Reads what its commit will need. It runs beside the replication, and never fails. */
  void readAhead() {
    try {
      read = Optional.of(read(admitted));
    } catch (RuntimeException | VirtualMachineError failure) {
      LOG.debug("the commit will have to read its state itself", failure);
    }
  }

  /** This node's reads may lag behind what a sender has seen. If so, it catches up first. */
  private CommitState readAfterSenders(List<SmallLoad> loads) {
    CommitState state = read(loads);
    if (loads.stream()
        .map(SmallLoad::ticket)
        .allMatch(ticket -> ticket.token() == state.token() && state.follows(ticket))) {
      return state;
    }
    catalog.mark();
    return read(loads);
  }

  private CommitState read(List<SmallLoad> loads) {
    return catalog.commitState(
        loads.stream().map(load -> load.request().label()).filter(Objects::nonNull).toList(),
        loads.stream().map(SmallLoad::ticket).toList());
  }

  private List<SmallLoad> admit(
      List<SmallLoad> loads, List<SmallLoad> inFlight, CommitState state) {
    List<SmallLoad> followed = new ArrayList<>();
    for (SmallLoad load : loads) {
      CompletableFuture<CommitVerdict> verdict = verdicts.apply(load.ticket().id());
      if (!state.follows(load.ticket())) {
        verdict.complete(CommitVerdict.Refused.of(WriteSet.lostBase()));
      } else if (!state.upholdsRights(load.ticket())) {
        verdict.complete(new CommitVerdict.RightsOutdated());
      } else {
        followed.add(load);
      }
    }
    EpochValidator.Decision decision =
        shared
            .validator()
            .decide(followed, inFlight, state.snapshot(), state.token(), state.labels());
    decision.rejected().forEach((ticket, verdict) -> verdicts.apply(ticket).complete(verdict));
    checked = state;
    return decision.admitted();
  }

  /** Says that the catalog has probably changed since its loads were admitted. */
  void noteOvertaken() {
    isOvertaken = true;
  }

  /** The state that it has read is tried first. If that is out of date, it costs an attempt. */
  CommitState stateToFollow(Runnable yieldToCutover) {
    boolean isFirst = ++attempts == 1;
    CommitState state =
        read.filter(_ -> isFirst && !isOvertaken)
            .map(shared.commits()::advance)
            .filter(known -> catalog.isNewestSeen(known.snapshot()))
            .orElseGet(() -> read(admitted));
    if (isFirst && state.isPriorityClaimed()) {
      yieldToCutover.run();
      return read(admitted);
    }
    return state;
  }

  /** This runs within the compare-and-set, and so decides. The first check only saves work. */
  void requireStillFit(CommitState state) {
    if (!state.equals(checked) && admit(admitted, List.of(), state).size() < admitted.size()) {
      if (isForecast) {
        shared.commits().distrust(shared.clock().getAsLong());
      }
      throw new PutOffException("another commit or a revoked token has made a load unfit");
    }
  }
}
