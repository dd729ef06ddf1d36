package org.geoquilt.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Asynchronous logging: standard error behind a queue, so that a log on a disk that hangs, or in a
 * pipe that nobody reads, stops no thread but the one that writes it. What does not fit in the
 * queue is dropped, and counted. That thread ends after a second without a line.
 */
final class AsyncLog extends OutputStream {
  static final int QUEUE_BYTES = 1 << 20;

  /** Starting a thread for each line would hold up all who log. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrintStream target;
  private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean hasThread;
  private boolean writing;

  AsyncLog(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || queue.size() + length > QUEUE_BYTES) {
      droppedBytes += length;
    } else {
      queue.write(bytes, offset, length);
    }
    notifyAll();
    if (!hasThread) {
      try {
        Thread.ofPlatform().daemon().name("log").start(this::drain);
        hasThread = true;
      } catch (OutOfMemoryError _) {
        // The next line tries again.
      }
    }
  }

  private void drain() {
    while (true) {
      try {
        byte[] bytes = take();
        if (bytes.length == 0) {
          return;
        }
        target.write(bytes, 0, bytes.length);
        target.flush();
      } catch (OutOfMemoryError _) {
        // The queue is as it was, and the heap will have room again.
      }
    }
  }

  /** Nothing, if the thread is to end. */
  private synchronized byte[] take() {
    writing = false;
    notifyAll();
    awaitLine();
    if (droppedBytes > 0) {
      queue.writeBytes(
          "%n%d bytes of the log were dropped here%n".formatted(droppedBytes).getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = queue.toByteArray();
    queue.reset();
    hasThread = bytes.length > 0;
    writing = hasThread;
    return bytes;
  }

  private synchronized void awaitLine() {
    long deadline = System.nanoTime() + LINGER_NANOS;
    try {
      while (isEmpty() && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isEmpty() {
    return queue.size() == 0 && droppedBytes == 0;
  }

  /** Waits, so long at most, until all is written. */
  synchronized void awaitWritten(Duration limit) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while ((writing || !isEmpty()) && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }
}
