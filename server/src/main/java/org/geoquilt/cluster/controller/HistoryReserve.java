package org.geoquilt.cluster.controller;

import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;

/**
 * Makes a user's new rows give way before everybody's history does. It refuses them a little before
 * the disks are so full that a {@link DiskShortage} would shorten history. For one gateway's
 * threads.
 *
 * <p>An administrator's rows are not asked about. Nor are a loader's small loads, since a feed must
 * not stand still until history expires, and its large ones pass while history exceeds its reserve.
 */
public final class HistoryReserve {
  /** Writes stop this much early, or by an eighth of the wanted space if that is less. */
  private static final long MARGIN_BYTES = 64 << 20;

  /** A loader's load of fewer rows is taken for a part of a feed. */
  private static final long LEAST_LARGE_ROWS = 1000;

  private static final Duration ANSWER_LIMIT = Duration.ofMillis(500);

  /** Small loads go by the last look, which is repeated after this long for each worker. */
  private static final Duration PAUSE_PER_WORKER = Duration.ofMillis(30);

  private final Catalog catalog;
  private final RpcClient client;
  private final KnownQuotas quotas = new KnownQuotas(Ticker.systemTicker());
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile long lookedAt = System.nanoTime();
  private volatile boolean wasTight;

  HistoryReserve(Catalog catalog, RpcClient client) {
    this.catalog = catalog;
    this.client = client;
  }

  /** Asks the workers, and shows the quotas that they have met as their disks' sizes. */
  private Map<String, DiskSurvey.Use> survey(RpcMethod.Unary<EmptyMessage, DiskSurvey.Use> method) {
    Map<String, DiskSurvey.Use> uses =
        client.callAll(
            Set.copyOf(catalog.members().workersUp()), method, new EmptyMessage(), ANSWER_LIMIT);
    if (uses.values().stream().anyMatch(DiskSurvey.Use::hasMetAQuota)) {
      Set<String> gateways =
          catalog.members().all().stream()
              .filter(member -> member.isAlive() && member.role() == Member.Role.GATEWAY)
              .map(Member::name)
              .collect(Collectors.toSet());
      Map<String, DiskSurvey.Use> all = new HashMap<>(uses);
      all.putAll(client.callAll(gateways, DiskSurvey.METHOD, new EmptyMessage(), ANSWER_LIMIT));
      quotas.learn(all);
    }
    return quotas.shownIn(uses);
  }

  /**
   * Fails with 53100 if lasting rows of a user who is no administrator must give way.
   *
   * @param areSent whether the rows are on the workers' disks already. If not, they are few
   */
  public void check(boolean isLoader, long rows, boolean areSent) {
    if (isLoader && rows < LEAST_LARGE_ROWS) {
      return;
    } else if (!areSent && !wasTight) {
      lookInBackground();
    } else if (look() && keepsHistory() && (!isLoader || isWithinReserve())) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "the workers' disks are nearly full, and these rows would take the room of history",
          "Nothing was changed. Free some space or add workers. An administrator can still write, or CALL system.forget_history().",
          null);
    }
  }

  private void lookInBackground() {
    long pause = PAUSE_PER_WORKER.multipliedBy(catalog.layout().workers().size()).toNanos();
    if (System.nanoTime() - lookedAt > pause && isLooking.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              boolean _ = look();
            } catch (SqlException _) {
              // The next load tries again.
            } finally {
              isLooking.set(false);
            }
          });
    }
  }

  /** Returns whether so many disks are tight that a tile would lack its quorum. */
  private boolean look() {
    Set<String> tight =
        Maps.filterValues(survey(DiskSurvey.GLANCE), HistoryReserve::isTight).keySet();
    boolean found = !tight.isEmpty() && ReplicaReports.lacksQuorumWithout(tight, catalog.layout());
    wasTight = found;
    lookedAt = System.nanoTime();
    return found;
  }

  static boolean isTight(DiskSurvey.Use use) {
    return use.freeBytes() < use.wantedBytes() + Math.min(MARGIN_BYTES, use.wantedBytes() / 8);
  }

  private boolean keepsHistory() {
    return catalog.latest().history().retention().isPositive();
  }

  private boolean isWithinReserve() {
    return isWithinReserve(survey(DiskSurvey.METHOD));
  }

  /** Whether a tight disk has some history, but no more than its reserve. */
  static boolean isWithinReserve(Map<String, DiskSurvey.Use> uses) {
    return uses.values().stream()
        .filter(use -> isTight(use) && DiskShortage.historyOn(use, uses) > 0)
        .anyMatch(
            use -> DiskShortage.historyOn(use, uses) <= DiskShortage.RESERVE * use.wantedBytes());
  }
}
