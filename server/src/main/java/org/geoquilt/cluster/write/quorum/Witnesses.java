package org.geoquilt.cluster.write.quorum;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/** Greedy set cover: few workers whose answers would prove that every tile can be reached. */
final class Witnesses {
  private static final Cache<Layout, Set<String>> LATEST =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(8).build();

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

  /** A replica of every tile that has any. It is worked out once for each layout. */
  static Set<String> of(Layout layout) {
    return LATEST.asMap().computeIfAbsent(layout, _ -> new Witnesses(layout).choose());
  }

  private Set<String> choose() {
    while (open.values().stream().anyMatch(left -> !left.isEmpty())) {
      add(Collections.max(open.keySet(), Comparator.comparingInt(each -> open.get(each).size())));
    }
    return Set.copyOf(chosen);
  }

  private void add(String witness) {
    chosen.add(witness);
    for (List<String> replicas : List.copyOf(open.get(witness))) {
      replicas.forEach(worker -> open.get(worker).remove(replicas));
    }
  }
}
