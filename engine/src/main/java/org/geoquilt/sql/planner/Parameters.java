package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;

/**
 * Parameter binding and type inference: the values of $1, $2... When a statement is described there
 * are placeholders in their stead. One of unknown type gets the type to which it is first
 * converted, as a quoted literal would.
 */
final class Parameters {
  private static final String PLACEHOLDER = "parameter";

  private final List<? extends Expr> values;
  private final List<Type> types = new ArrayList<>();

  Parameters(List<? extends Expr> values) {
    this.values = values;
    values.forEach(value -> types.add(value.type()));
  }

  static Parameters placeholders(int count, List<Type> declared) {
    List<Expr> placeholders = new ArrayList<>();
    for (int i = 0; i < Math.max(count, declared.size()); i++) {
      Type type = i < declared.size() ? declared.get(i) : Type.UNKNOWN;
      placeholders.add(new Expr.Call(PLACEHOLDER, List.of(PlanBuilder.bigint(i)), type));
    }
    return new Parameters(placeholders);
  }

  Expr get(int number) {
    if (number > values.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    return values.get(number - 1);
  }

  static boolean occurIn(Expr expression) {
    return ExpressionExtractor.parts(expression).anyMatch(part -> indexOf(part) >= 0);
  }

  void inferFrom(Expr expression) {
    for (Expr part : ExpressionExtractor.parts(expression).toList()) {
      if (part instanceof Expr.Call cast && cast.function().equals("cast")) {
        int index = indexOf(cast.arguments().getFirst());
        if (index >= 0 && types.get(index) == Type.UNKNOWN) {
          types.set(index, cast.type());
        }
      }
    }
  }

  List<Type> types() {
    return types.stream().map(type -> type == Type.UNKNOWN ? Type.TEXT : type).toList();
  }

  private static int indexOf(Expr expression) {
    return expression instanceof Expr.Call call && call.function().equals(PLACEHOLDER)
        ? ((Long) ((Expr.Constant) call.arguments().getFirst()).value()).intValue()
        : -1;
  }
}
