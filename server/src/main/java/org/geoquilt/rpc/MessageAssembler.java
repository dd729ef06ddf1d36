package org.geoquilt.rpc;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;

/**
 * Reassembly: puts the messages of one call together from their frames. A message of any size thus
 * takes no more than a frame of the network buffers, and its receiver can refuse it half way. It
 * belongs to the event loop.
 */
final class MessageAssembler {
  private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE - (1 << 20);

  /** A smaller message is accepted without a look at the heap. */
  private static final int GUARDED_BYTES = 1 << 20;

  private final List<byte[]> parts = new ArrayList<>();
  private int length;
  private HeapGuard guard;

  /** Adds a part that is not the last. It fails with 53200 if there is no room. */
  void add(byte[] part) {
    parts.add(part);
    length += part.length;
    if (length >= MAX_MESSAGE_BYTES) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "a message between nodes exceeds 2 GiB");
    }
    if (length >= GUARDED_BYTES) {
      guard = guard == null ? new HeapGuard() : guard;
      guard.took(part.length);
    }
  }

  /** Returns the message that this part ends. It fails with 53200 if there is no room. */
  byte[] finish(byte[] last) {
    if (parts.isEmpty()) {
      return last;
    }
    add(last);
    if (length >= GUARDED_BYTES) {
      HeapGuard.require(length);
    }
    byte[] message = Bytes.concat(parts.toArray(byte[][]::new));
    clear();
    return message;
  }

  void clear() {
    parts.clear();
    length = 0;
    guard = null;
  }
}
