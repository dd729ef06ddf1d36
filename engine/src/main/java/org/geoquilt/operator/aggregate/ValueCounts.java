package org.geoquilt.operator.aggregate;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.SortKey;

/**
 * Exact percentiles and the mode, from a frequency table. A group's state is its distinct values,
 * how often each came, and the fraction or the array of fractions that was asked for.
 */
final class ValueCounts implements Accumulator {
  private final AggregateCall call;
  private final Type type;
  private final Type fractionType;
  private final Runnable checkpoint;
  private final GroupValues pairs;

  private long[] counts = {};
  private Object[] fractions = {};

  /** The pairs of each group; null when more have come since. */
  private RowsByCode byGroup;

  /** The values and counts of the pairs, in that order. */
  private Batch table;

  ValueCounts(AggregateCall call, List<Type> types, Runnable checkpoint) {
    this.call = call;
    this.type = types.getFirst();
    this.fractionType = call.arguments().size() > 1 ? types.get(1) : Type.DOUBLE;
    this.checkpoint = checkpoint;
    this.pairs = new GroupValues(type);
  }

  static boolean computes(AggregateCall call) {
    return switch (call.function()) {
      case "percentile_cont", "percentile_disc", "mode" -> true;
      default -> false;
    };
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BYTEA, Type.BYTEA, fractionType);
  }

  @Override
  public void grow(int capacity) {
    fractions = Arrays.copyOf(fractions, capacity);
    byGroup = null;
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    int[] added = encode(groups, arguments.getFirst());
    for (int pair : added) {
      counts[pair]++;
    }
    if (call.arguments().size() > 1) {
      noteFractions(groups, arguments.get(1));
    }
  }

  @Override
  public void addWeighted(int[] groups, List<Vector> arguments, long[] weights) {
    int[] added = encode(groups, arguments.getFirst());
    for (int row = 0; row < added.length; row++) {
      counts[added[row]] += weights[row];
    }
    if (call.arguments().size() > 1) {
      noteFractions(groups, arguments.get(1));
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    PackedValues.Unpacked more = PackedValues.unpack(type, states.get(0), groups);
    long[] times =
        ((LongVector) PackedValues.unpack(Type.BIGINT, states.get(1), groups).values()).values();
    int[] added = encode(more.groups(), more.values());
    for (int i = 0; i < added.length; i++) {
      counts[added[i]] += times[i];
    }
    noteFractions(groups, states.get(2));
  }

  private int[] encode(int[] groups, Vector more) {
    int[] added = pairs.encode(groups, fractions.length, more);
    if (pairs.size() > counts.length) {
      counts = Arrays.copyOf(counts, 2 * pairs.size());
    }
    byGroup = null;
    return added;
  }

  private void noteFractions(int[] groups, Vector given) {
    for (int row = 0; row < groups.length; row++) {
      if (fractions[groups[row]] == null) {
        fractions[groups[row]] = given.get(row);
      }
    }
  }

  /** A group's distinct values, and their counts. */
  private Batch tableOf(int group) {
    if (byGroup == null) {
      byGroup = RowsByCode.of(pairs.groups(RowNumbers.range(0, pairs.size())), fractions.length);
      int[] all = byGroup.rows();
      table = new Batch(all.length, List.of(pairs.values(all), new LongVector(counts).take(all)));
    }
    return table.slice(byGroup.starts()[group], byGroup.starts()[group + 1]);
  }

  @Override
  public List<Vector> states(int from, int to) {
    Object[][] packed = new Object[2][to - from];
    for (int group = from; group < to; group++) {
      Batch own = tableOf(group);
      packed[0][group - from] = PackedValues.pack(type, own.column(0));
      packed[1][group - from] = PackedValues.pack(Type.BIGINT, own.column(1));
    }
    return List.of(
        new ObjectVector(packed[0]),
        new ObjectVector(packed[1]),
        Accumulator.tabulate(fractionType, from, to, group -> fractions[group]));
  }

  @Override
  public Vector results(int from, int to) {
    boolean descending = !call.order().isEmpty() && call.order().getFirst().descending();
    RowComparator order =
        new RowComparator(List.of(new SortKey(0, descending, false)), List.of(type));
    return Accumulator.tabulate(
        call.type(),
        from,
        to,
        group -> {
          Batch own = tableOf(group);
          return own.size() == 0
              ? null
              : result(own.take(order.sort(own, checkpoint)), fractions[group]);
        });
  }

  private Object result(Batch sorted, Object asked) {
    long[] times = ((LongVector) sorted.column(1)).values();
    if (call.function().equals("mode")) {
      int first = 0;
      for (int row = 1; row < times.length; row++) {
        first = times[row] > times[first] ? row : first;
      }
      return sorted.column(0).get(first);
    }
    return asked instanceof List<?> several
        ? several.stream().map(each -> percentile(sorted, (Double) each)).toList()
        : percentile(sorted, (Double) asked);
  }

  private Object percentile(Batch sorted, Double fraction) {
    checkpoint.run();
    if (fraction == null) {
      return null;
    } else if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1"
              .formatted(TextFormat.print(Type.DOUBLE, fraction)));
    }
    long total = Arrays.stream(((LongVector) sorted.column(1)).values()).sum();
    if (call.function().equals("percentile_disc")) {
      return valueAt(sorted, Math.max(0, (long) Math.ceil(fraction * (double) total) - 1));
    }
    double position = fraction * (double) (total - 1);
    double below = Math.floor(position);
    double lower = (Double) valueAt(sorted, (long) below);
    return below == position
        ? lower
        : lower + (position - below) * ((Double) valueAt(sorted, (long) below + 1) - lower);
  }

  /** The value that so many others precede. */
  private static Object valueAt(Batch sorted, long rank) {
    long[] times = ((LongVector) sorted.column(1)).values();
    int row = 0;
    for (long passed = times[0]; passed <= rank; passed += times[row]) {
      row++;
    }
    return sorted.column(0).get(row);
  }

  @Override
  public long bytes() {
    return pairs.bytes() + Long.BYTES * (counts.length + 3L * fractions.length);
  }
}
