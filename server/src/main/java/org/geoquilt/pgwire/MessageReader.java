package org.geoquilt.pgwire;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Read-ahead: a client's bytes, read a little ahead by a thread of their own. Only a read can tell
 * that a client has gone, and the connection's thread does not read while it waits for a query.
 * Behind more bytes than are read ahead, the end is out of sight; then the client is probed.
 */
final class MessageReader extends InputStream {
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int CHUNKS_AHEAD = 8;
  private static final byte[] END = {};

  /** A client that has gone answers one probe with a reset, which fails the next. */
  private static final long PROBE_MILLIS = 400;

  private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(CHUNKS_AHEAD);
  private volatile boolean closed;
  private byte[] chunk = END;
  private int position;
  private boolean ended;
  private Duration patience = Duration.ZERO;

  /** The probe says whether the client may still be there. */
  MessageReader(InputStream socket, BooleanSupplier probe, Runnable onDisconnect) {
    Thread.ofVirtual().name("pgwire-reader").start(() -> readAhead(socket, probe, onDisconnect));
  }

  private void readAhead(InputStream socket, BooleanSupplier probe, Runnable onDisconnect) {
    try {
      try {
        byte[] buffer = new byte[CHUNK_BYTES];
        for (int read = readOrEnd(socket, buffer);
            read >= 0 && !closed;
            read = readOrEnd(socket, buffer)) {
          byte[] next = Arrays.copyOf(buffer, read);
          while (!chunks.offer(next, PROBE_MILLIS, TimeUnit.MILLISECONDS)) {
            if (!probe.getAsBoolean()) {
              return;
            }
          }
        }
      } finally {
        // Also after an error of the JVM, or the session would wait for ever.
        onDisconnect.run();
        chunks.put(END);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** A connection that broke and one that was closed mean the same here. */
  private static int readOrEnd(InputStream socket, byte[] buffer) {
    try {
      return socket.read(buffer);
    } catch (IOException broken) {
      return -1;
    }
  }

  /** How long a read may wait before it throws {@link SocketTimeoutException}. Zero is for ever. */
  void setPatience(Duration limit) {
    patience = limit;
  }

  @Override
  public int read() throws IOException {
    return awaitBytes() ? chunk[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!awaitBytes()) {
      return -1;
    }
    int count = Math.min(length, chunk.length - position);
    System.arraycopy(chunk, position, target, offset, count);
    position += count;
    return count;
  }

  private boolean awaitBytes() throws IOException {
    if (position == chunk.length && !ended) {
      try {
        byte[] next =
            patience.isZero()
                ? chunks.take()
                : chunks.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
        if (next == null) {
          throw new SocketTimeoutException();
        }
        chunk = next;
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      position = 0;
      ended = chunk.length == 0;
    }
    return !ended;
  }

  /** Wakes a thread that waits for bytes, as if the client had left. */
  void end() {
    var _ = chunks.offer(END);
  }

  /**
   * The reader ends with the socket. Interrupting it would close that before a last error is sent.
   */
  @Override
  public void close() {
    closed = true;
    chunks.clear();
  }
}
