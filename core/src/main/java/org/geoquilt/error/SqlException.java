package org.geoquilt.error;

import java.util.Set;

/** An error to show to the client. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote a value of any size, and is kept in places that no budget counts. */
  private static final int MAX_CHARACTERS = 16_384;

  private final SqlState state;
  private final String hint;
  private String context;

  public SqlException(SqlState state, String message) {
    this(state, message, null, null);
  }

  public SqlException(SqlState state, String message, String hint, Throwable cause) {
    super(shortened(message), cause);
    this.state = state;
    this.hint = hint;
  }

  private static String shortened(String message) {
    if (message == null || message.length() <= MAX_CHARACTERS) {
      return message;
    }
    int end = MAX_CHARACTERS - "...".length();
    return message.substring(0, Character.isLowSurrogate(message.charAt(end)) ? end - 1 : end)
        + "...";
  }

  public static SqlException unsupported(String what) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, what + " is not supported");
  }

  /** The hint says what to do instead. */
  public static SqlException unsupported(String what, String hint) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, what + " is not supported", hint, null);
  }

  public static SqlException noSuchTable(String name) {
    return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  /** Whether it blames the statement, and not the moment, so that another try would fail too. */
  public boolean blamesStatement() {
    return blamesStatement(state().code());
  }

  /** Returns the same for an error with this SQLSTATE. */
  public static boolean blamesStatement(String code) {
    return Set.of("0A", "21", "22", "3F", "42", "54", "55").contains(code.substring(0, 2));
  }

  /**
   * Throws it again unless it blames the statement. A checkpoint may stop any loop, so a handler
   * that would draw a conclusion from an error, or report another in its place, calls this first.
   */
  public void rethrowIfOfTheMoment() {
    if (!blamesStatement()) {
      throw this;
    }
  }

  public SqlState state() {
    return state;
  }

  /** What the user can do about it, or null. */
  public String hint() {
    return hint;
  }

  /** Where it happened, such as the line and column of a COPY, or null. */
  public String context() {
    return context;
  }

  /** The same error, with a note of where it happened. */
  public SqlException within(String where) {
    SqlException located = new SqlException(state, getMessage(), hint, this);
    located.context = where;
    return located;
  }
}
