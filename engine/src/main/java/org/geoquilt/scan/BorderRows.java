package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;

/** Runs a {@link BorderScan}. Tasks have the same ranges again and again, so its rows are kept. */
public final class BorderRows {
  private record BorderColumn(int column, KeyRanges ranges) {}

  private BorderRows() {}

  public static BatchSource open(BorderScan scan, TaskContext context) {
    KeyRanges ranges = context.ranges();
    DerivedDataCache cache = context.memory().cache();
    List<Batch> batches = new ArrayList<>();
    for (TableSegments.Split split : context.table(scan.table()).stratified().rows()) {
      Segment segment = split.segment();
      batches.add(
          cache.value(
              segment,
              new BorderColumn(scan.column(), ranges),
              () -> read(new DerivedData(segment, cache), scan.column(), ranges),
              (Batch batch) -> HeapSize.of(batch) + (long) Long.BYTES * ranges.bounds().length));
    }
    return BatchSource.of(batches).withoutEmptyBatches();
  }

  private static Batch read(DerivedData data, int column, KeyRanges ranges) {
    Segment segment = data.segment();
    // A segment has only some fragments of a giant, so each counts as crossing the border.
    BitSet crossing = BitSet.valueOf(data.giants().toLongArray());
    SegmentIndex.of(segment)
        .search(
            segment,
            box -> !ranges.contains(box) && ranges.intersects(box),
            (row, _) -> crossing.set(row));
    int[] rows = crossing.stream().toArray();
    return new Batch(
        rows.length, rows.length == 0 ? List.of() : List.of(segment.read(column, rows).flat()));
  }
}
