package org.geoquilt.operator.write;

import com.google.common.math.LongMath;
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
 * @param greatest at least 0
 * @param octaves has the highest bit of each positive value
 */
public record GivenValues(long greatest, long octaves) {
  public static final GivenValues NONE = new GivenValues(0, 0);

  /** How far ahead a value is still near. In a short sequence it is a hundredth of the maximum. */
  private static final long NEAR = 100_000;

  private static GivenValues of(Vector column) {
    LongVector values = (LongVector) column.flat();
    long greatest = 0;
    long octaves = 0;
    for (int row = 0; row < values.size(); row++) {
      long value = values.isNull(row) ? 0 : Math.max(0, values.values()[row]);
      greatest = Math.max(greatest, value);
      octaves |= Long.highestOneBit(value);
    }
    return new GivenValues(greatest, octaves);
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

  public GivenValues merge(GivenValues other) {
    return new GivenValues(Math.max(greatest, other.greatest), octaves | other.octaves);
  }

  /**
   * Moves a sequence that counts up by one past the values that are near, until none of the next
   * {@code wanted} numbers has been given.
   */
  public SequencePosition pastThoseInTheWay(
      SequencePosition from, long wanted, SequenceOptions options) {
    long room = LongMath.saturatedAdd(wanted, Math.clamp(options.max() / 100, 0, NEAR));
    SequencePosition position = from;
    for (long left = octaves; left != 0; left &= left - 1) {
      long least = Long.lowestOneBit(left);
      long end = Math.min(greatest, least | (least - 1));
      if (end >= position.last() && LongMath.saturatedSubtract(least, position.last()) <= room) {
        position = new SequencePosition(end, true);
      }
    }
    return position;
  }
}
