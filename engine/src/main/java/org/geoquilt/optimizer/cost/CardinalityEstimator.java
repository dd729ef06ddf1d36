package org.geoquilt.optimizer.cost;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.ValueDistribution;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/** Cardinality estimation: rough sizes, from the tables' row counts and statistics. */
public record CardinalityEstimator(Snapshot snapshot) {
  /** For keys that have no statistics. */
  private static final double GROUPS_PER_ROW = 0.1;

  public Table table(Scan scan) {
    return snapshot.table(scan.table()).orElseThrow();
  }

  public double rows(Plan plan) {
    return switch (plan) {
      case Scan scan -> table(scan).rows() * over(scan).of(scan.filter());
      case Values values -> values.rows().size();
      case Filter filter -> rows(filter.input()) * over(filter.input()).of(filter.condition());
      case Aggregate aggregate -> aggregate.keys().isEmpty() ? 1 : groups(aggregate);
      case Limit limit -> Math.min((double) limit.count(), rows(limit.input()));
      case Sort sort -> Math.min((double) sort.limit(), rows(sort.input()));
      case Union union -> union.inputs().stream().mapToDouble(this::rows).sum();
      case Join join when !join.kind().outputsRight() -> rows(join.left());
      default -> plan.inputs().stream().mapToDouble(this::rows).max().orElse(1);
    };
  }

  /** The mean size of a column's values. Only stored strings are known to be long. */
  public double bytes(Plan plan, int column) {
    return Long.BYTES + distribution(plan, column).map(ValueDistribution::characters).orElse(0.0);
  }

  /** The rows of the largest table under the plan, unfiltered. */
  public double largestTable(Plan plan) {
    return plan instanceof Scan scan
        ? table(scan).rows()
        : plan.inputs().stream().mapToDouble(this::largestTable).max().orElse(0);
  }

  /** The same, but a scan's conditions count as far as statistics tell, and nothing is guessed. */
  public double rowsByStatistics(Plan plan) {
    return switch (plan) {
      case Project project -> rowsByStatistics(project.input());
      case Scan scan -> {
        Selectivity shares = over(scan);
        List<Expr> known = scan.filter().conjuncts().stream().filter(shares::isKnown).toList();
        yield table(scan).rows() * shares.of(Expr.and(known));
      }
      default -> largestTable(plan);
    };
  }

  /** Whether the statistics say that a column has more than so many distinct values. */
  public boolean hasMoreValues(Plan plan, int column, long count) {
    return distribution(plan, column).filter(values -> values.distinct() > count).isPresent();
  }

  private double groups(Aggregate aggregate) {
    double rows = rows(aggregate.input());
    double combinations = 1;
    for (int key : aggregate.keys()) {
      Optional<ValueDistribution> values = distribution(aggregate.input(), key);
      if (values.isEmpty()) {
        return rows * GROUPS_PER_ROW;
      }
      combinations *= values.get().distinct();
    }
    return Math.min(rows, combinations);
  }

  private Selectivity over(Plan plan) {
    return new Selectivity(column -> distribution(plan, column));
  }

  /** That of the stored column from which the values come, as if no step had favoured any. */
  private Optional<ValueDistribution> distribution(Plan plan, int column) {
    return switch (plan) {
      case Scan scan ->
          table(scan).statistics().distribution(scan.columns().get(column), table(scan).rows());
      case Filter _, Sort _, Limit _ -> distribution(plan.inputs().getFirst(), column);
      case Project project -> over(project.input()).column(project.expressions().get(column));
      case Join join when join.kind() == JoinKind.INNER -> {
        int left = PlanBuilder.width(join.left());
        yield column < left
            ? distribution(join.left(), column)
            : distribution(join.right(), column - left);
      }
      default -> Optional.empty();
    };
  }

  public static boolean isEquality(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals("=");
  }
}
