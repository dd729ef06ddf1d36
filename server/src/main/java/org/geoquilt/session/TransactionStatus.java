package org.geoquilt.session;

/** Where a session stands between BEGIN and COMMIT. */
public enum TransactionStatus {
  /** Outside a block. Statements that arrive together still form one transaction. */
  IDLE,
  IN_BLOCK,
  /** In a block that an error has aborted, which accepts nothing but its end. */
  FAILED
}
