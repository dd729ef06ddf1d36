package org.geoquilt.sql.parser;

import java.util.Objects;
import java.util.Set;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.TypeName;

/**
 * The default of a function's parameter. It is written into the text of each call, so it must be a
 * constant that means the same in every session.
 */
final class ParameterDefaults {
  private static final Set<Type> DATES = Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
  private static final String ISO_DATE = "\\d{4}-\\d\\d-\\d\\d([ T][\\d:.]+)?";
  private static final String ISO_INSTANT = "\\d{4}-\\d\\d-\\d\\d[ T][\\d:.]+(Z|[+-][\\d:]+)";

  private ParameterDefaults() {}

  /** Reads it, and returns it as SQL of the parameter's type. */
  static String parse(Tokens tokens, Column parameter) {
    Type type = parameter.type();
    Expr given = constant(tokens);
    if (!tokens.atAny(",", ")")) {
      throw refusal();
    }
    requireSameInEverySession(given, type);
    if (!(Expressions.assign(given, parameter) instanceof Expr.Constant(Object value, Type _))) {
      throw SqlException.unsupported("a default that does not fit the type " + type.sqlName());
    }
    if (value == null) {
      return "NULL::" + TypeName.unlimited(type);
    } else if (type == Type.BOOLEAN) {
      return Boolean.toString((Long) value != 0);
    }
    // An instant would be printed in the session's zone.
    String text =
        type == Type.TIMESTAMPTZ
            ? TextFormat.print(Type.TIMESTAMP, value) + "+00"
            : TextFormat.print(type, value);
    boolean isPlain =
        (type == Type.INTEGER || type == Type.NUMERIC || type == Type.BIGINT || type == Type.DOUBLE)
            && text.matches("[\\d.]+");
    return isPlain ? text : Quoting.literal(text) + "::" + TypeName.unlimited(type);
  }

  private static Expr constant(Tokens tokens) {
    Expr value = tokens.at("(") ? tokens.bracketed(() -> constant(tokens)) : literal(tokens);
    while (tokens.accept("::")) {
      TypeName name = TypeName.parse(tokens);
      requireSameInEverySession(value, name.resolve());
      value = Expressions.cast(value, name.resolve(), name.modifiers());
    }
    return value;
  }

  private static Expr literal(Tokens tokens) {
    if (tokens.accept("-")) {
      return Expressions.call("-", constant(tokens));
    } else if (tokens.atAny("true", "false")) {
      return new Expr.Constant(tokens.next().is("true") ? 1L : 0L, Type.BOOLEAN);
    } else if (tokens.accept("null")) {
      return new Expr.Constant(null, Type.UNKNOWN);
    } else if (tokens.peek().kind() == Token.Kind.NUMBER) {
      return Expressions.number(tokens.next().text());
    } else if (tokens.peek().kind() == Token.Kind.STRING) {
      return new Expr.Constant(tokens.next().text(), Type.UNKNOWN);
    }
    throw refusal();
  }

  private static void requireSameInEverySession(Expr value, Type target) {
    if (value.type() == target
        || !(isDate(value.type()) || isDate(target))
        || value.equals(new Expr.Constant(null, value.type()))) {
      return;
    }
    if (!(value instanceof Expr.Constant(String text, Type _)
        && text.matches(target == Type.TIMESTAMPTZ ? ISO_INSTANT : ISO_DATE))) {
      throw SqlException.unsupported(
          "a default that depends on the zone or the order of dates",
          "Write it as 2026-04-02, or 2026-04-02 12:00+00.");
    }
  }

  private static boolean isDate(Type type) {
    return DATES.contains(Objects.requireNonNullElse(type.element(), type));
  }

  private static SqlException refusal() {
    return SqlException.unsupported("a parameter's default that is no plain constant");
  }
}
