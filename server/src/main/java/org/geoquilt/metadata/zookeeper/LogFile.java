package org.geoquilt.metadata.zookeeper;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * One of ZooKeeper's logs, read to find where its good records end. ZooKeeper itself can only
 * refuse a log with a bad one.
 *
 * <pre>
 * Log    := Magic:i32 Version:i32 SyncMark:i64 Record* Zero*      big-endian
 * Record := Adler32:i64 Length:i32 Transaction 'B'
 * </pre>
 */
final class LogFile {
  private static final int HEADER_BYTES = 16;
  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  /** A transaction's number follows those of its session and its request. */
  private static final int TRANSACTION_OFFSET = Long.BYTES + Integer.BYTES;

  private static final byte MARK = 'B';

  private final Path path;
  private final ByteBuffer bytes;
  private final int goodBytes;
  private final long lastTransaction;
  private final long syncMark;

  LogFile(Path path) throws IOException {
    this.path = path;
    bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    int end = 0;
    long last = 0;
    long mark = SyncMark.ABSENT;
    if (bytes.limit() >= HEADER_BYTES && bytes.getInt(0) == FileTxnLog.TXNLOG_MAGIC) {
      mark = bytes.getLong(SyncMark.OFFSET);
      for (int next = endOfRecord(HEADER_BYTES); next > 0; next = endOfRecord(end)) {
        last = transactionAt(Math.max(end, HEADER_BYTES));
        end = next;
      }
    }
    goodBytes = end;
    lastTransaction = last;
    syncMark = mark;
  }

  /** Or -1 if no good record begins there. */
  private int endOfRecord(int start) {
    int body = start + PREFIX_BYTES;
    if (body > bytes.limit() || bytes.getInt(start) != 0) {
      return -1;
    }
    int length = bytes.getInt(start + Long.BYTES);
    if (length < TRANSACTION_OFFSET + Long.BYTES
        || length >= bytes.limit() - body
        || bytes.get(body + length) != MARK) {
      return -1;
    }
    Adler32 checksum = new Adler32();
    checksum.update(bytes.array(), body, length);
    return checksum.getValue() == bytes.getLong(start) ? body + length + 1 : -1;
  }

  /** What follows the good records at the start of a log. */
  enum Tail {
    /** Nothing, or the zeros with which the file was padded. */
    CLEAN,
    /** What a write that was cut off leaves. It hides no transaction that was acknowledged. */
    TORN,
    /** Bad bytes among the records that had been synced. */
    DAMAGED
  }

  /**
   * Bad bytes are a torn end if no good record follows them, if they lie beyond the {@link
   * SyncMark}, or if the failed write was made again behind them.
   */
  Tail tail() {
    if (goodBytes > 0
        && IntStream.range(goodBytes, bytes.limit()).allMatch(at -> bytes.get(at) == 0)) {
      return Tail.CLEAN;
    }
    OptionalInt next =
        IntStream.range(goodBytes, bytes.limit()).filter(at -> endOfRecord(at) > 0).findFirst();
    boolean isTorn =
        next.isEmpty()
            || (syncMark != SyncMark.ABSENT && lastTransaction >= syncMark)
            || (goodBytes > 0 && transactionAt(next.getAsInt()) <= lastTransaction + 1);
    return isTorn ? Tail.TORN : Tail.DAMAGED;
  }

  private long transactionAt(int record) {
    return bytes.getLong(record + PREFIX_BYTES + TRANSACTION_OFFSET);
  }

  /**
   * Writes the good records over themselves, which takes no room. Linux keeps the bytes of a failed
   * sync in its cache, and no later sync writes them unless they are written again.
   */
  void writeAgain() throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      for (ByteBuffer good = bytes.slice(0, goodBytes); good.hasRemaining(); ) {
        file.write(good);
      }
      file.force(true);
    }
    // The server will vouch for all these records, also for those that it had not acknowledged.
    if (lastTransaction > Math.max(0, syncMark)) {
      SyncMark.set(path, lastTransaction);
    }
  }

  /** Keeps the records before the first bad one. Without any, its name alone would claim one. */
  void cutAtFirstBadRecord() throws IOException {
    if (goodBytes == 0) {
      Files.delete(path);
      return;
    }
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      file.truncate(goodBytes).force(true);
    }
  }
}
