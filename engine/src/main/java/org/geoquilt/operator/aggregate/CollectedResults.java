package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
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
      case "array_agg" ->
          call.type().isMatrix() ? rows -> Matrices.of(values(rows)) : CollectedResults::values;
      case "string_agg" -> rows -> joined(rows.column(0), rows.column(1));
      case "st_collect", "st_makeline" -> rows -> ofShapes(name, rows);
      case "st_union" -> rows -> ofShapes("union_of_rows", rows);
      default -> null;
    };
  }

  private static Object ofShapes(String function, Batch rows) {
    return ScalarCalls.call(function, new Expr.Constant(values(rows), Type.GEOMETRY_ARRAY));
  }

  static List<Object> values(Batch rows) {
    return IntStream.range(0, rows.size()).mapToObj(rows.column(0)::get).toList();
  }

  private static String joined(Vector texts, Vector delimiters) {
    StringBuilder joined = new StringBuilder((String) texts.get(0));
    for (int row = 1; row < texts.size(); row++) {
      joined.append(delimiters.isNull(row) ? "" : delimiters.get(row)).append(texts.get(row));
    }
    return joined.toString();
  }
}
