package org.geoquilt.sql.parser;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Tokens;

/** The named options of COPY or EXPLAIN. */
final class OptionList {
  private final Map<String, List<String>> values = new HashMap<>();

  /** Reads {@code (name [value], ...)}. */
  static OptionList parse(Tokens tokens) {
    OptionList options = new OptionList();
    tokens.expect("(");
    do {
      options.put(tokens.label(), value(tokens));
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  private static List<String> value(Tokens tokens) {
    if (tokens.atAny(",", ")")) {
      return List.of("true");
    }
    if (tokens.accept("*")) {
      return List.of("*");
    }
    return tokens.at("(") ? tokens.optionalNames() : List.of(tokens.setting());
  }

  void put(String name, List<String> value) {
    if (values.put(name, value) != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
  }

  Set<String> names() {
    return values.keySet();
  }

  List<String> list(String name) {
    return values.getOrDefault(name, List.of());
  }

  String text(String name, String otherwise) {
    return values.containsKey(name) ? values.get(name).getFirst() : otherwise;
  }

  boolean flag(String name) {
    return switch (text(name, "false").toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      case "match" -> throw SqlException.unsupported(name + " MATCH");
      default -> throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
    };
  }
}
