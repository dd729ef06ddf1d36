package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.ProjectionChain;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * Late materialisation for top-N queries: an output column that is no sort key is computed only for
 * the rows that the limit keeps. PostgreSQL does the same with costly columns. Arithmetic on
 * numbers stays where it is, since carrying its operands would cost as much as it does.
 */
public record LateProjection(CardinalityEstimator estimates) {
  /** The kept rows are computed on one node, so larger results stay with the workers. */
  private static final long MOST_ROWS = 20_000;

  /** A task may send so much of one column. Beyond that, sending costs more than computing. */
  private static final double MOST_BYTES = 4 << 20;

  /** This is the size of a detailed polygon or a long document. */
  private static final double BYTES_IF_UNKNOWN = 16 << 10;

  public Plan rewrite(Plan plan) {
    if (plan instanceof IterativeDeepening) {
      return plan;
    }
    Plan step = plan.mapInputs(this::rewrite);
    return step instanceof Sort sort
            && sort.limit() <= MOST_ROWS
            && sort.limit() < estimates.largestTable(sort) / 2
        ? rewrite(sort)
        : step;
  }

  private Plan rewrite(Sort sort) {
    ProjectionChain read = ProjectionChain.of(sort.input());
    List<Expr> carried = new ArrayList<>();
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : sort.keys()) {
      keys.add(key.on(carry(read.columns().get(key.column()), carried).index()));
    }
    List<Expr> outputs = new ArrayList<>();
    for (Expr column : read.columns()) {
      boolean waits =
          !carried.contains(column)
              && isCostly(column)
              && travelsLight(read, column)
              && isSmall(read, column, sort.limit());
      outputs.add(waits ? column.substitute(each -> carry(each, carried)) : carry(column, carried));
    }
    return outputs.stream().allMatch(Expr.Input.class::isInstance)
        ? sort
        : new Project(
            new Sort(PlanBuilder.project(read.input(), carried), keys, sort.limit()), outputs);
  }

  private static Expr.Input carry(Expr value, List<Expr> carried) {
    if (!carried.contains(value)) {
      carried.add(value);
    }
    return new Expr.Input(carried.indexOf(value), value.type());
  }

  /** Whether it makes or reads an object, such as a text or a shape, for each row. */
  private static boolean isCostly(Expr column) {
    return column instanceof Expr.Call(_, List<Expr> arguments, Type type)
        && (type.storage() == Type.Storage.OBJECT
            || arguments.stream().anyMatch(each -> each.type().isSpatial() || isCostly(each)));
  }

  /** Every task sends its best rows, so a giant must not travel in place of its area. */
  private boolean travelsLight(ProjectionChain read, Expr column) {
    List<Expr> inputs = PlanBuilder.columns(read.input());
    return column.inputs().stream()
        .mapToObj(inputs::get)
        .filter(input -> input.type().isSpatial())
        .allMatch(
            shape ->
                !hasGiants(read.input())
                    || new ImpliedConditions(estimates)
                        .summary(read.input(), shape)
                        .filter(summary -> summary.giants() == 0)
                        .isPresent());
  }

  private boolean isSmall(ProjectionChain read, Expr column, long rows) {
    return column.inputs().stream()
        .allMatch(each -> rows * bytes(read.input(), each) <= MOST_BYTES);
  }

  private double bytes(Plan plan, int column) {
    Type type = plan.types().get(column);
    boolean isKnown =
        type.storage() != Type.Storage.OBJECT
            || type == Type.NUMERIC
            || estimates.bytes(plan, column) > Long.BYTES
            || new ImpliedConditions(estimates)
                .summary(plan, new Expr.Input(column, type))
                .filter(summary -> summary.shapes() == 0)
                .isPresent();
    return isKnown ? estimates.bytes(plan, column) : BYTES_IF_UNKNOWN;
  }

  private boolean hasGiants(Plan plan) {
    return Scan.allIn(plan).anyMatch(scan -> estimates.table(scan).geometry().giants() > 0);
  }
}
