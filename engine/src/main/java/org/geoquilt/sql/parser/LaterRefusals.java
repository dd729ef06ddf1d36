package org.geoquilt.sql.parser;

import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Grandfathering: errors of syntax that an earlier release let pass. A client's own statement is
 * refused for them. Stored and restored SQL is not, since every backup parses it again.
 */
public final class LaterRefusals {

  private static final ScopedValue<Boolean> APPLY = ScopedValue.newInstance();

  private LaterRefusals() {}

  /** Parses what a client has just written. */
  public static <T> T applying(Supplier<T> parsing) {
    return ScopedValue.where(APPLY, true).call(parsing::get);
  }

  /** Parses a definition from a backup, within such a statement. */
  static <T> T waiving(Supplier<T> parsing) {
    return ScopedValue.where(APPLY, false).call(parsing::get);
  }

  static void refuseIf(boolean isWrong, SqlState state, String message) {
    if (isWrong && APPLY.orElse(false)) {
      throw new SqlException(state, message);
    }
  }
}
