package org.geoquilt.cluster.write;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.PartSorter;

/**
 * What a sorter has been given, while that is little. A sorter cannot give up rows, but another can
 * be given only the first ones. Entries are never removed, so a length names a state.
 */
final class RedoLog {
  /** It bounds the work of going back, and what a savepoint holds. */
  private static final long MAX_BYTES = 256 << 10;

  record Entry(SegmentSchema schema, Batch rows, BiConsumer<PartSorter, Batch> append) {}

  private final List<Entry> entries = new ArrayList<>();
  private long bytes;

  /** False if there is no room. The log is then no longer its sorter's. */
  boolean add(Entry entry) {
    bytes += HeapSize.of(entry.rows());
    return bytes <= MAX_BYTES && entries.add(entry);
  }

  long bytes() {
    return Math.min(bytes, MAX_BYTES);
  }

  int length() {
    return entries.size();
  }

  List<Entry> first(int length) {
    return entries.subList(0, length);
  }
}
