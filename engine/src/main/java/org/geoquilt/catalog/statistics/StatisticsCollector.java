package org.geoquilt.catalog.statistics;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;

/**
 * Sketches rows as they are written. Distinct values are counted in all of them. Frequencies and
 * ranks need only a sample, which gets thinner as the rows get more. For one thread.
 */
public final class StatisticsCollector {
  /** Each takes up to 3 KiB of the catalog, in every commit that changes its table. */
  private static final int MOST_COLUMNS = 32;

  /** One row in n is sampled once n times as many have been seen. */
  private static final int ROWS_A_STRIDE = 1 << 12;

  private static final int LONGEST_STRIDE = 512;
  private static final int RECENT = 1 << 12;

  private final List<Sketches> columns;
  private final SplittableRandom random = new SplittableRandom(0);
  private long rows;

  /** A serial column is left out, since a task does not know its numbers. */
  public StatisticsCollector(List<Column> table) {
    columns =
        IntStream.range(0, table.size())
            .filter(
                column -> SketchKeys.exist(table.get(column).type()) && !table.get(column).serial())
            .limit(MOST_COLUMNS)
            .mapToObj(Sketches::new)
            .toList();
  }

  /** Rows with all the table's columns. */
  public void add(Batch batch) {
    int stride = Integer.highestOneBit(Math.clamp(rows / ROWS_A_STRIDE, 1, LONGEST_STRIDE));
    for (Sketches sketches : columns) {
      Vector values = batch.column(sketches.column);
      if (values instanceof DictionaryVector(ObjectVector entries, int[] ids)
          && entries.size() <= ids.length) {
        sketches.count(entries, ids);
      } else {
        values = values.flat();
        sketches.count(values);
      }
      // One of each stride, at random, since a fixed one could fall in step with the values.
      for (int from = 0; from < batch.size(); from += stride) {
        int length = Math.min(stride, batch.size() - from);
        sketches.sample(values.get(from + random.nextInt(length)), length);
      }
    }
    rows += batch.size();
  }

  public TableStatistics statistics() {
    return new TableStatistics(rows, columns.stream().map(Sketches::statistics).toList());
  }

  private static final class Sketches {
    final int column;
    final HllSketch distinct = new HllSketch(ColumnStatistics.LOG_REGISTERS);
    final FrequentLongsSketch frequent = new FrequentLongsSketch(ColumnStatistics.FREQUENT_SLOTS);
    final KllDoublesSketch quantiles =
        KllDoublesSketch.newHeapInstance(ColumnStatistics.QUANTILE_K);
    long nulls;
    long characters;

    /** A direct-mapped cache of keys that need not be counted again; made when it may pay. */
    long[] recent;

    Sketches(int column) {
      this.column = column;
    }

    void count(Vector values) {
      if (recent == null && values.size() > RECENT / 8) {
        // Only slot 0 could hold key 0, so it starts with another.
        recent = new long[RECENT];
        recent[0] = 1;
      }
      for (int row = 0; row < values.size(); row++) {
        if (values.isNull(row)) {
          nulls++;
        } else if (values instanceof LongVector longs) {
          count(longs.values()[row]);
        } else if (values instanceof DoubleVector doubles) {
          count(SketchKeys.of(doubles.values()[row]));
        } else {
          count(SketchKeys.of(values.get(row)));
        }
      }
    }

    /** Counts each entry that is used once. */
    void count(ObjectVector entries, int[] ids) {
      boolean[] seen = new boolean[entries.size()];
      for (int id : ids) {
        if (id < 0 || entries.isNull(id)) {
          nulls++;
        } else if (!seen[id]) {
          seen[id] = true;
          count(SketchKeys.of(entries.get(id)));
        }
      }
    }

    private void count(long key) {
      int slot = (int) key & (RECENT - 1);
      if (recent == null) {
        distinct.update(key);
      } else if (recent[slot] != key) {
        recent[slot] = key;
        distinct.update(key);
      }
    }

    void sample(Object value, int weight) {
      if (value != null) {
        frequent.update(SketchKeys.of(value), weight);
      }
      if (value instanceof String text) {
        characters += (long) text.length() * weight;
      }
      if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
        quantiles.update(number.doubleValue(), weight);
      }
    }

    ColumnStatistics statistics() {
      return ColumnStatistics.of(column, nulls, characters, distinct, frequent, quantiles);
    }
  }
}
