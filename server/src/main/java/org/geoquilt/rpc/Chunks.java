package org.geoquilt.rpc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.runtime.HeapGuard;

/**
 * Fragmentation and reassembly: a message travels as full chunks and then one that is shorter,
 * perhaps empty. gRPC keeps whatever it is given whole in its buffers, at both ends; this way a
 * message of any size takes no more than a chunk of them, and its receiver can refuse it. An
 * instance puts the messages of one call together again, on one thread.
 */
final class Chunks {
  static final int BYTES = 1 << 20;

  private static final int MAX_MESSAGE_BYTES = Integer.MAX_VALUE - BYTES;

  private final List<byte[]> full = new ArrayList<>();
  private HeapGuard guard;

  static int count(byte[] message) {
    return message.length / BYTES + 1;
  }

  static byte[] get(byte[] message, int chunk) {
    int from = chunk * BYTES;
    return message.length < BYTES
        ? message
        : Arrays.copyOfRange(message, from, from + Math.min(BYTES, message.length - from));
  }

  /** The message that this chunk ends, or null. It fails with 53200 if there is no room. */
  byte[] add(byte[] chunk) {
    if (chunk.length == BYTES) {
      guard = full.isEmpty() ? new HeapGuard() : guard;
      full.add(chunk);
      guard.took(BYTES);
      if ((long) full.size() * BYTES >= MAX_MESSAGE_BYTES) {
        throw NetworkBuffers.full();
      }
      return null;
    } else if (full.isEmpty()) {
      return chunk;
    }
    int length = full.size() * BYTES + chunk.length;
    HeapGuard.require(length);
    byte[] message = new byte[length];
    for (int at = 0; at < full.size(); at++) {
      System.arraycopy(full.get(at), 0, message, at * BYTES, BYTES);
    }
    System.arraycopy(chunk, 0, message, length - chunk.length, chunk.length);
    full.clear();
    return message;
  }

  void clear() {
    full.clear();
  }
}
