package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.geometry.KeyRanges;

/**
 * Progress estimation: how much of a task's rows a scan has passed, reading its splits in order.
 */
public final class ScanProgress {
  /** Of each split. Counting them reads its keys, so it is done once, and only if somebody asks. */
  private final Supplier<int[]> rowsAtHome;

  private int begun;
  private RowRanges unread = new RowRanges();
  private int wanted;

  public ScanProgress(List<SegmentScan> scans, KeyRanges homes) {
    rowsAtHome =
        Suppliers.memoize(
            () -> scans.stream().mapToInt(scan -> scan.atHome(homes).rows()).toArray());
  }

  /** The scan goes on to the next split, and will use up these rows of it. */
  public RowRanges begin(RowRanges rows) {
    begun++;
    unread = rows;
    wanted = rows.rows();
    return rows;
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
