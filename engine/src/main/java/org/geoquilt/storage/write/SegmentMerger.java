package org.geoquilt.storage.write;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.PresentRows;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A k-way merge: makes one segment of several: every row that is present in the new coverage, once,
 * unless a tombstone names it. The heap that this takes does not grow with the rows.
 */
public final class SegmentMerger {
  private final List<SegmentFile> sources;
  private final PresentRows[] cursors;
  private final int firstTombstones;
  private final IntHeapPriorityQueue queue = new IntHeapPriorityQueue(this::compare);
  private final Map<Integer, LongList> otherCopies = new HashMap<>();

  private SegmentMerger(List<SegmentFile> rows, List<SegmentFile> tombstones, KeyRanges coverage) {
    sources = rows;
    firstTombstones = rows.size();
    cursors =
        Stream.concat(rows.stream(), tombstones.stream())
            .map(segment -> new PresentRows(segment, coverage))
            .toArray(PresentRows[]::new);
    for (int source = 0; source < cursors.length; source++) {
      if (cursors[source].advance()) {
        queue.enqueue(source);
      }
    }
  }

  /**
   * Writes the segment. For every part among the sources, their coverage must include the new one
   * wherever that part has rows; it may overlap. It calls {@code pause} every few thousand rows.
   */
  public static void write(
      PartIdentity part,
      KeyRanges coverage,
      List<SegmentFile> rows,
      List<SegmentFile> tombstones,
      Volume scratch,
      OutputStream out,
      Runnable pause)
      throws IOException {
    write(part, coverage, rows, tombstones, UnaryOperator.identity(), scratch, out, pause);
  }

  /** The same, with a change to the values of the columns. */
  static void write(
      PartIdentity part,
      KeyRanges coverage,
      List<SegmentFile> rows,
      List<SegmentFile> tombstones,
      UnaryOperator<SegmentFields> change,
      Volume scratch,
      OutputStream out,
      Runnable pause)
      throws IOException {
    List<SegmentFile> filled = rows.stream().filter(segment -> segment.rows() > 0).toList();
    // With no rows at all the schema does not matter: no view shows such a segment.
    SegmentSchema schema = filled.isEmpty() ? SegmentSchema.TOMBSTONES : filled.getFirst().schema();
    try (ScratchFile file = new ScratchFile(scratch);
        Arena arena = Arena.ofConfined()) {
      RowReferences selection =
          new SegmentMerger(filled, tombstones, coverage)
              .select(new SpillStream(file), arena, change, pause);
      SegmentWriter.write(part, schema, coverage, selection, new BlockOutput(out, pause));
    }
  }

  private RowReferences select(
      SpillStream order, Arena arena, UnaryOperator<SegmentFields> change, Runnable pause) {
    int selected = 0;
    while (!queue.isEmpty()) {
      int source = queue.firstInt();
      PresentRows cursor = cursors[source];
      long rowId = cursor.rowId();
      long entry = RowReferences.entry(source, cursor.row());
      advanceFirst();
      boolean deleted = source >= firstTombstones;
      while (!queue.isEmpty() && cursors[queue.firstInt()].rowId() == rowId) {
        deleted |= queue.firstInt() >= firstTombstones;
        entry = deleted ? entry : joinCopy(entry, queue.firstInt(), selected);
        advanceFirst();
      }
      if (deleted) {
        otherCopies.remove(selected);
      } else {
        order.writeLong(entry);
        selected = Math.incrementExact(selected);
        if (selected % Numbers.CHUNK == 0) {
          pause.run();
        }
      }
    }
    order.finish();
    MergeOrder ordering = new MergeOrder(selected, order.reader(arena, 1)::copyLongs);
    return new RowReferences(
        sources.stream().map(SegmentFile::fields).map(change).toList(), ordering, otherCopies);
  }

  /** Copies differ only for a giant. Returns the one to write: one that is whole, if any is. */
  private long joinCopy(long entry, int source, int selected) {
    PresentRows copy = cursors[source];
    if (copy.segment().form(copy.row()) != SpatialForm.GIANT) {
      return entry;
    }
    long another = RowReferences.entry(source, copy.row());
    boolean whole = copy.segment().coverage().contains(copy.homeKey());
    otherCopies.computeIfAbsent(selected, _ -> new LongArrayList()).add(whole ? entry : another);
    return whole ? another : entry;
  }

  private void advanceFirst() {
    if (cursors[queue.firstInt()].advance()) {
      queue.changed();
    } else {
      queue.dequeueInt();
    }
  }

  private int compare(int left, int right) {
    int byKey = Long.compare(cursors[left].homeKey(), cursors[right].homeKey());
    return byKey != 0 ? byKey : Long.compare(cursors[left].rowId(), cursors[right].rowId());
  }
}
