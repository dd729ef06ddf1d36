package org.geoquilt.rpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A bounded queue: where the event loop meets the thread at one end of a call. The peer gets no new
 * credit while half a window of messages lies untaken. So a mailbox holds about one window, or one
 * message if that is larger. Thread-safe.
 */
final class Mailbox {
  private static final int HALF_WINDOW = WireFormat.WINDOW_BYTES / 2;

  private final Queue<byte[]> messages = new ArrayDeque<>(2);
  private final MessageAssembler assembler = new MessageAssembler();
  private final String peer;
  private long heldBytes;
  private int unfinishedBytes;
  private int uncreditedBytes;
  private long unsentBytes;
  private long bytesSent;
  private long bytesReceived;
  private boolean inputEnded;
  private boolean outputIsMoot;
  private volatile RuntimeException failure;

  Mailbox(String peer) {
    this.peer = peer;
  }

  /**
   * Takes a piece of a message on the event loop. It returns false if the call has failed, as it
   * does when a message does not fit.
   */
  boolean deliver(byte[] piece, boolean last) {
    try {
      if (failure == null && last) {
        received(piece.length, assembler.finish(piece));
      } else if (failure == null) {
        assembler.add(piece);
        received(piece.length, null);
      }
    } catch (SqlException noRoom) {
      assembler.clear();
      fail(noRoom);
    } catch (OutOfMemoryError _) {
      assembler.clear();
      fail(new SqlException(SqlState.OUT_OF_MEMORY, "out of memory for a message from " + peer));
    }
    return failure == null;
  }

  /** No message may follow one that was dropped. */
  private synchronized void received(int bytes, byte[] message) {
    bytesReceived += bytes;
    uncreditedBytes += bytes;
    unfinishedBytes = message == null ? unfinishedBytes + bytes : 0;
    if (message != null && failure == null) {
      messages.add(message);
      heldBytes += message.length;
      notifyAll();
    }
  }

  /** Frees a message whose end will never come. It is for the event loop. */
  void dropUnfinished() {
    assembler.clear();
  }

  /** Returns the credit that the peer should be given now, which is mostly 0. */
  synchronized int takeCredit() {
    int credit = uncreditedBytes >= HALF_WINDOW && !isFull() ? uncreditedBytes : 0;
    uncreditedBytes -= credit;
    return credit;
  }

  /** Whether the peer may have to wait until a message is taken. */
  synchronized boolean isFull() {
    return heldBytes >= HALF_WINDOW;
  }

  /** What the untaken messages hold of the heap, with the unfinished one that may follow them. */
  synchronized long heldBytes() {
    return isFull() && !inputEnded
        ? heldBytes + unfinishedBytes + WireFormat.WINDOW_BYTES - uncreditedBytes
        : heldBytes;
  }

  synchronized long bytesSent() {
    return bytesSent;
  }

  synchronized long bytesReceived() {
    return bytesReceived;
  }

  synchronized void endInput() {
    inputEnded = true;
    notifyAll();
  }

  /** The call is over: nothing more will come, and nothing need be waited for to go. */
  synchronized void end() {
    outputIsMoot = true;
    endInput();
  }

  /** The first failure is the one that is thrown. */
  synchronized void fail(RuntimeException cause) {
    failure = failure == null ? cause : failure;
    notifyAll();
  }

  /** Fails at once, and drops what has not been taken. */
  synchronized void abandon(RuntimeException cause) {
    fail(cause);
    messages.clear();
    heldBytes = 0;
  }

  /** The next message, or null after the last. Those that came before a failure are not lost. */
  synchronized byte[] take() {
    await(() -> !messages.isEmpty() || inputEnded);
    if (messages.isEmpty()) {
      throwIfFailed();
      return null;
    }
    heldBytes -= messages.element().length;
    return messages.remove();
  }

  /** Counts a message that is about to be sent, or throws if the call has failed. */
  synchronized void addUnsent(int bytes) {
    throwIfFailed();
    bytesSent += bytes;
    unsentBytes += bytes;
  }

  synchronized void addSent(int bytes) {
    bytesSent += bytes;
  }

  synchronized void removeUnsent(int bytes) {
    boolean senderWaits = unsentBytes > Frame.MAX_PAYLOAD_BYTES;
    unsentBytes -= bytes;
    if (senderWaits && unsentBytes <= Frame.MAX_PAYLOAD_BYTES) {
      notifyAll();
    }
  }

  /** Waits until at most a frame's worth has not been written. */
  synchronized void awaitSent() {
    await(() -> unsentBytes <= Frame.MAX_PAYLOAD_BYTES || outputIsMoot);
    throwIfFailed();
  }

  private synchronized void await(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      // The call fails for good, since half a message may have gone.
      fail(new RpcException(peer, "interrupted", e));
      throw failure;
    }
  }

  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }
}
