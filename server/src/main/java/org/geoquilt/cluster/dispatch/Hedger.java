package org.geoquilt.cluster.dispatch;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.cluster.health.ClusterHealth;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;

/**
 * Finds second workers for the attempts of one {@link Dispatch} that its {@link HedgingPolicy}
 * calls overdue or late, and finds the duplicates that are no longer needed. It belongs to the
 * dispatch's thread.
 */
final class Hedger {
  /** A worker is not asked for a sign of life on account of a task that is younger than this. */
  private static final long UNREMARKABLE_NANOS = Duration.ofMillis(50).toNanos();

  /** So many reports take about a second. Shorter tasks simply race to their end. */
  private static final int REPORTS_OF_A_LONG_TASK = 4;

  /** A task that has been quiet for longer than this may be stuck, and needs its rivals. */
  private static final long AT_WORK_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A mirror has room for a hedge if the attempt has waited so many times that mirror's backlog.
   */
  private static final int WAITED_PER_BACKLOG = 4;

  private final PeerMonitor peers;
  private final HedgeBudget budget;
  private final KeyRouting routing;
  private final boolean narrow;
  private final long usualNanos;
  private final Set<TaskAttempt> running;
  private final Consumer<Division> launcher;

  private boolean readsMemo;
  private boolean hasHedged;
  private boolean leftWithHungReplica;
  private int completed;
  private long slowestAcceptedNanos;

  /** The launcher starts a division's tasks, and adds them to the running ones. */
  Hedger(
      Dispatcher dispatcher,
      KeyRouting routing,
      boolean narrow,
      Set<TaskAttempt> running,
      Consumer<Division> launcher) {
    this.peers = dispatcher.peers();
    this.budget = dispatcher.hedges();
    this.routing = routing;
    this.narrow = narrow;
    this.usualNanos = budget.hasLearnt(narrow) ? budget.usualNanos(narrow) : 0;
    this.running = running;
    this.launcher = launcher;
  }

  /** Says that any other worker would have to compute again what the first one has stored. */
  void readsMemo() {
    readsMemo = true;
  }

  /** What tasks of this kind usually took when the dispatch began, or 0 if that is not known. */
  long usualNanos() {
    return usualNanos;
  }

  void accepted(TaskAttempt attempt) {
    completed++;
    slowestAcceptedNanos = Math.max(slowestAcceptedNanos, attempt.durationNanos());
    if (routing.choosesFreely()) {
      budget.record(narrow, attempt.durationNanos());
    }
  }

  /**
   * Under overload every waiting query calls this, so the usual case is one pass that builds
   * nothing.
   */
  void hedgeStragglers() {
    leftWithHungReplica = false;
    ClusterHealth health = peers.health();
    ToLongFunction<TaskAttempt> lateAfter = lateAfter();
    // After a hedge, a worker may have several of the attempts.
    boolean doubtful = HedgingPolicy.areLastFew(hasHedged ? 1 : running.size(), completed);
    for (TaskAttempt attempt : running) {
      if (attempt.quietNanos() > UNREMARKABLE_NANOS) {
        peers.watch(attempt.worker);
      }
      doubtful |=
          !health.isHealthy(attempt.worker)
              || attempt.elapsedNanos() > lateAfter.applyAsLong(attempt);
    }
    if (doubtful) {
      judge(health, lateAfter);
    }
  }

  /** Whether the running attempts are the last of many, and can be hedged early. */
  boolean awaitsStragglers() {
    return HedgingPolicy.areStragglers(running.size(), completed) && budget.hasSurplus();
  }

  /** Returns the age at which each running attempt is late. */
  private ToLongFunction<TaskAttempt> lateAfter() {
    if (!routing.choosesFreely() || budget.isSpent()) {
      return _ -> Long.MAX_VALUE;
    }
    long usual = budget.usualNanos(narrow);
    long late = HedgingPolicy.lateAfterNanos(Math.max(usual, slowestAcceptedNanos));
    if (!awaitsStragglers()) {
      return _ -> late;
    }
    return attempt ->
        attempt.estimate().isMeasured()
            ? Math.min(late, HedgingPolicy.stragglesAfterNanos(usual, attempt.estimate().millis()))
            : late;
  }

  /** Whether the last search found an attempt that hangs, and no other replica to take its keys. */
  boolean isLeftWithHungReplica() {
    return leftWithHungReplica;
  }

  /**
   * An attempt whose keys are all in the hands of others that are at work and further on. Most
   * silences on a busy machine pass, and each would otherwise double a long task until its end.
   */
  Optional<TaskAttempt> findRedundant() {
    // The reader of a stored file is nearer its end than a rival that has long been recomputing it.
    if (!hasHedged || readsMemo) {
      return Optional.empty();
    }
    ClusterHealth health = peers.health();
    List<TaskAttempt> atWork =
        select(
            each ->
                each.reports() >= REPORTS_OF_A_LONG_TASK
                    && each.quietNanos() < AT_WORK_NANOS
                    && health.isHealthy(each.worker));
    // Among attempts that stream, the first to have rows stops the others.
    return select(each -> !each.streams() && isOutrun(each, atWork)).stream().findAny();
  }

  /** A rival counts only if it has reported since the attempt began. */
  private static boolean isOutrun(TaskAttempt attempt, List<TaskAttempt> rivals) {
    KeyRanges needed = attempt.ranges;
    for (TaskAttempt rival : rivals) {
      if (!rival.equals(attempt)
          && rival.reports() > attempt.reports()
          && rival.ranges.intersects(needed)
          && rival.quietNanos() < attempt.elapsedNanos()) {
        needed = needed.minus(rival.ranges);
        if (needed.isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  private void judge(ClusterHealth health, ToLongFunction<TaskAttempt> lateAfter) {
    if ((readsMemo || routing.sharesEvenly())
        && running.stream()
            .noneMatch(each -> HedgingPolicy.isLost(health, each.worker, silentNanos(each)))) {
      return;
    }
    Set<String> awaited = workersOf(running.stream());
    HedgingPolicy policy =
        new HedgingPolicy(
            health,
            awaited.size(),
            awaited.stream().noneMatch(health::isHealthy),
            completed,
            slowestAcceptedNanos);
    List<TaskAttempt> overdue =
        select(each -> policy.isOverdue(each.worker, each.elapsedNanos(), each.quietNanos()));
    List<TaskAttempt> late = select(isLate(policy, lateAfter));
    // A hedge avoids all of them, or two that share a tile would each count on the other.
    Set<String> timely = Sets.difference(health.usable(), workersOf(overdue.stream()));
    replace(overdue, timely, policy);
    Set<String> prompt =
        Sets.filter(Sets.difference(timely, workersOf(late.stream())), health::isHealthy);
    late.forEach(attempt -> hedge(attempt, prompt, true, budget::tryTake));
  }

  /** A task that reports is at work, and as large elsewhere, unless its worker is slow or cold. */
  private static Predicate<TaskAttempt> isLate(
      HedgingPolicy policy, ToLongFunction<TaskAttempt> limit) {
    return each ->
        each.elapsedNanos() > limit.applyAsLong(each)
            && (!each.hasReported()
                || (!each.streams() && !policy.health().isHealthy(each.worker)));
  }

  private List<TaskAttempt> select(Predicate<TaskAttempt> test) {
    return running.stream().filter(each -> !each.hasEnded() && test.test(each)).toList();
  }

  private void replace(List<TaskAttempt> overdue, Set<String> timely, HedgingPolicy policy) {
    ClusterHealth health = policy.health();
    Set<String> hung =
        workersOf(
            overdue.stream()
                .filter(each -> policy.needsLastResort(each.worker, each.quietNanos())));
    for (TaskAttempt attempt : overdue) {
      // When all mirrors are cut from some peers, one of them is no better than another.
      Set<String> better =
          health.isolated().contains(attempt.worker)
              ? Sets.difference(timely, health.isolated())
              : timely;
      boolean isOnlyBehind =
          health.usable().contains(attempt.worker) && !health.isolated().contains(attempt.worker);
      if (!hedge(attempt, better, isOnlyBehind, _ -> true)
          && !health.usable().contains(attempt.worker)) {
        if (hung.contains(attempt.worker)) {
          leftWithHungReplica |=
              !hedge(attempt, Sets.difference(routing.everyReplica(), hung), false, _ -> true);
        } else {
          hedge(attempt, health.usable(), false, _ -> true);
        }
      }
    }
  }

  /** So that one silence is not waited out again at each level of an exchange. */
  private long silentNanos(TaskAttempt attempt) {
    return Math.max(attempt.quietNanos(), peers.suspectNanos(attempt.worker));
  }

  private static Set<String> workersOf(Stream<TaskAttempt> attempts) {
    return attempts.map(each -> each.worker).collect(Collectors.toSet());
  }

  /**
   * Gives the attempt's keys to better workers as well, if they can take all of them, and says
   * whether they can. The slow one has not failed, so it remains a replica to fall back on.
   *
   * @param needsRoom whether its worker will answer in the end, so that a second task in a queue as
   *     long would only add to an overload
   */
  private boolean hedge(
      TaskAttempt attempt, Set<String> better, boolean needsRoom, IntPredicate affordable) {
    KeyRanges uncovered = attempt.ranges;
    for (TaskAttempt other : running) {
      if (other.ranges.intersects(uncovered) && better.contains(other.worker)) {
        uncovered = uncovered.minus(other.ranges);
      }
    }
    Set<String> takers =
        needsRoom ? routing.withRoom(better, attempt.elapsedNanos() / WAITED_PER_BACKLOG) : better;
    Division division = routing.divideAmong(takers, uncovered);
    boolean covered = division.stranded().isEmpty();
    if (covered && !uncovered.isEmpty() && affordable.test(division.shares().size())) {
      hasHedged = true;
      launcher.accept(division);
    }
    return covered;
  }
}
