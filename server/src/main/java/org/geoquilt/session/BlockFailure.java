package org.geoquilt.session;

import com.google.common.base.Ascii;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Role;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Decides how the COMMIT of a failed transaction block is answered. PostgreSQL answers with the tag
 * ROLLBACK, which drivers take for success. That is kept where PostgreSQL would have stored nothing
 * either. But a client may have gone on after an error that PostgreSQL would not have made, and
 * then its COMMIT must fail.
 */
final class BlockFailure {
  /** Errors that never stand for something that only Geoquilt lacks or refuses. */
  private static final Set<SqlState> AS_IN_POSTGRES =
      EnumSet.of(
          SqlState.CARDINALITY_VIOLATION,
          SqlState.STRING_TOO_LONG,
          SqlState.NUMERIC_OUT_OF_RANGE,
          SqlState.DIVISION_BY_ZERO,
          SqlState.INVALID_TEXT_REPRESENTATION,
          SqlState.NOT_NULL_VIOLATION,
          SqlState.UNIQUE_VIOLATION,
          SqlState.CHECK_VIOLATION,
          SqlState.ACTIVE_TRANSACTION,
          SqlState.READ_ONLY_TRANSACTION,
          SqlState.IN_FAILED_TRANSACTION,
          SqlState.INVALID_STATEMENT_NAME,
          SqlState.DEPENDENT_OBJECTS,
          SqlState.INVALID_CURSOR_NAME,
          SqlState.DUPLICATE_COLUMN,
          SqlState.AMBIGUOUS_COLUMN,
          SqlState.UNDEFINED_COLUMN,
          SqlState.GROUPING_ERROR,
          SqlState.UNDEFINED_TABLE,
          SqlState.DUPLICATE_CURSOR,
          SqlState.DUPLICATE_TABLE,
          SqlState.QUERY_CANCELED);

  /** Unless it is a catalog that is missing or cannot be written. */
  private static final Pattern CATALOG =
      Pattern.compile("(?<!\\w)pg_|information_schema|spatial_ref_sys|geo(metry|graphy)_columns");

  private static final Pattern SYSTEM_COLUMN =
      Pattern.compile("(?<!\\w)([cx]m(in|ax)|ctid|tableoid)(?!\\w)");

  /** Nothing can stop the search, and {@code \b} is quadratic among combining marks. */
  private static final Pattern WORD_OF_A_WRITE =
      Pattern.compile(
          "(?i)(?<!\\w)(into|(?<!for )update|delete|copy|truncate|create|alter|drop|refresh|comment"
              + "|grant|revoke|call|do|execute|setval)(?!\\w)");

  private boolean writes;
  private boolean holdsCursors;
  private String text = "";

  /** Only its message, since its cause may quote any amount. */
  private String unlikePostgres;

  /** The client has sent a statement that needs this role, whatever then comes of it. */
  void noteStatement(String sql, Optional<Role> needed) {
    text = sql;
    writes |= needed.filter(role -> role != Role.READER).isPresent();
  }

  /** It has sent a DECLARE WITH HOLD. */
  void noteHeldCursor() {
    holdsCursors = true;
  }

  /** Of text that could not be parsed, only the words tell. */
  void noteUnparsed(String sql) {
    writes |= WORD_OF_A_WRITE.matcher(sql).find();
  }

  void noteError(SqlException error) {
    if (unlikePostgres == null
        && (!AS_IN_POSTGRES.contains(error.state())
            || CATALOG.matcher(error.getMessage()).find()
            || lacksColumnOfPostgres(error))) {
      unlikePostgres = error.getMessage();
    }
  }

  /** The message does not say whose column it is, so the statement's words must. */
  private boolean lacksColumnOfPostgres(SqlException error) {
    return error.state() == SqlState.UNDEFINED_COLUMN
        && (SYSTEM_COLUMN.matcher(error.getMessage()).find()
            || CATALOG.matcher(Ascii.toLowerCase(text)).find());
  }

  /** The block has gone back to before them. */
  void forgetErrors() {
    unlikePostgres = null;
  }

  /** Nothing if the tag ROLLBACK says enough. */
  Optional<SqlException> ofCommit() {
    return Optional.ofNullable(unlikePostgres)
        .filter(_ -> writes)
        .map(
            error ->
                new SqlException(
                    SqlState.TRANSACTION_ROLLBACK,
                    "the transaction was rolled back, because of an earlier error: " + error,
                    "Nothing was changed.",
                    null));
  }

  /**
   * For a COMMIT that follows this block's ROLLBACK, with no BEGIN between. QGIS, whose blocks read
   * by held cursors, rolls back when a read fails, tells its user nothing, goes on to write, and
   * commits.
   */
  Optional<SqlException> ofCommitAfterRollback() {
    return ofCommit()
        .filter(_ -> holdsCursors)
        .map(
            error ->
                new SqlException(
                    error.state(),
                    error.getMessage(),
                    "Its changes are lost. Begin another.",
                    null));
  }
}
