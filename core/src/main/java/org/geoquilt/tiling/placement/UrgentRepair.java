package org.geoquilt.tiling.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.geometry.Cell;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Shard;
import org.geoquilt.tiling.Tile;

/**
 * Gives each shard that is on its last replica a second one, since no load can commit there until
 * it has two. This needs no survey of the rows and changes no other shard. Several workers share
 * the copying, so that it ends soon. {@link Placement} restores the groups of mirrors later, when
 * the absent workers have returned or been given up.
 */
public final class UrgentRepair {
  /** A neighbour is preferred until it holds this part of the mean more than another worker. */
  private static final double NEIGHBOUR_PREFERENCE = 0.25;

  /** No worker takes a shard once it holds this multiple of the mean. */
  private static final double MOST_HELD = 2;

  private final Layout layout;
  private final Map<String, String> domains;
  private final Map<String, Double> held = new TreeMap<>();
  private final double meanHeld;

  private UrgentRepair(Layout layout, Map<String, String> domains) {
    this.layout = layout;
    this.domains = domains;
    domains.keySet().forEach(worker -> held.put(worker, 0.0));
    layout.shards().forEach(shard -> shard.replicas().forEach(worker -> add(worker, shard)));
    meanHeld = Placement.REPLICAS * layout.weight() / Math.max(1, layout.workers().size());
  }

  /**
   * The layout in which one absent replica of each such shard is replaced.
   *
   * @param domains the failure domain of each worker that may take a shard
   */
  public static Layout plan(Layout layout, Set<String> absent, Map<String, String> domains) {
    UrgentRepair repair = new UrgentRepair(layout, domains);
    Map<Cell, List<String>> changed = new HashMap<>();
    for (Shard shard : layout.shards()) {
      if (isOnLastReplica(shard.replicas(), absent)) {
        List<String> replicas = repair.repaired(shard, absent);
        layout.touching(shard.keys()).forEach(tile -> changed.put(tile.cell(), replicas));
      }
    }
    return new Layout(
        layout.tiles().stream()
            .map(tile -> tile.withReplicas(changed.getOrDefault(tile.cell(), tile.replicas())))
            .toList());
  }

  /** Whether exactly one of several replicas is left. */
  public static boolean isOnLastReplica(List<String> replicas, Set<String> absent) {
    return replicas.size() > 1
        && replicas.stream().filter(worker -> !absent.contains(worker)).count() == 1;
  }

  private List<String> repaired(Shard shard, Set<String> absent) {
    List<String> replicas = new ArrayList<>(shard.replicas());
    String last =
        replicas.stream().filter(worker -> !absent.contains(worker)).findAny().orElseThrow();
    Optional<String> taker = taker(shard, last);
    if (taker.isPresent()) {
      replicas.set(replicas.getLast().equals(last) ? 0 : replicas.size() - 1, taker.get());
      add(taker.get(), shard);
    }
    return replicas;
  }

  private Optional<String> taker(Shard shard, String last) {
    Set<String> neighbours = neighbours(shard);
    return held.keySet().stream()
        .filter(worker -> !shard.replicas().contains(worker))
        .filter(worker -> held.get(worker) <= MOST_HELD * meanHeld)
        .min(
            Comparator.comparing((String worker) -> domains.get(worker).equals(domains.get(last)))
                .thenComparingDouble(
                    worker ->
                        held.get(worker)
                            - (neighbours.contains(worker) ? NEIGHBOUR_PREFERENCE * meanHeld : 0)));
  }

  /** The holders of the tiles that come before or after the shard's along the curve. */
  private Set<String> neighbours(Shard shard) {
    Set<String> neighbours = new HashSet<>();
    for (long bound : shard.keys().bounds()) {
      for (long key : new long[] {bound - 1, bound}) {
        Tile tile = layout.tiles().get(layout.indexOf(key));
        neighbours.addAll(tile.replicas());
      }
    }
    return neighbours;
  }

  private void add(String worker, Shard shard) {
    held.computeIfPresent(worker, (_, weight) -> weight + shard.weight());
  }
}
