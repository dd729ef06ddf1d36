package org.geoquilt.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;

/** Short ways to write plans. */
final class TestPlans {
  private TestPlans() {}

  static Expr column(Plan plan, int index) {
    return new Expr.Input(index, plan.types().get(index));
  }

  /** A comparison between a column of each side of a join. */
  static Expr across(String operator, Plan left, int leftColumn, Plan right, int rightColumn) {
    int width = left.types().size();
    return Expressions.call(
        operator, column(left, leftColumn), column(right, rightColumn).renumber(i -> i + width));
  }

  static AggregateCall call(Plan input, String function, Integer... arguments) {
    List<Type> types = Stream.of(arguments).map(input.types()::get).toList();
    Type type = AggregateSignature.resolve(function, types).result();
    return new AggregateCall(function, List.of(arguments), false, -1, List.of(), type);
  }

  static AggregateCall with(AggregateCall call, boolean distinct, int filter, SortKey... order) {
    return new AggregateCall(
        call.function(), call.arguments(), distinct, filter, List.of(order), call.type());
  }

  static SortKey rising(int column) {
    return new SortKey(column, false, false);
  }

  /** One column of values, given as text. */
  static Values values(Type type, String... texts) {
    Object[] values =
        Stream.of(texts).map(text -> text == null ? null : TextFormat.parse(type, text)).toArray();
    return new Values(List.of(type), new Batch(values.length, List.of(Vector.of(type, values))));
  }

  static List<List<Object>> rows(BatchSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        for (int i = 0; i < batch.size(); i++) {
          int row = i;
          rows.add(batch.columns().stream().map(column -> column.get(row)).toList());
        }
      }
    }
    return rows;
  }
}
