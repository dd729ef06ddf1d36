package org.geoquilt.sql.translation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.Batch;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.unnesting.Plans;

/** VALUES, with each row translated but no column's type decided yet. */
record ValuesLists(List<Project> rows) {
  static final Plan ONE_EMPTY_ROW = new Values(List.of(), new Batch(1, List.of()));

  static boolean isOne(RelNode node) {
    return node instanceof org.apache.calcite.rel.core.Project project
        && Calls.meaning(project.getProjects().getFirst()) instanceof Meaning.ValuesColumn;
  }

  static ValuesLists of(List<RexNode> columns, Relations relations) {
    List<Project> rows = new ArrayList<>();
    for (int index : Plans.range(0, Calls.operands(columns.getFirst()).size())) {
      Row row = Row.over(ONE_EMPTY_ROW, relations.captured());
      List<RexNode> nodes = columns.stream().map(c -> Calls.operands(c).get(index)).toList();
      List<Expr> values = new Expressions(relations, row).translate(nodes);
      rows.add(new Project(row.plan(), values));
    }
    return new ValuesLists(rows);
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
              Plans.concat(row.expressions(), List.of(Plans.bigint(numbered.size())))));
    }
    int width = Plans.width(rows.getFirst());
    return new OrderedPlan(
        new ValuesLists(numbered).withCommonTypes(), width, SortKey.ascending(List.of(width)));
  }

  private Plan withCommonTypes() {
    List<Type> types = new ArrayList<>();
    for (int column : Plans.range(0, Plans.width(rows.getFirst()))) {
      List<Type> found = rows.stream().map(row -> row.expressions().get(column).type()).toList();
      types.add(Functions.commonType("VALUES", found));
    }
    return converted((column, value) -> Functions.coerce(value, types.get(column)));
  }

  /** With each value converted, given the position of its column. */
  Plan converted(BiFunction<Integer, Expr, Expr> conversion) {
    List<Plan> typed = rows.stream().map(row -> Relations.convert(row, conversion)).toList();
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
