package org.geoquilt.client.export;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/**
 * Makes sure that a text is one query. The driver would send several statements one by one, of
 * which the first could end the read-only transaction. So its own splitting is what counts.
 */
final class SingleQuery {
  private static final Pattern START =
      Pattern.compile("(?i)\\(|(select|with|values|table|explain|show)\\b");

  private static final Pattern NOT_COPIED = Pattern.compile("(?i)(explain|show)\\b");

  private SingleQuery() {}

  /** The query, without a semicolon and the comments after that. */
  static String of(String text) {
    List<String> statements = new ArrayList<>();
    try {
      for (NativeQuery each : Parser.parseJdbcSql(text, true, false, true, false, false)) {
        if (!withoutLeadingComments(each.nativeSql).isEmpty()) {
          statements.add(each.nativeSql);
        }
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    if (statements.size() != 1) {
      throw new IllegalArgumentException(
          "give one query, and not " + statements.size() + " statements");
    }
    if (!START.matcher(withoutLeadingComments(statements.getFirst())).lookingAt()) {
      throw noQuery();
    }
    return statements.getFirst();
  }

  static IllegalArgumentException noQuery() {
    return new IllegalArgumentException("the command is read-only, and this is no query");
  }

  /** Whether COPY takes the query, which {@link #of} has returned. */
  static boolean canBeCopied(String query) {
    return !NOT_COPIED.matcher(withoutLeadingComments(query)).lookingAt();
  }

  private static String withoutLeadingComments(String statement) {
    char[] text = statement.toCharArray();
    int at = 0;
    for (; at < text.length; at++) {
      if (statement.startsWith("--", at)) {
        at = Parser.parseLineComment(text, at);
      } else if (statement.startsWith("/*", at)) {
        at = Parser.parseBlockComment(text, at);
      } else if (!Character.isWhitespace(text[at])) {
        return statement.substring(at);
      }
    }
    return "";
  }
}
