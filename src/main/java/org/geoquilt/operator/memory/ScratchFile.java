package org.geoquilt.operator.memory;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;

/**
 * Checksummed strings of bytes in a temporary file, for any number of threads. The file is made at
 * the first write and has no name from then on, so not even a crash leaves it behind.
 *
 * <pre>
 * file  = entry*
 * entry = int32 length, int32 crc32c, byte*
 * </pre>
 */
public final class ScratchFile implements AutoCloseable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path directory;

  /** Not a channel: one reader's interrupt would close that for all. */
  private RandomAccessFile file;

  private long bytes;
  private boolean closed;

  public ScratchFile(MemoryBudget budget) {
    directory = budget.spillDirectory();
  }

  /** Returns the position from which to read it. */
  public long append(byte[] content) {
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + content.length);
    return write(entry.putInt(content.length).putInt(checksum(content)).put(content).array());
  }

  private synchronized long write(byte[] entry) {
    try {
      if (file == null && !closed) {
        Path path = Files.createTempFile(Files.createDirectories(directory), "spill", "");
        file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
      }
      seek(bytes);
      file.write(entry);
    } catch (IOException e) {
      String hint = "Free some space in " + directory + ", or give the node more memory.";
      throw new SqlException(SqlState.DISK_FULL, "could not spill: " + e.getMessage(), hint, e);
    }
    bytes += entry.length;
    return bytes - entry.length;
  }

  public synchronized byte[] read(long position) {
    try {
      seek(position);
      byte[] header = new byte[HEADER_BYTES];
      file.readFully(header);
      ByteBuffer fields = ByteBuffer.wrap(header);
      byte[] content = new byte[Math.clamp(bytes - position, 0, Math.max(0, fields.getInt()))];
      file.readFully(content);
      if (fields.getInt() != checksum(content)) {
        throw new IOException("wrong checksum");
      }
      return content;
    } catch (IOException e) {
      String message = "could not read spilled rows in " + directory + ": " + e.getMessage();
      throw new SqlException(SqlState.DATA_CORRUPTED, message, "Run the query again.", e);
    }
  }

  private void seek(long position) throws IOException {
    if (closed) {
      throw new IOException("the file is closed");
    }
    file.seek(position);
  }

  /** With the length, or a page of zeros would pass as an empty entry. */
  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(Ints.toByteArray(bytes.length));
    crc.update(bytes);
    return (int) crc.getValue();
  }

  /** The size on disk. */
  public synchronized long bytes() {
    return bytes;
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
