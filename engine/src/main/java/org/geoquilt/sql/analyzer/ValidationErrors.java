package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.runtime.CalciteException;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * PostgreSQL's codes and words for Calcite's errors, which can be told apart only by their text.
 */
final class ValidationErrors {
  private record Rule(Pattern pattern, SqlState state, String message) {
    Rule(String pattern, SqlState state, String message) {
      this(Pattern.compile(pattern + ".*", Pattern.DOTALL), state, message);
    }
  }

  static final String UNGROUPED =
      "column \"$1\" must appear in the GROUP BY clause or be used in an aggregate function";

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              "Object '(.*?)' not found",
              SqlState.UNDEFINED_TABLE,
              "relation \"$1\" does not exist"),
          new Rule(
              "Table '(.*?)' not found",
              SqlState.UNDEFINED_TABLE,
              "missing FROM-clause entry for table \"$1\""),
          new Rule(
              "Column '(.*?)' not found in table '(.*?)'",
              SqlState.UNDEFINED_COLUMN,
              "column $2.$1 does not exist"),
          new Rule(
              "(?:Column|Unknown identifier) '(.*?)'(?: not found|$)",
              SqlState.UNDEFINED_COLUMN,
              "column \"$1\" does not exist"),
          new Rule(
              "Column '(.*?)' is ambiguous",
              SqlState.AMBIGUOUS_COLUMN,
              "column reference \"$1\" is ambiguous"),
          new Rule("Expression '(.*?)' is not being grouped", SqlState.GROUPING_ERROR, UNGROUPED),
          new Rule(
              "(?:Windowed a|A)ggregate expression is illegal in (.*?) clause",
              SqlState.GROUPING_ERROR,
              "aggregate functions are not allowed in $1"),
          new Rule(
              "(?:Argument to GROUPING|GROUPING operator may)",
              SqlState.GROUPING_ERROR,
              "arguments to GROUPING must be grouping expressions of the associated query level"),
          new Rule(
              "Aggregate expressions cannot be nested",
              SqlState.GROUPING_ERROR,
              "aggregate function calls cannot be nested"),
          new Rule(
              "Expression '.*' is not in the select clause",
              SqlState.INVALID_COLUMN_REFERENCE,
              "for SELECT DISTINCT, ORDER BY expressions must appear in select list"),
          new Rule(
              "Duplicate relation name '(.*?)'",
              SqlState.DUPLICATE_ALIAS,
              "table name \"$1\" specified more than once"),
          new Rule(
              "Column count mismatch in (\\w+)",
              SqlState.SYNTAX_ERROR,
              "each $1 query must have the same number of columns"));

  private ValidationErrors() {}

  static SqlException translate(CalciteException error) {
    Throwable cause = error.getCause() == null ? error : error.getCause();
    String text = String.valueOf(cause.getMessage()).replace('\0', '.');
    for (Rule rule : RULES) {
      Matcher match = rule.pattern.matcher(text);
      if (match.matches()) {
        return new SqlException(rule.state, match.replaceFirst(rule.message), null, error);
      }
    }
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "this query is not supported: " + text, null, error);
  }
}
