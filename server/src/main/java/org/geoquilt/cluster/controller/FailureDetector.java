package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Members;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.UrgentRepair;

/**
 * Failure detection with a grace period: knows for how long each worker has been absent: down,
 * sick, or up but out of reach by every route or unable to fetch its rows. Every coordinator keeps
 * count, so that an election does not start the wait again. One thread only.
 *
 * <p>There are two exceptions to the grace period. A tile on its last replica does not wait for it.
 * And {@link LostZones} are waited for much longer.
 */
final class FailureDetector {
  /** More sick workers than one in so many are not given up. */
  private static final int WORKERS_PER_SICK_ONE = 3;

  /** After so many grace periods, a worker that lost its tiles for failed copies is tried again. */
  private static final int GRACE_PERIODS_TO_RETRY = 4;

  /** A tile on its last replica waits this long, so that one lost call starts no repair. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(2500);

  /** After most workers were absent, as in a restart, the last ones have this long to return. */
  private static final Duration RESTART_PERIOD = Duration.ofSeconds(20);

  private final Members members;
  private final WorkerFanOut fanOut;
  private final Duration gracePeriod;
  private final LongSupplier nanos;
  private final Map<String, Long> absentSince = new HashMap<>();

  /** The absent workers that an administrator's rebalance has done without. */
  private final Set<String> deniedGrace = new HashSet<>();

  private final LostZones lostZones;

  private long urgentRepairsFrom;

  FailureDetector(Members members, WorkerFanOut fanOut, Duration gracePeriod, LongSupplier nanos) {
    this.members = members;
    this.fanOut = fanOut;
    this.gracePeriod = gracePeriod;
    this.nanos = nanos;
    lostZones = new LostZones(fanOut, gracePeriod, nanos);
    urgentRepairsFrom = nanos.getAsLong();
  }

  /** Notes who is absent now, and returns the workers, with the absent ones as down. */
  List<Member> poll() {
    long now = nanos.getAsLong();
    List<Member> workers = members.workers().stream().map(this::asFound).toList();
    for (Member worker : workers) {
      if (worker.up()) {
        absentSince.remove(worker.name());
        deniedGrace.remove(worker.name());
      } else {
        absentSince.putIfAbsent(worker.name(), now);
      }
    }
    return workers;
  }

  private Member asFound(Member worker) {
    if (!worker.up()) {
      // That explains its failures, and it will say so itself when it is well again.
      fanOut.failures().forgive(worker.name());
    }
    if (!fanOut.isPresent(worker)) {
      return worker.asDown();
    }
    return fanOut.failures().isFailing(worker) ? worker.asSick("it fails to fetch rows") : worker;
  }

  private boolean isAbsentFor(String worker, Duration time) {
    Long since = absentSince.get(worker);
    return since != null && nanos.getAsLong() - since >= time.toNanos();
  }

  /** A worker without tiles has nothing to fetch, so only a trial shows that it has recovered. */
  private void retryFailing(Layout layout, Duration after) {
    for (Member worker : members.workers()) {
      if (fanOut.failures().isFailing(worker)
          && isAbsentFor(worker.name(), after)
          && !layout.workers().contains(worker.name())) {
        fanOut.failures().forgive(worker.name());
      }
    }
  }

  /** The workers of a layout whose tiles are to be rebuilt on others. */
  Set<String> givenUp(Layout layout) {
    Set<String> eligible = eligibleWithinGrace(layout).hosts().keySet();
    return layout.workers().stream()
        .filter(worker -> !eligible.contains(worker) && isAbsentFor(worker, gracePeriod))
        .collect(Collectors.toSet());
  }

  /** With the workers that have not been absent for long. */
  EligibleWorkers eligibleWithinGrace(Layout layout) {
    retryFailing(layout, gracePeriod.multipliedBy(GRACE_PERIODS_TO_RETRY));
    List<Member> workers = poll();
    lostZones.update(workers, layout.workers(), this::isAbsentFor);
    Set<String> awaited =
        workers.stream()
            .filter(worker -> !isAbsentFor(worker.name(), gracePeriod) || lostZones.awaits(worker))
            .map(Member::name)
            .collect(Collectors.toSet());
    return EligibleWorkers.of(workers, layout.workers(), Sets.union(awaited, spared(workers)));
  }

  /**
   * The absent workers, if they have left some tile on its last replica. It is empty while most
   * workers are absent, since the others could not hold their tiles.
   */
  Set<String> urgentlyMissed(Layout layout) {
    List<Member> workers = poll();
    Set<String> absent = Sets.intersection(absentSince.keySet(), layout.workers());
    if (2 * absent.size() > layout.workers().size()) {
      urgentRepairsFrom = nanos.getAsLong() + RESTART_PERIOD.toNanos();
    }
    if (absent.isEmpty() || nanos.getAsLong() - urgentRepairsFrom < 0) {
      return Set.of();
    }
    Set<String> missed =
        Sets.difference(absent, spared(workers)).stream()
            .filter(worker -> isAbsentFor(worker, URGENT_PERIOD))
            .collect(Collectors.toSet());
    boolean urgent =
        layout.replicaSets().stream()
            .anyMatch(set -> UrgentRepair.isOnLastReplica(set.replicas(), missed));
    return urgent ? missed : Set.of();
  }

  /** The failure domain of each worker that could take a tile at this moment. */
  Map<String, String> takers() {
    return poll().stream()
        .filter(worker -> worker.up() && !worker.draining())
        .collect(Collectors.toMap(Member::name, Member::host));
  }

  /** Of the workers that answer now. */
  EligibleWorkers eligibleNow(Layout layout) {
    members.invalidate();
    fanOut.reviewVerdicts();
    retryFailing(layout, gracePeriod);
    List<Member> workers = poll();
    deniedGrace.addAll(absentSince.keySet());
    return EligibleWorkers.of(workers, layout.workers(), spared(workers));
  }

  /** Whether nothing should wait any longer for what only this worker may have. */
  boolean isWrittenOff(String worker) {
    return deniedGrace.contains(worker) || isAbsentFor(worker, gracePeriod);
  }

  /**
   * When many disks are full, or many fail alike, moving their tiles would only harm the others.
   */
  static Set<String> spared(List<Member> workers) {
    Set<String> sick =
        workers.stream()
            .filter(worker -> worker.sickness().isPresent())
            .map(Member::name)
            .collect(Collectors.toSet());
    long alive = workers.stream().filter(Member::isAlive).count();
    return sick.size() > Math.max(1, alive / WORKERS_PER_SICK_ONE) ? sick : Set.of();
  }
}
