package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Members;
import org.geoquilt.tiling.Layout;

/**
 * Failure detection with a grace period: knows for how long each worker has been absent: down,
 * sick, or up but out of reach by every route. Every coordinator keeps count, so that an election
 * does not start the wait again. One thread only.
 */
final class FailureDetector {
  /** More sick workers than one in so many are not given up. */
  private static final int WORKERS_PER_SICK_ONE = 3;

  private final Members members;
  private final WorkerFanOut fanOut;
  private final Duration gracePeriod;
  private final LongSupplier nanos;
  private final Map<String, Long> absentSince = new HashMap<>();

  FailureDetector(Members members, WorkerFanOut fanOut, Duration gracePeriod, LongSupplier nanos) {
    this.members = members;
    this.fanOut = fanOut;
    this.gracePeriod = gracePeriod;
    this.nanos = nanos;
  }

  /** Notes who is absent now, and returns the workers, with the absent ones as down. */
  List<Member> poll() {
    long now = nanos.getAsLong();
    List<Member> workers =
        members.workers().stream()
            .map(worker -> fanOut.isPresent(worker) ? worker : worker.asDown())
            .toList();
    for (Member worker : workers) {
      if (worker.up()) {
        absentSince.remove(worker.name());
      } else {
        absentSince.putIfAbsent(worker.name(), now);
      }
    }
    return workers;
  }

  /** With the workers that have not been absent for long. */
  EligibleWorkers eligibleWithinGrace(Layout layout) {
    List<Member> workers = poll();
    long now = nanos.getAsLong();
    Set<String> awaited =
        absentSince.keySet().stream()
            .filter(worker -> now - absentSince.get(worker) < gracePeriod.toNanos())
            .collect(Collectors.toSet());
    return EligibleWorkers.of(workers, layout.workers(), Sets.union(awaited, spared(workers)));
  }

  /** Of the workers that answer now. */
  EligibleWorkers eligibleNow(Layout layout) {
    members.invalidate();
    fanOut.retrySilent();
    List<Member> workers = poll();
    return EligibleWorkers.of(workers, layout.workers(), spared(workers));
  }

  /** When many disks are full, moving their tiles would only fill the others. */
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
