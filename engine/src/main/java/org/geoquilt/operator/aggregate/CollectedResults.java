package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateCall;

/**
 * The results of the aggregates that are {@link CollectingAccumulator}, each from a group's ordered
 * rows.
 */
final class CollectedResults {
  private CollectedResults() {}

  /** The function for a call, or null if it is not one of these. */
  static Function<Batch, Object> of(AggregateCall call) {
    String name = call.function();
    return switch (name) {
      case "array_agg" -> CollectedResults::values;
      case "string_agg" -> rows -> joined(rows.column(0), rows.column(1));
      case "percentile_cont" -> rows -> percentile(rows, CollectedResults::interpolated);
      case "percentile_disc" -> rows -> percentile(rows, CollectedResults::firstReaching);
      case "mode" -> rows -> mode(rows.column(0), call.type());
      case "st_collect", "st_makeline" -> rows -> ofShapes(name, rows);
      case "st_union" -> rows -> ofShapes("union_of_rows", rows);
      default -> null;
    };
  }

  private static Object ofShapes(String function, Batch rows) {
    return ScalarCalls.call(function, new Expr.Constant(values(rows), Type.GEOMETRY_ARRAY));
  }

  private static List<Object> values(Batch rows) {
    return IntStream.range(0, rows.size()).mapToObj(rows.column(0)::get).toList();
  }

  private static String joined(Vector texts, Vector delimiters) {
    StringBuilder joined = new StringBuilder((String) texts.get(0));
    for (int row = 1; row < texts.size(); row++) {
      joined.append(delimiters.isNull(row) ? "" : delimiters.get(row)).append(texts.get(row));
    }
    return joined.toString();
  }

  private static Object percentile(Batch rows, BiFunction<Vector, Double, Object> valueAt) {
    if (!(rows.column(1).get(0) instanceof Double fraction)) {
      return null;
    }
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1"
              .formatted(TextFormat.print(Type.DOUBLE, fraction)));
    }
    return valueAt.apply(rows.column(0), fraction);
  }

  private static Object interpolated(Vector sorted, double fraction) {
    double position = fraction * (sorted.size() - 1);
    int below = (int) Math.floor(position);
    double lower = (Double) sorted.get(below);
    return below == position
        ? lower
        : lower + (position - below) * ((Double) sorted.get(below + 1) - lower);
  }

  private static Object firstReaching(Vector sorted, double fraction) {
    return sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1));
  }

  /** The first of the longest runs. */
  private static Object mode(Vector sorted, Type type) {
    int best = 0;
    int bestLength = 0;
    int start = 0;
    for (int row = 0; row < sorted.size(); row++) {
      start = ValueOrder.equal(type, sorted.get(start), sorted.get(row)) ? start : row;
      if (row - start + 1 > bestLength) {
        best = start;
        bestLength = row - start + 1;
      }
    }
    return sorted.get(best);
  }
}
