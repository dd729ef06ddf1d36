package org.geoquilt.operator.write;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/**
 * A logarithmic sketch of the values that a client gave to a column that a sequence numbers. The
 * transaction's own numbers must avoid them. Since they may never be stored, those that are far
 * ahead must not move the sequence before the commit.
 *
 * @param octaves has the highest bit of each positive value
 */
public record GivenValues(long least, long greatest, long octaves) {
  public static final GivenValues NONE = new GivenValues(Long.MAX_VALUE, Long.MIN_VALUE, 0);

  /** How far ahead a value is still near. In a short sequence it is a hundredth of the maximum. */
  private static final long NEAR = 100_000;

  public static GivenValues of(long value) {
    return new GivenValues(value, value, Long.highestOneBit(Math.max(0, value)));
  }

  private static GivenValues of(Vector column) {
    LongVector values = (LongVector) column.flat();
    long least = NONE.least;
    long greatest = NONE.greatest;
    long octaves = 0;
    for (int row = 0; row < values.size(); row++) {
      if (!values.isNull(row)) {
        long value = values.values()[row];
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
        octaves |= Long.highestOneBit(Math.max(0, value));
      }
    }
    return new GivenValues(least, greatest, octaves);
  }

  /** Sketches the serial columns of a table's rows, but for those that are yet to be filled. */
  public static Map<Integer, GivenValues> ofSerialColumns(
      List<Column> columns, Set<Integer> unfilled, Batch rows) {
    Map<Integer, GivenValues> given = new HashMap<>();
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).serial() && !unfilled.contains(column)) {
        given.put(column, of(rows.column(column)));
      }
    }
    return given;
  }

  /** Returns the value that a sequence with these options would come to last. */
  public long furthest(SequenceOptions options) {
    return options.ascends() ? greatest : least;
  }

  public GivenValues merge(GivenValues other) {
    return new GivenValues(
        Math.min(least, other.least), Math.max(greatest, other.greatest), octaves | other.octaves);
  }

  /**
   * Moves a sequence past the values that are near, until none of the next {@code wanted} numbers
   * has been given.
   */
  public SequencePosition pastThoseInTheWay(
      SequencePosition from, long wanted, SequenceOptions options) {
    long room =
        LongMath.saturatedAdd(
            LongMath.saturatedMultiply(wanted, Math.abs(options.increment())),
            Math.clamp(options.max() / 100, 0, NEAR));
    SequencePosition position = from;
    for (Span span : options.ascends() ? spans() : spans().reversed()) {
      long low = Math.max(span.low, options.min());
      long high = Math.min(span.high, options.max());
      long distance =
          options.ascends()
              ? LongMath.saturatedSubtract(low, position.last())
              : LongMath.saturatedSubtract(position.last(), high);
      if (low <= high && distance <= room) {
        position = options.past(position, options.ascends() ? high : low);
      }
    }
    return position;
  }

  /** A closed range that holds some of the values. */
  private record Span(long low, long high) {}

  /** Returns ascending ranges that hold all values: one up to 0, and one for each octave. */
  private List<Span> spans() {
    List<Span> spans = new ArrayList<>();
    if (least <= 0) {
      spans.add(new Span(least, Math.min(0, greatest)));
    }
    for (long left = octaves; left != 0; left &= left - 1) {
      long low = Long.lowestOneBit(left);
      spans.add(new Span(Math.max(least, low), Math.min(greatest, low | (low - 1))));
    }
    return spans;
  }
}
