package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.geoquilt.client.NullRowMark;

/**
 * Gives the {@link NullRowMark} to CSV that cannot be rewritten, such as standard output. A short
 * result is held back, and gets the same bytes as a file. A long one is marked in advance, since a
 * row of NULLs may still come.
 */
final class MarkingStream extends OutputStream {
  private static final int MOST_HELD_BYTES = 4 << 20;

  private final OutputStream out;

  /** It is null once the header has been passed on. */
  private ByteArrayOutputStream held = new ByteArrayOutputStream();

  private boolean isMarked;

  MarkingStream(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    (held == null ? out : held).write(bytes, offset, length);
    if (held != null && held.size() > MOST_HELD_BYTES) {
      release(NullRowMark.fits(held.toString(ISO_8859_1)));
    }
  }

  /** Writes what is still held. It throws if the mark is needed, and the header cannot have it. */
  void finish(boolean needsMark) throws IOException {
    if (held != null) {
      release(needsMark);
    } else if (needsMark && !isMarked) {
      throw NullRowMark.unfitNames();
    }
    out.flush();
  }

  private void release(boolean marks) throws IOException {
    String start = held.toString(ISO_8859_1);
    held = null;
    isMarked = marks;
    out.write((marks ? NullRowMark.marked(start) : start).getBytes(ISO_8859_1));
  }
}
