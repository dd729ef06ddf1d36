package org.geoquilt.cluster.write.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.storage.SegmentSchema;

/**
 * The rows and deletions of a load that is still small, as they were given. They have no part and
 * no ids yet, so they can join those of other loads in an epoch.
 */
public final class UnsortedRows {
  /** A larger load gains little from sharing a commit, and would hold up the others. */
  static final int MAX_ROWS = 4096;

  public static final long MAX_BYTES = 1 << 20;

  /** One batch, with the totals up to and including it. */
  record Entry(
      PartSorters.Target target,
      SegmentSchema schema,
      Batch rows,
      LongConsumer onNumbered,
      long totalRows,
      long totalBytes) {}

  /** This list changes only at its end, so a savepoint needs no copy of it. */
  private List<Entry> entries = new ArrayList<>();

  /** The list to which savepoints can go back, even after it has been drained. */
  private List<Entry> saved = List.of();

  /** Returns false, and keeps nothing, if the load would no longer be small. */
  boolean add(
      PartSorters.Target target, SegmentSchema schema, Batch rows, LongConsumer onNumbered) {
    if (rows() + rows.size() > MAX_ROWS) {
      return false;
    }
    Batch flat = rows.flat();
    long bytes = bytes() + HeapSize.of(flat);
    return bytes <= MAX_BYTES
        && entries.add(new Entry(target, schema, flat, onNumbered, rows() + rows.size(), bytes));
  }

  long rows() {
    return entries.isEmpty() ? 0 : entries.getLast().totalRows();
  }

  long bytes() {
    return bytesOf(entries);
  }

  /** Returns the bytes of its rows, or of those that it keeps for savepoints. */
  long heapBytes() {
    return Math.max(bytes(), bytesOf(saved));
  }

  private static long bytesOf(List<Entry> some) {
    return some.isEmpty() ? 0 : some.getLast().totalBytes();
  }

  List<Long> tables() {
    return entries.stream().map(entry -> entry.target().table()).distinct().toList();
  }

  List<Batch> of(long table, boolean tombstones) {
    PartSorters.Target target = new PartSorters.Target(table, tombstones);
    return entries.stream()
        .filter(entry -> entry.target().equals(target))
        .map(Entry::rows)
        .toList();
  }

  /** Says that an epoch has given the table's new rows consecutive ids, from this one on. */
  void noteNumbered(long table, long firstId) {
    long next = firstId;
    for (Entry entry : entries) {
      if (entry.target().equals(new PartSorters.Target(table, false))) {
        entry.onNumbered().accept(next);
        next += entry.rows().size();
      }
    }
  }

  /** Returns all the entries, and keeps none. */
  List<Entry> drain() {
    List<Entry> all = entries;
    entries = new ArrayList<>();
    return all;
  }

  /** Returns what brings back the present entries, even after {@link #drain}. */
  Runnable savepoint() {
    List<Entry> kept = entries;
    int length = kept.size();
    saved = length > 0 || saved.isEmpty() ? kept : saved;
    return () -> {
      kept.subList(length, kept.size()).clear();
      entries = kept;
    };
  }
}
