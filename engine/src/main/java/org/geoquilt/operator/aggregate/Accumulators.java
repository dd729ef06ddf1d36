package org.geoquilt.operator.aggregate;

import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.raster.RasterStatistics;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Irregularities;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.locationtech.jts.geom.Geometry;

/** Chooses the accumulator for a call. */
public final class Accumulators {
  private Accumulators() {}

  /**
   * An accumulator without groups, which takes what the call's {@link AccumulatorInput} gives it.
   *
   * @param unordered whether the rows' order of arrival depends on how they were divided
   * @param checkpoint called often while a result takes long
   */
  public static Accumulator of(
      AggregateCall call, List<Type> rowTypes, boolean unordered, Runnable checkpoint) {
    List<Type> types = AccumulatorInput.columns(call).stream().map(rowTypes::get).toList();
    if (call.function().equals(AggregateCall.COUNT_OF_KEYS)) {
      return new KeyCount(types.getFirst());
    } else if (ValueCounts.computes(call)) {
      return new ValueCounts(call, types, checkpoint);
    } else if (call.function().equals(AggregateCall.PERCENTILE_BOUNDS)) {
      return new PercentileBounds(call, types.getFirst());
    } else if (HullAccumulator.computes(call)) {
      return new HullAccumulator(call, types, unordered, checkpoint);
    }
    Function<Batch, Object> collected = CollectedResults.of(call);
    if (collected != null) {
      // A union's last digits show the order of its rows, which must not depend on the plan.
      boolean sorts = unordered || call.function().equals("st_union");
      return new CollectingAccumulator(call, types, sorts, collected, checkpoint);
    }
    if (types.isEmpty() || call.function().equals(AggregateCall.WEIGHTED_COUNT)) {
      return new CountAccumulator(!types.isEmpty());
    }
    if (call.distinct() && call.arguments().size() > 1) {
      throw SqlException.unsupported("DISTINCT in " + call.function());
    }
    if (countsDistinctIntegers(call, types.getFirst())) {
      return distinctCount(types.getFirst(), unordered);
    }
    Accumulator plain = plain(call.function(), types.getFirst(), call.type());
    return call.distinct() ? new DistinctAccumulator(types.getFirst(), plain) : plain;
  }

  /** Whether a group's state has a fixed size, and its result depends on no order of the rows. */
  public static boolean hasSmallState(AggregateCall call) {
    return !call.distinct()
        && !call.function().equals("any_value")
        && !call.function().equals(AggregateCall.PERCENTILE_BOUNDS)
        && !ValueCounts.computes(call)
        && !HullAccumulator.computes(call)
        && CollectedResults.of(call) == null;
  }

  /** Whether the call's memory does not grow with the number of times that a row counts. */
  public static boolean takesWeights(AggregateCall call) {
    return ignoresRepeats(call) || hasSmallState(call) || ValueCounts.computes(call);
  }

  static boolean ignoresRepeats(AggregateCall call) {
    return call.distinct() || AggregateSignature.isDuplicateInsensitive(call.function());
  }

  /** Returns the states of a sum or an average of integers that were totalled elsewhere. */
  public static Batch statesOfIntegers(String function, long[] counts, long[] sums) {
    Vector noCarries = Vector.constant(Type.NUMERIC, null, sums.length);
    return new Batch(
        sums.length,
        function.equals("sum")
            ? List.of(new LongVector(sums), noCarries)
            : List.of(new LongVector(sums), noCarries, new LongVector(counts)));
  }

  private static Accumulator distinctCount(Type integers, boolean mergesStates) {
    return new BitmapDistinctCount(
        integers,
        () ->
            mergesStates
                ? new MergedDistinctCount(integers)
                : new DistinctAccumulator(integers, new CountAccumulator(false)));
  }

  public static boolean countsDistinctIntegers(AggregateCall call, Type argument) {
    return call.distinct()
        && call.function().equals("count")
        && argument.storage() == Type.Storage.LONG;
  }

  private static Accumulator plain(String function, Type argument, Type result) {
    return switch (function) {
      case "count" -> new CountAccumulator(false);
      case "sum" -> sum(argument, result);
      case "avg" -> VarianceAccumulators.mean(argument);
      case "var_samp", "variance" -> VarianceAccumulators.spread(argument, true, false);
      case "var_pop" -> VarianceAccumulators.spread(argument, false, false);
      case "stddev_samp", "stddev" -> VarianceAccumulators.spread(argument, true, true);
      case "stddev_pop" -> VarianceAccumulators.spread(argument, false, true);
      case "covar_pop", "covar_samp", "corr", "regr_slope", "regr_intercept", "regr_r2" ->
          new RegressionAccumulators().accumulator(function);
      case "min", "bool_and", "every" -> extreme(argument, false);
      case "max", "bool_or" -> extreme(argument, true);
      case "any_value" -> anyValue(argument);

      case RasterStatistics.AGGREGATE -> RasterTotals.accumulator();
      case "st_extent" ->
          new ObjectAccumulator(
              Type.BOX2D, Accumulators::extent, (a, b) -> ((Box) a).union((Box) b));
      default -> throw SqlException.unsupported("the aggregate " + function);
    };
  }

  private static Accumulator sum(Type argument, Type result) {
    return switch (argument.storage()) {
      case LONG -> new IntegerSum(result);
      case DOUBLE -> new FloatSum(result, 0);
      case OBJECT -> argument == Type.NUMERIC ? new NumericSum() : intervalSum();
    };
  }

  static ObjectAccumulator intervalSum() {
    return new ObjectAccumulator(Type.INTERVAL, (a, b) -> ((Interval) a).plus((Interval) b));
  }

  private static Accumulator extreme(Type type, boolean greatest) {
    if (type.storage() != Type.Storage.OBJECT) {
      return new MinMaxAccumulator(type, greatest);
    }
    Comparator<Object> order = (a, b) -> ValueOrder.compare(type, a, b);
    Comparator<Object> bestFirst = greatest ? order.reversed() : order;
    return new ObjectAccumulator(
        type, BinaryOperator.minBy(bestFirst.thenComparing(Spelling::compare)));
  }

  private static ObjectAccumulator anyValue(Type type) {
    return new ObjectAccumulator(type, (first, _) -> first);
  }

  private static Box extent(Object shape) {
    Box box = Irregularities.box((Geometry) shape);
    return box.isEmpty() ? null : box;
  }
}
