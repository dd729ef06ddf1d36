package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;

/**
 * All the input's rows if they are few, and otherwise one row that says that they are not: it has
 * something in the last column, where all the others have NULL. Such a row in the input counts too.
 */
public record FewRows(Plan input, long mostRows, long mostBytes) implements DistributedPlan {
  /** Over an input that has no such column yet. */
  public static FewRows of(Plan rows, long mostRows, long mostBytes) {
    Expr unmarked = new Expr.Constant(null, Type.BOOLEAN);
    return new FewRows(PlanBuilder.append(rows, List.of(unmarked)), mostRows, mostBytes);
  }

  /** Whether one of these rows says that there are too many. */
  public static boolean areTooMany(Batch rows) {
    return IntStream.range(0, rows.size()).anyMatch(row -> !rows.columns().getLast().isNull(row));
  }

  @Override
  public List<Type> types() {
    return input.types();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new FewRows(rewrite.apply(input), mostRows, mostBytes);
  }

  @Override
  public String describe() {
    return "Only if at most " + mostRows + " rows";
  }
}
