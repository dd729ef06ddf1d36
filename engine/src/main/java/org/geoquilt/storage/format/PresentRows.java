package org.geoquilt.storage.format;

import static org.geoquilt.storage.Segment.RUN_ROWS;

import java.lang.foreign.MemorySegment;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;

/** A cursor: walks, in order, the rows of a segment that are present in some key ranges. */
public final class PresentRows {
  private static final int AHEAD = 256;

  private final SegmentFile segment;
  private final KeyRanges ranges;
  private final boolean everyRow;
  private final double[] box = new double[4];

  private int row = -1;

  // Those of the rows [aheadFrom, aheadTo).
  private final long[] homeKeys = new long[AHEAD];
  private final long[] rowIds = new long[AHEAD];
  private int aheadFrom;
  private int aheadTo;

  /** For points: the next range, and the row after those of the present one. */
  private int nextRange;

  private int rangeEnd;

  /** For shapes: whether the box around the present run of rows touches the ranges. */
  private boolean runTouches;

  public PresentRows(SegmentFile segment, KeyRanges ranges) {
    this.segment = segment;
    this.ranges = ranges;
    everyRow = ranges.contains(segment.coverage());
  }

  /** Moves to the next row, if there is one. */
  public boolean advance() {
    row++;
    if (!everyRow) {
      if (segment.onlyPoints()) {
        skipAbsentPoints();
      } else {
        skipAbsentShapes();
      }
    }
    return row < segment.rows();
  }

  /**
   * Returns the row's place in the arrays. Keys are read only when asked for, since a point's is
   * computed.
   */
  private int place() {
    if (row >= aheadTo) {
      readAhead();
    }
    return row - aheadFrom;
  }

  private void readAhead() {
    aheadFrom = row;
    aheadTo = row + Math.min(AHEAD, segment.rows() - row);
    segment.fields().number(SegmentFields.HOME_KEY).copy(aheadFrom, aheadTo, homeKeys, 0);
    segment.fields().number(SegmentFields.ROW_ID).copy(aheadFrom, aheadTo, rowIds, 0);
  }

  private void skipAbsentPoints() {
    while (row >= rangeEnd && nextRange < ranges.size()) {
      row = segment.firstRowFrom(ranges.firstKey(nextRange));
      rangeEnd = segment.firstRowFrom(ranges.endKey(nextRange++));
    }
    if (row >= rangeEnd) {
      row = segment.rows();
    }
  }

  private void skipAbsentShapes() {
    for (; row < segment.rows(); row++) {
      if (row % RUN_ROWS == 0) {
        float[] bounds = segment.runBounds();
        int at = row / RUN_ROWS * 4;
        runTouches =
            ranges.intersects(new Box(bounds[at], bounds[at + 1], bounds[at + 2], bounds[at + 3]));
      }
      if (isPresent()) {
        return;
      }
    }
  }

  private boolean isPresent() {
    return switch (segment.form(row)) {
      case PLACELESS, POINT -> ranges.contains(segment.homeKey(row));
      case ORDINARY -> runTouches && (ranges.contains(segment.homeKey(row)) || boxTouches());
      case GIANT -> FragmentCodec.reach(fragments(), ranges);
    };
  }

  private boolean boxTouches() {
    segment.readBoxes(row, row + 1, box);
    return ranges.intersects(new Box(box[0], box[1], box[2], box[3]));
  }

  private MemorySegment fragments() {
    return segment.fields().blob(SegmentFields.FRAGMENTS).get(row);
  }

  public SegmentFile segment() {
    return segment;
  }

  public int row() {
    return row;
  }

  public long homeKey() {
    return homeKeys[place()];
  }

  public long rowId() {
    return rowIds[place()];
  }
}
