package org.geoquilt.plan;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;

/**
 * A table writer: in a task it sorts its input into <em>spools</em> on the worker's own disk, for
 * the replicas to fetch, and gives one row that has only its receipt, in an added last column. At
 * the gateway it passes the rows on, with NULL there.
 *
 * <p>The input has the table's columns if rows are added. Then come the old row's id, if it is
 * removed or the new id follows from it, and its tiled geometry, if it is removed and has one. A
 * rank that gives the new id is last.
 *
 * @param id from the catalog; the spools go when the workers are told to discard it
 * @param shunned a worker that has lost a spool of this statement, and leaves its tasks to others
 */
public record TableWrite(
    Plan input, long id, Optional<Additions> additions, boolean removes, Optional<String> shunned)
    implements DistributedPlan {
  /**
   * How rows are added.
   *
   * @param numbered the increment of each column that a sequence is to fill, by its position. A
   *     spool counts from 0 in these, unless its rows have ranks
   * @param smallestHeap in bytes, of the gateway and the workers, each of which a row must fit
   */
  public record Additions(
      RowConstraints constraints,
      Map<Integer, Long> numbered,
      RowIds ids,
      StoredColumnIds columnIds,
      long smallestHeap) {}

  @Override
  public List<Type> types() {
    return PlanBuilder.concat(input.types(), List.of(Type.BYTEA));
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new TableWrite(rewrite.apply(input), id, additions, removes, shunned);
  }

  @Override
  public String describe() {
    return "Write where the rows are";
  }
}
