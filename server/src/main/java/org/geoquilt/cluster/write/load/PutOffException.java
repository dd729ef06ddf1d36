package org.geoquilt.cluster.write.load;

/** Ends an attempt to commit that has certainly failed, and whose loads should try again. */
public final class PutOffException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PutOffException(String reason) {
    super(reason, null, false, false);
  }
}
