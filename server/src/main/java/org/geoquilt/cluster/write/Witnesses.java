package org.geoquilt.cluster.write;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/** Greedy set cover: few workers whose answers would prove that every tile can be reached. */
final class Witnesses {
  private final Set<String> chosen = new HashSet<>();

  /** For each worker, the sets of replicas that it is in and that have no witness yet. */
  private final Map<String, Set<List<String>>> open = new TreeMap<>();

  private Witnesses(Layout layout) {
    layout.tiles().stream()
        .map(Tile::replicas)
        .distinct()
        .forEach(
            replicas ->
                replicas.forEach(
                    worker -> open.computeIfAbsent(worker, _ -> new HashSet<>()).add(replicas)));
  }

  /**
   * A replica of every tile that has one which is up.
   *
   * @param touched those that are called anyway, and so come first
   */
  static Set<String> choose(Layout layout, Predicate<String> up, Predicate<String> touched) {
    Witnesses witnesses = new Witnesses(layout);
    witnesses.chooseAmong(up.and(touched));
    witnesses.chooseAmong(up);
    return witnesses.chosen;
  }

  private void chooseAmong(Predicate<String> eligible) {
    List<String> candidates = open.keySet().stream().filter(eligible).toList();
    while (candidates.stream().anyMatch(worker -> !open.get(worker).isEmpty())) {
      add(Collections.max(candidates, Comparator.comparingInt(each -> open.get(each).size())));
    }
  }

  private void add(String witness) {
    chosen.add(witness);
    for (List<String> replicas : List.copyOf(open.get(witness))) {
      replicas.forEach(worker -> open.get(worker).remove(replicas));
    }
  }
}
