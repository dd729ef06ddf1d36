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
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.VersionHorizon;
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
            each ->
                pinned.test(each.version())
                    ? each
                    : each.withNamespace(Namespace.EMPTY).withHistory(History.NONE)),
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
    return snapshots.stream().flatMap(snapshot -> snapshot.keptLogs().stream()).filter(seen::add);
  }

  /** For each storage, the versions that the snapshots read, or can read in their history. */
  public Map<Long, VersionHorizon> horizons() {
    Map<Long, VersionHorizon> horizons = new HashMap<>();
    for (Snapshot snapshot : snapshots) {
      horizonsOf(snapshot)
          .forEach((storage, horizon) -> horizons.merge(storage, horizon, VersionHorizon::union));
    }
    return horizons;
  }

  private static Map<Long, VersionHorizon> horizonsOf(Snapshot snapshot) {
    History history = snapshot.history();
    Map<Long, VersionHorizon> horizons = new HashMap<>();
    for (Table table : snapshot.tables()) {
      ChangeLog log = table.log();
      horizons.put(
          table.id(),
          snapshot.namespace().isTemporary(table)
              ? VersionHorizon.at(log.version())
              : new VersionHorizon(
                  log.version(), log.at(history.oldest()).version(), namedVersions(log, history)));
    }
    for (Revision revision : history.revisions().reversed()) {
      if (revision.keepsRows()) {
        ChangeLog log = revision.retired().orElseThrow().log();
        VersionHorizon later =
            horizons.getOrDefault(log.storage(), VersionHorizon.at(log.version()));
        // A truncated table that only a named snapshot reads must not hold back its successor.
        long oldest =
            revision.version() > history.oldest()
                ? log.at(history.oldest()).version()
                : later.oldest();
        // Repairs and moves copy a retired log at its last version, so that must stay readable. The
        // successor may share it, since a truncation spares the loads that committed while it was
        // open.
        List<Long> named =
            Stream.concat(namedVersions(log, history).stream(), Stream.of(log.version())).toList();
        horizons.put(log.storage(), later.union(new VersionHorizon(later.pinned(), oldest, named)));
      }
    }
    return horizons;
  }

  /**
   * A snapshot reads the last change before it or, once the log no longer lists that, its own
   * version.
   */
  private static List<Long> namedVersions(ChangeLog log, History history) {
    return history.snapshots().stream()
        .flatMap(named -> Stream.of(named.version(), log.at(named.version()).version()))
        .toList();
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
      snapshot
          .keptLogs()
          .forEach(log -> logs.putIfAbsent(List.of(log.storage(), log.floor()), log));
    }
    eras.add(new Era(layout, List.copyOf(logs.values())));
    return eras;
  }
}
