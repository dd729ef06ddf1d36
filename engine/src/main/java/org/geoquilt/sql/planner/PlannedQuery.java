package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ZeroBasedArrays;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * A logical plan, and the names, types and origins of its columns.
 *
 * @param recheckMarks present for an UPDATE or a DELETE
 */
public record PlannedQuery(
    Plan plan,
    List<Column> columns,
    List<ColumnOrigin> origins,
    Optional<RecheckMarks> recheckMarks) {
  public PlannedQuery(Plan plan, List<Column> columns, List<ColumnOrigin> origins) {
    this(plan, columns, origins, Optional.empty());
  }

  public PlannedQuery(Plan plan, List<Column> columns) {
    this(plan, columns, ColumnOrigin.none(columns.size()));
  }

  /** With each value in the {@linkplain Type#lasting type} in which a table keeps it. */
  public PlannedQuery lasting() {
    if (plan.types().stream().anyMatch(Type::isVector)) {
      throw ZeroBasedArrays.refusal();
    }
    List<Expr> values =
        PlanBuilder.columns(plan).stream()
            .map(value -> Expressions.cast(value, value.type().lasting()))
            .toList();
    return new PlannedQuery(PlanBuilder.project(plan, values), lasting(columns));
  }

  public static List<Column> lasting(List<Column> columns) {
    return columns.stream()
        .map(c -> c.type() == c.type().lasting() ? c : new Column(c.name(), c.type().lasting()))
        .toList();
  }
}
