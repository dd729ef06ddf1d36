package org.geoquilt.cluster.write;

/** Ends an attempt to commit that has certainly failed, and whose loads should try again. */
final class PutOffException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PutOffException(String reason) {
    super(reason, null, false, false);
  }
}
