package org.geoquilt.rpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A bounded queue with credit-based flow control: where the event loop meets the thread at one end
 * of a call. It holds at most {@link #CAPACITY} messages, because no more are requested until one
 * is taken.
 */
final class Mailbox {
  static final int CAPACITY = 2;
  static final int UNFINISHED = -1;

  final AtomicLong bytesSent = new AtomicLong();
  final AtomicLong bytesReceived = new AtomicLong();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Queue<byte[]> messages = new ArrayDeque<>();
  private final Chunks chunks = new Chunks();
  private final String peer;
  private boolean inputEnded;
  private volatile RuntimeException failure;

  Mailbox(String peer) {
    this.peer = peer;
  }

  /**
   * Takes a chunk on the event loop, and returns the length of the message that it ends, or {@link
   * #UNFINISHED}. A message that does not fit fails the call.
   */
  int deliver(byte[] chunk) {
    bytesReceived.addAndGet(chunk.length);
    try {
      byte[] message = failure == null ? chunks.add(chunk) : null;
      if (message != null) {
        change(() -> addUnlessFailed(message));
        return message.length;
      }
    } catch (SqlException noRoom) {
      fail(noRoom);
    } catch (OutOfMemoryError _) {
      chunks.clear();
      fail(new SqlException(SqlState.OUT_OF_MEMORY, "out of memory for a message from " + peer));
    }
    if (failure != null) {
      chunks.clear();
    }
    return UNFINISHED;
  }

  /** No message may follow one that was dropped. */
  private void addUnlessFailed(byte[] message) {
    if (failure == null) {
      messages.add(message);
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Fails at once, and drops what has not been taken. */
  void abandon(RuntimeException cause) {
    change(
        () -> {
          failure = failure == null ? cause : failure;
          messages.clear();
        });
  }

  /** The size of the messages that have not been taken. */
  long heldBytes() {
    lock.lock();
    try {
      return messages.stream().mapToLong(message -> message.length).sum();
    } finally {
      lock.unlock();
    }
  }

  void endInput() {
    change(() -> inputEnded = true);
  }

  /** The first failure is the one that is thrown. */
  void fail(RuntimeException cause) {
    change(() -> failure = failure == null ? cause : failure);
  }

  void wake() {
    change(() -> {});
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** The next message, or null after the last. Those that came before a failure are not lost. */
  byte[] take() {
    lock.lock();
    try {
      await(() -> !messages.isEmpty() || inputEnded);
      if (messages.isEmpty()) {
        throwIfFailed();
      }
      return messages.poll();
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the peer has room for a message, which is then counted as sent. */
  void awaitRoom(BooleanSupplier ready, byte[] message) {
    lock.lock();
    try {
      await(ready);
      throwIfFailed();
      bytesSent.addAndGet(message.length);
    } finally {
      lock.unlock();
    }
  }

  private void await(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        changed.await();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      // For good, since half a message may have gone.
      failure = failure == null ? new RpcException(peer, "interrupted", e) : failure;
      throw failure;
    }
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }
}
