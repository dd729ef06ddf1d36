package org.geoquilt.sql.translator;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;

/**
 * Collation derivation for a {@code name}, whose collation is "C": only ASCII has letters there. It
 * is followed within one expression, since a column carries no collation.
 */
final class NameCollation {
  private NameCollation() {}

  /** Nothing unless the function changes or ignores case, and is given a name. */
  static Optional<Expr> call(String function, List<Expr> arguments) {
    if (arguments.stream().noneMatch(NameCollation::reaches)) {
      return Optional.empty();
    }
    return switch (function) {
      case "upper", "lower", "initcap" ->
          Optional.of(Expressions.call("ascii_" + function, arguments));
      case "~~*", "!~~*" ->
          Optional.of(
              Expressions.call(
                  function.replace("*", ""),
                  arguments.stream().map(each -> Expressions.call("ascii_lower", each)).toList()));
      default -> Optional.empty();
    };
  }

  private static boolean reaches(Expr value) {
    return value.type() == Type.NAME
        || (value.type().isString()
            && value instanceof Expr.Call call
            && call.arguments().stream().anyMatch(NameCollation::reaches));
  }
}
