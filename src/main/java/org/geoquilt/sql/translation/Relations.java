package org.geoquilt.sql.translation;

import java.util.List;
import java.util.function.BiFunction;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.expression.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.TableName;
import org.geoquilt.sql.unnesting.Plans;

/**
 * Translates the operators of one query or subquery.
 *
 * @param captured how to refer to the values that it reads from the enclosing query
 */
public record Relations(Bindings bindings, List<Expr> captured) {
  /** A plan in which no column is of unknown type. */
  public Plan typed(RelNode node) {
    return Row.typed(translate(node));
  }

  /** A plan with each value converted, given the position of its column. INSERT needs this. */
  public Plan converted(RelNode node, BiFunction<Integer, Expr, Expr> conversion) {
    return ValuesLists.isOne(node)
        ? values((LogicalProject) node).converted(conversion)
        : convert(translate(node), conversion);
  }

  /** Whether its select list has a function that repeats or drops rows, such as unnest. */
  public static boolean selectsSets(RelNode node) {
    return node instanceof LogicalProject project
        && !Calls.find(project.getProjects(), SetFunctions::isOne).isEmpty();
  }

  static Plan convert(Plan plan, BiFunction<Integer, Expr, Expr> conversion) {
    Project top =
        plan instanceof Project project ? project : new Project(plan, Plans.columns(plan));
    List<Expr> values = top.expressions();
    return Plans.project(
        top.input(),
        Plans.range(0, values.size()).stream()
            .map(i -> conversion.apply(i, values.get(i)))
            .toList());
  }

  /** If the result is a Project, its literals may still be of unknown type. */
  public Plan translate(RelNode node) {
    return switch (node) {
      case TableScan scan -> bindings.rows(nameOf(scan));
      case LogicalValues _ -> ValuesLists.ONE_EMPTY_ROW;
      case LogicalProject project when ValuesLists.isOne(project) ->
          values(project).withCommonTypes();
      case LogicalProject project -> project(project);
      case LogicalFilter mark
          when Calls.meaning(mark.getCondition()) instanceof Meaning.WithUse use -> {
        Plan rows = typed(mark.getInput());
        yield use.usedAgain().getAsBoolean() ? TieBreaks.added(rows) : rows;
      }
      case LogicalFilter filter -> filter(typed(filter.getInput()), filter.getCondition(), "WHERE");
      case LogicalJoin join -> new Joins(this).translate(join);
      case LogicalAggregate groups -> Aggregates.translate(groups, translate(groups.getInput()));
      case LogicalSort sort -> new Sorts(this).translate(sort);
      case SetOp sets ->
          SetOperations.translate(sets, translate(sets.getInput(0)), translate(sets.getInput(1)));
      default -> throw SqlException.unsupported("the operator " + node.getRelTypeName());
    };
  }

  static TableName nameOf(TableScan scan) {
    return TableName.ofKey(scan.getTable().getQualifiedName().getLast());
  }

  private ValuesLists values(LogicalProject project) {
    if (!(project.getInput() instanceof LogicalValues)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in VALUES");
    }
    return ValuesLists.of(project.getProjects(), bindings, captured);
  }

  private Plan project(LogicalProject project) {
    Expressions expressions = over(translate(project.getInput()));
    new SetFunctions(expressions).addAll(project.getProjects());
    List<Expr> values = expressions.translate(project.getProjects());
    return Plans.project(expressions.row().plan(), values);
  }

  Plan filter(Plan input, RexNode condition, String clause) {
    Expressions expressions = over(input);
    new Subqueries(expressions).filter(condition, clause);
    return Plans.project(expressions.row().plan(), Plans.columns(input));
  }

  Expressions over(Plan input) {
    return new Expressions(bindings, Row.over(input, captured));
  }
}
