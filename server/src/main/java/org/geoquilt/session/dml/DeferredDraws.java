package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Union;

/**
 * Takes the calls of {@code nextval} that fill whole columns out of a write's plan. The rest of the
 * plan can then run on the workers, and run again after a failure, and the numbers are drawn once,
 * when the rows have been counted.
 *
 * @param plan has NULL in those columns
 * @param sequences the oid of the sequence for each of them, by the column's position
 */
record DeferredDraws(Plan plan, SortedMap<Integer, Long> sequences) {
  static DeferredDraws of(Plan rows, Table table) {
    Plan plan = rows;
    SortedMap<Integer, Long> sequences = new TreeMap<>();
    boolean hasCalls = Determinism.sequenceCalls(rows).findAny().isPresent();
    for (int position = 0; hasCalls && position < table.columns().size(); position++) {
      Column column = table.columns().get(position);
      Removal removal = new Removal(column.type());
      Optional<Plan> rest =
          column.type().isInteger() ? removal.from(plan, position) : Optional.empty();
      if (rest.isEmpty() || removal.found.size() != 1) {
        continue;
      }
      long sequence = removal.found.iterator().next();
      // Numbers from any other sequence are given values to the column's own.
      if (table.sequenceOf(column).orElse(sequence) == sequence && !mayUse(rest.get(), sequence)) {
        plan = rest.get();
        sequences.put(position, sequence);
      }
    }
    return new DeferredDraws(plan, sequences);
  }

  /** Whether another call could notice that the sequence's numbers are drawn later. */
  private static boolean mayUse(Plan plan, long sequence) {
    return Determinism.sequenceCalls(plan)
        .anyMatch(call -> SequenceCalls.sequenceOf(call).orElse(sequence) == sequence);
  }

  /** Follows one column down through the operators that keep all rows in their order. */
  private static final class Removal {
    private final Type type;
    private final Set<Long> found = new HashSet<>();

    Removal(Type type) {
      this.type = type;
    }

    /** Returns nothing unless each value of the column is a call of {@code nextval}. */
    Optional<Plan> from(Plan plan, int column) {
      return switch (plan) {
        case Project project -> from(project, column);
        case Limit(Plan input, long offset, long count) when offset == 0 ->
            from(input, column).map(rows -> new Limit(rows, 0, count));
        case Union union -> {
          List<Plan> branches =
              union.inputs().stream().flatMap(branch -> from(branch, column).stream()).toList();
          yield branches.size() == union.inputs().size()
              ? Optional.of(new Union(branches))
              : Optional.empty();
        }
        default -> Optional.empty();
      };
    }

    private Optional<Plan> from(Project project, int column) {
      List<Expr> values = new ArrayList<>(project.expressions());
      Expr value = withoutCast(values.get(column));
      values.set(column, new Expr.Constant(null, values.get(column).type()));
      if (value instanceof Expr.Input input && !PlanBuilder.inputs(values).get(input.index())) {
        return from(project.input(), input.index()).map(rows -> new Project(rows, values));
      }
      if (value instanceof Expr.Call call
          && call.function().equals(SequenceCalls.NEXTVAL)
          && SequenceCalls.sequenceOf(call).isPresent()) {
        found.add(SequenceCalls.sequenceOf(call).getAsLong());
        return Optional.of(new Project(project.input(), values));
      }
      return Optional.empty();
    }

    /** The numbers are checked against the column's type when they are drawn. */
    private Expr withoutCast(Expr value) {
      return value instanceof Expr.Call call
              && call.function().equals("cast")
              && call.type() == type
          ? call.arguments().getFirst()
          : value;
    }
  }
}
