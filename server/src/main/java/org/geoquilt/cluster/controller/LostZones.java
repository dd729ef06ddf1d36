package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.store.Inventory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how long a zone that is absent as a whole is waited for. Such a zone usually comes back,
 * and rebuilding it copies a large share of all rows. So it is given up only after many grace
 * periods, and only if the other workers have room. One thread only.
 */
final class LostZones {
  private static final Logger LOG = LoggerFactory.getLogger(LostZones.class);

  /** A failure domain is a zone if it has several workers, and more than one in so many. */
  private static final int MOST_ZONES = 4;

  private static final int GRACE_PERIODS = 10;

  private final WorkerFanOut fanOut;
  private final Duration gracePeriod;
  private final LongSupplier nanos;

  /** When each zone was last seen to be absent as a whole. Its grace period starts then. */
  private final Map<String, Long> lostAt = new HashMap<>();

  /** The decision lasts, since the rebuild itself takes the room that it was based on. */
  private final Set<String> givenUp = new HashSet<>();

  private final Map<String, Long> roomCheckedAt = new HashMap<>();

  LostZones(WorkerFanOut fanOut, Duration gracePeriod, LongSupplier nanos) {
    this.fanOut = fanOut;
    this.gracePeriod = gracePeriod;
    this.nanos = nanos;
  }

  /**
   * Notes which zones are absent now.
   *
   * @param placed the workers that hold tiles
   */
  void update(List<Member> workers, Set<String> placed, BiPredicate<String, Duration> isAbsentFor) {
    Duration wait = gracePeriod.multipliedBy(GRACE_PERIODS);
    workers.stream()
        .filter(worker -> placed.contains(worker.name()))
        .collect(Collectors.groupingBy(Member::host))
        .forEach(
            (zone, members) -> {
              boolean isZone = members.size() > Math.max(1, placed.size() / MOST_ZONES);
              if (!isZone || members.stream().anyMatch(Member::isAlive)) {
                givenUp.remove(zone);
              } else if (!givenUp.contains(zone)) {
                lostAt.put(zone, nanos.getAsLong());
                if (members.stream().allMatch(worker -> isAbsentFor.test(worker.name(), wait))
                    && !isRecent(roomCheckedAt.get(zone))) {
                  giveUpIfThereIsRoom(zone, workers, placed);
                }
              }
            });
  }

  /** Whether the worker keeps its tiles because its zone is, or just was, absent as a whole. */
  boolean awaits(Member worker) {
    return isRecent(lostAt.get(worker.host()));
  }

  private boolean isRecent(Long time) {
    return time != null && nanos.getAsLong() - time < gracePeriod.toNanos();
  }

  private void giveUpIfThereIsRoom(String zone, List<Member> workers, Set<String> placed) {
    roomCheckedAt.put(zone, nanos.getAsLong());
    ReplicaReports reports = fanOut.reports();
    List<Member> takers = workers.stream().filter(each -> each.up() && !each.draining()).toList();
    if (haveRoom(reports.of(reports.reporters(takers)).inventories(), placed)) {
      LOG.warn("zone {} has not come back, so its tiles are rebuilt on the others", zone);
      givenUp.add(zone);
      lostAt.remove(zone);
    } else {
      LOG.warn("zone {} has not come back, and the others lack room for its tiles", zone);
    }
  }

  /** Whether each disk could take an equal share of all rows, and as much again for its merges. */
  private static boolean haveRoom(Map<String, Inventory> disks, Set<String> placed) {
    double mean =
        placed.stream()
            .filter(disks::containsKey)
            .mapToLong(worker -> disks.get(worker).bytes())
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    double share = mean * placed.size() / disks.size();
    return !disks.isEmpty()
        && disks.values().stream()
            .allMatch(disk -> (double) disk.freeBytes() > 2 * share - (double) disk.bytes());
  }
}
