package org.geoquilt.console;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.geoquilt.runtime.Timers;

/**
 * An answer that another thread can cut off, though its client does not read. The JDK's server
 * closes a socket only if its writer is interrupted, so a thread is interrupted while it writes
 * here and at no other time.
 */
final class SeverableOutput extends FilterOutputStream {
  /** For a client that does read to be told why. */
  private static final Duration LAST_WORDS_LIMIT = Duration.ofSeconds(1);

  private interface Write {
    void run() throws IOException;
  }

  private final Set<Thread> writers = new HashSet<>();
  private boolean severed;

  SeverableOutput(OutputStream answer) {
    super(answer);
  }

  void severSoon() {
    var _ = Timers.after(LAST_WORDS_LIMIT, this::sever);
  }

  private synchronized void sever() {
    severed = true;
    writers.forEach(Thread::interrupt);
  }

  @Override
  public void write(int value) throws IOException {
    severably(() -> out.write(value));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    severably(() -> out.write(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    severably(out::flush);
  }

  private void severably(Write write) throws IOException {
    synchronized (this) {
      if (severed) {
        throw new IOException("the session was terminated");
      }
      writers.add(Thread.currentThread());
    }
    try {
      write.run();
    } finally {
      synchronized (this) {
        writers.remove(Thread.currentThread());
        if (severed) {
          var _ = Thread.interrupted();
        }
      }
    }
  }
}
