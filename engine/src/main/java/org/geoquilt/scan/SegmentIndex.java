package org.geoquilt.scan;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.storage.Segment;

/**
 * A packed R-tree over a segment's runs of rows, and binary search for a row's identity. The tree
 * takes 0.7 bytes a row and is needed for every batch, so it stays for as long as the segment does.
 * It must not refer to the segment, or that would never go.
 */
public final class SegmentIndex {
  private static final Map<Segment, SegmentIndex> ALL = new MapMaker().weakKeys().makeMap();

  /** Its leaves are the segment's runs of rows. */
  public final PackedRTree runs;

  private SegmentIndex(Segment segment) {
    runs = new PackedRTree(segment.runBounds());
  }

  public static SegmentIndex of(Segment segment) {
    return ALL.computeIfAbsent(segment, SegmentIndex::new);
  }

  /** The row with this identity, or -1. */
  public static int find(Segment segment, long homeKey, long rowId) {
    int low = segment.firstRowFrom(homeKey);
    int high = low;
    for (int step = 1;
        high < segment.rows() && isBefore(segment, high, homeKey, rowId);
        step *= 2) {
      low = high + 1;
      high = (int) Math.min(segment.rows(), (long) high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore(segment, middle, homeKey, rowId)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < segment.rows() && segment.rowId(low) == rowId && !segment.foreignRows().get(low)
        ? low
        : -1;
  }

  private static boolean isBefore(Segment segment, int row, long homeKey, long rowId) {
    return segment.homeKey(row) == homeKey && segment.rowId(row) < rowId;
  }

  public static Box box(Segment segment, int row) {
    double[] box = new double[4];
    segment.readBoxes(row, row + 1, box);
    return new Box(box[0], box[1], box[2], box[3]);
  }

  /** Receives a row and its box. */
  public interface RowVisitor {
    void visit(int row, Box box);
  }

  /** Visits the rows whose box passes a test that also holds of any larger box. */
  public void search(Segment segment, Predicate<Box> test, RowVisitor visitor) {
    searchRuns(segment, test, run -> searchRun(segment, run, test, visitor));
  }

  public void searchRuns(Segment segment, Predicate<Box> test, IntConsumer visitor) {
    runs.search(
        0,
        Math.ceilDiv(segment.rows(), Segment.RUN_ROWS),
        1,
        test,
        (run, _) -> visitor.accept(run));
  }

  /** Visits the rows of one run whose box passes the test, and says whether there were any. */
  public static boolean searchRun(
      Segment segment, int run, Predicate<Box> test, RowVisitor visitor) {
    return searchRun(segment, run, -1, test, visitor);
  }

  /** The same, among the rows whose bits are set. */
  public static boolean searchRun(
      Segment segment, int run, int among, Predicate<Box> test, RowVisitor visitor) {
    int from = run * Segment.RUN_ROWS;
    int count = Math.min(segment.rows() - from, Segment.RUN_ROWS);
    double[] boxes = new double[4 * count];
    segment.readBoxes(from, from + count, boxes);
    boolean any = false;
    for (int left = among & -1 >>> (Integer.SIZE - count); left != 0; left &= left - 1) {
      int at = 4 * Integer.numberOfTrailingZeros(left);
      Box box = new Box(boxes[at], boxes[at + 1], boxes[at + 2], boxes[at + 3]);
      if (!box.isEmpty() && test.test(box)) {
        visitor.visit(from + at / 4, box);
        any = true;
      }
    }
    return any;
  }
}
