package org.geoquilt.session.state;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * Remembers that a session had an error or a rollback while it had a load label. Its writes are
 * then refused until it sets or resets the label. Otherwise a script that goes on after errors
 * would commit the label with the wrong rows, or, if the SET was rolled back too, load without a
 * label.
 *
 * <p>The empty string stands for no label, as in the setting.
 */
final class LabelFailure {
  /** It stands for the label of a SET that has failed. */
  private static final String NOT_SET = "(one that could not be set)";

  private String failed = "";

  /** The last label that the open transaction has set or reset. */
  private String changed = "";

  /** Whether the client has sent a SET of the label that has not been carried out. */
  private boolean awaitsSet;

  /** Whether the open transaction has gone back to a savepoint since the label was last set. */
  private boolean wentBack;

  /** Returns the label under which the session has failed, if it has. */
  Optional<String> label() {
    return Optional.of(failed).filter(label -> !label.isEmpty());
  }

  /** A SET that fails must refuse the writes after it too, or they would have no label. */
  void noteSetIsSent() {
    awaitsSet = true;
  }

  void noteSet(String before, String after) {
    awaitsSet = false;
    changed = firstOf(after, before, failed, changed);
    failed = "";
    wentBack = false;
  }

  /** Returns what to call after going back to this savepoint. */
  Runnable savepoint() {
    String failedThen = failed;
    String changedThen = changed;
    return () -> {
      noteSetHasFailed();
      wentBack = true;
      failed = changed.equals(changedThen) ? firstOf(failed, failedThen) : changed;
    };
  }

  /** A transaction that went back to a savepoint and then left the label has undone its load. */
  void endTransaction(boolean committed, String label) {
    if (!committed) {
      noteSetHasFailed();
      failed = firstOf(changed, failed, label);
    } else if (wentBack) {
      failed = firstOf(failed, label);
    }
    changed = "";
    awaitsSet = false;
    wentBack = false;
  }

  private void noteSetHasFailed() {
    if (awaitsSet) {
      changed = NOT_SET;
      awaitsSet = false;
    }
  }

  /** The session's own load has committed the label. */
  void clear() {
    failed = "";
    changed = "";
  }

  private static String firstOf(String... labels) {
    return Stream.of(labels).filter(label -> !label.isEmpty()).findFirst().orElse("");
  }
}
