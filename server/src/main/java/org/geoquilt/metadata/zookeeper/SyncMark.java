package org.geoquilt.metadata.zookeeper;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Notes in a log's header which of its records have been synced, so that a hole in a batch that
 * nobody had acknowledged can be told from damage. It takes the header's field for a database's id,
 * which ZooKeeper leaves 0 and never compares.
 *
 * <p>The mark is written after a sync, and reaches the disk with the next one. So it costs no sync
 * of its own, never claims too much, and after a power loss lacks at most one synced batch.
 */
final class SyncMark implements Closeable {
  static final int OFFSET = 2 * Integer.BYTES;

  /** The logs of earlier releases have this. */
  static final long ABSENT = 0;

  private static final long NOTHING_SYNCED = -1;

  /** Unlike a channel, this is not closed by an interrupt. */
  private final RandomAccessFile log;

  private SyncMark(Path path) throws IOException {
    log = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Marks a log that has just been created, and syncs its header before any record needs it. */
  static SyncMark begin(Path path) throws IOException {
    SyncMark mark = new SyncMark(path);
    mark.advance(NOTHING_SYNCED);
    mark.log.getFD().sync();
    return mark;
  }

  /** Marks a log that no server has open. */
  static void set(Path path, long transaction) throws IOException {
    try (SyncMark mark = new SyncMark(path)) {
      mark.advance(transaction);
    }
  }

  /** Says that the log has been synced up to and including this transaction. */
  void advance(long transaction) throws IOException {
    log.seek(OFFSET);
    log.write(ByteBuffer.allocate(Long.BYTES).putLong(transaction).array());
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
