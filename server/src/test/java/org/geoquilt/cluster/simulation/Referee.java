package org.geoquilt.cluster.simulation;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.tiling.Tile;

/**
 * Sees every catalog version and every disk, and checks the promises against a plain model: a set
 * of values, changed by each load in the order of the commits.
 *
 * <p>One worker, the victim, may lose its data any number of times. The others only crash.
 */
final class Referee {
  /** What one attempt at a load asks for. Those of one label add the same values. */
  record Intent(String label, long snapshot, Set<Long> added, Set<Long> removed) {}

  private final Catalog catalog;
  private final Map<String, SimulatedWorker> workers;
  private final SimulatedWorker victim;
  private final Map<Long, Intent> undecided = new HashMap<>();
  private final Set<Long> failed = new HashSet<>();
  private final Map<String, Long> committedAt = new HashMap<>();
  private final TreeMap<Long, Set<Long>> valuesAt = new TreeMap<>(Map.of(0L, Set.of()));

  /** Every part that a load has committed and no truncation has removed, with its version. */
  private final Map<PartRef, Long> parts = new LinkedHashMap<>();

  private Snapshot head;
  private long acknowledged;
  private long attempts;
  private final Map<String, Long> counts = new TreeMap<>();

  Referee(Catalog catalog, Map<String, SimulatedWorker> workers, SimulatedWorker victim) {
    this.catalog = catalog;
    this.workers = workers;
    this.victim = victim;
    head = catalog.latest();
  }

  SimulatedWorker victim() {
    return victim;
  }

  Snapshot head() {
    return head;
  }

  /** The version of the last acknowledged load. */
  long acknowledged() {
    return acknowledged;
  }

  /** How often each kind of thing happened, to show that a run tested something. */
  Map<String, Long> counts() {
    return counts;
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** Returns a number for the attempt, which its load must give as its digest. */
  long attempted(Intent intent) {
    undecided.put(++attempts, intent);
    return attempts;
  }

  private static long attemptOf(LoadRecord load) {
    return Long.parseLong(load.digest());
  }

  void acknowledged(String label, long load, LoadRecord outcome) {
    require(attemptOf(outcome) == load, "a retry was acknowledged, though its rows are not stored");
    require(
        Long.valueOf(outcome.version()).equals(committedAt.get(label)),
        "a load was acknowledged that did not commit at that version");
    acknowledged = Math.max(acknowledged, outcome.version());
    count("loads acknowledged");
  }

  /** A client takes 23G01 for an acknowledgement of its earlier attempt. */
  void alreadyCommitted(String label, long load) {
    require(committedAt.containsKey(label), "a label was called committed that is not");
    require(load == 0 || undecided.containsKey(load), "the attempt that committed got 23G01");
    failed.add(load);
    acknowledged = Math.max(acknowledged, committedAt.get(label));
    count("loads repeated");
  }

  void failed(long load, SqlException error) {
    count("loads failed with " + error.state().code());
    if (error.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN && load != 0) {
      require(undecided.containsKey(load), "a load committed and yet failed");
      failed.add(load);
    }
  }

  /** Called after every transaction on the catalog. */
  void observe() {
    Snapshot before = head;
    head = catalog.latest();
    if (head.version() == before.version()) {
      return;
    }
    List<LoadRecord> loads =
        undecided.values().stream()
            .flatMap(intent -> catalog.load(intent.label).stream())
            .filter(each -> each.version() == head.version())
            .distinct()
            .toList();
    long seen =
        loads.stream()
            .map(load -> undecided.get(attemptOf(load)))
            .filter(Objects::nonNull)
            .mapToLong(Intent::snapshot)
            .min()
            .orElse(0);
    loads.forEach(this::committed);
    ChangeLog log = logOf(head);
    log.changes()
        .forEach(change -> change.parts().forEach(part -> parts.put(part, change.version())));
    parts.values().removeIf(version -> version <= log.floor());
    if (loads.isEmpty() && log.base() > logOf(before).base()) {
      count("logs trimmed");
    } else if (!head.layout().equals(before.layout())) {
      boolean shared = head.layout().tiles().stream().anyMatch(tile -> tile.replicas().size() > 3);
      count(shared ? "layouts shared" : "layouts");
    }
    checkCount();
    checkQuorums(before);
    checkJoinedTiles(before);
    checkWholeCopies(before);
    checkNoGapCounted(before, seen);
    checkNothingIsLost();
  }

  private void committed(LoadRecord load) {
    require(!failed.contains(attemptOf(load)), "a load failed and yet committed");
    Intent intent = undecided.remove(attemptOf(load));
    require(committedAt.put(intent.label, load.version()) == null, "a label loaded twice");
    Set<Long> values = new HashSet<>(valuesAt.lastEntry().getValue());
    require(values.containsAll(intent.removed), "two loads deleted one row");
    values.removeAll(intent.removed);
    values.addAll(intent.added);
    valuesAt.put(load.version(), values);
  }

  /**
   * A part that is new, or a tile that has new replicas, is on two of them. A tile that is shared
   * for a cutover still belongs to its old replicas, and moves when those are dropped.
   */
  private void checkQuorums(Snapshot before) {
    for (PartRef part : parts.keySet()) {
      for (Tile tile : head.layout().touching(part.footprint())) {
        KeyRanges keys = KeyRanges.of(tile.cell()).intersection(part.footprint());
        boolean moved =
            before.layout().touching(keys).stream()
                .anyMatch(old -> !owners(old).containsAll(owners(tile)));
        if (moved || parts.get(part) > before.version()) {
          long copies = copies(part, tile, owners(tile), SimulatedWorker::promised);
          require(copies >= 2, "a tile was entrusted to fewer than two replicas");
        }
      }
    }
  }

  private void checkCount() {
    require(
        head.tables().stream().mapToLong(Table::rows).sum()
            == valuesAt.lastEntry().getValue().size(),
        "the catalog's count differs from the rows that the committed loads left");
  }

  /** Two replicas of a tile that joins others have all the rows of all of those. */
  private void checkJoinedTiles(Snapshot before) {
    for (Tile tile : head.layout().tiles()) {
      if (before.layout().touching(KeyRanges.of(tile.cell())).size() > 1) {
        count("tiles joined");
        require(wholeCopies(parts.keySet(), tile) >= 2, "a joined tile has one whole replica");
      }
    }
  }

  /** Two replicas of each tile have all the parts of a new change. */
  private void checkWholeCopies(Snapshot before) {
    List<PartRef> added =
        List.copyOf(Maps.filterValues(parts, version -> version > before.version()).keySet());
    for (Tile tile : added.isEmpty() ? List.<Tile>of() : head.layout().tiles()) {
      require(
          wholeCopies(added, tile) >= 2, "fewer than two replicas of a tile have all of a load");
    }
  }

  /** In each tile that a new change touches, two replicas have it and all that its loads saw. */
  private void checkNoGapCounted(Snapshot before, long seen) {
    KeyRanges touched =
        Maps.filterValues(parts, version -> version > before.version()).keySet().stream()
            .map(PartRef::footprint)
            .reduce(KeyRanges.NONE, KeyRanges::union);
    Set<PartRef> needed =
        Maps.filterValues(parts, version -> version <= seen || version > before.version()).keySet();
    for (Tile tile : head.layout().touching(touched)) {
      require(wholeCopies(needed, tile) >= 2, "a replica with a gap was counted for a load");
    }
  }

  private long wholeCopies(Collection<PartRef> all, Tile tile) {
    return owners(tile).stream()
        .filter(
            worker ->
                all.stream()
                    .allMatch(
                        part ->
                            copies(part, tile, List.of(worker), SimulatedWorker::promised) == 1))
        .count();
  }

  private static List<String> owners(Tile tile) {
    return tile.replicas().stream().limit(3).toList();
  }

  /** How many of a tile's replicas have its share of the part; one without a disk counts. */
  private long copies(
      PartRef part, Tile tile, List<String> replicas, Function<SimulatedWorker, Disk> disks) {
    KeyRanges keys = KeyRanges.of(tile.cell()).intersection(part.footprint());
    return replicas.stream()
        .map(workers::get)
        .map(disks)
        .filter(
            disk ->
                disk == null
                    || disk.keysOf(logOf(head).storage(), parts.get(part), part).contains(keys))
        .count();
  }

  /** Only the victim's losses bring a tile below two copies, and its replicas have the rows. */
  void checkNothingIsLost() {
    for (PartRef part : parts.keySet()) {
      for (Tile tile : head.layout().touching(part.footprint())) {
        long copies =
            copies(part, tile, owners(tile), worker -> worker == victim ? null : worker.disk());
        require(copies >= 2, "a copy that was counted on has been thrown away");
      }
    }
    Function<Tile, List<SimulatedWorker>> replicas =
        tile -> tile.replicas().stream().map(workers::get).toList();
    checkReadable(head, replicas);
    SimulatedHistory.someKeptVersions(head).forEach(past -> checkReadable(past, replicas));
  }

  /** Some disks still have all of a pinned snapshot. */
  void checkRetained(Snapshot pinned) {
    checkReadable(pinned, _ -> List.copyOf(workers.values()));
  }

  private void checkReadable(Snapshot snapshot, Function<Tile, List<SimulatedWorker>> holders) {

    List<SimulatedRow> rows = new ArrayList<>();
    for (Tile tile : snapshot.layout().tiles()) {
      KeyRanges keys = KeyRanges.of(tile.cell());
      Disk pooled =
          Disk.pooling(
              holders.apply(tile).stream()
                  .filter(holder -> holder != victim)
                  .map(SimulatedWorker::disk)
                  .toList());
      LayerMap.Cover cover = new LayerMap(logOf(snapshot), pooled).snapshot();
      require(cover.held().contains(keys), "committed rows are lost");
      rows.addAll(pooled.read(cover, keys));
    }
    checkAnswer(snapshot, rows);
  }

  void checkAnswer(Snapshot snapshot, List<SimulatedRow> rows) {
    Set<Long> expected = valuesAt.floorEntry(snapshot.version()).getValue();
    require(
        rows.size() == expected.size()
            && rows.stream().map(SimulatedRow::value).collect(Collectors.toSet()).equals(expected),
        "the rows differ from those that the committed loads left");
  }

  /**
   * Whether each worker holds all that the layout gives it, and nothing else. One out of reach must
   * be given nothing.
   */
  boolean isTidy() {
    Map<String, KeyRanges> assigned = head.layout().rangesByWorker();
    return workers.values().stream()
        .allMatch(
            worker ->
                worker.isReachable()
                    ? !worker.hasSpools()
                        && holdsJust(
                            worker.disk(), assigned.getOrDefault(worker.name(), KeyRanges.NONE))
                    : !assigned.containsKey(worker.name()));
  }

  private boolean holdsJust(Disk disk, KeyRanges keys) {
    ChangeLog log = logOf(head);
    LayerMap map = new LayerMap(log, disk);
    Set<Long> read =
        map.snapshot().pieces().stream()
            .map(piece -> piece.part().id())
            .collect(Collectors.toSet());
    return map.unlayered(keys).isEmpty()
        && read.containsAll(disk.parts().keySet())
        && disk.parts().values().stream().allMatch(share -> keys.contains(share.coverage()));
  }

  private static ChangeLog logOf(Snapshot snapshot) {
    return snapshot.tables().stream().map(Table::log).findFirst().orElse(ChangeLog.empty(0));
  }

  static void require(boolean promise, String broken) {
    if (!promise) {
      throw new AssertionError(broken);
    }
  }
}
