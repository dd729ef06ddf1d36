package org.geoquilt.cluster.write.quorum;

import org.geoquilt.storage.write.Spool;

/** A part cannot be saved, because the workers that made its rows no longer have them all. */
public final class SpoolLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final String worker;

  SpoolLostException(Spool.Loss loss) {
    super(loss.reason(), null, false, false);
    worker = loss.worker();
  }
}
