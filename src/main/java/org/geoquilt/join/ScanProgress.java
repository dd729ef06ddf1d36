package org.geoquilt.join;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;

/** How much of a task's rows a scan has passed. It reads its pieces in order. */
final class ScanProgress {
  private final List<PieceScan> pieces;
  private final KeyRanges homes;
  private int begun;
  private Spans unread = new Spans();
  private int wanted;

  ScanProgress(List<PieceScan> pieces, KeyRanges homes) {
    this.pieces = pieces;
    this.homes = homes;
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
    for (int i = 0; i < pieces.size(); i++) {
      int rows = pieces.get(i).atHome(homes).rows();
      all += rows;
      read +=
          i >= begun
              ? 0
              : i < begun - 1 ? rows : rows * (1 - unread.rows() / Math.max(1.0, wanted));
    }
    return all == 0 ? 1 : read / all;
  }
}
