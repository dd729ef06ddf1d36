package org.geoquilt.session.statement;

import org.geoquilt.error.SqlState;

/** A remark to the client about a statement that goes on. */
public record Notice(Severity severity, SqlState state, String message) {
  /** PostgreSQL's two levels that clients show by default. */
  public enum Severity {
    NOTICE,
    WARNING
  }

  public static Notice of(String message) {
    return new Notice(Severity.NOTICE, SqlState.SUCCESS, message);
  }

  /** For a label that is already committed. Only a signed load is known to have been the same. */
  public static Notice ofRepeatedLoad(String label, boolean signed) {
    String repeat = "load \"" + label + "\" is already committed, and was not repeated";
    return signed
        ? of(repeat)
        : new Notice(
            Severity.WARNING,
            SqlState.SUCCESS,
            repeat + ". Release 0.1 recorded only that it had as many rows as this one");
  }
}
