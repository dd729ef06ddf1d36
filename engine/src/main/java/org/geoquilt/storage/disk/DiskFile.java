package org.geoquilt.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** An open file, for any number of threads. An interrupt neither stops nor closes it. */
public interface DiskFile extends Closeable {
  /** Opens files. Tests put one here that hangs, fails or lies. */
  interface Opener {
    DiskFile open(Path path, OpenOption... options) throws IOException;
  }

  /** Fills the buffer with the bytes from this position on, unchecked. */
  void read(long position, ByteBuffer into) throws IOException;

  /** Writes all that remains in the buffer. */
  void write(long position, ByteBuffer from) throws IOException;

  /** Returns once what was written would survive a loss of power. */
  void sync() throws IOException;
}
