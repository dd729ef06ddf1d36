package org.geoquilt.cluster.lock;

/** The answer to a {@link LockRequest}. */
public enum LockOutcome {
  GRANTED,

  /** The locks are granted, but another transaction has changed an item since the snapshot. */
  GRANTED_AFTER_CHANGE,

  /** The request is queued, and must be repeated. */
  WAITING,

  /** The server could not be reached, and the next request will go to another. */
  UNANSWERED
}
