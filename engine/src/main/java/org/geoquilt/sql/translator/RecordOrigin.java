package org.geoquilt.sql.translator;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/** Finds the function that made a record, which types a field whose name several records have. */
final class RecordOrigin {
  private RecordOrigin() {}

  /** Returns the function's name, or the empty string if it is not known. */
  static String of(Plan rows, Expr record) {
    return switch (record) {
      case Expr.Input(int column, _) -> ofColumn(rows, column);
      case Expr.Constant _ -> "";
      case Expr.Call(String function, List<Expr> arguments, _) -> {
        String name = function.replace(FunctionRegistry.allOf(""), "");
        yield !RecordFields.fieldsOf(name).isEmpty()
            ? name
            : arguments.stream()
                .filter(each -> each.type() == Type.RECORD || each.type() == Type.RECORD_ARRAY)
                .map(each -> of(rows, each))
                .filter(origin -> !origin.isEmpty())
                .findFirst()
                .orElse("");
      }
    };
  }

  private static String ofColumn(Plan plan, int column) {
    if (column < 0 || plan.inputs().isEmpty()) {
      return "";
    }
    Plan input = plan.inputs().getFirst();
    int width = PlanBuilder.width(input);
    return switch (plan) {
      case Project project -> of(input, project.expressions().get(column));
      case Aggregate groups ->
          column < groups.keys().size() ? ofColumn(input, groups.keys().get(column)) : "";
      case Generate values when column == width -> ofColumn(input, values.arguments().getFirst());
      case Join join when column >= width -> ofColumn(join.right(), column - width);
      default -> column < width ? ofColumn(input, column) : "";
    };
  }
}
