package org.geoquilt.cluster.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.tiling.Layout;

/**
 * Protection against a query of death: counts, for each key of one dispatch, the workers that were
 * lost while they were computing it. Nobody can tell the task that kills from the task that is
 * unlucky, so the rule suits both. After one loss a key goes straight to another replica. After two
 * it is <em>suspect</em>, and waits until its tile has a replica to spare. If none comes, it is
 * computed in a sandbox, where it cannot take its worker along. After {@link #MOST_LOSSES} the
 * query fails.
 *
 * <p>The first loss counts even if the task may only have been queued, since nothing follows from
 * it. Only later attempts therefore pay for a message that says they have begun. Not thread-safe.
 */
final class CrashLimit {
  static final int MOST_LOSSES = 5;

  /** Long enough for a supervisor to start a worker again. */
  private static final Duration WAIT_LIMIT = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** The keys that have seen at least one loss, at least two, and so on. */
  private final List<KeyRanges> byLosses = new ArrayList<>();

  private final Set<String> lost = new LinkedHashSet<>();

  private final QueryScope scope;

  private KeyRanges sandboxed = KeyRanges.NONE;

  CrashLimit(QueryScope scope) {
    this.scope = scope;
  }

  /** Returns when the attempt's keys may be sent out again, or closes it and throws. */
  void afterLoss(TaskAttempt attempt) {
    try {
      lost.add(attempt.worker);
      count(attempt.ranges);
      awaitSpareReplicas(attempt.ranges);
    } catch (RuntimeException e) {
      attempt.close();
      throw e;
    }
  }

  /** A sandbox runs few tasks at once, so keys that it refuses leave it if a replica is back. */
  void afterRefusal(KeyRanges ranges) {
    if (sandboxed.intersects(ranges) && !endangersTile(sandboxed.intersection(ranges))) {
      sandboxed = sandboxed.minus(ranges);
    }
  }

  /** Whether a worker has been lost with a task for any of these keys. */
  boolean hasSeenLoss(KeyRanges ranges) {
    return !byLosses.isEmpty() && byLosses.getFirst().intersects(ranges);
  }

  /** How a task for these keys is to be run. */
  RpcMethod.ServerStreaming<Task, TaskReply> methodFor(KeyRanges ranges) {
    return sandboxed.intersects(ranges) ? Task.RUN_IN_SANDBOX : Task.RUN;
  }

  private void awaitSpareReplicas(KeyRanges ranges) {
    KeyRanges suspect =
        byLosses.size() < 2 ? KeyRanges.NONE : ranges.minus(ranges.minus(byLosses.get(1)));
    for (long start = System.nanoTime(); !suspect.isEmpty() && endangersTile(suspect); ) {
      if (!sandboxed.isEmpty() || System.nanoTime() - start > WAIT_LIMIT.toNanos()) {
        sandboxed = sandboxed.union(suspect);
        return;
      }
      scope.await(
          () -> {
            Thread.sleep(PAUSE);
            return null;
          });
    }
  }

  private void count(KeyRanges ranges) {
    KeyRanges promoted = ranges;
    for (int level = 0; !promoted.isEmpty(); level++) {
      if (level + 1 == MOST_LOSSES) {
        throw refusal();
      } else if (level == byLosses.size()) {
        byLosses.add(KeyRanges.NONE);
      }
      KeyRanges before = byLosses.get(level);
      byLosses.set(level, before.union(promoted));
      promoted = promoted.minus(promoted.minus(before));
    }
  }

  /** Whether computing these keys once more could take a tile's last replica, usable or not. */
  private boolean endangersTile(KeyRanges ranges) {
    Layout layout = scope.await(scope.dispatcher().directory()::refreshLayout);
    Set<String> usable = scope.dispatcher().peers().health().usable();
    return layout.replicaSets(ranges).stream()
        .anyMatch(
            set ->
                set.replicas().size() > 1
                    && set.replicas().stream().filter(usable::contains).count() <= 1);
  }

  /** Not 58000, which a task's caller would try on its own other replicas. */
  private SqlException refusal() {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the query was stopped, since %s failed in turn while running the same part of it"
            .formatted(String.join(", ", lost)),
        "It may be the cause; see their logs. If it is not, run it again.",
        null);
  }
}
