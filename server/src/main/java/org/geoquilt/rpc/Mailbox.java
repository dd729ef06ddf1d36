package org.geoquilt.rpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * A bounded queue with credit-based flow control: where the event loop meets the thread at one end
 * of a call. It holds at most {@link #CAPACITY} messages, because no more are requested until one
 * is taken.
 */
final class Mailbox {
  static final int CAPACITY = 2;

  final AtomicLong bytesSent = new AtomicLong();
  final AtomicLong bytesReceived = new AtomicLong();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Queue<byte[]> messages = new ArrayDeque<>();
  private final String peer;
  private boolean inputEnded;
  private volatile RuntimeException failure;

  Mailbox(String peer) {
    this.peer = peer;
  }

  void deliver(byte[] message) {
    bytesReceived.addAndGet(message.length);
    change(() -> messages.add(message));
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
      throw new RpcException(peer, "interrupted", e);
    }
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }
}
