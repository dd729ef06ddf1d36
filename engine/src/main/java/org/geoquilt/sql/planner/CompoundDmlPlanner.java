package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Union;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RelationTranslator;

/**
 * Validates the changes that consist of several statements: upserts, MERGE and RETURNING. Their
 * plans serve only to be described or explained. The session plans and runs each part by itself.
 *
 * @param planner plans one part
 */
record CompoundDmlPlanner(
    QueryPlanner queries, Function<Statement.Plannable, PlannedQuery> planner) {
  PlannedQuery upsert(Statement.Upsert upsert) {
    Table table = queries.environment().names().requireTable(upsert.table());
    List<Plan> parts = new ArrayList<>(List.of(planner.apply(upsert.insert()).plan()));
    ConflictKeys keys = ConflictKeys.of(upsert, table);
    if (upsert.updates()) {
      parts.add(planner.apply(keys.update(List.of())).plan());
    }
    return new PlannedQuery(together(parts), List.of());
  }

  PlannedQuery merge(Statement.Merge merge) {
    List<Plan> parts = new ArrayList<>();
    for (Statement.Query choice : merge.choices()) {
      parts.add(queries.select(choice).plan());
      if (!givesSameRowsTwice(parts.getLast())) {
        throw SqlException.unsupported(
            "MERGE with a source or a condition that may differ when it is read twice",
            "Store rows that depend on random() or on LIMIT in a temporary table first.");
      }
    }
    for (Statement.Change action : merge.actions()) {
      if (action instanceof Statement.Update update) {
        requireRowWise(queries.algebra(update), "MERGE");
      } else if (action instanceof Statement.Insert insert) {
        requireRowWise(queries.algebra(insert.query()), "MERGE");
      }
      parts.add(planner.apply(action).plan());
    }
    return new PlannedQuery(together(parts), List.of());
  }

  /** An aggregate without keys counts as repeatable, since a scalar subquery is planned as one. */
  private static boolean givesSameRowsTwice(Plan plan) {
    if (plan instanceof Join(JoinKind kind, Plan left, Limit any, Expr condition)
        && !kind.outputsRight()
        && condition.equals(Expr.TRUE)) {
      // EXISTS does not show which row its limit has kept.
      return givesSameRowsTwice(left) && givesSameRowsTwice(any.input());
    }
    return ((plan instanceof Aggregate all && all.keys().isEmpty())
            || Determinism.isRepeatableStep(plan))
        && plan.inputs().stream().allMatch(CompoundDmlPlanner::givesSameRowsTwice);
  }

  PlannedQuery returning(Statement.Returning returning) {
    Plan change = planner.apply(returning.change()).plan();
    PlannedQuery outputs = outputs(returning.outputs());
    return new PlannedQuery(
        together(List.of(change, outputs.plan())), outputs.columns(), outputs.origins());
  }

  PlannedQuery outputs(Statement.ReturningList list) {
    try {
      RelationalAlgebra algebra = queries.algebra(list.query());
      requireRowWise(algebra, "RETURNING");
      queries.bindings().access().beginReturning(algebra.root());
      return queries.shown(algebra, list);
    } catch (SqlException unknown) {
      if (list.besideOtherTables()
          && (unknown.state() == SqlState.UNDEFINED_TABLE
              || unknown.state() == SqlState.UNDEFINED_COLUMN)) {
        throw Statement.ReturningList.otherTablesUnsupported();
      }
      throw unknown;
    }
  }

  /** Fails unless the query's select list computes one row from each row of its FROM. */
  private static void requireRowWise(RelationalAlgebra algebra, String clause) {
    if (RelationTranslator.selectsAggregates(algebra.root())) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clause);
    } else if (RelationTranslator.selectsWindows(algebra.root())) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clause);
    } else if (RelationTranslator.selectsSets(algebra.root())) {
      throw SqlException.unsupported("a set-returning function in " + clause);
    }
  }

  private static Plan together(List<Plan> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : new Union(
            parts.stream().<Plan>map(part -> new Project(part, List.of(Expr.TRUE))).toList());
  }
}
