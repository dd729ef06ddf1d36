package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.OrderedBits;
import org.geoquilt.plan.AggregateCall;

/**
 * An interval that holds a percentile, from an exact histogram of bounded size. A bucket is the
 * values whose ordered bits share a prefix, and the prefix is the longest that leaves a group few
 * buckets. That does not depend on how the rows were divided.
 *
 * <p>The result is an array of the least and the greatest value of the interval.
 */
final class PercentileBounds implements Accumulator {
  private static final int MOST_BUCKETS = 2048;
  private static final int BUCKET_BYTES = 40;

  private final AggregateCall call;
  private final Type type;
  private Histogram[] histograms = {};
  private long bytes;

  private static final class Histogram {
    Long2LongOpenHashMap counts = new Long2LongOpenHashMap(2);

    /** How many low bits a bucket ignores. */
    int shift;

    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    double fraction;

    void add(long bits, long count) {
      counts.addTo(bits >> shift, count);
      while (counts.size() > MOST_BUCKETS) {
        coarsen(shift + 1);
      }
    }

    void coarsen(int newShift) {
      if (newShift > shift) {
        Long2LongOpenHashMap finer = counts;
        counts = new Long2LongOpenHashMap(finer.size());
        finer
            .long2LongEntrySet()
            .fastForEach(
                entry ->
                    counts.addTo(entry.getLongKey() >> (newShift - shift), entry.getLongValue()));
        shift = newShift;
      }
    }
  }

  PercentileBounds(AggregateCall call, Type type) {
    this.call = call;
    this.type = type;
  }

  /** The shift, the least and the greatest value, the fraction, and then buckets and counts. */
  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BYTEA);
  }

  @Override
  public void grow(int capacity) {
    histograms = Arrays.copyOf(histograms, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    long[] bits = OrderedBits.of(arguments.getFirst()).values();
    double[] fractions = ((DoubleVector) arguments.get(1)).values();
    for (int row = 0; row < groups.length; row++) {
      Histogram histogram = widened(groups[row], bits[row], bits[row], fractions[row]);
      int before = histogram.counts.size();
      histogram.add(bits[row], 1);
      bytes += (long) BUCKET_BYTES * (histogram.counts.size() - before);
    }
  }

  private Histogram widened(int group, long least, long greatest, double fraction) {
    if (histograms[group] == null) {
      histograms[group] = new Histogram();
      histograms[group].fraction = fraction;
      bytes += 4 * BUCKET_BYTES;
    }
    Histogram histogram = histograms[group];
    histogram.least = Math.min(histogram.least, least);
    histogram.greatest = Math.max(histogram.greatest, greatest);
    return histogram;
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    for (int row = 0; row < groups.length; row++) {
      if (states.getFirst().get(row) instanceof byte[] packed) {
        long[] state = ((LongVector) PackedValues.unpack(Type.BIGINT, packed)).values();
        Histogram histogram =
            widened(groups[row], state[1], state[2], Double.longBitsToDouble(state[3]));
        int before = histogram.counts.size();
        histogram.coarsen((int) state[0]);
        long bucket = 0;
        for (int i = 4; i < state.length; i += 2) {
          bucket += state[i];
          histogram.add(bucket << state[0], state[i + 1]);
        }
        bytes += (long) BUCKET_BYTES * (histogram.counts.size() - before);
      }
    }
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(
        Accumulator.tabulate(
            Type.BYTEA,
            from,
            to,
            group -> histograms[group] == null ? null : state(histograms[group])));
  }

  private static byte[] state(Histogram histogram) {
    LongArrayList state =
        LongArrayList.of(
            histogram.shift,
            histogram.least,
            histogram.greatest,
            Double.doubleToLongBits(histogram.fraction));
    long previous = 0;
    for (long bucket : buckets(histogram)) {
      state.add(bucket - previous);
      state.add(histogram.counts.get(bucket));
      previous = bucket;
    }
    return PackedValues.pack(Type.BIGINT, new LongVector(state.toLongArray()));
  }

  private static long[] buckets(Histogram histogram) {
    long[] buckets = histogram.counts.keySet().toLongArray();
    Arrays.sort(buckets);
    return buckets;
  }

  @Override
  public Vector results(int from, int to) {
    return Accumulator.tabulate(
        call.type(),
        from,
        to,
        group -> histograms[group] == null ? null : interval(histograms[group]));
  }

  /** Two ranks to spare on each side cover both kinds of percentile, and the rounding. */
  private List<Object> interval(Histogram histogram) {
    boolean descending = !call.order().isEmpty() && call.order().getFirst().descending();
    long total = histogram.counts.values().longStream().sum();
    double rank = (descending ? 1 - histogram.fraction : histogram.fraction) * (double) (total - 1);
    long least = histogram.least;
    long greatest = histogram.greatest;
    long passed = 0;
    for (long bucket : buckets(histogram)) {
      if (passed <= rank - 2) {
        least = Math.max(least, bucket << histogram.shift);
      }
      passed += histogram.counts.get(bucket);
      if (passed > rank + 2) {
        greatest = Math.min(greatest, ((bucket + 1) << histogram.shift) - 1);
        break;
      }
    }
    return List.of(value(least), value(greatest));
  }

  private Object value(long bits) {
    return type.storage() == Type.Storage.LONG
        ? (Object) bits
        : (Object) Double.longBitsToDouble(OrderedBits.flip(bits));
  }

  @Override
  public long bytes() {
    return bytes + (long) Integer.BYTES * histograms.length;
  }
}
