package org.geoquilt.data.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** PostgreSQL's errors for text that is no value of its type. */
final class InputErrors {
  private static final int QUOTED_BYTES = 100;

  private InputErrors() {}

  static SqlException invalid(Type type, byte[] text, int from, int to) {
    SqlState state =
        switch (type) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
          default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
    String name = type == Type.TIMESTAMP ? "timestamp" : type.sqlName();
    return new SqlException(
        state, "invalid input syntax for type " + name + ": " + quoted(text, from, to));
  }

  /** The start of some input, for an error message. */
  static String quoted(byte[] text, int from, int to) {
    String start = new String(text, from, Math.min(to - from, QUOTED_BYTES), UTF_8);
    return '"' + start.replace('\0', ' ') + (to - from > QUOTED_BYTES ? "...\"" : "\"");
  }
}
