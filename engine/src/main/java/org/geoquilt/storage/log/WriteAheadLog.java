package org.geoquilt.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.Volume;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log whose records are released one by one, in any order. A file is deleted when all
 * its records are released. After a restart it replays every whole record of the files that are
 * left, released ones included, and appends only to new files. Thread-safe.
 */
public final class WriteAheadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /** A file is named for its salt. */
  private static final Pattern NAME = Pattern.compile("([0-9a-f]{16})\\.wal");

  /** A file of this size takes no more records. */
  static final long FILE_BYTES = 4 << 20;

  /** Takes over a record that is durable. */
  public interface Owner {
    /**
     * If this throws, the record is not the owner's.
     *
     * @param release to be run once the record is no longer needed. It may delete a file
     */
    void accept(byte[] payload, Runnable release);
  }

  private final Volume directory;
  private final Owner owner;
  private final AtomicLong liveBytes = new AtomicLong();
  private final Set<CountedFile> open = ConcurrentHashMap.newKeySet();

  /** Held while a file is created. Releasing a record never waits for it. */
  private final Object rotating = new Object();

  private CountedFile active;
  private volatile boolean closed;

  private WriteAheadLog(Volume directory, Owner owner) {
    this.directory = directory;
    this.owner = owner;
  }

  /** Gives the owner the records in an existing directory, and later all that are appended. */
  public static WriteAheadLog recover(Volume directory, Owner owner) {
    WriteAheadLog log = new WriteAheadLog(directory, owner);
    try (Stream<Path> files = Files.list(directory.path())) {
      for (Path file : files.sorted().toList()) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          log.replay(file, HexFormat.fromHexDigitsToLong(name.group(1)));
        }
      }
      directory.disk().syncDirectory(directory.path());
    } catch (IOException e) {
      throw DiskErrors.of("read the log", directory.path(), e);
    }
    return log;
  }

  /**
   * A file stays for good if it cannot be read, or has a record that is not this release's or the
   * owner's.
   */
  private void replay(Path path, long salt) {
    byte[] bytes;
    try (DiskFile stored = directory.disk().open(path, StandardOpenOption.READ)) {
      // The process may have died between a write and its sync.
      stored.sync();
      bytes = new byte[Math.toIntExact(Files.size(path))];
      stored.read(0, ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      LOG.error("{} cannot be read, so its rows are missing here: {}", path, e.toString());
      return;
    }
    LogFormat.Contents contents = LogFormat.decode(bytes, salt);
    if (contents.unreadableBytes() > 0) {
      LOG.warn(
          "{} bytes of {} are torn, damaged or of a later release; any rows in them are missing here until they are copied",
          contents.unreadableBytes(),
          path);
    }
    CountedFile file = new CountedFile(path, null);
    boolean keep = contents.hasLaterVersion();
    for (byte[] payload : contents.payloads()) {
      try {
        handOver(file, payload);
      } catch (SqlException refusal) {
        LOG.error("{} is left as it is: {}", path, refusal.getMessage());
        keep = true;
      }
    }
    if (!keep) {
      file.release();
    }
  }

  /** Makes the records durable with one sync, and then gives them to the owner. */
  public void append(List<byte[]> payloads) {
    try {
      CountedFile file = retainActive();
      try {
        file.writer.append(payloads);
        payloads.forEach(payload -> handOver(file, payload));
      } finally {
        file.release();
      }
    } catch (IOException e) {
      throw DiskErrors.of("write the log", directory.path(), e);
    }
  }

  /** The size of the records that are not released. */
  public long liveBytes() {
    return liveBytes.get();
  }

  private void handOver(CountedFile file, byte[] payload) {
    int length = payload.length;
    AtomicBoolean live = new AtomicBoolean(file.tryRetain());
    liveBytes.addAndGet(length);
    Runnable release =
        () -> {
          if (live.getAndSet(false)) {
            liveBytes.addAndGet(-length);
            file.release();
          }
        };
    try {
      owner.accept(payload, release);
    } catch (SqlException refusal) {
      release.run();
      throw refusal;
    }
  }

  private CountedFile retainActive() throws IOException {
    synchronized (rotating) {
      if (closed) {
        throw new ClosedChannelException();
      }
      if (active == null
          || active.writer.hasFailed()
          || active.writer.size() >= FILE_BYTES
          || !active.tryRetain()) {
        active = create();
      }
      return active;
    }
  }

  private CountedFile create() throws IOException {
    directory.disk().requireSpare(directory.path(), FILE_BYTES);
    long salt = new SecureRandom().nextLong();
    Path path = directory.path().resolve(HexFormat.of().toHexDigits(salt) + ".wal");
    try {
      CountedFile file = new CountedFile(path, new LogWriter(directory.disk(), path, salt));
      open.add(file);
      return file;
    } catch (IOException e) {
      directory.disk().delete(path);
      throw e;
    }
  }

  /** Closes the files and keeps them, whatever is released from now on. */
  @Override
  public void close() {
    closed = true;
    open.forEach(CountedFile::closeWriter);
  }

  /**
   * A file with a reference for each live record and each append in progress. It starts with one.
   */
  private final class CountedFile {
    private final Path path;

    /** Null if an earlier process wrote the file. */
    private final LogWriter writer;

    private final AtomicInteger references = new AtomicInteger(1);

    CountedFile(Path path, LogWriter writer) {
      this.path = path;
      this.writer = writer;
    }

    boolean tryRetain() {
      return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (references.decrementAndGet() == 0 && !closed) {
        closeWriter();
        directory.disk().delete(path);
      }
    }

    void closeWriter() {
      try {
        if (open.remove(this)) {
          writer.close();
        }
      } catch (IOException e) {
        LOG.warn("could not close {}: {}", path, e.toString());
      }
    }
  }
}
