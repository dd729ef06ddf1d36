package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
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
    List<Token> rest = tokens.rest();
    if (LiteralRows.of(rest).isPresent()) {
      rest.forEach(_ -> tokens.next());
      return new Statement.Query(rest);
    }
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

  /** Consumes a WITH clause if INSERT, UPDATE, DELETE or MERGE follows it. */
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
    ChangeTarget target =
        new ChangeTarget(TableName.parse(tokens), tokens.accept("as") ? tokens.name() : null);
    List<String> columns =
        QueryGrammar.atBracketedQuery(tokens) ? List.of() : tokens.optionalNames();
    boolean overriding = tokens.accept("overriding", "system", "value");
    Statement.Query rows =
        !overriding && tokens.accept("default", "values")
            ? new Statement.Query(Lexer.tokens("VALUES (DEFAULT)"))
            : query(tokens);
    Statement.Insert insert =
        new Statement.Insert(
            target.table(),
            columns,
            overriding,
            with.isEmpty() ? rows : wholeQuery(PlanBuilder.concat(with, rows.tokens())));
    List<Token> visible = withIfSubqueryFollows(with, tokens);
    Statement.Change change =
        tokens.accept("on", "conflict")
            ? UpsertGrammar.onConflict(visible, target, insert, tokens)
            : insert;
    return returning(with, target, change, false, tokens);
  }

  /** Only a subquery can read the queries of WITH, which are costly to plan again. */
  private static List<Token> withIfSubqueryFollows(List<Token> with, Tokens tokens) {
    return tokens.rest().stream().anyMatch(token -> token.is("select") || token.is("table"))
        ? with
        : List.of();
  }

  /** Parses the RETURNING clause of a change, if it has one. */
  private static Statement.Change returning(
      List<Token> with,
      ChangeTarget target,
      Statement.Change change,
      boolean joined,
      Tokens tokens) {
    if (!tokens.accept("returning")) {
      return change;
    }
    QueryText select = new QueryText().tokens(withIfSubqueryFollows(with, tokens)).sql("SELECT");
    select.tokens(tokens.consumedBy(() -> tokens.list(() -> output(tokens, joined))));
    Statement.ReturningList outputs =
        new Statement.ReturningList(
            new QueryText().append(select).sql(target.from()).parse(),
            select.sql("FROM").name(Statement.OverRows.NAME).sql(target.label()).parse(),
            joined);
    return new Statement.Returning(
        change, outputs, Statement.Query.allTokensOf(List.of(change, outputs)));
  }

  /** Consumes one item of RETURNING, which is parsed later as an item of a select list. */
  private static List<Token> output(Tokens tokens, boolean joined) {
    if (joined && tokens.at("*")) {
      throw Statement.ReturningList.otherTablesUnsupported();
    } else if (tokens.atEnd() || tokens.atAny("distinct", "all")) {
      throw tokens.unexpected();
    }
    int names = 0;
    while (tokens.peek(2 * names + 1).is(".")) {
      names++;
    }
    if (tokens.peek(2 * names).is("*")) {
      return Stream.generate(tokens::next).limit(2L * names + 1).toList();
    }
    List<Token> value = expression(tokens);
    if (tokens.accept("as") || (!tokens.atEnd() && !tokens.at(","))) {
      tokens.label();
    }
    return value;
  }

  /** USING becomes EXISTS, in which a name that both sides have would not be ambiguous. */
  static Statement delete(List<Token> with, Tokens tokens) {
    tokens.expect("delete", "from");
    ChangeTarget target = ChangeTarget.parse(tokens, "using");
    boolean using = tokens.accept("using");
    List<Token> rest = remainder(tokens, using);
    BiFunction<String, String, Statement.Query> around =
        (before, after) ->
            target.selectRows(with).sql(target.from()).sql(before).tokens(rest).sql(after).parse();
    Statement.Delete delete =
        new Statement.Delete(
            target.table(),
            using ? around.apply("WHERE EXISTS (SELECT FROM", ")") : around.apply("", ""),
            using ? around.apply(",", "") : null,
            tokens.at("returning"));
    return returning(with, target, delete, using, tokens);
  }

  static Statement update(List<Token> with, Tokens tokens) {
    tokens.expect("update");
    ChangeTarget target = ChangeTarget.parse(tokens, "set");
    Assignments assignments = Assignments.parse(tokens);
    boolean joined = tokens.accept("from");
    QueryText rest = new QueryText().sql(joined ? "," : "").tokens(remainder(tokens, joined));
    return returning(with, target, assignments.update(with, target, rest, joined), joined, tokens);
  }

  /**
   * Other tables, if they have been announced, and WHERE. No later clause of a query may follow.
   */
  private static List<Token> remainder(Tokens tokens, boolean joined) {
    if (!joined && !tokens.atEnd() && !tokens.atAny("where", "returning")) {
      throw tokens.unexpected();
    }
    List<Token> select = new ArrayList<>();
    while (!tokens.atEnd() && !tokens.at("returning")) {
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
