package org.geoquilt.bench.operator;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.geoquilt.storage.disk.Volume;

/**
 * Times partial aggregation on the kinds of batch that a spatial join produces, beside a hash map
 * of boxed keys that does the same counting.
 */
public final class GroupingBenchmark {
  private static final int ROWS = 2000;
  private static final int BATCHES = 1000;

  /** So few different batches that they stay in the cache, as one that was just made does. */
  private static final int DIFFERENT_BATCHES = 8;

  private static final int REPEATS = 15;
  private static final List<Type> TYPES =
      List.of(Type.TEXT, Type.BIGINT, Type.INTEGER, Type.INTEGER, Type.DOUBLE);
  private static final int LAND_USE = 0;
  private static final int RESERVE = 1;
  private static final int SPECIES = 2;
  private static final int INDIVIDUALS = 3;
  private static final int WEIGHT = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Batch> batches = new ArrayList<>();

  private GroupingBenchmark() {
    Object[] uses = IntStream.range(0, 8).mapToObj(use -> "use " + use).toArray();
    Vector parcels =
        new DictionaryVector(new ObjectVector(uses), random.ints(20_000, 0, 8).toArray());
    Vector reserves = new LongVector(random.longs(12).toArray());
    for (int i = 0; i < DIFFERENT_BATCHES; i++) {
      List<Vector> columns =
          List.of(
              new DictionaryVector(parcels, runs(parcels.size(), 20)),
              new DictionaryVector(reserves, runs(reserves.size(), 500)),
              new LongVector(
                  random.doubles(ROWS).mapToLong(u -> (long) Math.pow(2000, u)).toArray()),
              new LongVector(random.longs(ROWS, 1, 20).toArray()),
              new DoubleVector(random.doubles(ROWS).toArray()));
      batches.add(new Batch(ROWS, columns));
    }
  }

  public static void run() {
    GroupingBenchmark benchmark = new GroupingBenchmark();
    AggregateCall count = call("count", false);
    System.out.println("nanoseconds per row, best of " + REPEATS + "    codes   boxed map");
    benchmark.report("no key: count, sum", List.of(), count, call("sum", false, INDIVIDUALS));
    benchmark.report("text: count, sum", List.of(LAND_USE), count, call("sum", false, INDIVIDUALS));
    benchmark.report(
        "integer: count, min", List.of(SPECIES), count, call("min", false, INDIVIDUALS));
    benchmark.report("id, text: count", List.of(RESERVE, LAND_USE), count);
    benchmark.report(
        "id, text: count, distinct",
        List.of(RESERVE, LAND_USE),
        count,
        call("count", true, SPECIES));
    benchmark.report("text: exact float sum", List.of(LAND_USE), call("sum", false, WEIGHT));
  }

  private static AggregateCall call(String function, boolean distinct, Integer... columns) {
    List<Type> types = Stream.of(columns).map(TYPES::get).toList();
    Type type = AggregateSignature.resolve(function, types).result();
    return new AggregateCall(function, List.of(columns), distinct, -1, List.of(), type);
  }

  private int[] runs(int entries, int meanLength) {
    int[] ids = new int[ROWS];
    for (int row = 0; row < ROWS; row++) {
      ids[row] =
          row == 0 || random.nextInt(meanLength) == 0 ? random.nextInt(entries) : ids[row - 1];
    }
    return ids;
  }

  private void report(String name, List<Integer> keys, AggregateCall... calls) {
    Plan input = new Values(TYPES, batches.getFirst());
    List<Type> states = GroupingSpec.of(input, keys, List.of(calls)).stateTypes();
    PartialAggregate plan = new PartialAggregate(input, keys, List.of(calls), states);
    System.out.printf(
        "%-34s %6.2f %11.2f%n", name, best(() -> aggregate(plan)), best(() -> countBoxed(keys)));
  }

  private static double best(LongSupplier groups) {
    long best = Long.MAX_VALUE;
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      long start = System.nanoTime();
      if (groups.getAsLong() == 0) {
        throw new IllegalStateException("there were no groups");
      }
      best = Math.min(best, System.nanoTime() - start);
    }
    return (double) best / ROWS / BATCHES;
  }

  private BatchSource input() {
    return BatchSource.inSlices(BATCHES, 1, (index, _) -> batches.get(index % DIFFERENT_BATCHES));
  }

  private long aggregate(PartialAggregate plan) {
    MemoryBudget memory = MemoryBudget.ofNode(Volume.of(Path.of(".")));
    try (BatchSource states =
        new PartialAggregation(plan, WeightedRows.plain(input()), null, memory)) {
      return states.next().size();
    }
  }

  private long countBoxed(List<Integer> keys) {
    Map<List<Object>, long[]> counts = new HashMap<>();
    BatchSource input = input();
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      for (int row = 0; row < batch.size(); row++) {
        List<Object> key = new ArrayList<>(keys.size());
        for (int column : keys) {
          key.add(batch.column(column).get(row));
        }
        counts.computeIfAbsent(key, _ -> new long[1])[0]++;
      }
    }
    return counts.size();
  }
}
