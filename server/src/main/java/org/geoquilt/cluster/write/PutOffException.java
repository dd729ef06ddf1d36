package org.geoquilt.cluster.write;

/** Ends an epoch that has certainly not committed, and whose loads should try again in another. */
final class PutOffException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PutOffException(String reason) {
    super(reason, null, false, false);
  }
}
