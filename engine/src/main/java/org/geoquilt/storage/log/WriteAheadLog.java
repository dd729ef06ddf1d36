package org.geoquilt.storage.log;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log whose records are released one by one, in any order. A file is deleted when all
 * its records are released. After a restart it replays every whole record of the files that are
 * left, released ones included, and appends only to new files. Thread-safe.
 *
 * <p>{@link #compact} keeps a few lasting records from holding many files. A file that cannot be
 * read whole, or for whose records the owner has no room, waits for {@link #resumeReplay}.
 */
public final class WriteAheadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /** A file is named for its salt. */
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}\\.wal");

  /** A file of this size takes no more records. */
  static final long FILE_BYTES = 4 << 20;

  /**
   * A checkpoint releases a feed's records table by table, which leaves a few such files for a
   * moment.
   */
  private static final int MOST_SPARSE_FILES = 2;

  /** A replay that has failed so often is tried only at every so many calls, to spare the disk. */
  private static final int PROMPT_ATTEMPTS = 30;

  /** Takes over a record that is durable. */
  public interface Owner {
    /**
     * If this throws, the record is not the owner's.
     *
     * @param release to be run once the record is no longer needed. It may delete a file
     */
    void accept(byte[] payload, Runnable release);

    /** Whether it has room for the records of another file. */
    default boolean hasRoom() {
      return true;
    }

    /**
     * Stores what is left of a damaged record durably. If this throws, the record's file is kept
     * instead.
     *
     * @param name the same at each replay, and that of no other record
     */
    default void keepDamaged(String name, byte[] payload) throws IOException {
      throw new IOException("record " + name + " is damaged");
    }
  }

  private final Volume directory;
  private final Owner owner;
  private final AtomicLong liveBytes = new AtomicLong();
  private final Set<CountedFile> open = ConcurrentHashMap.newKeySet();
  private final Set<LiveRecord> records = ConcurrentHashMap.newKeySet();

  /** The files of earlier processes that have yet to be replayed, the oldest first. */
  private final Queue<Replay> unreplayed = new ConcurrentLinkedQueue<>();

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
      files
          .filter(file -> NAME.matcher(file.getFileName().toString()).matches())
          .sorted(Comparator.comparingLong(file -> file.toFile().lastModified()))
          .forEach(file -> log.unreplayed.add(log.new Replay(file)));
      log.resumeReplay(false);
      directory.disk().syncDirectory(directory.path());
    } catch (IOException e) {
      throw DiskErrors.of("read the log", directory.path(), e);
    }
    return log;
  }

  /**
   * Replays the files that wait, for as long as the owner has room. It is for one thread at a time.
   *
   * @param atLeastOne whether to replay one file even if the owner has no room
   */
  public void resumeReplay(boolean atLeastOne) {
    boolean isDue = atLeastOne;
    for (Replay replay : List.copyOf(unreplayed)) {
      if (closed || !(isDue || owner.hasRoom())) {
        return;
      }
      if (replay.tryToFinish()) {
        unreplayed.remove(replay);
        isDue = false;
      }
    }
  }

  /** Makes the records durable with one sync, and then gives them to the owner. */
  public void append(List<byte[]> payloads) {
    append(payloads, file -> payloads.forEach(payload -> handOver(file, payload)));
  }

  private void append(List<byte[]> payloads, Consumer<CountedFile> onceSynced) {
    try {
      CountedFile file = retainActive();
      try {
        file.writer.append(payloads);
        onceSynced.accept(file);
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

  /**
   * Log compaction: if more than a few files consist mostly of released records, appends their
   * other records again, so that those files go.
   */
  public void compact() {
    Map<CountedFile, List<LiveRecord>> sparse =
        records.stream()
            .collect(Collectors.groupingBy(LiveRecord::file, HashMap::new, Collectors.toList()));
    sparse.entrySet().removeIf(entry -> !entry.getKey().isSparse(entry.getValue()));
    if (sparse.size() <= MOST_SPARSE_FILES) {
      return;
    }
    for (List<LiveRecord> moved : sparse.values()) {
      append(
          Lists.transform(moved, record -> record.payload),
          file -> moved.forEach(record -> record.moveTo(file)));
    }
  }

  private void handOver(CountedFile file, byte[] payload) {
    LiveRecord record = new LiveRecord(payload, file);
    file.tryRetain();
    liveBytes.addAndGet(payload.length);
    records.add(record);
    try {
      owner.accept(payload, record::release);
    } catch (SqlException refusal) {
      record.release();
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

  /** The replay of one file, which may take several attempts. Each record is handed over once. */
  private final class Replay {
    private final CountedFile file;
    private final LogReader reader;

    /** The positions of the sound records that the owner has taken or refused. */
    private final Set<Integer> offered = new HashSet<>();

    /** The hash of each damaged record that the owner has stored, by the record's position. */
    private final Map<Integer, Integer> setAside = new HashMap<>();

    /** A file stays for good if it has a record that is not this release's or the owner's. */
    private boolean staysForGood;

    private int calls;

    Replay(Path path) {
      file = new CountedFile(path, null);
      reader = new LogReader(directory.disk(), path);
    }

    boolean tryToFinish() {
      if (++calls > PROMPT_ATTEMPTS && calls % PROMPT_ATTEMPTS != 0) {
        return false;
      }
      try {
        LogFormat.Contents contents = reader.read();
        staysForGood |= contents.hasLaterVersion();
        Predicate<Integer> isNew = position -> !offered.contains(position);
        offer(new TreeMap<>(Maps.filterKeys(contents.payloads(), isNew::test)));
        for (var damaged : Maps.filterKeys(contents.damaged(), isNew::test).entrySet()) {
          setAside(damaged.getKey(), damaged.getValue());
        }
        reader.requireComplete();
      } catch (IOException e) {
        if (calls == 1) {
          LOG.error(
              "{} is tried again later, and its rows may be missing here until then: {}",
              file.path,
              e.toString());
        }
        return false;
      }
      if (!staysForGood) {
        file.release();
      }
      return true;
    }

    private void setAside(int position, byte[] payload) throws IOException {
      Integer hash = Arrays.hashCode(payload);
      if (!hash.equals(setAside.get(position))) {
        owner.keepDamaged(MoreFiles.getNameWithoutExtension(file.path) + "-" + position, payload);
        setAside.put(position, hash);
        LOG.warn(
            "the record at byte {} of {} is torn or damaged, and is set aside",
            position,
            file.path);
      }
    }

    private void offer(Map<Integer, byte[]> payloads) throws IOException {
      reader.makeDurable(payloads);
      for (Map.Entry<Integer, byte[]> record : payloads.entrySet()) {
        try {
          handOver(file, record.getValue());
        } catch (SqlException refusal) {
          if (refusal.getCause() instanceof IOException passing) {
            throw passing;
          }
          LOG.error("{} is left as it is: {}", file.path, refusal.getMessage());
          staysForGood = true;
        }
        offered.add(record.getKey());
      }
    }
  }

  /** A record that is not released. It has a reference to the file with its newest copy. */
  private final class LiveRecord {
    private final byte[] payload;
    private CountedFile file;

    LiveRecord(byte[] payload, CountedFile file) {
      this.payload = payload;
      this.file = file;
    }

    synchronized CountedFile file() {
      return file;
    }

    /** The caller has a reference to the other file, in which the record is synced. */
    synchronized void moveTo(CountedFile other) {
      if (records.contains(this) && other.tryRetain()) {
        file.release();
        file = other;
      }
    }

    synchronized void release() {
      if (records.remove(this)) {
        liveBytes.addAndGet(-payload.length);
        file.release();
      }
    }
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

    /** Whether these records take less than half of the file. */
    boolean isSparse(List<LiveRecord> live) {
      long bytes =
          live.stream()
              .mapToLong(record -> LogFormat.HEADER_BYTES + (long) record.payload.length)
              .sum();
      return 2 * bytes < path.toFile().length();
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
