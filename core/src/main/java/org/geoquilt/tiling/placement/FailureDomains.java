package org.geoquilt.tiling.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rule that spreads replicas over failure domains, which are the values of {@code
 * --host-label}.
 *
 * <p>A shard has at most one replica in a domain, unless that would overfill the workers of the
 * small domains. Then it may have two, or if need be three. With domains of 4, 4 and 1 workers, for
 * example, one replica in each would put every row on the last worker, so two are allowed.
 */
final class FailureDomains {
  /** Replicas are not spread so far that a worker would hold this multiple of the mean. */
  private static final double MOST_HELD = 1.75;

  private static final int LEAST_STAND_INS = 8;

  private final Map<String, String> domainOf;
  private final Map<String, Integer> sizes = new HashMap<>();
  private final int mostInOneDomain;

  /** Takes the domain of each worker, of which there must be one. */
  FailureDomains(Map<String, String> domainOf) {
    this.domainOf = new TreeMap<>(domainOf);
    domainOf.values().forEach(domain -> sizes.merge(domain, 1, Integer::sum));
    int most = 1;
    while (MOST_HELD * copies() * possibleGroups(most) <= domainOf.size()) {
      most++;
    }
    mostInOneDomain = most;
  }

  /** In the order of their names. */
  Set<String> workers() {
    return domainOf.keySet();
  }

  String of(String worker) {
    return domainOf.get(worker);
  }

  /** The number of replicas that each shard has. */
  int copies() {
    return Math.min(Placement.REPLICAS, domainOf.size());
  }

  /** The most groups of mirrors that the rule allows. */
  int possibleGroups() {
    return possibleGroups(mostInOneDomain);
  }

  /**
   * The same, if groups may lack their mirror in the smallest zone. A few workers are spares
   * instead, since each of them would have to stand in for too much.
   */
  int possiblePairs() {
    return areZones() && possibleGroups() >= LEAST_STAND_INS
        ? sizes.values().stream().sorted().toList().get(1)
        : possibleGroups();
  }

  private int possibleGroups(int most) {
    int groups = domainOf.size() / copies();
    while (usableWorkers(groups * most) < groups * copies()) {
      groups--;
    }
    return groups;
  }

  private int usableWorkers(int mostOfOneDomain) {
    return sizes.values().stream().mapToInt(size -> Math.min(size, mostOfOneDomain)).sum();
  }

  /** Whether every domain holds the whole map once, as three zones do. */
  boolean areZones() {
    return mostInOneDomain == 1 && sizes.size() == copies();
  }

  /** How many of the others are in the worker's domain. */
  int repeats(Collection<String> others, String worker) {
    return (int) others.stream().filter(other -> of(other).equals(of(worker))).count();
  }

  /** Whether the worker may hold a shard beside these others. */
  boolean canJoin(Collection<String> others, String worker) {
    return others.size() < copies()
        && !others.contains(worker)
        && repeats(others, worker) < mostInOneDomain;
  }

  /** Whether these are enough replicas, and far enough apart. */
  boolean accepts(List<String> replicas) {
    return replicas.size() == copies()
        && replicas.stream().allMatch(worker -> repeats(replicas, worker) <= mostInOneDomain);
  }

  /**
   * The part of the map that the worker holds if all hold as nearly the same as the rule allows.
   */
  double evenHolding(String worker) {
    return Math.min(
        copies() / (double) domainOf.size(), mostInOneDomain / (double) sizes.get(of(worker)));
  }
}
