package org.geoquilt.tiling.placement;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;

/**
 * Divides the workers into groups of three <em>mirrors</em>, each of which holds one region, and
 * the <em>spares</em> that are left over.
 *
 * <p>Groups are not stored. They are read from a layout as its heaviest disjoint sets of replicas,
 * and are kept as far as their workers remain. A group that has lost a mirror takes a spare, a new
 * worker or a survivor of another such group. If there is none, and only the smallest of
 * three zones lacks one, it stays <em>incomplete</em>: mirrors of other groups in that zone stand in
 * for a few shards each. Otherwise it is dissolved, and its survivors become spares.
 */
final class MirrorGroups {
  static final int NONE = -1;

  /** However much the spares could read of a shard, its group is charged with this part. */
  private static final double LEAST_MIRRORS_PART = 0.1;

  /**
   * The same for a shard on the spares of two zones. The mirror in the third zone must hold all
   * such shards, and would be given nearly two regions if they counted only for their reads.
   */
  private static final double LEAST_LONE_MIRRORS_PART = 0.7;

  /** Of a mean region's weight. */
  private static final double LEAST_REGION = 0.75;

  private final FailureDomains domains;
  private final List<List<String>> groups = new ArrayList<>();
  private final Set<String> spares;

  /** The group of each mirror that already holds that group's region. */
  private final Map<String, Integer> incumbents = new HashMap<>();

  MirrorGroups(Layout current, FailureDomains domains) {
    this.domains = domains;
    spares = new TreeSet<>(domains.workers());
    List<List<String>> former =
        formerGroups(current).stream()
            .map(this::survivors)
            .sorted(Comparator.comparingInt(group -> -group.size()))
            .toList();
    for (List<String> group : former) {
      if (groups.size() < domains.possibleGroups()
          || (groups.size() < domains.possiblePairs() && holdsRegion(group, current))) {
        groups.add(group);
      }
    }
    Map<String, List<String>> formerGroupOf = new HashMap<>();
    for (List<String> group : groups) {
      group.forEach(spares::remove);
      group.forEach(mirror -> formerGroupOf.put(mirror, group));
    }
    while (groups.size() < domains.possibleGroups()) {
      groups.add(new ArrayList<>());
    }
    groups.forEach(this::fill);
    groups.removeIf(List::isEmpty);
    groups.forEach(Collections::sort);
    groups.sort(Comparator.comparing(List::getFirst));
    formerGroupOf.forEach(
        (mirror, group) -> {
          if (group.contains(mirror)) {
            incumbents.put(mirror, groups.indexOf(group));
          }
        });
  }

  /**
   * A spare that has taken much of a hot region outweighs the mirror beside it. It still stands in
   * for other groups too, and so is known by its many peers.
   */
  private static List<List<String>> formerGroups(Layout current) {
    List<ReplicaSet> sets = new ArrayList<>(current.replicaSets());
    sets.sort(
        Comparator.comparingDouble(ReplicaSet::weight)
            .thenComparingInt(set -> current.countTouching(set.keys()))
            .reversed());
    List<List<String>> heaviest = disjoint(sets);
    if (areApart(heaviest, sets)) {
      return heaviest;
    }
    SetMultimap<String, String> peers = HashMultimap.create();
    sets.forEach(set -> set.replicas().forEach(name -> peers.putAll(name, set.replicas())));
    sets.sort(
        Comparator.comparingInt(
            set -> set.replicas().stream().mapToInt(name -> peers.get(name).size()).sum()));
    List<List<String>> closest = disjoint(sets);
    return areApart(closest, sets) ? closest : heaviest;
  }

  /** Whether no set of replicas has mirrors of two whole groups. */
  private static boolean areApart(List<List<String>> groups, List<ReplicaSet> sets) {
    Map<String, List<String>> groupOf = new HashMap<>();
    groups.stream()
        .filter(group -> group.size() == Placement.REPLICAS)
        .forEach(group -> group.forEach(mirror -> groupOf.put(mirror, group)));
    return sets.stream()
        .allMatch(
            set ->
                set.replicas().stream()
                        .map(groupOf::get)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                    <= 1);
  }

  /** Whole sets of replicas first, and then pairs, such as an {@link UrgentRepair} leaves. */
  private static List<List<String>> disjoint(List<ReplicaSet> sets) {
    List<List<String>> former = new ArrayList<>();
    Set<String> claimed = new HashSet<>();
    for (int mostClaimed = 0; mostClaimed <= 1; mostClaimed++) {
      for (ReplicaSet set : sets) {
        List<String> free =
            set.replicas().stream().filter(name -> !claimed.contains(name)).toList();
        if (set.replicas().size() - free.size() <= mostClaimed) {
          former.add(free);
          claimed.addAll(free);
        }
      }
    }
    return former;
  }

  /** Two spares may have the same shards too, but not as many as a region has. */
  private boolean holdsRegion(List<String> group, Layout current) {
    double together =
        current.replicaSets().stream()
            .filter(set -> set.replicas().containsAll(group))
            .mapToDouble(ReplicaSet::weight)
            .sum();
    return group.size() > 1 && together * domains.possiblePairs() > LEAST_REGION * current.weight();
  }

  private List<String> survivors(List<String> former) {
    List<String> group = new ArrayList<>();
    for (String worker : former) {
      if (domains.workers().contains(worker) && domains.canJoin(group, worker)) {
        group.add(worker);
      }
    }
    return group;
  }

  /** Completes a group. If it cannot, and the group may not stay incomplete, it empties it. */
  private void fill(List<String> group) {
    while (group.size() < domains.copies()) {
      if (!addSpare(group) && (domains.areZones() || !addMirrorOfAnother(group))) {
        if (groups.size() <= domains.possibleGroups()) {
          spares.addAll(group);
          group.clear();
        }
        return;
      }
    }
  }

  /** Prefers a domain that the group lacks, and then the one with the most workers left. */
  private boolean addSpare(List<String> group) {
    Map<String, Long> left =
        spares.stream().collect(Collectors.groupingBy(domains::of, Collectors.counting()));
    Optional<String> best =
        spares.stream()
            .filter(spare -> domains.canJoin(group, spare))
            .min(
                Comparator.comparingInt((String spare) -> domains.repeats(group, spare))
                    .thenComparingLong(spare -> -left.get(domains.of(spare))));
    best.ifPresent(spares::remove);
    best.ifPresent(group::add);
    return best.isPresent();
  }

  /** When all spares are in the wrong domain, one of them releases a mirror of another group. */
  private boolean addMirrorOfAnother(List<String> group) {
    for (List<String> other : groups.reversed()) {
      for (String mirror : List.copyOf(other)) {
        if (domains.canJoin(group, mirror)) {
          other.remove(mirror);
          if (addSpare(other)) {
            group.add(mirror);
            return true;
          }
          other.add(mirror);
        }
      }
    }
    return false;
  }

  FailureDomains domains() {
    return domains;
  }

  int size() {
    return groups.size();
  }

  List<String> mirrors(int group) {
    return groups.get(group);
  }

  boolean isIncomplete(int group) {
    return mirrors(group).size() < domains.copies();
  }

  /** In the order of their names. */
  Set<String> spares() {
    return spares;
  }

  /** The group in whose region a shard with these replicas lies, or {@link #NONE}. */
  int holding(List<String> replicas) {
    List<Integer> votes =
        replicas.stream().filter(incumbents::containsKey).map(incumbents::get).toList();
    return votes.stream()
        .max(Comparator.comparingInt(group -> Collections.frequency(votes, group)))
        .orElse(NONE);
  }

  /** Whether these replicas are mirrors of one group, apart from any spares and stand-ins. */
  boolean areOneGroup(List<String> replicas) {
    int group = holding(replicas);
    if (group == NONE) {
      return false;
    }
    return isIncomplete(group)
        ? replicas.containsAll(mirrors(group))
        : replicas.stream().allMatch(name -> spares.contains(name) || mirrors(group).contains(name));
  }

  /**
   * The work that is left to the mirrors, if each spare reads one worker's share of the map from
   * what it holds.
   *
   * @param replicas of each of some pieces that make up the map
   * @param weights of the same pieces
   */
  double[] workOfMirrors(List<List<String>> replicas, double[] weights) {
    double share = Arrays.stream(weights).sum() / domains.workers().size();
    double[] work = weights.clone();
    for (String spare : spares) {
      int[] held =
          IntStream.range(0, work.length).filter(at -> replicas.get(at).contains(spare)).toArray();
      double heldWeight = Arrays.stream(held).mapToDouble(at -> weights[at]).sum();
      double read = heldWeight > share ? share / heldWeight : 1;
      for (int at : held) {
        boolean lone =
            domains.areZones() && replicas.get(at).stream().filter(spares::contains).count() > 1;
        double least = lone ? LEAST_LONE_MIRRORS_PART : LEAST_MIRRORS_PART;
        work[at] = Math.max(work[at] - read * weights[at], least * weights[at]);
      }
    }
    return work;
  }
}
