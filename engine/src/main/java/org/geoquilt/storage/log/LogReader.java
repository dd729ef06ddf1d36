package org.geoquilt.storage.log;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.WatchedDisk;

/** Reads one log file of an earlier process, as far as its disk allows. It is for one thread. */
final class LogReader {
  private static final int SECTOR_BYTES = 512;

  private final WatchedDisk disk;
  private final Path path;
  private final long salt;

  /** The sectors that the last {@link #read} could not read. */
  private final BitSet unreadable = new BitSet();

  LogReader(WatchedDisk disk, Path path) {
    this.disk = disk;
    this.path = path;
    salt = HexFormat.fromHexDigitsToLong(MoreFiles.getNameWithoutExtension(path));
  }

  /** Returns the file's records. Those that touch an unreadable sector count as damaged. */
  LogFormat.Contents read() throws IOException {
    try (DiskFile file = disk.open(path, StandardOpenOption.READ)) {
      byte[] bytes = new byte[Math.toIntExact(Files.size(path))];
      unreadable.clear();
      read(file, bytes, 0, Math.ceilDiv(bytes.length, SECTOR_BYTES));
      return LogFormat.decode(bytes, salt);
    }
  }

  /** Reads the sectors [from, to), and finds those that fail by bisection. */
  private void read(DiskFile file, byte[] bytes, int from, int to) {
    int start = from * SECTOR_BYTES;
    int end = Math.min(bytes.length, to * SECTOR_BYTES);
    try {
      file.read(start, ByteBuffer.wrap(bytes).slice(start, end - start));
    } catch (IOException _) {
      if (to - from > 1) {
        int middle = (from + to) >>> 1;
        read(file, bytes, from, middle);
        read(file, bytes, middle, to);
      } else {
        Arrays.fill(bytes, start, end, (byte) 0);
        unreadable.set(from);
      }
    }
  }

  /** Throws if the last {@link #read} missed any sector. */
  void requireComplete() throws IOException {
    if (!unreadable.isEmpty()) {
      throw new IOException(unreadable.cardinality() + " of its sectors cannot be read");
    }
  }

  /**
   * Writes sound records again where they are, and syncs them. A sync alone would prove nothing:
   * after one has failed, Linux keeps the bytes readable, but never writes them.
   */
  void makeDurable(Map<Integer, byte[]> payloadsByPosition) throws IOException {
    if (payloadsByPosition.isEmpty()) {
      return;
    }
    try (DiskFile file = disk.open(path, StandardOpenOption.WRITE)) {
      for (Map.Entry<Integer, byte[]> record : payloadsByPosition.entrySet()) {
        file.write(record.getKey(), LogFormat.encode(List.of(record.getValue()), salt));
      }
      file.sync();
    }
  }
}
