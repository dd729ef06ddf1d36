package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Dictionary encoding of row numbers: the different ones among some, in order of appearance,
 * without -1.
 *
 * @param positions for each of the given numbers, its position in {@code values}, or -1
 */
public record DistinctRows(int[] values, int[] positions) {
  public static DistinctRows of(int[] rows) {
    int[] values = new int[rows.length];
    int[] positions = new int[rows.length];
    int count = 0;
    // Rows mostly ascend, and then there is nothing to look up.
    Int2IntOpenHashMap seen = null;
    for (int i = 0; i < rows.length; i++) {
      int row = rows[i];
      if (i > 0 && row == rows[i - 1]) {
        positions[i] = positions[i - 1];
      } else if (row < 0) {
        positions[i] = -1;
      } else {
        if (seen == null && count > 0 && row <= values[count - 1]) {
          seen = positionsOf(values, count);
        }
        positions[i] = seen == null ? count : seen.getOrDefault(row, count);
        if (positions[i] == count) {
          if (seen != null) {
            seen.put(row, count);
          }
          values[count++] = row;
        }
      }
    }
    return new DistinctRows(Arrays.copyOf(values, count), positions);
  }

  private static Int2IntOpenHashMap positionsOf(int[] values, int count) {
    Int2IntOpenHashMap positions = new Int2IntOpenHashMap(count);
    for (int position = 0; position < count; position++) {
      positions.put(values[position], position);
    }
    return positions;
  }

  /** Whether the given numbers were all different, and none was -1. */
  public boolean isIdentity() {
    return values.length == positions.length;
  }
}
