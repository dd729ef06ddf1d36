package org.geoquilt.cluster.write.load;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.RowSearch;
import org.geoquilt.geometry.KeyRanges;

/**
 * First committer wins, row by row: a load may commit only if every row that its tombstones name is
 * still there. An UPDATE deletes the old row, so this covers updates too.
 *
 * <p>The other load's tombstones cannot always be compared, since a merge may have applied them. So
 * one version is scanned with and without the load's tombstones. If each names a live row, the
 * scans differ by exactly their number. If one names a row that is gone, however it went, they
 * differ by less. The catalog's count of the table takes no part in this, since an error in it
 * would hide as many conflicts.
 */
final class RowConflicts {
  private RowConflicts() {}

  /**
   * Whether others may have deleted a row that the edit deletes, as far as the catalog tells. Two
   * tombstones of one row lie at the same keys, so disjoint footprints rule that out, unless the
   * log has been trimmed or truncated.
   */
  static boolean arePossible(TableEdit edit, Table current) {
    if (edit.kind() != TableEdit.Kind.KEEP
        || current.deletions() <= edit.table().deletions()
        || edit.added().stream().noneMatch(Part::tombstones)) {
      return false;
    }
    return current.log().deletedSince(edit.table().log()).intersects(deletedAt(edit.added()));
  }

  /** Returns whether a conflict is possible in any table of a write set. */
  static boolean arePossible(WriteSet writes, Snapshot head) {
    return writes.edits().stream().anyMatch(edit -> needsCount(edit, head));
  }

  private static boolean needsCount(TableEdit edit, Snapshot head) {
    return head.table(edit.table().id()).filter(now -> arePossible(edit, now)).isPresent();
  }

  private static KeyRanges deletedAt(List<Part> parts) {
    return parts.stream()
        .filter(Part::tombstones)
        .map(Part::footprint)
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }

  /**
   * Fails with 40001 if others have deleted one of the write set's rows by this snapshot. Otherwise
   * the edits have seen it, and only later deletions can conflict with them.
   *
   * @param head pinned, with a layout by which the write set's parts can be read
   */
  static void requireNone(WriteSet writes, Snapshot head, LoadQueries queries) {
    for (TableEdit edit : List.copyOf(writes.edits())) {
      if (needsCount(edit, head)) {
        TableEdit advanced = edit.havingSeen(head.table(edit.table().id()).orElseThrow());
        // Its new name may be that of a table which this load drops, so it keeps the old one.
        Table stored = head.table(edit.table().id()).orElseThrow();
        Table table = stored.withPending(advanced.applyTo(head).orElseThrow().pending());
        if (!deletesOnlyLiveRows(table, head, queries)) {
          throw TableEdit.conflict("updated or deleted the same row of", edit.table());
        }
        writes.put(advanced);
      }
    }
  }

  /** Whether the pending tombstones of a table in this snapshot name only its pending rows. */
  static boolean deletesOnlyOwnRows(Table table, Snapshot own, LoadQueries queries) {
    return table.pending().stream().noneMatch(Part::tombstones)
        || deletesOnlyLiveRows(table.only(table.pending()), own, queries);
  }

  private static boolean deletesOnlyLiveRows(Table table, Snapshot snapshot, LoadQueries queries) {
    Table undeleted =
        table.withPending(table.pending().stream().filter(part -> !part.tombstones()).toList());
    long tombstones = table.pending().stream().filter(Part::tombstones).mapToLong(Part::rows).sum();
    return RowSearch.countLost(undeleted, table, snapshot, queries) == tombstones;
  }
}
