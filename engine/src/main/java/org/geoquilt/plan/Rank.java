package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Rows, each with its position in an order, from 0, in an added last column. They stay where they
 * are and in the order in which they arise, since only their keys are exchanged and sorted.
 *
 * @param shunned a worker that has lost rows of this statement, and leaves its tasks to others
 */
public record Rank(Plan input, List<SortKey> keys, Optional<String> shunned)
    implements DistributedPlan {
  private static final String LOSS = "rows that waited for their numbers were lost on ";

  /**
   * Returns the error for rows that are gone. Made again, they might come in another order, so the
   * statement must start anew.
   */
  public static SqlException lostOn(String worker) {
    return new SqlException(SqlState.TRANSACTION_ROLLBACK, LOSS + worker);
  }

  /** Returns the worker, if the error is one of {@link #lostOn}. */
  public static Optional<String> loserIn(SqlException error) {
    return error.state() == SqlState.TRANSACTION_ROLLBACK && error.getMessage().startsWith(LOSS)
        ? Optional.of(error.getMessage().substring(LOSS.length()))
        : Optional.empty();
  }

  @Override
  public List<Type> types() {
    return PlanBuilder.concat(input.types(), List.of(Type.BIGINT));
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Rank(rewrite.apply(input), keys, shunned);
  }

  @Override
  public String describe() {
    return "Rank the rows where they are, by sorting their keys";
  }
}
