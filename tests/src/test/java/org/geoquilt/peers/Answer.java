package org.geoquilt.peers;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.jdbc.PgResultSet;

/**
 * What a server says to a query, as a client sees it in text.
 *
 * @param state the SQLSTATE of an error, whose message is then the text; otherwise null
 */
record Answer(String state, String types, String text) {
  /** PostGIS reports most bad input as an internal error. */
  private static final String UNSPECIFIC = "XX000";

  private static final int FIRST_EXTENSION_OID = 16_384;
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(?:\\.\\d+)?(?:e[+-]?\\d+)?");
  private static final double RELATIVE_TOLERANCE = 1e-9;

  static Answer of(Connection connection, String query) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(query)) {
        return read(rows);
      }
    } catch (SQLException e) {
      return new Answer(e.getSQLState(), "", e.getMessage());
    }
  }

  private static Answer read(ResultSet rows) throws SQLException {
    int columns = rows.getMetaData().getColumnCount();
    StringJoiner types = new StringJoiner(",");
    for (int column = 1; column <= columns; column++) {
      int oid = rows.unwrap(PgResultSet.class).getColumnOID(column);
      types.add(oid < FIRST_EXTENSION_OID ? String.valueOf(oid) : "extension");
    }
    StringBuilder text = new StringBuilder();
    while (rows.next()) {
      for (int column = 1; column <= columns; column++) {
        text.append(Objects.requireNonNullElse(rows.getString(column), "\\N"));
        text.append(column < columns ? '|' : '\n');
      }
    }
    return new Answer(null, types.toString(), text.toString());
  }

  /**
   * Whether this is PostGIS's answer.
   *
   * @param tolerance null for byte for byte; otherwise numbers may differ by this much, or by one
   *     part in a billion
   */
  boolean agreesWith(Answer postgis, Double tolerance) {
    if (state != null || postgis.state != null) {
      return state != null
          && !state.equals(UNSPECIFIC)
          && (state.equals(postgis.state) || UNSPECIFIC.equals(postgis.state));
    }
    return types.equals(postgis.types)
        && (text.equals(postgis.text)
            || (tolerance != null && isClose(text, postgis.text, tolerance)));
  }

  static boolean isClose(String one, String other, double tolerance) {
    if (!NUMBER.matcher(one).replaceAll("#").equals(NUMBER.matcher(other).replaceAll("#"))) {
      return false;
    }
    Matcher ours = NUMBER.matcher(one);
    Matcher theirs = NUMBER.matcher(other);
    while (ours.find() && theirs.find()) {
      double expected = Double.parseDouble(theirs.group());
      if (Math.abs(Double.parseDouble(ours.group()) - expected)
          > Math.max(tolerance, Math.abs(expected) * RELATIVE_TOLERANCE)) {
        return false;
      }
    }
    return true;
  }

  /** The first line that differs, from both. */
  String contrast(Answer postgis, Double tolerance) {
    List<String> ours = text.lines().toList();
    List<String> theirs = postgis.text.lines().toList();
    int line = 0;
    while (line < Math.min(ours.size(), theirs.size()) - 1
        && (ours.get(line).equals(theirs.get(line))
            || (tolerance != null && isClose(ours.get(line), theirs.get(line), tolerance)))) {
      line++;
    }
    return "  ours:    " + describe(ours, line) + "\n  PostGIS: " + postgis.describe(theirs, line);
  }

  private String describe(List<String> lines, int line) {
    String shown = lines.isEmpty() ? "" : lines.get(line);
    return "[%s] %s%s"
        .formatted(
            state == null ? types : state,
            shown.substring(0, Math.min(shown.length(), 300)),
            lines.size() > 1 ? " (line " + (line + 1) + " of " + lines.size() + ")" : "");
  }
}
