package org.geoquilt.cluster.controller;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.tiling.placement.Placement;

/**
 * The workers that should hold tiles.
 *
 * @param hosts the host of each
 * @param whole whether all of them are up
 */
record EligibleWorkers(Map<String, String> hosts, boolean whole) {

  /**
   * Those that are up and not draining, and those that hold tiles and may soon be back. Others that
   * hold tiles stay for as long as a tile would otherwise have fewer replicas: losing workers must
   * never lower the number of copies that a load needs.
   *
   * @param placed the workers that hold tiles now
   * @param awaited the workers that have been down only for a short while
   */
  static EligibleWorkers of(List<Member> workers, Set<String> placed, Set<String> awaited) {
    Map<String, String> hosts = new TreeMap<>();
    for (Member worker : workers) {
      boolean expected = awaited.contains(worker.name()) && placed.contains(worker.name());
      if (!worker.draining() && (worker.up() || expected)) {
        hosts.put(worker.name(), worker.host());
      }
    }
    List<Member> reserves =
        workers.stream()
            .filter(worker -> placed.contains(worker.name()) && !hosts.containsKey(worker.name()))
            .sorted(Comparator.comparing(worker -> !worker.up()))
            .limit(Math.max(0, Placement.REPLICAS - hosts.size()))
            .toList();
    reserves.forEach(worker -> hosts.put(worker.name(), worker.host()));
    return new EligibleWorkers(
        hosts,
        workers.stream().allMatch(worker -> worker.up() || !hosts.containsKey(worker.name())));
  }
}
