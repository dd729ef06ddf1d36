package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.TableName;

/**
 * Early binding of the tables that stored SQL names in a constant of the type {@code regclass}. As
 * in PostgreSQL, {@code 't'::regclass} means the table that had the name when the definition was
 * made, whatever its reader's search path and temporary tables are.
 */
public final class RegclassLiterals {
  private static final Set<String> TAKING_REGCLASS =
      Set.of(
          "regclass",
          "row_security_active",
          "pg_indexes_size",
          "pg_relation_size",
          "pg_table_size",
          "pg_total_relation_size");

  /** It keeps such a source apart from one that the text reads under the same name. */
  private static final String SUFFIX = "::regclass";

  private RegclassLiterals() {}

  /** Returns a source, without columns, for each table that such a constant names. */
  static List<ViewSource> bind(List<Token> text, NameResolver names) {
    List<ViewSource> sources = new ArrayList<>();
    for (TableName name : namesIn(text).values()) {
      if (names.find(name).orElse(null) instanceof Table table) {
        sources.add(
            new ViewSource(name.schema(), name.name() + SUFFIX, table.oid(), List.of(), List.of()));
      }
    }
    return sources;
  }

  /** Returns the names that the sources of the text's constants have. */
  static List<TableName> sourceNames(List<Token> text) {
    return namesIn(text).values().stream().map(RegclassLiterals::sourceName).toList();
  }

  private static TableName sourceName(TableName written) {
    return new TableName(written.schema(), written.name() + SUFFIX);
  }

  /** Returns the text with the present full name of its table in each constant that is bound. */
  static List<Token> qualified(List<Token> text, List<ViewSource> sources, Namespace namespace) {
    List<Token> result = new ArrayList<>(text);
    namesIn(text)
        .forEach(
            (at, name) ->
                ViewText.sourceOf(sourceName(name), sources)
                    .map(
                        source ->
                            ViewText.fullName(ViewText.relationOf(source, namespace), namespace))
                    .ifPresent(now -> result.set(at, new Token(Token.Kind.STRING, now.sql()))));
    return result;
  }

  /**
   * Returns the arguments of a call in stored SQL. A constant that was never bound, as in a string
   * body or a definition of an earlier release, gets the schema in which these names find it.
   */
  static List<Expr> qualified(String function, List<Expr> arguments, NameResolver names) {
    if (TAKING_REGCLASS.contains(function)
        && arguments.size() == 1
        && arguments.getFirst() instanceof Expr.Constant(String literal, Type type)
        && type == Type.UNKNOWN) {
      return parse(literal)
          .flatMap(
              name -> names.schemaHaving(name).map(schema -> new TableName(schema, name.name())))
          .map(name -> List.<Expr>of(new Expr.Constant(name.sql(), type)))
          .orElse(arguments);
    }
    return arguments;
  }

  /** Returns the name in each such constant, by its position. */
  private static Map<Integer, TableName> namesIn(List<Token> text) {
    Map<Integer, TableName> names = new TreeMap<>();
    positions(text)
        .forEach(at -> parse(text.get(at).text()).ifPresent(name -> names.put(at, name)));
    return names;
  }

  /** Returns the texts of such constants in an expression. */
  public static List<String> in(String sql) {
    List<Token> text = Lexer.tokens(sql);
    return positions(text).mapToObj(at -> text.get(at).text()).toList();
  }

  /** Returns the expression with what the function gives for the text of each such constant. */
  public static String replace(String sql, Function<String, Optional<String>> replacement) {
    List<Token> text = Lexer.tokens(sql);
    List<Token> result = new ArrayList<>(text);
    positions(text)
        .forEach(
            at ->
                replacement
                    .apply(text.get(at).text())
                    .ifPresent(other -> result.set(at, new Token(Token.Kind.STRING, other))));
    return result.equals(text) ? sql : Token.written(result);
  }

  private static IntStream positions(List<Token> text) {
    return IntStream.range(0, text.size())
        .filter(at -> text.get(at).kind() == Token.Kind.STRING && isRegclass(text, at));
  }

  private static boolean isRegclass(List<Token> text, int at) {
    Tokens after = new Tokens(text.subList(at + 1, text.size()));
    int before = at - 1;
    while (before > 0 && text.get(before).is("(") && after.accept(")")) {
      before--;
      if (new Tokens(text.subList(before, at)).atName()) {
        return TAKING_REGCLASS.contains(text.get(before).text());
      }
    }
    if (after.accept("::")
        || (before > 0 && text.get(before - 1).is("cast") && after.accept("as"))) {
      after.accept("pg_catalog", ".");
      return after.peek().names("regclass") && !after.peek(1).is("[");
    }
    return before >= 0 && text.get(before).names("regclass");
  }

  /** Returns nothing for a number, or for any other text that is no name. */
  public static Optional<TableName> parse(String literal) {
    try {
      List<Token> quoted =
          Lexer.tokens(literal).stream()
              .map(
                  each ->
                      each.kind() == Token.Kind.WORD
                          ? new Token(Token.Kind.QUOTED_NAME, each.text())
                          : each)
              .toList();
      return Optional.of(SequenceLiterals.parse(Token.written(quoted)));
    } catch (SqlException noName) {
      noName.rethrowIfOfTheMoment();
      return Optional.empty();
    }
  }
}
