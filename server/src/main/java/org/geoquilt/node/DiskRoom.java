package org.geoquilt.node;

import com.google.common.base.Throwables;
import java.io.IOException;
import org.geoquilt.storage.disk.DiskErrors;

/**
 * Tells a full disk from other failures. Its room mostly returns when a query or a load has failed.
 */
final class DiskRoom {
  private static final String PROBE = "room";
  private static final int PROBE_BYTES = 1 << 20;

  private DiskRoom() {}

  static boolean isLacking(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof IOException io && DiskErrors.meansFull(io));
  }

  /** Whether a file can be written and synced. */
  static boolean exists(Node node) {
    try {
      node.volume().replaceFile(PROBE, new byte[PROBE_BYTES]);
      node.volume().disk().delete(node.path(PROBE));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
