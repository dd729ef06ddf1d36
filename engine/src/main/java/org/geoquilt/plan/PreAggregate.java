package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Pre-aggregation: a scan of points in which one row may stand for several that have the same keys,
 * and are joined to the same values by every {@link SpatialJoin} that follows it directly. Nothing
 * above may read the scan's other columns, except to probe. They are followed by the calls' states,
 * and, if {@link #mayFail}, by an error that one of those points met in an argument. It counts only
 * if they are joined.
 *
 * @param geometry the scan's column with the points
 * @param keys columns of the scan
 * @param arguments of the scan's columns
 * @param calls of the arguments
 */
public record PreAggregate(
    Scan scan,
    int geometry,
    List<Integer> keys,
    List<Expr> arguments,
    List<AggregateCall> calls,
    List<Type> stateTypes)
    implements Plan {
  /** The aggregate that adds up its first argument where its others are not NULL, from zero. */
  public static final String WEIGHTED_COUNT = "weighted_count";

  /**
   * Before an aggregate's name: its arguments are a state, after a NULL of the type that the
   * aggregate takes.
   */
  public static final String MERGING = "merging ";

  /** Before an aggregate's name: an extra first argument says how often the row counts. */
  public static final String REPEATING = "repeating ";

  /** Whether values of a type are quick to compare, and are the very same if they are equal. */
  public static boolean canBeKey(Type type) {
    return type.storage() == Type.Storage.LONG || type == Type.TEXT || type == Type.VARCHAR;
  }

  public boolean mayFail() {
    return !arguments.stream().allMatch(Expr.Input.class::isInstance);
  }

  @Override
  public List<Type> types() {
    List<Type> columns = PlanBuilder.concat(scan.types(), stateTypes);
    return mayFail() ? PlanBuilder.concat(columns, List.of(Type.TEXT)) : columns;
  }

  @Override
  public List<Plan> inputs() {
    return List.of(scan);
  }

  /** Pre-aggregation is one step with its scan. */
  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
