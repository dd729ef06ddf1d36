package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.sql.SqlKind;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;

/**
 * Translates UNION, INTERSECT and EXCEPT, by grouping, which takes NULLs to be equal as they do.
 */
final class SetOperationTranslator {
  private SetOperationTranslator() {}

  static OrderedPlan translate(RelationTranslator relations, SetOp node, boolean ordered) {
    if (node.getInputs().stream().map(SubqueryTranslator::shownWidth).distinct().count() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each " + node.kind.name() + " query must have the same number of columns");
    }
    boolean appends = node.kind == SqlKind.UNION && node.all;
    boolean seesOrder = ordered && (appends || relations.discreet());
    OrderedPlan first = relations.translate(node.getInput(0), seesOrder);
    OrderedPlan second = relations.translate(node.getInput(1), seesOrder);
    List<Type> types = new ArrayList<>();
    for (int i = 0; i < first.width(); i++) {
      List<Type> both = List.of(first.plan().types().get(i), second.plan().types().get(i));
      Type common = Expressions.commonType(node.kind.name(), both);
      // An oid and its aliases convert both ways, so the first decides.
      types.add(common == Type.OID && both.getFirst().isNamedOid() ? both.getFirst() : common);
    }
    BiFunction<Integer, Expr, Expr> conversion =
        (i, value) -> i < types.size() ? relations.bindings().coerce(value, types.get(i)) : value;
    Plan left = RelationTranslator.convert(first.plan(), conversion);
    Plan right = RelationTranslator.convert(second.plan(), conversion);
    List<Integer> columns = PlanBuilder.positions(0, types.size());
    if (seesOrder) {
      OrderedPlan both = appended(first.with(left), second.with(right));
      if (appends) {
        return both;
      } else if (new GroupOrder(both, columns).needsFirstRows()) {
        return byFirstRows(node, both);
      }
      left = PlanBuilder.project(left, first.with(left).columns());
      right = PlanBuilder.project(right, second.with(right).columns());
    }
    Plan rows = combined(node, left, right, columns);
    return OrderedPlan.project(
        rows,
        PlanBuilder.columns(rows).subList(0, types.size()),
        SortKey.ascending(
            ordered ? PlanBuilder.positions(0, types.size() + (node.all ? 1 : 0)) : List.of()));
  }

  /** One side and then the other, each in its own order, whose keys are NULL on the other side. */
  private static OrderedPlan appended(OrderedPlan first, OrderedPlan second) {
    List<OrderedPlan> sides = List.of(first, second);
    List<Plan> branches = new ArrayList<>();
    for (int own = 0; own < 2; own++) {
      List<Expr> columns = new ArrayList<>(sides.get(own).columns());
      columns.add(PlanBuilder.bigint(own));
      for (int side = 0; side < 2; side++) {
        List<Expr> available = PlanBuilder.columns(sides.get(side).plan());
        for (SortKey key : sides.get(side).order()) {
          Expr column = available.get(key.column());
          columns.add(side == own ? column : new Expr.Constant(null, column.type()));
        }
      }
      branches.add(new Project(sides.get(own).plan(), columns));
    }
    List<SortKey> order = new ArrayList<>(SortKey.ascending(List.of(first.width())));
    PlanBuilder.concat(first.order(), second.order())
        .forEach(key -> order.add(key.on(first.width() + order.size())));
    return new OrderedPlan(new Union(branches), first.width(), order);
  }

  /** Combines two sides that have been {@link #appended}, in their {@link GroupOrder}. */
  private static OrderedPlan byFirstRows(SetOp node, OrderedPlan both) {
    int side = both.width();
    Plan rows =
        node.all
            ? PlanBuilder.numbered(
                both.plan(), PlanBuilder.positions(0, side + 1), List.of(), both.order())
            : both.plan();
    List<Integer> keys =
        PlanBuilder.concat(
            PlanBuilder.positions(0, side),
            node.all ? List.of(PlanBuilder.width(rows) - 1) : List.of());
    GroupOrder order = new GroupOrder(both.with(rows), keys);
    List<AggregateCall> firstRows = order.firstRows();
    Plan groups =
        node.kind == SqlKind.UNION
            ? new Aggregate(rows, keys, firstRows)
            : bySides(rows, keys, side, node.kind == SqlKind.INTERSECT, firstRows);
    int end = PlanBuilder.width(groups);
    return OrderedPlan.project(
        groups,
        PlanBuilder.columns(groups).subList(0, side),
        SortKey.ascending(order.columns(PlanBuilder.positions(end - firstRows.size(), end))));
  }

  /** The columns; then for INTERSECT ALL and EXCEPT ALL the number of the row's copy. */
  private static Plan combined(SetOp node, Plan left, Plan right, List<Integer> columns) {
    if (node.kind == SqlKind.UNION) {
      Plan all = new Union(PlanBuilder.concat(branches(left), branches(right)));
      return node.all ? all : new Aggregate(all, columns, List.of());
    }
    // With ALL, the nth copy of a row on one side meets the nth copy on the other.
    return compared(
        node.all ? numberedCopies(left, columns) : left,
        node.all ? numberedCopies(right, columns) : right,
        node.kind == SqlKind.INTERSECT);
  }

  /** Equal rows that can be told apart are numbered by their text, and so alike in every run. */
  private static Plan numberedCopies(Plan rows, List<Integer> columns) {
    List<Expr> values = PlanBuilder.columns(rows);
    List<Expr> texts =
        values.stream()
            .filter(value -> Spelling.varies(value.type()))
            .map(value -> Expressions.call("concat", value))
            .toList();
    if (texts.isEmpty()) {
      return PlanBuilder.numbered(rows, columns, List.of());
    }
    List<SortKey> byText =
        SortKey.ascending(PlanBuilder.positions(values.size(), values.size() + texts.size()));
    Plan numbered =
        PlanBuilder.numbered(PlanBuilder.append(rows, texts), columns, List.of(), byText);
    return PlanBuilder.project(
        numbered, PlanBuilder.concat(values, List.of(PlanBuilder.lastColumn(numbered))));
  }

  private static List<Plan> branches(Plan plan) {
    return plan instanceof Union union ? union.inputs() : List.of(plan);
  }

  /** The distinct rows of the left that are also on the right, or that are not. */
  private static Plan compared(Plan left, Plan right, boolean shared) {
    int width = PlanBuilder.width(left);
    Plan tagged =
        new Union(
            List.of(
                PlanBuilder.append(left, List.of(PlanBuilder.bigint(0))),
                PlanBuilder.append(right, List.of(PlanBuilder.bigint(1)))));
    return bySides(tagged, PlanBuilder.positions(0, width), width, shared, List.of());
  }

  /** The same for the rows of both, given the column that is 0 on the left and 1 on the right. */
  private static Plan bySides(
      Plan rows, List<Integer> keys, int side, boolean shared, List<AggregateCall> more) {
    int width = keys.size();
    List<AggregateCall> sides =
        List.of(
            PlanBuilder.call("min", Type.BIGINT, side), PlanBuilder.call("max", Type.BIGINT, side));
    Plan groups = new Aggregate(rows, keys, PlanBuilder.concat(sides, more));
    List<Expr> columns = PlanBuilder.columns(groups);
    return new Filter(
        groups,
        Expressions.call(
            "and",
            Expressions.call("=", columns.get(width), PlanBuilder.bigint(0)),
            Expressions.call("=", columns.get(width + 1), PlanBuilder.bigint(shared ? 1 : 0))));
  }
}
