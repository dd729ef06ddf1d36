package org.geoquilt.metadata;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;

/**
 * What garbage collection must leave alone.
 *
 * @param firstOpenId a part with this id or a later one may belong to a write in progress
 * @param snapshots the versions from the oldest that may be pinned to the latest, in order. Of
 *     those that are not pinned, any but the first and the last of a layout may be missing, and
 *     none has tables. Only the latest is sure to have its rules and statistics
 * @param superseded committed parts that no pinned snapshot lists, and so nobody can read
 * @param skippedIds those of the parts that another copy of the catalog may name: one that is away,
 *     or that a forced recovery gave up, and that may still be found. They are not garbage
 */
public record Retention(
    long firstOpenId, List<Snapshot> snapshots, Set<Long> superseded, RangeSet<Long> skippedIds) {
  public Retention {
    snapshots = List.copyOf(snapshots);
    superseded = Set.copyOf(superseded);
    skippedIds = ImmutableRangeSet.copyOf(skippedIds);
  }

  /** Where no recovery was ever forced. */
  public Retention(long firstOpenId, List<Snapshot> snapshots, Set<Long> superseded) {
    this(firstOpenId, snapshots, superseded, ImmutableRangeSet.of());
  }

  /** Where any of the snapshots may be pinned. */
  public Retention(long firstOpenId, List<Snapshot> snapshots) {
    this(firstOpenId, snapshots, Set.of());
  }

  static Retention of(
      long firstOpenId, List<Snapshot> snapshots, LongPredicate pinned, RangeSet<Long> skippedIds) {
    Set<Long> readable = new HashSet<>();
    Set<Long> others = new HashSet<>();
    for (Snapshot snapshot : snapshots) {
      Set<Long> ids = pinned.test(snapshot.version()) ? readable : others;
      snapshot.listedParts().forEach(part -> ids.add(part.id()));
    }
    others.removeAll(readable);
    others.removeIf(skippedIds::contains);
    return new Retention(
        firstOpenId,
        Lists.transform(
            snapshots,
            each -> pinned.test(each.version()) ? each : each.withNamespace(Namespace.EMPTY)),
        others,
        skippedIds);
  }

  /**
   * Without the rules and statistics that the latest version does not share, which in all the
   * pinned versions may be most of the catalog.
   */
  static Snapshot partsOf(Snapshot whole, Snapshot latest) {
    List<Table> bare =
        whole.tables().stream()
            .filter(table -> !latest.table(table.id()).equals(Optional.of(table)))
            .map(table -> table.withRules(List.of()).withStatistics(TableStatistics.NONE))
            .toList();
    return whole.withNamespace(whole.namespace().replace(List.of(), bare));
  }

  /** The logs of all the snapshots. */
  public Stream<ChangeLog> logs() {
    Set<ChangeLog> seen = Sets.newIdentityHashSet();
    return snapshots.stream().flatMap(snapshot -> snapshot.logs().stream()).filter(seen::add);
  }

  /** For each storage, the version of its last change in the oldest snapshot that has it. */
  public Map<Long, Long> horizons() {
    Map<Long, Long> horizons = new HashMap<>();
    for (Snapshot snapshot : snapshots) {
      snapshot.tables().forEach(table -> horizons.putIfAbsent(table.id(), table.log().version()));
    }
    return horizons;
  }

  /**
   * A layout, and the newest logs that were read under it. Whoever holds them holds the older ones.
   */
  public record Era(Layout layout, List<ChangeLog> logs) {}

  /** The latest first, and in each the logs of later snapshots first. */
  public List<Era> eras() {
    List<Era> eras = new ArrayList<>();
    Layout layout = snapshots.getLast().layout();
    Map<List<Long>, ChangeLog> logs = new LinkedHashMap<>();
    for (Snapshot snapshot : snapshots.reversed()) {
      if (!snapshot.layout().equals(layout)) {
        eras.add(new Era(layout, List.copyOf(logs.values())));
        layout = snapshot.layout();
        logs.clear();
      }
      snapshot.logs().forEach(log -> logs.putIfAbsent(List.of(log.storage(), log.floor()), log));
    }
    eras.add(new Era(layout, List.copyOf(logs.values())));
    return eras;
  }
}
