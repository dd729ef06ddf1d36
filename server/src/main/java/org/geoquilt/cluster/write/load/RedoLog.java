package org.geoquilt.cluster.write.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.write.PartSorter;

/**
 * What a sorter has been given. A sorter cannot give up rows, but another can be given only the
 * first ones. Entries are never removed, so a length names a state.
 */
final class RedoLog {
  /** One batch, with its size on the heap. */
  record Entry(
      SegmentSchema schema,
      Supplier<Batch> rows,
      long bytes,
      BiConsumer<PartSorter, Batch> append) {}

  /**
   * Keeps the batches of all the logs of one load. Savepoints may hold on to every one of those, so
   * only the first stay on the heap, and only while their user has room for them.
   */
  static final class Store implements AutoCloseable {
    private static final RecordCodec<Batch> CODEC = RecordCodec.of(Batch.class);
    private static final long HEAP_BYTES = 8 << 20;
    private static final long LEAST_LOG_BYTES = 256 << 10;
    private static final long MOST_LOG_BYTES = 32 << 20;

    private final ScratchFile file;
    private final LoadMemory memory;
    private long bytes;
    private long heapBytes;

    Store(Volume scratch, LoadMemory memory) {
      file = new ScratchFile(scratch);
      this.memory = memory;
    }

    long heapBytes() {
      return heapBytes;
    }

    /** Returns an equal entry that can be kept for long. */
    private Entry keep(Entry entry) {
      bytes += entry.bytes();
      if (bytes <= HEAP_BYTES && !memory.isScarce()) {
        heapBytes += HeapSize.retainedBy(entry.rows().get());
        return entry;
      }
      int number = file.append(CODEC.encode(entry.rows().get()));
      return new Entry(
          entry.schema(), () -> CODEC.decode(file.read(number)), entry.bytes(), entry.append());
    }

    /**
     * A log's length bounds the work of going back, but each log that ends costs the commit a part.
     * So the limit grows with the load, which has about 200 parts after 1 GiB.
     */
    private long bytesOfOneLog() {
      return Math.clamp(bytes / 32, LEAST_LOG_BYTES, MOST_LOG_BYTES);
    }

    @Override
    public void close() {
      file.close();
    }
  }

  private final Store store;
  private final List<Entry> entries = new ArrayList<>();
  private long bytes;

  RedoLog(Store store) {
    this.store = store;
  }

  /** Returns false if there is no room. The log is then no longer its sorter's. */
  boolean add(SegmentSchema schema, Batch rows, BiConsumer<PartSorter, Batch> append) {
    Entry entry = new Entry(schema, () -> rows, HeapSize.of(rows), append);
    bytes += entry.bytes();
    if (bytes > store.bytesOfOneLog()) {
      store.bytes += entry.bytes();
      return false;
    }
    return entries.add(store.keep(entry));
  }

  List<Entry> entries() {
    return entries;
  }

  /** Returns a new log with so many of this one's entries. */
  RedoLog first(int length) {
    RedoLog prefix = new RedoLog(store);
    prefix.entries.addAll(entries.subList(0, length));
    prefix.bytes = prefix.entries.stream().mapToLong(Entry::bytes).sum();
    return prefix;
  }
}
