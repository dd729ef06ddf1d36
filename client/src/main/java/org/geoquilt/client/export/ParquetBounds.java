package org.geoquilt.client.export;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.geoquilt.data.format.columns.BlockColumn;

/**
 * The statistics of a column chunk, by which readers skip row groups: its NULLs, and its least and
 * greatest value. Those are left out for shapes, bytes and decimals, beside a NaN, and for long
 * texts.
 */
final class ParquetBounds {
  private static final int LONGEST_TEXT = 256;

  private final Type type;
  private boolean isBounded;
  private boolean hasValue;
  private long nulls;
  private long leastLong = Long.MAX_VALUE;
  private long greatestLong = Long.MIN_VALUE;
  private double leastDouble = Double.POSITIVE_INFINITY;
  private double greatestDouble = Double.NEGATIVE_INFINITY;
  private byte[] leastText;
  private byte[] greatestText;

  ParquetBounds(SchemaElement field) {
    type = field.getType();
    isBounded =
        type != Type.FIXED_LEN_BYTE_ARRAY
            && (type != Type.BYTE_ARRAY || field.getConverted_type() == ConvertedType.UTF8);
  }

  /** The rows are those that are not NULL. */
  void add(BlockColumn values, int[] present) {
    nulls += values.size() - present.length;
    hasValue |= present.length > 0;
    if (values instanceof BlockColumn.Longs longs) {
      addLongs(longs.values(), present);
    } else if (values instanceof BlockColumn.Doubles doubles) {
      addDoubles(doubles.values(), present);
    } else if (isBounded) {
      addTexts((BlockColumn.Dictionary) values, present);
    }
  }

  private void addLongs(long[] values, int[] present) {
    for (int row : present) {
      leastLong = Math.min(leastLong, values[row]);
      greatestLong = Math.max(greatestLong, values[row]);
    }
  }

  private void addDoubles(double[] values, int[] present) {
    for (int row : present) {
      leastDouble = Math.min(leastDouble, values[row]);
      greatestDouble = Math.max(greatestDouble, values[row]);
    }
    isBounded &= !Double.isNaN(leastDouble);
  }

  private void addTexts(BlockColumn.Dictionary values, int[] present) {
    int[] ids = values.ids();
    boolean[] seen = new boolean[values.entries().size()];
    for (int row : present) {
      if (!seen[ids[row]]) {
        seen[ids[row]] = true;
        addText(values.entries(), ids[row]);
      }
    }
  }

  private void addText(BlockColumn.Bytes entries, int entry) {
    if (leastText == null || compare(entries, entry, leastText) < 0) {
      leastText = entries.get(entry);
    }
    if (greatestText == null || compare(entries, entry, greatestText) > 0) {
      greatestText = entries.get(entry);
    }
  }

  private static int compare(BlockColumn.Bytes entries, int entry, byte[] text) {
    return Arrays.compareUnsigned(
        entries.data(),
        entries.offsets()[entry],
        entries.offsets()[entry + 1],
        text,
        0,
        text.length);
  }

  Statistics statistics() {
    Statistics statistics = new Statistics().setNull_count(nulls);
    if (!isBounded || !hasValue) {
      return statistics;
    } else if (type != Type.BYTE_ARRAY) {
      // The format wants a range that ends at zero to include both zeros.
      return statistics
          .setMin_value(plain(leastLong, leastDouble == 0 ? -0.0 : leastDouble))
          .setMax_value(plain(greatestLong, greatestDouble == 0 ? 0.0 : greatestDouble));
    }
    return Math.max(leastText.length, greatestText.length) > LONGEST_TEXT
        ? statistics
        : statistics.setMin_value(leastText).setMax_value(greatestText);
  }

  private byte[] plain(long integer, double real) {
    long bits =
        type == Type.DOUBLE
            ? Double.doubleToLongBits(real)
            : type == Type.FLOAT ? Float.floatToIntBits((float) real) : integer;
    int length =
        type == Type.BOOLEAN
            ? 1
            : type == Type.INT32 || type == Type.FLOAT ? Integer.BYTES : Long.BYTES;
    return Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(bits)), length);
  }
}
