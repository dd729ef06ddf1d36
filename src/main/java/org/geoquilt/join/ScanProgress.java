package org.geoquilt.join;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.geometry.KeyRanges;

/** How much of a task's rows a scan has passed. It reads its pieces in order. */
final class ScanProgress {
  /** Of each piece. Counting them reads its keys, so it is done once, and only if somebody asks. */
  private final Supplier<int[]> rowsAtHome;

  private int begun;
  private Spans unread = new Spans();
  private int wanted;

  ScanProgress(List<PieceScan> pieces, KeyRanges homes) {
    rowsAtHome =
        Suppliers.memoize(
            () -> pieces.stream().mapToInt(piece -> piece.atHome(homes).rows()).toArray());
  }

  /** The scan goes on to the next piece, and will use up these rows of it. */
  Spans begin(Spans spans) {
    begun++;
    unread = spans;
    wanted = spans.rows();
    return spans;
  }

  /** From 0 to 1. */
  double fraction() {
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
