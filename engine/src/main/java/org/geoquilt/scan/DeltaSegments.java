package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.Delta;
import org.geoquilt.storage.write.SegmentExcerpt;

/**
 * Turns what a store holds of a {@link Delta} into the segments of an ordinary table, so that no
 * scan or join knows of deltas. A few rows of a large segment are copied into a segment of their
 * own, whose indexes and bounds are as small as the change. Many rows are read in place, and the
 * others are hidden as those of a later version are.
 */
public final class DeltaSegments {
  /** Rows are copied if the segment has so many for each of them. */
  private static final int ROWS_A_COPIED_ROW = 8;

  private static final int MOST_COPIED_ROWS = 1 << 16;
  private static final long MOST_COPIED_BYTES = 8 << 20;

  /** In the cache, the copy of these rows. */
  private record Excerpt(IntArrayList rows) {}

  private DeltaSegments() {}

  /**
   * For removed rows, the store gives the rows up to the delta's start and the later tombstones.
   */
  public static TableSegments of(TableSegments held, Delta delta, TaskContext context) {
    List<Split> splits = new ArrayList<>();
    for (Split split : held.rows()) {
      if (delta.removed()) {
        int[] rows = removedRows(split, held.tombstones(), context);
        if (rows.length > 0) {
          splits.add(only(rows, split, context));
        }
      } else {
        splits.add(withoutHidden(split, context));
      }
    }
    return new TableSegments(held.held(), splits, delta.removed() ? List.of() : held.tombstones());
  }

  private static int[] removedRows(Split split, List<Split> tombstones, TaskContext context) {
    IntArrayList rows =
        IntArrayList.wrap(
            CutTombstones.deleted(split.segment(), tombstones, context.memory().cache())
                .rowsIn(0, split.segment().rows()));
    rows.removeIf(split.hidden()::get);
    return rows.toIntArray();
  }

  private static Split withoutHidden(Split split, TaskContext context) {
    BitSet hidden = split.hidden();
    int count = split.segment().rows() - hidden.cardinality();
    if (hidden.isEmpty() || !areFew(count, split, context)) {
      return split;
    }
    int[] rows = new int[count];
    for (int at = 0; at < count; at++) {
      rows[at] = hidden.nextClearBit(at == 0 ? 0 : rows[at - 1] + 1);
    }
    return only(rows, split, context);
  }

  private static boolean areFew(int rows, Split split, TaskContext context) {
    return context.takesFastPath(
        rows <= MOST_COPIED_ROWS && rows <= split.segment().rows() / ROWS_A_COPIED_ROW);
  }

  private static Split only(int[] rows, Split split, TaskContext context) {
    SegmentExcerpt copy = areFew(rows.length, split, context) ? copy(rows, split, context) : null;
    if (copy != null) {
      return new Split(copy.segment(), split.ranges(), split.group(), new BitSet(0));
    }
    BitSet others = new BitSet();
    others.set(0, split.segment().rows());
    for (int row : rows) {
      others.clear(row);
    }
    return new Split(split.segment(), split.ranges(), split.group(), others);
  }

  /** Returns null if the rows are too large. */
  private static SegmentExcerpt copy(int[] rows, Split split, TaskContext context) {
    SegmentFile source = (SegmentFile) split.segment();
    return context
        .memory()
        .cache()
        .value(
            source,
            new Excerpt(IntArrayList.wrap(rows)),
            () ->
                SegmentExcerpt.mostBytes(source, rows) <= MOST_COPIED_BYTES
                    ? SegmentExcerpt.of(source, rows)
                    : null,
            copy -> copy.bytes() + (long) Integer.BYTES * rows.length);
  }
}
