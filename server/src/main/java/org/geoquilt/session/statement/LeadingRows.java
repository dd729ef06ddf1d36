package org.geoquilt.session.statement;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * Iterative deepening for a LIMIT that takes a join's rows in the order of loading. That order
 * begins with the row ids of the join's first table. So if some of that table's first rows give
 * enough pairs, the others need not be joined, and the answer is the same.
 *
 * @param queries runs a logical plan on the snapshot that the rewritten plan will read
 */
record LeadingRows(Function<Plan, BatchSource> queries) {
  /** How many rows are tried, in turn, before all are joined. */
  private static final List<Long> TRIED_ROWS = List.of(64L, 2048L, 65_536L);

  /** Returns the same object if it has no such LIMIT. */
  Plan narrow(Plan plan) {
    if (!hasTopN(plan)) {
      return plan;
    }
    Optional<Plan> narrowed = plan instanceof Sort sort ? narrowed(sort) : Optional.empty();
    return narrowed.orElseGet(() -> plan.mapInputs(this::narrow));
  }

  private static boolean hasTopN(Plan plan) {
    return (plan instanceof Sort sort && sort.limit() < Long.MAX_VALUE)
        || plan.inputs().stream().anyMatch(LeadingRows::hasTopN);
  }

  private Optional<Plan> narrowed(Sort sort) {
    if (sort.limit() == 0
        || sort.limit() == Long.MAX_VALUE
        || sort.keys().isEmpty()
        || sort.keys().getFirst().descending()
        || !FirstTable.hasJoin(sort)
        || !Determinism.isRepeatable(sort)) {
      return Optional.empty();
    }
    return FirstTable.of(sort.input(), sort.keys().getFirst().column())
        .flatMap(table -> enoughPairs(table, sort.limit()))
        .map(pairs -> new Sort(pairs, sort.keys(), sort.limit()));
  }

  private Optional<Plan> enoughPairs(FirstTable table, long wanted) {
    Expr id = PlanBuilder.columns(table.rows()).get(table.id());
    Plan ids = new Project(table.rows(), List.of(id));
    for (long tried : TRIED_ROWS) {
      Optional<Long> next =
          valueAfter(tried, new Sort(ids, SortKey.ascending(List.of(0)), tried + 1));
      if (next.isEmpty()) {
        break;
      }
      Expr isEarlier = Expressions.call("<", id, PlanBuilder.bigint(next.get()));
      Plan pairs = table.joining().apply(new Filter(table.rows(), isEarlier));
      if (valueAfter(wanted - 1, new Project(pairs, List.of(PlanBuilder.bigint(0)))).isPresent()) {
        return Optional.of(pairs);
      }
    }
    return Optional.empty();
  }

  /** Returns the bigint of the row that follows so many. */
  private Optional<Long> valueAfter(long skipped, Plan values) {
    try (BatchSource rows = queries.apply(new Limit(values, skipped, 1))) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          return Optional.of((Long) batch.flat().column(0).get(0));
        }
      }
      return Optional.empty();
    }
  }
}
