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
 * queue is dropped, and counted.
 */
final class AsyncLog extends OutputStream {
  static final int QUEUE_BYTES = 1 << 20;

  private final PrintStream target;
  private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean writing;

  AsyncLog(PrintStream target) {
    this.target = target;
  }

  AsyncLog start() {
    Thread.ofPlatform().daemon().name("log").start(this::drain);
    return this;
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
  }

  private void drain() {
    while (true) {
      try {
        byte[] bytes = take();
        target.write(bytes, 0, bytes.length);
        target.flush();
      } catch (OutOfMemoryError _) {
        // The queue is as it was, and the heap will have room again.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized byte[] take() throws InterruptedException {
    writing = false;
    notifyAll();
    while (isEmpty()) {
      wait();
    }
    if (droppedBytes > 0) {
      queue.writeBytes(
          "%n%d bytes of the log were dropped here%n".formatted(droppedBytes).getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = queue.toByteArray();
    queue.reset();
    writing = true;
    return bytes;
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
