package org.geoquilt.join.star;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Segment;

/**
 * Perfect hashing of some narrow columns of one segment. A row's <em>tuple</em> is the number that
 * has their stored lanes as its digits, so rows with the same tuple have the very same values. For
 * one thread.
 */
public final class PackedTuples {
  private final List<PackedColumn> columns;

  /** A number above all tuples. */
  public final int bound;

  private long[] lanes = {};
  private long[] nulls = {};

  private PackedTuples(List<PackedColumn> columns, int bound) {
    this.columns = columns;
    this.bound = bound;
  }

  /** Returns null unless these columns of the scan are packed, and have at most so many tuples. */
  public static PackedTuples of(Scan scan, List<Integer> wanted, Segment segment, int mostTuples) {
    List<PackedColumn> narrow = new ArrayList<>();
    long tuples = 1;
    for (int column : wanted) {
      int stored = scan.columns().get(column);
      PackedColumn packed = stored == Scan.ROW_ID ? null : segment.packed(stored);
      if (packed == null || packed.values() == null || packed.values().bits() > Short.SIZE) {
        return null;
      }
      tuples *= radix(packed);
      if (tuples > mostTuples) {
        return null;
      }
      narrow.add(packed);
    }
    return new PackedTuples(narrow, (int) tuples);
  }

  /** A digit is 0 for NULL. */
  private static int radix(PackedColumn column) {
    return (int) (column.values().greatest() - column.values().least()) + 2;
  }

  /** Returns the tuples of some ascending rows, of which there is at least one. */
  public int[] of(int[] rows) {
    int[] tuples = new int[rows.length];
    combine(
        rows.length,
        (numbers, read) ->
            numbers.read(0, rows, rows.length, rows[0], rows[rows.length - 1] + 1, read),
        tuples);
    return tuples;
  }

  private void combine(int count, BiConsumer<PackedColumn.Lanes, long[]> reader, int[] tuples) {
    if (lanes.length < count && !columns.isEmpty()) {
      lanes = new long[count];
      nulls = new long[count];
    }
    Arrays.fill(tuples, 0, count, 0);
    for (PackedColumn column : columns) {
      reader.accept(column.values(), lanes);
      reader.accept(column.nulls(), nulls);
      int radix = radix(column);
      long beforeLeast = column.values().least() - 1;
      for (int i = 0; i < count; i++) {
        tuples[i] = tuples[i] * radix + (int) ((lanes[i] - beforeLeast) & (nulls[i] - 1));
      }
    }
  }
}
