package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of INSERT, UPDATE and DELETE. Each is rewritten as the query for the rows that it
 * adds or removes.
 */
final class DmlGrammar {
  private DmlGrammar() {}

  /** Validation changes a syntax tree, so only the tokens are kept, and parsed for each plan. */
  static Statement.Query query(Tokens tokens) {
    return new Statement.Query(
        tokens.consumedBy(new QueryGrammar(tokens, new NodeFactory())::query));
  }

  static Statement.Query wholeQuery(List<Token> text) {
    Tokens tokens = new Tokens(text);
    Statement.Query query = query(tokens);
    if (!tokens.atEnd()) {
      throw tokens.unexpected();
    }
    return query;
  }

  /** Consumes a WITH clause if INSERT, UPDATE or DELETE follows it. */
  static List<Token> leadingWith(Tokens tokens) {
    int end = 0;
    while (tokens.at("with") && tokens.peek(end).kind() != Token.Kind.END) {
      boolean closes = tokens.peek(end).is("(");
      end = tokens.pastBrackets(end);
      if (closes
          && Stream.of("insert", "update", "delete", "merge").anyMatch(tokens.peek(end)::is)) {
        return Stream.generate(tokens::next).limit(end).toList();
      }
    }
    return List.of();
  }

  static List<Token> expression(Tokens tokens) {
    return tokens.consumedBy(new QueryGrammar(tokens, new NodeFactory())::expression);
  }

  static Statement insert(List<Token> with, Tokens tokens) {
    tokens.expect("insert", "into");
    TableName table = TableName.parse(tokens);
    if (tokens.accept("as")) {
      tokens.name();
    }
    List<String> columns =
        QueryGrammar.atBracketedQuery(tokens) ? List.of() : tokens.optionalNames();
    boolean overriding = tokens.accept("overriding", "system", "value");
    Statement.Query rows =
        !overriding && tokens.accept("default", "values")
            ? new Statement.Query(Lexer.tokens("VALUES (DEFAULT)"))
            : query(tokens);
    tokens.refuse("on", "conflict");
    return new Statement.Insert(
        table,
        columns,
        overriding,
        with.isEmpty() ? rows : wholeQuery(PlanBuilder.concat(with, rows.tokens())),
        tokens.accept("returning") ? returned(tokens) : List.of());
  }

  private static List<String> returned(Tokens tokens) {
    List<String> names =
        tokens.list(() -> tokens.accept("*") ? "*" : tokens.dottedName().getLast());
    if (!tokens.atEnd()) {
      throw SqlException.unsupported("RETURNING anything but columns");
    }
    return names;
  }

  /** USING becomes EXISTS, in which a name that both sides have would not be ambiguous. */
  static Statement.Delete delete(List<Token> with, Tokens tokens) {
    tokens.expect("delete", "from");
    TableName table = TableName.parse(tokens);
    String alias = tokens.accept("as") || tokens.atName() ? tokens.name() : null;
    List<Token> select = selectRows(table, alias);
    select.addAll(Lexer.tokens(from(table, alias)));
    boolean using = tokens.accept("using");
    List<Token> rest = remainder(tokens, using);
    List<Token> start = PlanBuilder.concat(with, select);
    return using
        ? new Statement.Delete(
            table,
            around(start, "WHERE EXISTS (SELECT FROM", rest, ")"),
            around(start, ",", rest, ""))
        : new Statement.Delete(table, around(start, "", rest, ""), null);
  }

  private static Statement.Query around(
      List<Token> start, String before, List<Token> rest, String after) {
    return wholeQuery(
        Stream.of(start, Lexer.tokens(before), rest, Lexer.tokens(after))
            .flatMap(List::stream)
            .toList());
  }

  static Statement update(List<Token> with, Tokens tokens) {
    tokens.expect("update");
    TableName table = TableName.parse(tokens);
    String alias = tokens.accept("as") || !tokens.at("set") ? tokens.name() : null;
    tokens.expect("set");
    String from = from(table, alias);
    List<Token> select = selectRows(table, alias);
    List<String> columns = new ArrayList<>();
    int values = 0;
    do {
      boolean several = tokens.at("(");
      columns.addAll(several ? tokens.optionalNames() : List.of(tokens.name()));
      tokens.expect("=");
      if (several && QueryGrammar.atBracketedQuery(tokens)) {
        throw SqlException.unsupported("setting several columns from one subquery");
      }
      List<List<Token>> given =
          several
              ? tokens.bracketed(() -> tokens.list(() -> newValue(tokens)))
              : List.of(newValue(tokens));
      given.forEach(value -> select.addAll(PlanBuilder.concat(Lexer.tokens(","), value)));
      values += given.size();
      if (values != columns.size()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
      }
    } while (tokens.accept(","));
    boolean joined = tokens.accept("from");
    select.addAll(Lexer.tokens(from + (joined ? "," : "")));
    select.addAll(remainder(tokens, joined));
    return new Statement.Update(
        table, columns, wholeQuery(PlanBuilder.concat(with, select)), joined);
  }

  private static List<Token> newValue(Tokens tokens) {
    tokens.refuse("default");
    return expression(tokens);
  }

  /** The FROM for the table that is changed. The alias may be null. */
  private static String from(TableName table, String alias) {
    return "FROM " + table.asRelation().sql() + (alias == null ? "" : " " + Quoting.name(alias));
  }

  /** The start of a query for each row's id and columns. The written alias may be null. */
  private static List<Token> selectRows(TableName table, String written) {
    String alias = Quoting.name(Objects.requireNonNullElse(written, table.name()));
    List<Token> select = new ArrayList<>(Lexer.tokens("SELECT " + alias + "."));
    select.add(new Token(Token.Kind.QUOTED_NAME, ColumnNames.ROW_ID));
    select.addAll(Lexer.tokens(", " + alias + ".*"));
    return select;
  }

  /**
   * Other tables, if they have been announced, and WHERE. No later clause of a query may follow.
   */
  private static List<Token> remainder(Tokens tokens, boolean joined) {
    if (!joined && !tokens.atEnd() && !tokens.atAny("where", "returning")) {
      throw tokens.unexpected();
    }
    List<Token> select = new ArrayList<>();
    while (!tokens.atEnd()) {
      tokens.refuse("returning");
      if (tokens.atAny(
          "group",
          "having",
          "order",
          "limit",
          "offset",
          "fetch",
          "union",
          "intersect",
          "except",
          "window",
          ")")) {
        throw tokens.unexpected();
      }
      select.addAll(tokens.consumedBy(tokens::skip));
    }
    return select;
  }
}
