package org.geoquilt.optimizer.distribution;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.SpatialJoin;

/**
 * Lets tasks count distinct ids where they lie. A point is joined at its own key, so a shape that
 * lies wholly inside a task's ranges meets points in that task alone. If no other row has its id,
 * no other task sees that id, and it need not be sent.
 */
public record LocalKeyCounts(Snapshot snapshot, Uniqueness uniqueness) {
  /** Knows of columns in which no value but NULL is repeated. */
  public interface Uniqueness {
    /** It is asked only about the columns of which the plan would make use. */
    boolean isProved(Table table, int column);
  }

  /**
   * Whether the tasks would count most of a call's values themselves. The joins must be ordered.
   */
  public boolean appliesTo(Plan input, AggregateCall call) {
    return borderOf(input, call).isPresent();
  }

  /** Returns a distributed plan with the same rows. */
  public Plan rewrite(Plan plan) {
    Plan rewritten = plan.mapInputs(this::rewrite);
    return rewritten
            instanceof
            FinalAggregate(Shuffle(PartialAggregate first, Partitioning partitioning), _, _, _)
        ? rewrite(first, partitioning).orElse(rewritten)
        : rewritten;
  }

  private Optional<Plan> rewrite(PartialAggregate first, Partitioning partitioning) {
    List<AggregateCall> calls = new ArrayList<>(first.calls());
    Map<Integer, BorderScan> borders = new TreeMap<>();
    for (int position = 0; position < calls.size(); position++) {
      AggregateCall call = calls.get(position);
      Optional<BorderScan> border = borderOf(first.input(), call);
      if (border.isPresent()) {
        borders.put(position, border.get());
        calls.set(
            position,
            new AggregateCall(
                AggregateCall.COUNT_OF_KEYS,
                call.arguments(),
                true,
                call.filter(),
                List.of(),
                call.type()));
      }
    }
    if (borders.isEmpty()) {
      return Optional.empty();
    }
    GroupingSpec grouping = GroupingSpec.of(first.input(), first.keys(), calls);
    Plan states =
        new PartialAggregate(first.input(), first.keys(), calls, grouping.stateTypes(), borders);
    return Optional.of(
        new FinalAggregate(
            new Shuffle(states, partitioning), first.keys().size(), calls, grouping.rowTypes()));
  }

  private Optional<BorderScan> borderOf(Plan input, AggregateCall call) {
    if (!call.distinct()) {
      return Optional.empty();
    }
    return borderOf(input, call.arguments().getFirst())
        .filter(border -> Accumulators.countsDistinctIntegers(call, border.type()))
        .filter(border -> uniqueness.isProved(table(border.table()), border.column()));
  }

  /** Returns nothing unless the column is a stored one of shapes that stored points have found. */
  private Optional<BorderScan> borderOf(Plan plan, int column) {
    return switch (plan) {
      case Filter filter -> borderOf(filter.input(), column);
      case Project project
          when project.expressions().get(column) instanceof Expr.Input(int source, _) ->
          borderOf(project.input(), source);
      case SpatialJoin(Plan input, _) when column < PlanBuilder.width(input) ->
          borderOf(input, column);
      case SpatialJoin(Plan input, JoinEdge edge)
          when edge.findsIndexedMatchesAtPoints() && probesWithStoredPoints(input, edge) ->
          borderOf((JoinSide.IndexedSide) edge.side(), column - PlanBuilder.width(input));
      default -> Optional.empty();
    };
  }

  private static Optional<BorderScan> borderOf(JoinSide.IndexedSide side, int output) {
    Scan scan = side.scan();
    // A plan must not tell whether the hidden rows of a table repeat a value.
    return !scan.name().equals(Scan.CONCEALED)
            && side.outputs().get(output) instanceof Expr.Input(int column, Type type)
            && column < scan.columns().size()
            && scan.columns().get(column) != Scan.ROW_ID
        ? Optional.of(new BorderScan(scan.table(), scan.columns().get(column), type))
        : Optional.empty();
  }

  private boolean probesWithStoredPoints(Plan input, JoinEdge edge) {
    return switch (input) {
      case SpatialJoin join -> probesWithStoredPoints(join.input(), edge);

      case Scan scan ->
          table(scan.table()).geometry().shapes() == 0
              && edge.probesWith(
                  scan.columns().indexOf(Scan.placing(table(scan.table()).columns())));
      default -> false;
    };
  }

  private Table table(long id) {
    return snapshot.table(id).orElseThrow();
  }
}
