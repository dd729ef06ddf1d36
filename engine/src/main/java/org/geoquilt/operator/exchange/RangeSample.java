package org.geoquilt.operator.exchange;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.runtime.Checkpoint;

/**
 * The bounds of a range partitioning, as in TeraSort: each task takes a systematic sample of its
 * keys, and the gateway takes the quantiles of all the samples, weighted by their tasks' rows.
 */
final class RangeSample {
  /** A task keeps from half as many up to this. A partition is then within about an eighth. */
  private static final int MOST_KEYS = 128;

  /** A task with many rows keeps a key for so many of them, since its sort has more ranges. */
  private static final int SPARSE_STRIDE = 4096;

  private static final int MOST_SPARSE_KEYS = 1024;

  private final Partitioning.Range range;
  private final List<Type> keyTypes;
  private Batch kept;
  private long stride = 1;
  private long seen;

  RangeSample(Partitioning.Range range, List<Type> rowTypes) {
    this.range = range;
    this.keyTypes = range.keyTypes(rowTypes);
    this.kept = Batch.concat(keyTypes, List.of());
  }

  /** Keeps each row whose number is a multiple of the stride, which doubles as rows come. */
  void add(Batch rows) {
    while (seen + rows.size() > stride * (stride < SPARSE_STRIDE ? MOST_KEYS : MOST_SPARSE_KEYS)) {
      stride *= 2;
      kept = kept.take(every(2, 0, kept.size()));
    }
    Batch keys = range.keysOf(rows.take(every(stride, Math.floorMod(-seen, stride), rows.size())));
    kept = Batch.concat(keyTypes, List.of(kept, keys));
    seen += rows.size();
  }

  private static int[] every(long step, long first, int end) {
    return LongStream.iterate(first, row -> row < end, row -> row + step)
        .mapToInt(row -> (int) row)
        .toArray();
  }

  Batch keys() {
    return kept;
  }

  /** The partitioning into at most so many ranges of about equal rows. */
  static Partitioning.Range bounded(Partitioning.Range range, MapOutputs files, int count) {
    List<Type> keyTypes = range.keyTypes(files.types());
    List<Batch> samples = new ArrayList<>();
    DoubleArrayList weights = new DoubleArrayList();
    for (MapOutput file : files.outputs()) {
      WriteReport report = file.report();
      Batch sample = report.sample().getFirst();
      samples.add(sample);
      weights.addAll(
          Collections.nCopies(sample.size(), (double) report.size().rows() / sample.size()));
    }
    Batch keys = Batch.concat(keyTypes, samples);
    RowComparator order = new RowComparator(range.orderOfKeys(), keyTypes);
    double total = weights.doubleStream().sum();
    double next = total / count;
    IntArrayList bounds = new IntArrayList();
    double before = 0;
    int previous = -1;
    for (int key : order.sort(keys, Checkpoint::pass)) {
      if (before >= next
          && bounds.size() + 1 < count
          && order.compare(keys, previous, keys, key) != 0) {
        bounds.add(key);
        // What a hot key takes beyond its share is spared the later ranges.
        next = before + (total - before) / (count - bounds.size());
      }
      before += weights.getDouble(key);
      previous = key;
    }
    return new Partitioning.Range(range.keys(), keys.take(bounds.toIntArray()).flat());
  }
}
