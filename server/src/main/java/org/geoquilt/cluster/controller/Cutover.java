package org.geoquilt.cluster.controller;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;

/**
 * The cutover of a live migration: decides how much of a wanted change to the catalog is safe,
 * given what the workers hold.
 */
final class Cutover {
  /** Two of three: any single crash leaves one durable copy. */
  static final int QUORUM = 2;

  private Cutover() {}

  /**
   * The target's tiles wherever they are ready, and the current ones elsewhere. A tile is ready if
   * it stays on the same workers, or if a quorum of its new replicas, and no fewer than of its old
   * ones, hold all the rows. So one lost tile holds up no other. A tile that joins others always
   * needs that quorum, since each of them may be whole on another two of the same workers.
   */
  static Layout towards(
      Layout current, Layout target, List<ChangeLog> logs, ReplicaReports reports) {
    int[] healthyNow = reports.healthyReplicas(current, logs);
    int[] healthyThen = reports.healthyReplicas(target, logs);
    return mixed(
        current,
        target,
        (old, fresh) ->
            !ready(
                current.tiles().get(old),
                healthyNow[old],
                target.tiles().get(fresh),
                healthyThen[fresh]),
        false);
  }

  /**
   * The target's tiles wherever a current one has a replica on one of these workers. Their
   * read-only copies go too, and nothing else changes.
   */
  static Layout without(Set<String> workers, Layout current, Layout target) {
    return mixed(
            current,
            target,
            (old, _) -> !Collections.disjoint(current.tiles().get(old).replicas(), workers),
            true)
        .keepingReaders((_, reader) -> !workers.contains(reader));
  }

  /**
   * Gives a tile with one replica the target's as well, before they have any rows. No copy is given
   * up, and loads, which need two replicas once there are two workers, need not wait for the move.
   */
  static Layout widened(Layout current, Layout target) {
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : current.tiles()) {
      List<String> next = target.tiles().get(target.indexOf(tile.cell().firstKey())).replicas();
      Stream<String> both = Stream.concat(tile.replicas().stream(), next.stream()).distinct();
      tiles.add(
          tile.replicas().size() == 1
              ? tile.withReplicas(both.limit(Placement.REPLICAS).toList())
              : tile);
    }
    return new Layout(tiles);
  }

  /**
   * Joint quorums: gives each current tile the replicas that it has in the next layout too, after
   * its own. A load must reach all but one of them, and so reaches a quorum of either set. A tile
   * that is about to be split is split first.
   */
  static Layout shared(Layout current, Layout next) {
    return overlaid(
        current,
        next,
        (old, fresh) ->
            (fresh.cell().level() > old.cell().level() ? fresh : old)
                .withReplicas(
                    Stream.concat(old.replicas().stream(), fresh.replicas().stream())
                        .distinct()
                        .toList()));
  }

  /**
   * The next layout, but with the current tiles where it joins some. Each shared tile has a quorum
   * of its own, so a tile that joined two at once could have only one replica with all their rows.
   */
  static Layout unjoined(Layout current, Layout next) {
    return overlaid(
        current,
        next,
        (old, fresh) -> joins(old, fresh) ? old.withReplicas(fresh.replicas()) : fresh);
  }

  /** Makes one tile of each current and next tile that overlap, in the cell of the smaller. */
  private static Layout overlaid(Layout current, Layout next, BinaryOperator<Tile> combine) {
    List<Tile> tiles = new ArrayList<>();
    for (Tile old : current.tiles()) {
      for (Tile fresh : next.touching(KeyRanges.of(old.cell()))) {
        tiles.add(combine.apply(old, fresh));
      }
    }
    return new Layout(tiles);
  }

  /** Whether the tile is {@linkplain #shared shared} between two sets of replicas. */
  static boolean isShared(Tile tile) {
    return tile.replicas().size() > Placement.REPLICAS;
  }

  /** Gives each shared tile back to the replicas that it had before. */
  static Layout unshared(Layout layout) {
    return layout.tiles().stream().noneMatch(Cutover::isShared)
        ? layout
        : new Layout(
            Lists.transform(
                layout.tiles(),
                tile ->
                    tile.withReplicas(
                        tile.replicas().stream().limit(Placement.REPLICAS).toList())));
  }

  /**
   * Takes each cell from one of two layouts.
   *
   * @param marks given the positions of a current tile and a target's tile that overlap
   * @param markedMove whether the target's tiles are taken where any pair is marked, or where none
   */
  private static Layout mixed(
      Layout current, Layout target, BiPredicate<Integer, Integer> marks, boolean markedMove) {
    List<Tile> tiles = new ArrayList<>();
    int nextOld = 0;
    int nextNew = 0;
    while (nextOld < current.tiles().size()) {
      // Of two cells that start together, one holds the other. That one cuts over whole, or not at
      // all.
      long endKey =
          Math.max(
              current.tiles().get(nextOld).cell().endKey(),
              target.tiles().get(nextNew).cell().endKey());
      int endOld = current.indexOf(endKey - 1) + 1;
      int endNew = target.indexOf(endKey - 1) + 1;
      boolean marked = false;
      for (int old = nextOld; old < endOld; old++) {
        for (int fresh = nextNew; fresh < endNew; fresh++) {
          marked |= marks.test(old, fresh);
        }
      }
      tiles.addAll(
          marked == markedMove
              ? target.tiles().subList(nextNew, endNew)
              : current.tiles().subList(nextOld, endOld));
      nextOld = endOld;
      nextNew = endNew;
    }
    return new Layout(tiles);
  }

  private static boolean ready(Tile old, int healthyNow, Tile fresh, int healthyThen) {
    boolean stays = Set.copyOf(old.replicas()).equals(Set.copyOf(fresh.replicas()));
    int needed = Math.min(fresh.replicas().size(), stays ? QUORUM : Math.max(QUORUM, healthyNow));
    return (stays && !joins(old, fresh)) || healthyThen >= needed;
  }

  private static boolean joins(Tile old, Tile fresh) {
    return fresh.cell().level() < old.cell().level();
  }

  /** Whether a quorum of each tile's replicas holds a log's rows at these keys. */
  static boolean admits(Layout layout, ChangeLog log, KeyRanges keys, ReplicaReports reports) {
    Map<String, KeyRanges> lacking =
        Maps.toMap(layout.workers(), worker -> keys.minus(reports.held(worker, log)));
    return layout.touching(keys).stream()
        .allMatch(
            tile ->
                tile.replicas().stream()
                        .filter(worker -> !lacking.get(worker).intersects(tile.cell()))
                        .count()
                    >= Math.clamp(tile.replicas().size(), 1, QUORUM));
  }
}
