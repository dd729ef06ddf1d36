package org.geoquilt.join;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.SegmentScan;

/**
 * A hash index on the row ids of a {@link JoinSide.MaterializedSubjoin}. One task builds it once,
 * when first asked, for all the segments of the side.
 */
final class MaterializedSubjoinIndex {
  final KeyRanges homes;

  private final Batch rows;
  private final Long2IntMap slotOfId = new Long2IntOpenHashMap();
  private FactorizedRows rowsBySlot;

  MaterializedSubjoinIndex(JoinSide.MaterializedSubjoin materialized) {
    homes = materialized.homes();
    rows = materialized.rows();
  }

  /** Each of these rows, which must have their homes in {@link #homes}, beside its output. */
  BatchSource join(SegmentScan scan, int[] segmentRows) {
    rowsBySlot = rowsBySlot == null ? build() : rowsBySlot;
    int[] slots =
        Arrays.stream(segmentRows)
            .map(row -> slotOfId.getOrDefault(scan.segment.rowId(row), -1))
            .toArray();
    Batch added = rows.select(IntStream.range(1, rows.columns().size()).boxed().toList());
    Iterator<Batch> joined =
        Iterators.transform(
            rowsBySlot.expand(slots),
            some ->
                scan.batch(RowNumbers.take(segmentRows, some.positions()))
                    .beside(added.take(some.members())));
    return () -> joined.hasNext() ? joined.next() : null;
  }

  private FactorizedRows build() {
    long[] ids = ((LongVector) rows.column(0).flat()).values();
    int[] slots = new int[rows.size()];
    for (int row = 0; row < slots.length; row++) {
      slots[row] = slotOfId.getOrDefault(ids[row], slotOfId.size());
      slotOfId.put(ids[row], slots[row]);
    }
    return new FactorizedRows(slots, slotOfId.size());
  }
}
