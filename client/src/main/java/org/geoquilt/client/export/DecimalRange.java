package org.geoquilt.client.export;

import java.math.BigDecimal;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.type.Type;

/** How many digits the values of a {@code numeric} column have, before and after the point. */
record DecimalRange(int whole, int scale) {
  /** The widest DECIMAL that Spark, DuckDB, Trino and Arrow all read as a decimal. */
  static final int MAX_DIGITS = 38;

  static final DecimalRange NONE = new DecimalRange(0, 0);

  static DecimalRange of(BigDecimal value) {
    return new DecimalRange(
        Math.max(0, value.precision() - value.scale()), Math.max(0, value.scale()));
  }

  /** Returns the range of a numeric column's values. */
  static DecimalRange of(BlockColumn column) {
    DecimalRange range = NONE;
    for (int row = 0; row < column.size(); row++) {
      if (BlockValues.get(Type.NUMERIC, column, row) instanceof BigDecimal value) {
        range = range.union(of(value));
      }
    }
    return range;
  }

  DecimalRange union(DecimalRange other) {
    return new DecimalRange(Math.max(whole, other.whole), Math.max(scale, other.scale));
  }

  boolean fitsDecimal() {
    return whole + scale <= MAX_DIGITS;
  }
}
