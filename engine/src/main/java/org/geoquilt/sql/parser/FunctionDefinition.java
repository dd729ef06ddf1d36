package org.geoquilt.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/**
 * What CREATE FUNCTION says after the function's name.
 *
 * @param parameters one without a name has an empty one
 * @param defaults those of the last parameters, as constants in SQL
 * @param results the columns of RETURNS TABLE, or one without a name for a plain type
 * @param rowsOf the table that RETURNS SETOF names, or null. There are then no results
 */
public record FunctionDefinition(
    List<Column> parameters,
    List<String> defaults,
    boolean returnsSet,
    List<Column> results,
    TableName rowsOf,
    String volatility,
    boolean strict,
    List<Token> body) {
  private static final int MAX_PARAMETERS = 100;

  public static FunctionDefinition of(UserFunction function) {
    return parse(new Tokens(Lexer.tokens(function.definition())));
  }

  public List<Type> parameterTypes() {
    return parameters.stream().map(Column::type).toList();
  }

  /** Returns how many arguments a call may have. */
  public Range<Integer> arity() {
    return Range.closed(parameters.size() - defaults.size(), parameters.size());
  }

  public Optional<String> defaultOf(int parameter) {
    int index = parameter - arity().lowerEndpoint();
    return index >= 0 && index < defaults.size()
        ? Optional.of(defaults.get(index))
        : Optional.empty();
  }

  /** Returns the columns of RETURNS TABLE, if it says so. */
  public List<Column> outputs() {
    return results.stream().filter(column -> !column.name().isEmpty()).toList();
  }

  public Type resultType() {
    return results.size() == 1 ? results.getFirst().type() : Type.RECORD;
  }

  public FunctionDefinition withBody(List<Token> other) {
    return new FunctionDefinition(
        parameters, defaults, returnsSet, results, rowsOf, volatility, strict, other);
  }

  static FunctionDefinition parse(Tokens tokens) {
    requireSql(tokens.rest());
    List<String> defaults = new ArrayList<>();
    List<Column> parameters = columns(tokens, defaults);
    tokens.expect("returns");
    boolean returnsTable = tokens.accept("table");
    boolean returnsSet = returnsTable || tokens.accept("setof");
    TableName rowsOf =
        returnsSet && !returnsTable && !atType(tokens) ? TableName.parse(tokens) : null;
    List<Column> results =
        returnsTable
            ? columns(tokens, null)
            : rowsOf != null ? List.of() : List.of(new Column("", type(tokens)));
    String volatility = "volatile";
    boolean strict = false;
    List<Token> body = null;
    while (!tokens.atEnd() || body == null) {
      if (tokens.atAny("immutable", "stable", "volatile")) {
        volatility = tokens.label();
      } else if (tokens.accept("strict")
          || tokens.accept("returns", "null", "on", "null", "input")) {
        strict = true;
      } else if (body == null && tokens.atAny("as", "return")) {
        body = body(tokens, Lists.transform(parameters, Column::name));
      } else {
        skipHint(tokens);
      }
    }
    return new FunctionDefinition(
        parameters, List.copyOf(defaults), returnsSet, results, rowsOf, volatility, strict, body);
  }

  /** The language may come last, and decides whether the rest is worth reading. */
  private static void requireSql(List<Token> definition) {
    for (Tokens tokens = new Tokens(definition);
        !tokens.atEnd() && !tokens.at("return");
        tokens.skip()) {
      if (tokens.at("language") && !Ascii.equalsIgnoreCase(tokens.peek(1).text(), "sql")) {
        throw SqlException.unsupported("a function in the language " + tokens.peek(1).text());
      } else if (tokens.at("language")) {
        return;
      }
    }
    if (definition.stream().noneMatch(token -> token.is("return"))) {
      throw SqlException.unsupported("a function without LANGUAGE sql");
    }
  }

  /**
   * Reads a list of types in brackets, each perhaps after a name.
   *
   * @param defaults gets the defaults that are read; null where none may stand
   */
  static List<Column> columns(Tokens tokens, List<String> defaults) {
    List<Column> columns =
        tokens.bracketed(
            () -> tokens.at(")") ? List.of() : tokens.list(() -> column(tokens, defaults)));
    if (columns.size() > MAX_PARAMETERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function can have at most " + MAX_PARAMETERS + " parameters or results");
    }
    TableBuilder.checkColumns(
        columns.stream().map(Column::name).filter(name -> !name.isEmpty()).toList());
    return columns;
  }

  private static Column column(Tokens tokens, List<String> defaults) {
    Stream.of("out", "inout", "variadic").forEach(tokens::refuse);
    tokens.accept("in");
    Tokens ahead = new Tokens(tokens.rest());
    TypeName _ = TypeName.parse(ahead);
    String name = ahead.atAny(",", ")", "default", "=") ? "" : tokens.name();
    Column column = new Column(name, type(tokens));
    if (defaults != null && tokens.acceptAny("default", "=")) {
      defaults.add(ParameterDefaults.parse(tokens, column));
    } else if (defaults != null && !defaults.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "input parameters after one with a default value must also have defaults");
    }
    return column;
  }

  private static boolean atType(Tokens tokens) {
    return TypeName.convertedToBy(TypeName.parse(new Tokens(tokens.rest())).name()).isPresent();
  }

  /** Stored signatures, also those in backups, have text[] where their texts have name[]. */
  private static Type type(Tokens tokens) {
    Type type = TypeName.parse(tokens).resolveStored();
    return type == Type.NAME_ARRAY ? Type.TEXT_ARRAY : type;
  }

  private static List<Token> body(Tokens tokens, List<String> parameters) {
    List<Token> body = new ArrayList<>();
    if (tokens.next().is("return")) {
      body.addAll(Lexer.tokens("SELECT"));
      body.addAll(tokens.consumedBy(tokens::skipRest));
    } else {
      body.addAll(Lexer.tokens(tokens.expect(Token.Kind.STRING)));
    }
    while (!body.isEmpty() && body.getLast().is(";")) {
      body.removeLast();
    }
    if (!QueryGrammar.atQuery(new Tokens(body)) || body.stream().anyMatch(token -> token.is(";"))) {
      throw SqlException.unsupported("a function whose body is not one query");
    }
    for (int at = 1; at < body.size(); at++) {
      // The grammar takes no name for a count of rows, so there a parameter goes by its number.
      int index = Iterables.indexOf(parameters, body.get(at)::names);
      if (index >= 0 && (body.get(at - 1).is("limit") || body.get(at - 1).is("offset"))) {
        body.set(at, new Token(Token.Kind.PARAMETER, Integer.toString(index + 1)));
      }
    }
    return DmlGrammar.wholeQuery(body).tokens();
  }

  /** Consumes an option that means nothing for a function that is always inlined. */
  private static void skipHint(Tokens tokens) {
    tokens.refuse("security", "definer");
    tokens.refuse("begin", "atomic");
    if (tokens.atAny("set", "window", "support", "transform", "leakproof")) {
      throw SqlException.unsupported("a function with " + Ascii.toUpperCase(tokens.label()));
    } else if (tokens.acceptAny("language", "parallel", "cost", "rows")) {
      tokens.setting();
    } else if (!tokens.accept("security", "invoker") && !tokens.accept("not", "leakproof")) {
      tokens.expect("called", "on", "null", "input");
    }
  }

  public boolean isVolatile() {
    return volatility.equals("volatile");
  }
}
