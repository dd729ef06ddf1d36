package org.geoquilt.client;

import java.io.IOException;

/**
 * A write of files that may have taken effect, wholly or in part. Any other exception of such a
 * write means that nothing has changed.
 */
public final class UnknownOutcomeException extends IOException {
  private static final long serialVersionUID = 1;

  public UnknownOutcomeException(String message) {
    super(message);
  }
}
