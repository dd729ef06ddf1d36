package org.geoquilt.client.read;

import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;

/** The values of one field in some {@link ParsedRows}, with no object for any. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface FieldValues {
  /** Whether the value is known to be NULL without asking its row. */
  default boolean isNull(int row) {
    return false;
  }

  default FieldValues take(int[] rows) {
    return this;
  }

  /**
   * Strings that lie in one array. They need not be valid UTF-8.
   *
   * @param type UNKNOWN for the fields of CSV, and otherwise TEXT or BYTEA
   * @param starts is negative where the value is NULL
   */
  record Slices(Type type, byte[] bytes, int[] starts, int[] ends) implements FieldValues {
    @Override
    public boolean isNull(int row) {
      return starts[row] < 0;
    }

    @Override
    public Slices take(int[] rows) {
      return new Slices(type, bytes, RowNumbers.take(starts, rows), RowNumbers.take(ends, rows));
    }
  }

  /**
   * Valid values of a type. A floating-point number is held as the bits of a double.
   *
   * @param scale for a NUMERIC, how many of the digits are decimals
   */
  record Scalars(Type type, LongVector values, int scale) implements FieldValues {
    @Override
    public boolean isNull(int row) {
      return values.isNull(row);
    }

    @Override
    public Scalars take(int[] rows) {
      return new Scalars(type, values.take(rows), scale);
    }
  }

  /** Every row has the value of the first. */
  record Repeated() implements FieldValues {}

  /** Only the rows tell the values. */
  record ByRow() implements FieldValues {}
}
