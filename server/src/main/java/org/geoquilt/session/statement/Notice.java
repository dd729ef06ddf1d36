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
}
