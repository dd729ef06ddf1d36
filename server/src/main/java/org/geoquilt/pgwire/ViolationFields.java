package org.geoquilt.pgwire;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The fields of an ErrorResponse that name what a row has violated. Drivers such as JDBC pass them
 * to mappers. Errors travel between nodes as a state and a message, so the names are read from
 * that.
 */
final class ViolationFields {
  /** Each group has the name of a field: n for the constraint, t the table, and c the column. */
  private static final Map<SqlState, Pattern> MESSAGES =
      Map.of(
          SqlState.UNIQUE_VIOLATION, Pattern.compile("(?s)violates unique constraint \"(?<n>.+)\""),
          SqlState.CHECK_VIOLATION,
              Pattern.compile("(?s)relation \"(?<t>.+)\" violates check constraint \"(?<n>.+)\""),
          SqlState.NOT_NULL_VIOLATION,
              Pattern.compile("(?s)null value in column \"(?<c>.+)\" violates"));

  private ViolationFields() {}

  static Map<Character, String> of(SqlException error) {
    Map<Character, String> fields = new TreeMap<>();
    if (MESSAGES.containsKey(error.state())) {
      Matcher names = MESSAGES.get(error.state()).matcher(error.getMessage());
      if (names.find()) {
        names
            .namedGroups()
            .keySet()
            .forEach(field -> fields.put(field.charAt(0), names.group(field)));
      }
    }
    return fields;
  }
}
