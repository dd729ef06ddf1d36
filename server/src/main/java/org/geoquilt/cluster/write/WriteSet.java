package org.geoquilt.cluster.write;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.storage.store.PartRef;

/** A load's write set: what it does to each table, on top of the snapshot that it reads. */
final class WriteSet {
  private Snapshot base;
  private final Map<Long, TableEdit> edits = new TreeMap<>();

  /** Tables that must still have these rows at the commit. */
  private final List<Table> guarded = new ArrayList<>();

  private final LoadStatistics statistics = new LoadStatistics();

  WriteSet(Snapshot base) {
    this.base = base;
  }

  Snapshot base() {
    return base;
  }

  /** Puts the edits on top of a later snapshot, or fails as a commit after that one would. */
  void rebase(Snapshot later) {
    ViewConflicts.requireNone(applyTo(later), applyToBase(), later);
    base = later;
    edits.replaceAll((table, edit) -> edit.kind() == TableEdit.Kind.KEEP ? seen(table) : edit);
  }

  /** Returns what puts the edits and their base back. The sketches, mere estimates, stay. */
  Runnable savepoint() {
    Snapshot earlier = base;
    Map<Long, TableEdit> kept = Map.copyOf(edits);
    return () -> {
      base = earlier;
      edits.clear();
      edits.putAll(kept);
    };
  }

  /** The table's edit, for removing all the rows that the load sees now. */
  TableEdit seen(long table) {
    return base.table(table).map(edit(table)::havingSeen).orElseGet(() -> edit(table));
  }

  LoadStatistics statistics() {
    return statistics;
  }

  Collection<TableEdit> edits() {
    return edits.values();
  }

  /** The table's edit, which is an empty one if the load has not written to it. */
  TableEdit edit(long table) {
    TableEdit edit = edits.get(table);
    return edit != null
        ? edit
        : new TableEdit(base.table(table).orElseThrow(), TableEdit.Kind.KEEP, List.of());
  }

  void put(TableEdit edit) {
    edits.put(edit.table().id(), edit);
  }

  void redefine(Table table) {
    TableEdit edit = edit(table.id());
    // The commit would take the removal of a comment that the edit has not seen for no change.
    if (base.table(table.id())
        .filter(now -> !now.comments().equals(edit.table().comments()))
        .isPresent()) {
      throw TableEdit.conflict("altered", edit.table());
    }
    put(edit.redefined(table));
    applyToBase();
  }

  void remove(long table) {
    edits.remove(table);
  }

  /** See {@link Load#guardIfRenamed}. The table, or its altered copy, may have the new name. */
  void guardIfRenamed(Table earlier) {
    long first = base.table(earlier.name()).orElse(earlier).ancestry().first();
    if (edits.values().stream()
        .filter(edit -> !edit.removes() && edit.table().ancestry().first() == first)
        .anyMatch(edit -> !edit.defined().name().equals(earlier.name()))) {
      guard(earlier);
    }
  }

  void guard(Table earlier) {
    guarded.add(earlier);
  }

  /** For the snapshot that the commit follows. */
  void requireGuarded(Snapshot head) {
    for (Table earlier : guarded) {
      if (head.table(earlier.id()).filter(now -> now.hasRowsOf(earlier)).isEmpty()) {
        throw TableEdit.conflict("wrote to", earlier);
      }
    }
  }

  /** What the load itself sees. */
  Snapshot applyToBase() {
    return applyTo(base);
  }

  /** The snapshot after the edits, or an error if another load has got in their way. */
  Snapshot applyTo(Snapshot snapshot) {
    return TableEdit.applyAll(edits.values(), snapshot);
  }

  /** Of a snapshot, the committed parts that the edits leave in it. */
  List<PartRef> keptParts(Snapshot snapshot) {
    return snapshot.tables().stream()
        .filter(
            table ->
                !edits.containsKey(table.id()) || edit(table.id()).kind() == TableEdit.Kind.KEEP)
        .flatMap(table -> table.parts().stream())
        .map(Part::ref)
        .toList();
  }
}
