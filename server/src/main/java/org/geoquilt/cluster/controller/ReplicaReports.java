package org.geoquilt.cluster.controller;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;

/**
 * What the workers that answered say they hold. One that did not answer counts as holding nothing.
 */
public record ReplicaReports(Map<String, Inventory> inventories) {
  public ReplicaReports {
    inventories = Map.copyOf(inventories);
  }

  /**
   * For each tile, in order, how many of its replicas answered and hold the {@link #requiredLogs}.
   */
  public int[] healthyReplicas(Snapshot snapshot) {
    return healthyReplicas(snapshot.layout(), requiredLogs(snapshot));
  }

  /**
   * For each tile, in order, how many of its replicas answered and hold all of these logs' rows
   * there.
   */
  public int[] healthyReplicas(Layout layout, List<ChangeLog> logs) {
    Map<String, KeyRanges> lacking = lacking(logs);
    int[] healthy = new int[layout.tiles().size()];
    for (int position = 0; position < healthy.length; position++) {
      Tile tile = layout.tiles().get(position);
      for (String worker : tile.replicas()) {
        healthy[position] +=
            lacking.getOrDefault(worker, KeyRanges.ALL).intersects(tile.cell()) ? 0 : 1;
      }
    }
    return healthy;
  }

  /**
   * Returns the logs that a replica must hold to be healthy. Those of history count only at the
   * keys that the workers can supply between them. So a lost table that has been dropped holds up
   * no move.
   */
  public List<ChangeLog> requiredLogs(Snapshot snapshot) {
    return requiredLogs(snapshot, snapshot.version(), _ -> false);
  }

  /**
   * Does the same for reports that were asked for at an earlier version. They cannot show that a
   * later change is lost, so a log that has one counts in full. Nor can they show that of the keys
   * of a replica that has not answered, if that is awaited.
   */
  List<ChangeLog> requiredLogs(Snapshot snapshot, long reportedAt, Predicate<String> isAwaited) {
    KeyRanges unreported =
        snapshot.layout().workers().stream()
            .filter(worker -> !inventories.containsKey(worker) && isAwaited.test(worker))
            .map(worker -> snapshot.layout().rangesByWorker().get(worker))
            .reduce(KeyRanges.NONE, KeyRanges::union);
    Stream<ChangeLog> past =
        Stream.concat(snapshot.history().logs().stream(), namedVersions(snapshot).stream());
    return Stream.concat(
            snapshot.logs().stream(),
            past.map(log -> log.version() > reportedAt ? log : whereHeld(log, unreported)))
        .toList();
  }

  /**
   * Returns the named versions of the retired logs whose last version some worker has purged, as
   * release 0.3 could. A copy of the last version does not bring them along.
   */
  List<ChangeLog> namedVersions(Snapshot snapshot) {
    List<ChangeLog> logs = new ArrayList<>();
    for (ChangeLog retired : snapshot.history().logs()) {
      snapshot.history().snapshots().stream()
          .map(NamedSnapshot::version)
          .filter(version -> retired.floor() < version && version < retired.version())
          .max(Comparator.naturalOrder())
          .filter(_ -> isPurged(retired))
          .map(retired::at)
          .ifPresent(logs::add);
    }
    return logs;
  }

  private boolean isPurged(ChangeLog log) {
    return inventories.values().stream()
        .flatMap(inventory -> inventory.layers().of(log.storage()).stream())
        .anyMatch(layer -> !layer.header().answers(log.version()));
  }

  private ChangeLog whereHeld(ChangeLog log, KeyRanges unreported) {
    KeyRanges byOne =
        inventories.values().stream()
            .map(inventory -> inventory.held(log))
            .reduce(unreported, KeyRanges::union);
    return byOne.equals(KeyRanges.ALL)
        ? log
        : log.within(byOne.union(Inventory.heldTogether(inventories.values(), log)));
  }

  /**
   * Whether some tile would lack a quorum without the workers that have rows and are short of
   * space. Loads and repairs go round a single full disk, as they go round a dead worker.
   */
  boolean lackSpaceForQuorum(Layout layout) {
    Set<String> full =
        Set.copyOf(
            Maps.filterValues(inventories, disk -> disk.layers().shortOfSpace() && disk.bytes() > 0)
                .keySet());
    return lacksQuorumWithout(full, layout);
  }

  static boolean lacksQuorumWithout(Set<String> full, Layout layout) {
    return layout.replicaSets().stream()
        .map(ReplicaSet::replicas)
        .anyMatch(
            all ->
                all.stream().filter(worker -> !full.contains(worker)).count()
                    < Math.min(Cutover.QUORUM, all.size()));
  }

  /** The keys at which a worker holds a log's rows. */
  KeyRanges held(String worker, ChangeLog log) {
    Inventory inventory = inventories.get(worker);
    return inventory == null ? KeyRanges.NONE : inventory.held(log);
  }

  /** For each worker that answered, the keys at which it lacks any of these logs' rows. */
  Map<String, KeyRanges> lacking(List<ChangeLog> logs) {
    Map<String, KeyRanges> lacking = new HashMap<>();
    inventories.forEach((worker, inventory) -> lacking.put(worker, lacking(inventory, logs)));
    return lacking;
  }

  private static KeyRanges lacking(Inventory inventory, List<ChangeLog> logs) {
    return logs.stream()
        .map(log -> KeyRanges.ALL.minus(inventory.held(log)))
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }

  /** Those of the members that have not restarted since they answered. */
  List<Member> reporters(List<Member> members) {
    return members.stream()
        .filter(member -> inventories.containsKey(member.name()))
        .filter(member -> inventories.get(member.name()).incarnation() == member.incarnation())
        .toList();
  }

  /** Only their answers. */
  ReplicaReports of(List<Member> reporters) {
    Map<String, Inventory> kept = new HashMap<>();
    reporters.forEach(member -> kept.put(member.name(), inventories.get(member.name())));
    return new ReplicaReports(kept);
  }
}
