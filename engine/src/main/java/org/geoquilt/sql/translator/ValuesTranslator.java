package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.tree.CallMeaning;

/** VALUES, with each row translated but no column's type decided yet. */
record ValuesTranslator(List<Project> rows) {

  static boolean isOne(RelNode node) {
    return node instanceof org.apache.calcite.rel.core.Project project
        && OpaqueCalls.meaning(project.getProjects().getFirst())
            instanceof CallMeaning.ValuesColumn;
  }

  static ValuesTranslator of(List<RexNode> columns, RelationTranslator relations) {
    List<Project> rows = new ArrayList<>();
    for (int index : PlanBuilder.positions(0, OpaqueCalls.operands(columns.getFirst()).size())) {
      RowScope row = RowScope.over(Values.ONE_EMPTY_ROW, relations.captured());
      List<RexNode> nodes = columns.stream().map(c -> OpaqueCalls.operands(c).get(index)).toList();
      List<Expr> values = new ExpressionTranslator(relations, row).translate(nodes);
      rows.add(new Project(row.plan(), values));
    }
    return new ValuesTranslator(rows);
  }

  OrderedPlan withCommonTypes(boolean ordered) {
    if (!ordered) {
      return OrderedPlan.unordered(withCommonTypes());
    }
    List<Project> numbered = new ArrayList<>();
    for (Project row : rows) {
      numbered.add(
          new Project(
              row.input(),
              PlanBuilder.concat(row.expressions(), List.of(PlanBuilder.bigint(numbered.size())))));
    }
    int width = PlanBuilder.width(rows.getFirst());
    return new OrderedPlan(
        new ValuesTranslator(numbered).withCommonTypes(), width, SortKey.ascending(List.of(width)));
  }

  private Plan withCommonTypes() {
    List<Type> types = new ArrayList<>();
    for (int column : PlanBuilder.positions(0, PlanBuilder.width(rows.getFirst()))) {
      List<Type> found = rows.stream().map(row -> row.expressions().get(column).type()).toList();
      types.add(Expressions.commonType("VALUES", found));
    }
    return converted((column, value) -> Expressions.coerce(value, types.get(column)));
  }

  /** With each value converted, given the position of its column. */
  Plan converted(BiFunction<Integer, Expr, Expr> conversion) {
    List<Plan> typed =
        rows.stream().map(row -> RelationTranslator.convert(row, conversion)).toList();
    List<Object[]> constants = new ArrayList<>();
    for (Plan row : typed) {
      if (!(row instanceof Project(Values _, List<Expr> values))
          || !values.stream().allMatch(Expr.Constant.class::isInstance)) {
        return typed.size() == 1 ? row : new Union(typed);
      }
      constants.add(values.stream().map(value -> ((Expr.Constant) value).value()).toArray());
    }
    List<Type> types = typed.getFirst().types();
    return new Values(types, Batch.ofRows(types, constants));
  }
}
