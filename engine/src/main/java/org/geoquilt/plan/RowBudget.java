package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The input's rows, unless one task makes more than so many. The query then fails with 54G01, which
 * tells whoever planned it to ask for less.
 */
public record RowBudget(Plan input, long mostRows) implements DistributedPlan {
  /** Fails if a task that has made so many rows has made too many. */
  public void check(long rows) {
    if (rows > mostRows) {
      throw new SqlException(
          SqlState.ROW_BUDGET_EXCEEDED, "a task made over " + mostRows + " rows");
    }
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
    return new RowBudget(rewrite.apply(input), mostRows);
  }

  @Override
  public String describe() {
    return "At most " + mostRows + " rows a task";
  }
}
