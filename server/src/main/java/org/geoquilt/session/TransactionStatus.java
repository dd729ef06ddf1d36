package org.geoquilt.session;

/** Where a session stands between BEGIN and COMMIT. */
public enum TransactionStatus {
  /** Outside a block. Statements that arrive together still form one transaction. */
  IDLE,
  IN_BLOCK,
  /** In a block that an error has aborted, which accepts only its end, or ROLLBACK TO. */
  FAILED;

  /** As {@code pg_stat_activity} shows a session that waits for its client. */
  String activity() {
    return switch (this) {
      case IDLE -> "idle";
      case IN_BLOCK -> "idle in transaction";
      case FAILED -> "idle in transaction (aborted)";
    };
  }
}
