package org.geoquilt.operator.window;

import com.google.common.math.LongMath;
import java.time.ZoneId;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.error.SqlException;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.WindowCall;

/**
 * One end of a frame, as a forward cursor: the frame's first row, or the row after its last. It
 * must be asked about the rows in order, and its answers never fall.
 */
final class FrameBound {
  private final SortedPartitions source;
  private final WindowCall.Unit unit;
  private final long offset;

  /** 1 for the frame's end, which is the first row of the next unit. */
  private final int beyond;

  /** So many days of the offset go by the clocks of the zone, which is null if there are none. */
  private final long days;

  private final ZoneId zone;

  private final RunCursor partitions;
  private final RunCursor peers;
  private final RunCursor targets;
  private final KeyReader ownKey = new KeyReader();
  private final KeyReader boundKey = new KeyReader();
  private int rangeBound;

  private FrameBound(SortedPartitions source, WindowCall call, int beyond) {
    this.source = source;
    this.unit = call.unit();
    this.offset = beyond == 0 ? call.start() : call.end();
    this.beyond = beyond;
    this.days = call.days() == null ? 0 : beyond == 0 ? call.days().start() : call.days().end();
    this.zone = days == 0 ? null : ZoneId.of(call.days().zone());
    this.partitions = source.partitions();
    this.peers = source.peers();
    this.targets = source.peers();
  }

  static FrameBound start(WindowCall call, SortedPartitions source) {
    return new FrameBound(source, call, 0);
  }

  /** The frame is empty if this does not exceed its start. */
  static FrameBound end(WindowCall call, SortedPartitions source) {
    return new FrameBound(source, call, 1);
  }

  int at(int row) {
    partitions.at(row);
    // No frame starts at UNBOUNDED FOLLOWING: there, that number is the greatest real offset.
    boolean unbounded =
        offset == WindowCall.UNBOUNDED_PRECEDING
            || (offset == WindowCall.UNBOUNDED_FOLLOWING && beyond == 1);
    if (unbounded) {
      return offset < 0 ? partitions.start() : partitions.end();
    }
    long steps = offset + beyond;
    long bound =
        switch (unit) {
          case ROWS -> LongMath.saturatedAdd(row, steps);
          case GROUPS -> targets.startOf(LongMath.saturatedAdd(peers.at(row).index(), steps));
          case RANGE -> offset == 0 || ownKey.at(row).isNull() ? ofPeers(row) : byDistance(steps);
        };
    return Math.clamp(bound, partitions.start(), partitions.end());
  }

  private int ofPeers(int row) {
    return beyond == 0 ? peers.at(row).start() : peers.at(row).end();
  }

  /** The first row whose key is at least so far beyond the own one. */
  private int byDistance(long steps) {
    SortKey key = source.window.order().getFirst();
    long own = ownKey.value() + clockChange(ownKey.value(), key.descending() ? -days : days);
    for (rangeBound = Math.max(rangeBound, partitions.start());
        rangeBound < partitions.end();
        rangeBound++) {
      long other = boundKey.at(rangeBound).value();
      long distance =
          key.descending()
              ? LongMath.saturatedSubtract(own, other)
              : LongMath.saturatedSubtract(other, own);
      if (boundKey.isNull() ? !key.nullsFirst() : distance >= steps) {
        break;
      }
    }
    return rangeBound;
  }

  /** How much later it is so many local days after an instant than after as many of 24 hours. */
  private long clockChange(long instant, long daysLater) {
    if (daysLater == 0) {
      return 0;
    }
    long plain = Times.timestamp(daysLater, instant);
    long shift = Times.offsetSeconds(instant, zone) * Times.MICROS_PER_SECOND;
    return Times.instant(plain + shift, zone) - plain;
  }

  /** The value of the only ordering column, at one row after another. */
  private final class KeyReader {
    private LongVector page = new LongVector(new long[0]);
    private int pageStart;
    private int position;

    KeyReader at(int row) {
      if (row >= pageStart + page.size()) {
        int index = source.rows.pageOf(row);
        if (!(source.rows.page(index).column(source.window.order().getFirst().column())
            instanceof LongVector values)) {
          throw SqlException.unsupported("RANGE with an offset on this type");
        }
        page = values;
        pageStart = source.rows.start(index);
      }
      position = row - pageStart;
      return this;
    }

    boolean isNull() {
      return page.isNull(position);
    }

    long value() {
      return page.values()[position];
    }
  }
}
