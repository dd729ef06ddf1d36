package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.geometry.KeyRanges;

/** How much of a task's rows a scan has passed. It reads its pieces in order. */
public final class ScanProgress {
  /** Of each piece. Counting them reads its keys, so it is done once, and only if somebody asks. */
  private final Supplier<int[]> rowsAtHome;

  private int begun;
  private RowRanges unread = new RowRanges();
  private int wanted;

  public ScanProgress(List<SegmentScan> pieces, KeyRanges homes) {
    rowsAtHome =
        Suppliers.memoize(
            () -> pieces.stream().mapToInt(piece -> piece.atHome(homes).rows()).toArray());
  }

  /** The scan goes on to the next piece, and will use up these rows of it. */
  public RowRanges begin(RowRanges spans) {
    begun++;
    unread = spans;
    wanted = spans.rows();
    return spans;
  }

  /** From 0 to 1. */
  public double fraction() {
    double all = 0;
    double read = 0;
    for (int i = 0; i < rowsAtHome.get().length; i++) {
      int rows = rowsAtHome.get()[i];
      all += rows;
      read +=
          i >= begun
              ? 0
              : i < begun - 1 ? rows : rows * (1 - unread.rows() / Math.max(1.0, wanted));
    }
    return all == 0 ? 1 : read / all;
  }
}
