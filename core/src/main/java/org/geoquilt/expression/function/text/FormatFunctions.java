package org.geoquilt.expression.function.text;

import static org.geoquilt.data.type.Type.TEXT;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.FunctionRegistry;

/** {@code format}, and the quoting of names and values for SQL. */
public final class FormatFunctions {
  private static final Pattern PLACEHOLDER = Pattern.compile("%(?:(\\d{1,4})\\$)?(.?)");

  private FormatFunctions() {}

  public static void defineIn(FunctionRegistry registry) {
    registry.defineVariadic("format", TEXT, row -> row.get(0) == null ? null : format(row));
    registry.define("quote_literal", TEXT).returns(TEXT, row -> quoteLiteral(row.text(0)));
    for (Type type : List.of(Type.REGCLASS, Type.REGTYPE, Type.REGNAMESPACE, Type.REGPROC)) {
      registry.define("quote_literal", type).returns(TEXT, row -> quoteLiteral(row.printed(0)));
    }
    registry.define("quote_ident", TEXT).returns(TEXT, row -> Quoting.nameIfNeeded(row.text(0)));
  }

  private static String format(Arguments row) {
    Matcher placeholder = PLACEHOLDER.matcher(row.printed(0));
    StringBuilder out = new StringBuilder();
    int index = 0;
    while (placeholder.find()) {
      String text = "%";
      if (!placeholder.group().equals("%%")) {
        index = placeholder.group(1) == null ? index + 1 : Integer.parseInt(placeholder.group(1));
        if (index == 0 || index >= row.size()) {
          throw Arguments.invalid(
              index == 0 ? "arguments are numbered from 1" : "too few arguments for format()");
        }
        text = formatted(placeholder.group(2), row.printed(index));
      }
      placeholder.appendReplacement(out, Matcher.quoteReplacement(text));
    }
    return placeholder.appendTail(out).toString();
  }

  private static String formatted(String specifier, String value) {
    return switch (specifier) {
      case "s" -> Objects.requireNonNullElse(value, "");
      case "I" -> {
        if (value == null) {
          throw new SqlException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield Quoting.nameIfNeeded(value);
      }
      case "L" -> value == null ? "NULL" : quoteLiteral(value);
      default -> throw SqlException.unsupported("the format() specifier %" + specifier);
    };
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E" : "") + Quoting.literal(text.replace("\\", "\\\\"));
  }
}
