package org.geoquilt.sql.parser;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;

/** The grammar of ON CONFLICT. Its DO UPDATE is rewritten as {@code UPDATE ... FROM excluded}. */
final class UpsertGrammar {
  private UpsertGrammar() {}

  /** Parses what follows the words ON CONFLICT. */
  static Statement.Upsert onConflict(
      List<Token> with, ChangeTarget target, Statement.Insert insert, Tokens tokens) {
    String constraint = tokens.accept("on", "constraint") ? tokens.name() : null;
    List<String> columns =
        constraint == null && tokens.at("(")
            ? tokens.bracketed(() -> tokens.list(() -> keyColumn(tokens)))
            : List.of();
    if (!columns.isEmpty() && tokens.accept("where")) {
      // The condition only chooses among partial indexes, and no unique index is partial.
      DmlGrammar.expression(tokens);
    }
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new Statement.Upsert(insert, columns, constraint, null, null, insert.query());
    }
    tokens.expect("update");
    Assignments assignments = Assignments.parse(tokens);
    List<Token> condition = tokens.accept("where") ? DmlGrammar.expression(tokens) : List.of();
    if (constraint == null && columns.isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name",
          "For example, ON CONFLICT (column_name).",
          null);
    }
    Function<List<String>, Statement.Update> update =
        key -> assignments.update(with, target, joinWithExcluded(target, key, condition), false);
    return new Statement.Upsert(
        insert,
        columns,
        constraint,
        update,
        key ->
            new Assignments(List.of(), List.of())
                .update(List.of(), target, joinWithExcluded(target, key, List.of()), false),
        Statement.Query.allTokensOf(List.of(insert, update.apply(List.of()))));
  }

  private static String keyColumn(Tokens tokens) {
    if (!tokens.peek(1).is(",") && !tokens.peek(1).is(")")) {
      throw SqlException.unsupported("ON CONFLICT on anything but columns");
    }
    return tokens.name();
  }

  /** The CASE keeps the condition from being evaluated for rows that do not conflict. */
  private static QueryText joinWithExcluded(
      ChangeTarget target, List<String> key, List<Token> condition) {
    String sameKey =
        key.stream()
            .map(Quoting::name)
            .map(column -> " AND " + target.label() + "." + column + " = excluded." + column)
            .collect(Collectors.joining("", "true", ""));
    QueryText join =
        new QueryText().sql(",").name(Statement.OverRows.NAME).sql("excluded WHERE " + sameKey);
    return condition.isEmpty()
        ? join
        : join.sql("AND CASE WHEN " + sameKey + " THEN (").tokens(condition).sql(") IS TRUE END");
  }
}
