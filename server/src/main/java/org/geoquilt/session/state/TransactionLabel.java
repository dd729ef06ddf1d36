package org.geoquilt.session.state;

import java.util.Optional;
import java.util.regex.Pattern;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadSignature;

/**
 * A transaction's one label, and whether the transaction can still be more than a retry: once a
 * statement's failure has been excused, it can store nothing.
 */
final class TransactionLabel {
  /** Failures of the connection, the session, its rights or the cluster. No table causes those. */
  private static final Pattern NEVER_EXCUSED = Pattern.compile("(08|25|28|57|58|XX)...|42501");

  /** Bad values, which the first attempt will have met too, and gone back from if it could. */
  private static final Pattern OF_VALUES = Pattern.compile("(22|23)...");

  private final GatewayServices services;
  private final Settings settings;
  private String name;
  private SqlException excused;
  private LoadRecord earlier;
  private boolean recoverable;

  TransactionLabel(GatewayServices services, Settings settings) {
    this.services = services;
    this.settings = settings;
  }

  /** The label, or null. From now on it stays, whatever becomes of the setting. */
  String bind() {
    return bind(settings.loadLabel());
  }

  /** The same, and the setting is used up. */
  String take() {
    return bind(settings.takeLoadLabel());
  }

  private String bind(String set) {
    if (name != null && set != null && !name.equals(set)) {
      throw new SqlException(
          SqlState.ACTIVE_TRANSACTION,
          "a transaction is one load, and this one already has the label \"" + name + "\"",
          "Nothing was changed. Commit each load before the next one's label is set.",
          null);
    }
    name = name == null ? set : name;
    return name;
  }

  void setRecoverable(boolean hasSavepoint) {
    recoverable = hasSavepoint;
  }

  /** Returns what lets go of a label that is bound later, unless a failure was excused by it. */
  Runnable savepoint() {
    String bound = name;
    return () -> name = hasExcused() ? name : bound;
  }

  /** The load that has committed the label, if its effects could have caused this failure. */
  Optional<LoadRecord> possibleCause(SqlException failure) {
    // A conflict passes, and only a script can be compared without running the statements.
    boolean conflict = failure.state() == SqlState.SERIALIZATION_FAILURE;
    String code = failure.state().code();
    return NEVER_EXCUSED.matcher(code).matches()
            || (recoverable && OF_VALUES.matcher(code).matches())
        ? Optional.empty()
        : services
            .catalog()
            .load(name == null ? settings.loadLabel() : name)
            .filter(found -> !conflict || found.isTraced());
  }

  /** Throws the failure, unless the commit can tell whether this is a retry. */
  void excuse(SqlException failure) {
    LoadRecord found = possibleCause(failure).orElseThrow(() -> failure);
    bind();
    if (excused == null) {
      earlier = found;
      excused = failure;
    }
  }

  boolean hasExcused() {
    return excused != null;
  }

  /** Whether statements that failed, and those beside them, are the very ones of the label. */
  boolean isRepeatedBy(LoadSignature signature) {
    return hasExcused() && earlier.signature().filter(signature::hasScriptOf).isPresent();
  }

  /** Ends a transaction that {@link #hasExcused}: as a retry, or with an error. */
  Load.Outcome repeat(LoadSignature signature, boolean isLoad) {
    if (!isLoad) {
      throw excused;
    } else if (earlier.signature().isEmpty()) {
      throw explain(excused, earlier);
    }
    services.loader().requireRetry(earlier, signature);
    return new Load.Outcome(earlier.version(), earlier.rows(), true);
  }

  static SqlException explain(SqlException failure, LoadRecord earlier) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "load \"%s\" is already committed, and its statements cannot be run again: %s"
            .formatted(earlier.label(), failure.getMessage()),
        "Nothing was changed. If this is a retry, its first attempt is stored.",
        failure);
  }
}
