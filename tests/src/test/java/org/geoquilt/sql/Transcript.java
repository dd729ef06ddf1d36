package org.geoquilt.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Tokens;

/**
 * A file of statements, one to a line. Under each is a comment with what PostGIS answered: the
 * names and types of the columns and then the rows, or how many rows it changed, or the SQLSTATE.
 */
record Transcript(List<Exchange> exchanges) {
  static final List<String> NAMES =
      List.of(
          "expressions",
          "joins",
          "grouping",
          "spellings",
          "scopes",
          "rows",
          "draws",
          "clocks",
          "subqueries",
          "predicates",
          "order",
          "guards",
          "scalars",
          "letters",
          "changes",
          "upserts",
          "namespace",
          "sequences",
          "connectors",
          "privileges",
          "policies");

  private static final String ANSWER = "  -- ";

  /** The driver makes these names up if it is told which table a column is from. */
  private static final Map<String, String> SERIALS =
      Map.of("smallserial", "int2", "serial", "int4", "bigserial", "int8");

  /** The answer is null if none has been recorded yet. */
  record Exchange(String statement, String answer) {}

  static Transcript read(String name) {
    List<Exchange> exchanges = new ArrayList<>();
    for (String line : lines(name)) {
      exchanges.add(
          line.startsWith(ANSWER)
              ? new Exchange(exchanges.removeLast().statement, line.substring(ANSWER.length()))
              : new Exchange(line, null));
    }
    return new Transcript(exchanges);
  }

  static void createTables(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(tables());
    }
  }

  static String tables() {
    return String.join("\n", lines("tables"));
  }

  private static List<String> lines(String name) {
    try {
      return Resources.readLines(Resources.getResource(Transcript.class, name + ".sql"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Transcript replay(Connection connection) {
    return new Transcript(
        exchanges.stream()
            .map(each -> new Exchange(each.statement, answer(connection, each.statement)))
            .toList());
  }

  String text() {
    StringBuilder text = new StringBuilder();
    exchanges.forEach(each -> text.append(each.statement + "\n" + ANSWER + each.answer + "\n"));
    return text.toString();
  }

  static String answer(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(sql)) {
        return "changed " + statement.getUpdateCount();
      }
      ResultSet result = statement.getResultSet();
      List<String> rows = rows(result);
      if (!isOrdered(sql)) {
        Collections.sort(rows);
      }
      return heading(result.getMetaData()) + " " + rows;
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  private static String heading(ResultSetMetaData columns) throws SQLException {
    StringJoiner heading = new StringJoiner(", ", "(", ")");
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      String type = columns.getColumnTypeName(column);
      heading.add(columns.getColumnLabel(column) + " " + SERIALS.getOrDefault(type, type));
    }
    return heading.toString();
  }

  private static List<String> rows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  private static boolean isOrdered(String sql) {
    Tokens tokens = new Tokens(Lexer.tokens(sql));
    while (!tokens.atEnd() && !tokens.at("order", "by")) {
      tokens.skip();
    }
    return !tokens.atEnd();
  }
}
