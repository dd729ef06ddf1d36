package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;

/**
 * Names the rows of a table at one snapshot: those that the changes of its storage with versions in
 * (floor, version] have left, and those of some parts that are not committed yet.
 *
 * <p>The catalog lists only the changes after the base. Workers have the earlier ones in their
 * layers, and one that does not must copy them from a peer.
 *
 * @param timeline how many forced recoveries the catalog had had when it committed the last change
 * @param floor the changes up to this version do not count, because the table was truncated
 * @param baseFootprint the keys outside which the changes in (floor, base] changed nothing
 * @param version of the last change, or 0
 * @param footprint the same for all committed changes. It contains the footprint of the base
 * @param changes in order. An {@linkplain #abridged abridged} log has only the last few
 * @param addedColumns the last columns of the table, in order, which older segments may lack
 * @param delta present if the log names only some of those rows, or only deleted ones
 */
public record ChangeLog(
    long storage,
    int timeline,
    long floor,
    long base,
    KeyRanges baseFootprint,
    long version,
    KeyRanges footprint,
    List<Change> changes,
    List<PartRef> pending,
    List<AddedColumn> addedColumns,
    Optional<Delta> delta) {
  private static final int MOST_FOOTPRINT_RANGES = 32;

  /** An abridged log names at most so many committed parts. */
  public static final int ABRIDGED_PARTS = 6;

  public ChangeLog {
    checkArgument(
        floor <= base && base <= version, "%s, %s and %s are out of order", floor, base, version);
    changes = List.copyOf(changes);
    pending = List.copyOf(pending);
    addedColumns = List.copyOf(addedColumns);
  }

  /** The log of a table to which no column has been added. */
  public ChangeLog(
      long storage,
      int timeline,
      long floor,
      long base,
      KeyRanges baseFootprint,
      long version,
      KeyRanges footprint,
      List<Change> changes,
      List<PartRef> pending) {
    this(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        changes,
        pending,
        List.of(),
        Optional.empty());
  }

  public ChangeLog withAddedColumns(List<AddedColumn> others) {
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        changes,
        pending,
        others,
        delta);
  }

  /** Returns the ids that a new segment of the table gives its columns. */
  public StoredColumnIds columnIds() {
    return AddedColumn.idsIn(storage, addedColumns);
  }

  /** The log of a storage to which nothing has been committed. */
  public static ChangeLog empty(long storage) {
    return new ChangeLog(storage, 0, 0, 0, KeyRanges.NONE, 0, KeyRanges.NONE, List.of(), List.of());
  }

  /** Names the rows of these parts alone. */
  public static ChangeLog ofPending(List<PartRef> parts) {
    return empty(0).withPending(parts);
  }

  public ChangeLog withPending(List<PartRef> parts) {
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        changes,
        parts,
        addedColumns,
        delta);
  }

  public ChangeLog inTimeline(int other) {
    return new ChangeLog(
        storage,
        other,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        changes,
        pending,
        addedColumns,
        delta);
  }

  /** The same log, with a footprint that does not tell where its rows lie. */
  public ChangeLog anywhere() {
    return floor == version
        ? this
        : new ChangeLog(
            storage,
            timeline,
            floor,
            base,
            baseFootprint,
            version,
            KeyRanges.ALL,
            changes,
            pending,
            addedColumns,
            delta);
  }

  /** The same log, as if it had no rows outside these keys. */
  public ChangeLog within(KeyRanges keys) {
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint.intersection(keys),
        version,
        footprint.intersection(keys),
        changes,
        pending,
        addedColumns,
        delta);
  }

  private ChangeLog listing(List<Change> some) {
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        some,
        pending,
        addedColumns,
        delta);
  }

  /** Whether it names no row and no tombstone. */
  public boolean isEmpty() {
    return floor == version && pending.isEmpty();
  }

  /** The keys outside which it names nothing, committed or not. */
  public KeyRanges keys() {
    return pending.stream().map(PartRef::footprint).reduce(footprint, KeyRanges::union);
  }

  /** Adds a change, or extends the last one if that has this version. */
  public ChangeLog with(long at, List<PartRef> parts, List<ChangeLog> attached) {
    List<Change> all = new ArrayList<>(changes);
    Change begun = at == version ? all.removeLast() : new Change(version, at, List.of(), List.of());
    all.add(
        new Change(
            begun.previous(),
            at,
            Stream.concat(begun.parts().stream(), parts.stream()).toList(),
            Stream.concat(begun.attached().stream(), attached.stream()).toList()));
    KeyRanges wider = footprint.union(all.getLast().footprint()).coarsen(MOST_FOOTPRINT_RANGES);
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        at,
        wider,
        all,
        pending,
        addedColumns,
        delta);
  }

  /** Names only what the changes after this version did. The log must not be abridged. */
  public ChangeLog after(long earlier) {
    long raised = Math.clamp(earlier, floor, version);
    List<Change> later = changesAfter(raised);
    KeyRanges unlisted = raised < base ? baseFootprint : KeyRanges.NONE;
    return new ChangeLog(
        storage,
        timeline,
        raised,
        Math.max(base, raised),
        unlisted,
        version,
        around(unlisted, later),
        later,
        pending,
        addedColumns,
        delta);
  }

  /** Names the rows that it has and that it lacked at an earlier version of the catalog. */
  public ChangeLog addedSince(long earlier) {
    ChangeLog later = after(at(earlier).version);
    return later.marked(new Delta(false, later.floor));
  }

  /** Names the rows that it had at an earlier version of the catalog, and has lost since. */
  public ChangeLog removedSince(long earlier) {
    ChangeLog then = at(earlier);
    KeyRanges keys = deletedSince(then).coarsen(MOST_FOOTPRINT_RANGES);
    return keys.isEmpty() || then.version == floor || then.version == version
        ? after(version)
        : within(keys).marked(new Delta(true, then.version));
  }

  private ChangeLog marked(Delta part) {
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        version,
        footprint,
        changes,
        pending,
        addedColumns,
        Optional.of(part));
  }

  /** Returns the earliest version of the table whose rows it may name. */
  long earliestRead() {
    return delta.filter(Delta::removed).map(Delta::since).orElse(version);
  }

  /** The log as it was at an earlier version of the catalog, but no earlier than its base. */
  public ChangeLog asOf(long earlier) {
    List<Change> kept = changes.subList(0, changes.size() - changesAfter(earlier).size());
    long last = kept.isEmpty() ? base : kept.getLast().version();
    return new ChangeLog(
        storage,
        timeline,
        floor,
        base,
        baseFootprint,
        last,
        footprint,
        kept,
        List.of(),
        addedColumns,
        delta);
  }

  /** The log as it was at any version from its floor on, even one before its base. */
  public ChangeLog at(long earlier) {
    long last = Math.max(floor, earlier);
    return last >= base
        ? asOf(last)
        : new ChangeLog(
            storage,
            timeline,
            floor,
            last,
            baseFootprint,
            last,
            baseFootprint,
            List.of(),
            List.of(),
            addedColumns,
            delta);
  }

  /** Names the same rows, without listing the changes up to this version. */
  public ChangeLog trimmed(long through) {
    ChangeLog old = asOf(through);
    KeyRanges unlisted = around(baseFootprint, old.changes).intersection(footprint);
    return new ChangeLog(
        storage,
        timeline,
        floor,
        old.version,
        unlisted,
        version,
        footprint,
        changesAfter(through),
        pending,
        addedColumns,
        delta);
  }

  private static KeyRanges around(KeyRanges keys, List<Change> changes) {
    return changes.stream()
        .map(Change::footprint)
        .reduce(keys, KeyRanges::union)
        .coarsen(MOST_FOOTPRINT_RANGES);
  }

  /**
   * Names the same rows in a bounded size, for a call. A worker usually knows the changes that are
   * left out, and otherwise asks for them.
   */
  public ChangeLog abridged() {
    int first = changes.size();
    int parts = 0;
    while (first > 0 && changes.get(first - 1).attached().isEmpty()) {
      parts += changes.get(first - 1).parts().size();
      if (parts > ABRIDGED_PARTS) {
        break;
      }
      first--;
    }
    return first == 0 ? this : listing(changes.subList(first, changes.size()));
  }

  /** Abridges the log for a worker that knows the changes up to this version. */
  public ChangeLog abridgedAfter(long known) {
    return listing(changesAfter(known));
  }

  private List<Change> changesAfter(long earlier) {
    int first = changes.size();
    while (first > 0 && changes.get(first - 1).version() > earlier) {
      first--;
    }
    return changes.subList(first, changes.size());
  }

  /**
   * The keys outside which no row was deleted since an earlier state of the log. The log must not
   * be abridged.
   */
  public KeyRanges deletedSince(ChangeLog earlier) {
    if (earlier.version < base || earlier.floor != floor) {
      return KeyRanges.ALL;
    }
    return changesAfter(earlier.version).stream()
        .flatMap(change -> change.parts().stream())
        .filter(PartRef::tombstones)
        .map(PartRef::footprint)
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }

  /** The logs that the listed changes attach, directly or not, and then this one. */
  public Stream<ChangeLog> withAttached() {
    return Stream.concat(
        changes.stream()
            .flatMap(change -> change.attached().stream())
            .flatMap(ChangeLog::withAttached),
        Stream.of(this));
  }

  /** The parts of the listed changes, those of attached logs included. */
  public Stream<PartRef> listedParts() {
    return withAttached()
        .flatMap(log -> log.changes.stream())
        .flatMap(change -> change.parts().stream());
  }
}
