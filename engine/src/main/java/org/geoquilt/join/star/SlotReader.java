package org.geoquilt.join.star;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.BlockCursor;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.SegmentScan;

/** Reads the selected points of one segment in batches, and divides each block's into slots. */
public final class SlotReader extends AbstractIterator<SlottedPoints> {
  /** So few rows of a block are quicker to join one by one, together with those of other blocks. */
  private static final int FEW_ROWS = 24;

  /** Where a block has more lists for each wanted row, hardly two of those share a slot. */
  private static final int LISTS_A_ROW = 2;

  /**
   * What the joins tell of a segment's points.
   *
   * @param edges those that probe with the points, but windows
   * @param hasWindows whether a row filter of the cursor stands for an edge, and so must be applied
   * @param inDoubt the keys at which a point may have matches that the indexes do not know
   */
  public record Joins(List<IndexedEdge> edges, boolean hasWindows, KeyRanges inDoubt) {}

  private final SegmentScan scan;
  private final BlockCursor cursor;
  private final TaskContext context;
  private final BitSet blocksInDoubt;
  private final MatchSlots matchSlots;
  private final int enoughRows;

  /** Null unless totals may stand for a block. */
  private final BlockTotals totals;

  /** Whether only the number of a slot's points matters, so that the others need not be listed. */
  private final boolean onlyCounts;

  private final Buffers buffers;

  /** How many of the buffered points were divided into slots. */
  private int slotted;

  /** A list whose new places are not cleared. */
  private static final class Ints {
    private int[] values = {};
    private int size;

    int[] grown(int more) {
      values = IntArrays.grow(values, size + more, size);
      size += more;
      return values;
    }

    /**
     * Adds the first numbers, each plus a base. Only a loop over one array is vectorised.
     *
     * @param enough so many numbers are drained next, and so get an array that needs no copy
     */
    void addAll(int[] numbers, int count, int base, int enough) {
      int at = size;
      if (at == 0 && count >= enough) {
        values = Arrays.copyOf(numbers, count);
        size = count;
      } else {
        System.arraycopy(numbers, 0, grown(count), at, count);
      }
      int[] all = values;
      for (int i = at; i < at + count; i++) {
        all[i] += base;
      }
    }

    int[] drain() {
      int[] all = size == values.length ? values : Arrays.copyOf(values, size);
      values = size == values.length ? IntArrays.EMPTY_ARRAY : values;
      size = 0;
      return all;
    }
  }

  /** The arrays that the readers of one task share. */
  static final class Buffers {
    final Numbering numbering = new Numbering();
    private final Ints rows = new Ints();
    private final Ints slots = new Ints();
    private final Ints probes = new Ints();
    private final Ints counts = new Ints();
    int[] ofBlock = {};
  }

  SlotReader(
      SegmentScan scan,
      BlockCursor cursor,
      Joins joins,
      StoredTotals needs,
      Buffers buffers,
      TaskContext context) {
    this.scan = scan;
    this.cursor = cursor;
    this.context = context;
    this.buffers = buffers;
    enoughRows = scan.rowsInBatch() * 3 / 4 + 1;
    blocksInDoubt = scan.groupsAtHome(joins.inDoubt, BlockRows.SIZE);
    matchSlots = new MatchSlots(joins.edges, buffers.numbering);
    onlyCounts = needs.suffice && needs.summedColumns.isEmpty() && context.takesFastPath(true);
    totals =
        needs.suffice && !joins.hasWindows
            ? new BlockTotals(needs, scan, joins.edges, matchSlots, context)
            : null;
  }

  @Override
  protected SlottedPoints computeNext() {
    while (cursor.hasNext() && Math.max(buffers.rows.size, buffers.probes.size) < enoughRows) {
      context.checkpoint();
      int block = cursor.next();
      boolean isIndexed = !blocksInDoubt.get(block);
      if (totals == null || !isIndexed || !totals.add(block, cursor)) {
        add(block, cursor.select(), isIndexed);
      } else if (totals.size() >= enoughRows) {
        return totals.drain();
      }
      if (cursor.endsTracedPart() && buffers.probes.size > 0) {
        break;
      }
    }
    if (buffers.probes.size > 0) {
      return drain();
    }
    return totals != null && totals.size() > 0 ? totals.drain() : endOfData();
  }

  private void add(int block, int count, boolean isIndexed) {
    if (count == 0) {
      return;
    }
    int first = block * BlockRows.SIZE;
    int firstSlot = buffers.probes.size;
    int[] offsets = cursor.rows.offsets();
    int[] ofBlock = IntArrays.grow(buffers.ofBlock, count, 0);
    buffers.ofBlock = ofBlock;
    boolean shareSlots =
        isIndexed
            && context.takesFastPath(count > FEW_ROWS)
            && matchSlots.open(block, count)
            && context.takesFastPath(LISTS_A_ROW * count > matchSlots.mostLists());
    int slotCount = shareSlots ? matchSlots.assign(offsets, count, ofBlock) : count;
    int[] probes = buffers.probes.grown(slotCount);
    if (shareSlots) {
      for (int slot = 0; slot < slotCount; slot++) {
        probes[firstSlot + slot] = first + offsets[matchSlots.firstOf(slot)];
      }
      slotted += count;
    } else {
      for (int i = 0; i < count; i++) {
        probes[firstSlot + i] = first + offsets[i];
        ofBlock[i] = i;
      }
    }
    if (onlyCounts) {
      int[] counts = buffers.counts.grown(slotCount);
      Arrays.fill(counts, firstSlot, firstSlot + slotCount, 0);
      for (int i = 0; i < count; i++) {
        counts[firstSlot + ofBlock[i]]++;
      }
      return;
    }
    buffers.rows.addAll(offsets, count, first, enoughRows);
    buffers.slots.addAll(ofBlock, count, firstSlot, enoughRows);
  }

  private SlottedPoints drain() {
    if (slotted > 0) {
      context.count("pre-aggregation", slotted);
      slotted = 0;
    }
    if (onlyCounts) {
      Batch probes = scan.batch(buffers.probes.drain(), context.ranges());
      long[] counts = Arrays.stream(buffers.counts.drain()).asLongStream().toArray();
      return new SlottedPoints(probes, null, probes, counts, Map.of());
    }
    Batch points = scan.batch(buffers.rows.drain(), context.ranges());
    int[] slots = buffers.slots.drain();
    int[] probes = buffers.probes.drain();
    return probes.length == points.size()
        ? SlottedPoints.apart(points)
        : new SlottedPoints(points, slots, scan.batch(probes, context.ranges()), null, Map.of());
  }
}
