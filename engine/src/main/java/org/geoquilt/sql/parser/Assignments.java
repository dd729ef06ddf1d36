package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;

/** The SET clause of UPDATE, MERGE or ON CONFLICT: some columns, and an expression for each. */
record Assignments(List<String> columns, List<List<Token>> values) {
  static Assignments parse(Tokens tokens) {
    tokens.expect("set");
    List<String> columns = new ArrayList<>();
    List<List<Token>> values = new ArrayList<>();
    do {
      boolean several = tokens.at("(");
      columns.addAll(several ? tokens.optionalNames() : List.of(tokens.name()));
      tokens.expect("=");
      if (several && QueryGrammar.atBracketedQuery(tokens)) {
        throw SqlException.unsupported("setting several columns from one subquery");
      }
      values.addAll(
          several
              ? tokens.bracketed(() -> tokens.list(() -> newValue(tokens)))
              : List.of(newValue(tokens)));
      if (values.size() != columns.size()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
      }
    } while (tokens.accept(","));
    return new Assignments(columns, values);
  }

  private static List<Token> newValue(Tokens tokens) {
    tokens.refuse("default");
    return DmlGrammar.expression(tokens);
  }

  /**
   * Returns the UPDATE that makes these assignments.
   *
   * @param rest what follows the target in the query's FROM: other tables, and WHERE
   * @param mayRepeatRows whether the query may select a row more than once
   */
  Statement.Update update(
      List<Token> with, ChangeTarget target, QueryText rest, boolean mayRepeatRows) {
    QueryText select = target.selectRows(with);
    values.forEach(value -> select.sql(",").tokens(value));
    return new Statement.Update(
        target.table(), columns, select.sql(target.from()).append(rest).parse(), mayRepeatRows);
  }
}
