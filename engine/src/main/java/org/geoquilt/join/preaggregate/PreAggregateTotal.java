package org.geoquilt.join.preaggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.join.preaggregate.PreAggregation.Classes;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.PreAggregate.Kind;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;

/**
 * The accumulator of one of a {@link PreAggregate}'s totals, for the rows that have been added
 * since it was last drained.
 */
final class PreAggregateTotal {
  private final Kind kind;
  private final Segment segment;

  /** In the table; -1 if all rows are simply counted. */
  private final int column;

  private final long[] values;
  private final long[] byClass;
  private final LongArrayList totals = new LongArrayList();

  private final BitSet nulls = new BitSet();

  PreAggregateTotal(PreAggregate.Total total, Scan scan, Segment segment, int mostRows) {
    this.segment = segment;
    kind = total.kind();
    int stored = total.column() < 0 ? -1 : scan.columns().get(total.column());
    boolean nullable = stored >= 0 && segment.mayHaveNulls(stored);
    column = kind == Kind.COUNT && !nullable ? -1 : stored;
    values = new long[column < 0 ? 0 : mostRows];
    byClass = new long[values.length];
  }

  /** Adds a total for each of the first rows, which stand for themselves. */
  void addEach(int[] rows, int count) {
    if (column < 0) {
      totals.size(totals.size() + count);
      Arrays.fill(totals.elements(), totals.size() - count, totals.size(), 1);
      return;
    }
    boolean[] isNull = read(rows, count);
    for (int i = 0; isNull != null && i < count; i++) {
      nulls.set(totals.size() + i, isNull[i]);
    }
    totals.addElements(totals.size(), values, 0, count);
  }

  /** Adds a total for each class that has rows. */
  void addClasses(int[] rows, int[] classOfRow, int count, Classes classes) {
    IntArrayList filled = classes.filled();
    if (column < 0) {
      for (int i = 0; i < filled.size(); i++) {
        totals.add(classes.sizes()[filled.getInt(i)]);
      }
      return;
    }
    boolean[] isNull = read(rows, count);
    Arrays.fill(byClass, 0, filled.topInt() + 1, neutral());
    if (kind == Kind.MIN || kind == Kind.MAX) {
      keepExtremes(classOfRow, count);
    } else {
      addUp(classOfRow, count, classes.runEnds().elements());
    }
    if (isNull != null) {
      addNulls(isNull, classOfRow, count, filled);
    }
    for (int i = 0; i < filled.size(); i++) {
      totals.add(byClass[filled.getInt(i)]);
    }
  }

  /**
   * Fills the values, with one that changes no total in place of NULL. Returns which rows have a
   * NULL total, or null.
   */
  private boolean[] read(int[] rows, int count) {
    boolean[] isNull = segment.readLongs(column, rows, count, values);
    for (int i = 0; isNull != null && i < count; i++) {
      values[i] = isNull[i] ? neutral() : kind == Kind.COUNT ? 1 : values[i];
    }
    return kind == Kind.COUNT ? null : isNull;
  }

  private long neutral() {
    return switch (kind) {
      case COUNT, SUM -> 0;
      case MIN -> Long.MAX_VALUE;
      case MAX -> Long.MIN_VALUE;
    };
  }

  /** By differences of a running sum, since a loop over each short run is mispredicted. */
  private void addUp(int[] classOfRow, int count, int[] runEnds) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
    long before = 0;
    for (int i = 0, from = 0; from < count; from = runEnds[i++]) {
      long after = values[runEnds[i] - 1];
      byClass[classOfRow[from]] += after - before;
      before = after;
    }
  }

  private void keepExtremes(int[] classOfRow, int count) {
    for (int i = 0; i < count; i++) {
      long best = byClass[classOfRow[i]];
      byClass[classOfRow[i]] =
          kind == Kind.MIN ? Math.min(best, values[i]) : Math.max(best, values[i]);
    }
  }

  private void addNulls(boolean[] isNull, int[] classOfRow, int count, IntArrayList filled) {
    boolean[] hasValue = new boolean[filled.topInt() + 1];
    for (int i = 0; i < count; i++) {
      hasValue[classOfRow[i]] |= !isNull[i];
    }
    for (int i = 0; i < filled.size(); i++) {
      nulls.set(totals.size() + i, !hasValue[filled.getInt(i)]);
    }
  }

  Vector drain() {
    boolean[] isNull = nulls.isEmpty() ? null : new boolean[totals.size()];
    nulls.stream().forEach(total -> isNull[total] = true);
    Vector all = new LongVector(totals.toLongArray(), isNull);
    totals.clear();
    nulls.clear();
    return all;
  }
}
