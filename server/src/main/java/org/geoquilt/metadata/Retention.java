package org.geoquilt.metadata;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.tiling.Layout;

/**
 * What garbage collection must leave alone. A part is garbage for good if its id is below {@code
 * firstOpenId} and no snapshot here has it, or if it is superseded.
 *
 * @param firstOpenId a part with this id or a later one may belong to a write in progress
 * @param snapshots the versions from the oldest that may be pinned to the latest, in order. Of
 *     those that are not pinned, any but the first and the last of a layout may be missing. Only
 *     the latest is sure to have its rules and statistics
 * @param superseded the parts that came and went between two pins, so that nobody can read them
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
      snapshot.parts().forEach(part -> ids.add(part.id()));
    }
    others.removeAll(readable);
    others.removeIf(skippedIds::contains);
    return new Retention(firstOpenId, snapshots, others, skippedIds);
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

  /** A layout, and all the readable parts that existed while it did. */
  public record Era(Layout layout, List<Part> parts) {}

  /** The latest first, and in each the parts of later snapshots first. */
  public List<Era> eras() {
    List<Era> eras = new ArrayList<>();
    Layout layout = snapshots.getLast().layout();
    Set<Part> parts = new LinkedHashSet<>();
    for (Snapshot snapshot : snapshots.reversed()) {
      if (!snapshot.layout().equals(layout)) {
        eras.add(new Era(layout, List.copyOf(parts)));
        layout = snapshot.layout();
        parts.clear();
      }
      snapshot.parts().stream().filter(part -> !superseded.contains(part.id())).forEach(parts::add);
    }
    eras.add(new Era(layout, List.copyOf(parts)));
    return eras;
  }
}
