package org.geoquilt.storage.disk;

import java.util.Optional;

/**
 * What a {@link DiskChecker} finds.
 *
 * @param stalled whether an operation is late, or all are slow; that comes and goes on a busy disk
 * @param sickness why the disk is unfit for service, if it is
 */
public record DiskHealth(boolean stalled, Optional<String> sickness) {
  public static final DiskHealth SOUND = new DiskHealth(false, Optional.empty());

  static final String HUNG = "its disk does not answer";

  /** Whether work had better go elsewhere. */
  public boolean isDegraded() {
    return !equals(SOUND);
  }
}
