package org.geoquilt.cluster.dispatch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;

/**
 * Feedback for routing: the CPU time that each kind of plan has lately taken on each worker. Plans
 * are of one kind if they differ only in their constants. Thread-safe.
 */
public final class PlanCosts {
  /**
   * Constants can change a plan's cost a hundredfold, so only a steady stream of them is predicted.
   */
  private static final Duration MEMORY = Duration.ofSeconds(10);

  private static final double LEAST_MILLIS = 0.01;
  private static final int MOST_KINDS = 256;
  private static final double WEIGHT_OF_LATEST = 0.25;

  /** Cuts should not come and go with each pause. */
  private static final double WEIGHT_OF_LATEST_DELAY = 1.0 / 16;

  private final Cache<Integer, OfKind> kinds =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_KINDS)
          .expireAfterAccess(MEMORY)
          .build();

  /** The moving averages of one kind of plan. */
  static final class OfKind {
    private final Map<String, Double> byWorker = new ConcurrentHashMap<>();

    private volatile double delayMillis;

    /** Takes the longest time that any task of one query has spent on other things than its CPU. */
    synchronized void addDelay(double millis) {
      delayMillis += WEIGHT_OF_LATEST_DELAY * (millis - delayMillis);
    }

    double delayMillis() {
      return delayMillis;
    }

    /**
     * The mean is geometric. One task that builds a rollup would otherwise make its kind look dear,
     * and be cut into new ranges, each of which needs a rollup of its own.
     */
    void add(String worker, double millisPerShare) {
      byWorker.merge(
          worker,
          Math.max(millisPerShare, LEAST_MILLIS),
          (mean, latest) -> mean * Math.pow(latest / mean, WEIGHT_OF_LATEST));
    }

    /** Returns NaN for a worker that has had no such task. */
    double millisPerShare(String worker) {
      Double known = byWorker.get(worker);
      return known == null ? Double.NaN : known;
    }
  }

  /** A window has far more fixed cost for its size, so it is of another kind than the whole map. */
  OfKind of(Plan plan, boolean narrow) {
    return kinds.get(Objects.hash(fingerprint(plan), narrow), _ -> new OfKind());
  }

  /** It leaves out most details. Two kinds that are taken for one only get a worse prediction. */
  private static int fingerprint(Plan plan) {
    Object details =
        switch (plan) {
          case Scan scan -> List.of(scan.table(), scan.columns(), scan.filter().inputs());
          case PartialAggregate groups -> groups.keys();
          case SpatialJoin join ->
              join.edge()
                  .side()
                  .withNested()
                  .map(
                      side ->
                          side instanceof JoinSide.IndexedSide stored
                              ? fingerprint(stored.scan())
                              : 0)
                  .toList();
          default -> plan.getClass().getName();
        };
    return Objects.hash(details, plan.inputs().stream().map(PlanCosts::fingerprint).toList());
  }
}
