package org.geoquilt.cluster.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Admission control at a gateway: bounds the queries of one user that have tasks on the workers,
 * and so that user's threads, buffers and connections' streams there and here. The others are
 * queued in order of arrival, until their turn, a cancel or their timeout. Thread-safe.
 *
 * <p>A query is admitted as a whole, before it holds any worker, and its tasks never wait for this.
 * So nothing can deadlock. A cursor that is left alone gives its place up, and queues again.
 */
public final class Admission {
  /** Of one user's narrow queries, and as many of the wide ones. */
  static final int MOST_RUNNING = 128;

  /** While memory is tight, a user with so many queries that hold much of it starts no more. */
  private static final int MOST_LARGE = 8;

  private static final int LARGE_PER_BUDGET = 128;
  private static final Duration RECHECK = Duration.ofMillis(200);

  private record Kind(String user, boolean narrow) {}

  private static final class Lane {
    final Set<GatewayScope> running = new HashSet<>();
    final Queue<GatewayScope> queued = new ArrayDeque<>();
  }

  private final int mostRunning;
  private final Map<Kind, Lane> lanes = new HashMap<>();

  public Admission(int mostRunning) {
    this.mostRunning = mostRunning;
  }

  /**
   * Returns when the query may send tasks, at once if it already may. Throws if it is cancelled.
   */
  synchronized void enter(GatewayScope query, boolean narrow) throws InterruptedException {
    Lane lane = lanes.computeIfAbsent(new Kind(query.principal().user(), narrow), _ -> new Lane());
    Lane other = lane(query, !narrow);
    if (lane.running.contains(query)) {
      return;
    }
    // Or two queries could each hold the place that the other waits for.
    if (other != null && other.running.remove(query)) {
      wake(other);
    }
    lane.queued.add(query);
    try {
      while (!query.equals(lane.queued.peek()) || !hasRoom(lane, query)) {
        wait(RECHECK.toMillis());
        query.throwIfCancelled();
      }
      lane.running.add(query);
    } finally {
      lane.queued.remove(query);
      wake(lane);
    }
  }

  private boolean hasRoom(Lane lane, GatewayScope next) {
    boolean tight = next.memory().isTight();
    if (!tight && lane.running.size() < mostRunning) {
      return true;
    }
    lane.running.removeIf(GatewayScope::isUnattended);
    long large =
        lane.running.stream()
            .map(GatewayScope::memory)
            .filter(each -> each.reserved() > each.limit() / LARGE_PER_BUDGET)
            .count();
    return lane.running.size() < mostRunning && !(tight && large >= MOST_LARGE);
  }

  synchronized boolean isQueued(GatewayScope query) {
    return Stream.of(lane(query, false), lane(query, true))
        .anyMatch(lane -> lane != null && lane.queued.contains(query));
  }

  /** It does nothing for a query that has no place. */
  synchronized void leave(GatewayScope query) {
    for (boolean narrow : new boolean[] {false, true}) {
      Lane lane = lane(query, narrow);
      if (lane != null && lane.running.remove(query)) {
        wake(lane);
      }
    }
  }

  private Lane lane(GatewayScope query, boolean narrow) {
    return lanes.get(new Kind(query.principal().user(), narrow));
  }

  private void wake(Lane lane) {
    if (!lane.queued.isEmpty()) {
      notifyAll();
    }
  }
}
