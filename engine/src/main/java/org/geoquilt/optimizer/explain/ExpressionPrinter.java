package org.geoquilt.optimizer.explain;

import java.util.List;
import java.util.stream.Collectors;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.expression.ir.Expr;
import org.locationtech.jts.geom.Geometry;

/** Expressions as EXPLAIN shows them: like SQL, for people, and not to be parsed. */
final class ExpressionPrinter {
  private static final int MAX_CONSTANT_CHARACTERS = 60;

  private ExpressionPrinter() {}

  /** The expression over columns of these names. */
  static String of(Expr expression, List<String> names) {
    return switch (expression) {
      case Expr.Input input -> names.get(input.index());
      case Expr.Constant constant -> constant(constant);
      case Expr.Call call -> call(call, names);
    };
  }

  static List<String> of(List<Expr> expressions, List<String> names) {
    return expressions.stream().map(expression -> of(expression, names)).toList();
  }

  private static String constant(Expr.Constant constant) {
    if (constant.value() == null) {
      return "NULL";
    }
    String text =
        constant.value() instanceof Geometry geometry
            ? geometry.toText()
            : TextFormat.print(constant.type(), constant.value());
    if (text.length() > MAX_CONSTANT_CHARACTERS) {
      text = text.substring(0, MAX_CONSTANT_CHARACTERS) + "...";
    }
    return text.matches("-?[0-9.]+") ? text : "'" + text + "'";
  }

  private static String call(Expr.Call call, List<String> names) {
    if (call.function().equals("cast")) {
      return operand(call.arguments().getFirst(), names) + "::" + call.type().sqlName();
    }
    if (!isInfix(call)) {
      return call.function() + "(" + String.join(", ", of(call.arguments(), names)) + ")";
    }
    boolean logical = isLogical(call);
    return call.arguments().stream()
        .map(term -> logical && !isLogical(term) ? of(term, names) : operand(term, names))
        .collect(Collectors.joining(" " + call.function() + " "));
  }

  private static String operand(Expr expression, List<String> names) {
    String text = of(expression, names);
    return expression instanceof Expr.Call call && isInfix(call) ? "(" + text + ")" : text;
  }

  private static boolean isInfix(Expr.Call call) {
    return call.arguments().size() > 1
        && (isLogical(call) || !Character.isLetter(call.function().charAt(0)));
  }

  private static boolean isLogical(Expr expression) {
    return expression instanceof Expr.Call call
        && (call.function().equals("and") || call.function().equals("or"));
  }
}
