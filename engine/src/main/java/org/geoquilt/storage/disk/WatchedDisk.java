package org.geoquilt.storage.disk;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to its files, with a watchdog on the operations in progress. Thread-safe.
 *
 * <p>An operation runs to its end, however long that takes: it cannot be called back from the
 * kernel, and a disk that is merely busy must fail nothing. But one that should be prompt is {@link
 * #timed}, and its age says whether the disk has {@linkplain #isStalled stalled} or {@linkplain
 * #isHung hangs}. Age is counted in the {@link DiskChecker}'s ticks, so that a process that was
 * paused does not blame its disk.
 */
public final class WatchedDisk {
  static final Duration TICK = Duration.ofMillis(250);

  /** Soon enough that a query can be answered elsewhere within five seconds. */
  static final int STALLED_TICKS = 6;

  static final int HUNG_TICKS = 16;
  private static final int GIVEN_UP_TICKS = 60;

  /** A write that found no room is remembered this long, since its file is soon deleted. */
  private static final int FULL_TICKS = 80;

  /** A disk is short of space with less than this free, or less than a fifth if that is less. */
  private static final long AMPLE_BYTES = 1L << 30;

  /** Larger transfers are cut up, so that each is prompt, and needs no large native buffer. */
  private static final int TRANSFER_BYTES = 1 << 17;

  private static final Logger LOG = LoggerFactory.getLogger(WatchedDisk.class);

  /** A virtual thread that waited in the kernel would keep its carrier from all the others. */
  private static final Executor FOR_VIRTUAL_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-", 0).daemon().factory());

  public interface Operation<T> {
    T run() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  /** Not a record, since two that began together are still two. */
  private static final class Timer {
    final long firstTick;

    Timer(long firstTick) {
      this.firstTick = firstTick;
    }
  }

  /** In scratch files and unfinished segments, which give their room back when they fail. */
  public final AtomicLong temporaryBytes = new AtomicLong();

  volatile long sparedBytes;
  volatile boolean failsProbes;
  final TransferPace pace = new TransferPace();

  final QuotaEstimate quota = new QuotaEstimate();
  private final DiskFile.Opener opener;
  private final Set<Timer> timers = ConcurrentHashMap.newKeySet();
  private final Set<Path> undeleted = ConcurrentHashMap.newKeySet();
  private final AtomicLong ticks = new AtomicLong();
  private volatile long oldestAge;
  private volatile boolean givesUp;

  /** The peak of the temporary bytes, which fades by an eighth at each tick. */
  private volatile long recentTemporaryBytes;

  private volatile long fullUntilTick;

  /** Asks the file system, as {@link #isShortOfSpace} last did. */
  private volatile LongSupplier lackingBytes = () -> 0;

  /** Whether the file system has ever shown a shortage. Under a quota it may never do so. */
  private volatile boolean showsShortage;

  public WatchedDisk(DiskFile.Opener opener) {
    this.opener = opener;
  }

  void tick() {
    long now = ticks.incrementAndGet();
    long faded = recentTemporaryBytes / 8 * 7;
    recentTemporaryBytes = Math.max(temporaryBytes.get(), faded);
    oldestAge = timers.stream().mapToLong(timer -> now - timer.firstTick).max().orElse(0);
    pace.tick(isStalled());
    quota.tick(temporaryBytes.get());
  }

  /** From now on, callers stop waiting for a disk that hangs. Only scratch files can bear that. */
  public void giveUpWhenHung() {
    givesUp = true;
  }

  boolean isGivenUp() {
    return givesUp && oldestAge >= GIVEN_UP_TICKS;
  }

  /** Whether an operation is so late that work would be done sooner elsewhere. */
  boolean isStalled() {
    return oldestAge >= STALLED_TICKS;
  }

  /** Whether an operation is so late that being busy does not explain it. */
  boolean isHung() {
    return oldestAge >= HUNG_TICKS;
  }

  /** Runs what takes a sound disk milliseconds. */
  public <T> T timed(Operation<T> operation) throws IOException {
    return timed(0, operation);
  }

  /** The same, for what may take so many ticks more. */
  <T> T timed(int allowedTicks, Operation<T> operation) throws IOException {
    if (isGivenUp()) {
      throw new DiskErrors.HungDiskException();
    }
    Timer timer = new Timer(ticks.get() + allowedTicks);
    timers.add(timer);
    try {
      // An operation that is given up keeps its timer until it ends.
      return untimed(
          () -> {
            try {
              return operation.run();
            } finally {
              timers.remove(timer);
            }
          });
    } catch (RuntimeException | Error e) {
      timers.remove(timer);
      throw e;
    } catch (IOException e) {
      // A file that cannot be made may lack only an inode, which says nothing about the bytes.
      if (DiskErrors.meansFull(e) && !(e instanceof FileSystemException)) {
        fullUntilTick = ticks.get() + FULL_TICKS;
        measure();
        if (!showsShortage) {
          quota.noteRefusal(temporaryBytes.get());
        }
      }
      throw e;
    }
  }

  /** Runs what takes as long as its file is large. */
  private <T> T untimed(Operation<T> operation) throws IOException {
    if (!givesUp && !Thread.currentThread().isVirtual()) {
      return operation.run();
    }
    FutureTask<T> task = new FutureTask<>(operation::run);
    FOR_VIRTUAL_THREADS.execute(task);
    while (!isGivenUp()) {
      try {
        return Uninterruptibles.getUninterruptibly(task, TICK);
      } catch (ExecutionException e) {
        Throwables.throwIfUnchecked(e.getCause());
        throw (IOException) e.getCause();
      } catch (TimeoutException _) {
        // Look at the disk again.
      }
    }
    throw new DiskErrors.HungDiskException();
  }

  static Operation<Void> doing(Action action) {
    return () -> {
      action.run();
      return null;
    };
  }

  /**
   * Has other threads do some work on files, and waits for it, unless the disk hangs. Then this
   * throws 58030, and work that has begun goes on whenever the disk does.
   */
  public <T> T unlessHung(Supplier<CompletableFuture<T>> start) {
    CompletableFuture<T> work = isHung() ? new CompletableFuture<>() : start.get();
    while (!isHung()) {
      try {
        return Uninterruptibles.getUninterruptibly(work, TICK);
      } catch (ExecutionException e) {
        Throwables.throwIfUnchecked(e.getCause());
        throw new IllegalStateException(e.getCause());
      } catch (TimeoutException _) {
        // Look at the disk again.
      }
    }
    work.cancel(false);
    throw new SqlException(SqlState.IO_ERROR, DiskHealth.HUNG);
  }

  /** A file whose reads and writes are timed. */
  public DiskFile open(Path path, OpenOption... options) throws IOException {
    DiskFile file = timed(() -> opener.open(path, options));
    return new DiskFile() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        inPieces(
            position,
            into,
            givesUp
                ? (at, piece) ->
                    piece.put(apart(at, ByteBuffer.allocate(piece.remaining()), file::read))
                : timing(file::read));
      }

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        inPieces(
            position,
            from,
            givesUp
                ? (at, piece) ->
                    apart(at, ByteBuffer.allocate(piece.remaining()).put(piece).flip(), file::write)
                : timing(file::write));
      }

      @Override
      public void sync() throws IOException {
        untimed(doing(file::sync));
      }

      @Override
      public void close() throws IOException {
        untimed(doing(file::close));
      }
    };
  }

  /** Returns once the names in the directory would survive a loss of power. */
  public void syncDirectory(Path directory) throws IOException {
    untimed(
        doing(
            () -> {
              try (DiskFile names = new LocalFile(directory, StandardOpenOption.READ)) {
                names.sync();
              }
            }));
  }

  private interface Transfer {
    void run(long position, ByteBuffer bytes) throws IOException;
  }

  private Transfer timing(Transfer transfer) {
    return (position, bytes) -> {
      pace.begin();
      try {
        timed(doing(() -> transfer.run(position, bytes)));
      } finally {
        pace.end();
      }
    };
  }

  /** A transfer that may be given up has a buffer of its own, which this returns rewound. */
  private ByteBuffer apart(long position, ByteBuffer own, Transfer transfer) throws IOException {
    timing(transfer).run(position, own);
    return own.rewind();
  }

  private static void inPieces(long position, ByteBuffer bytes, Transfer transfer)
      throws IOException {
    for (long start = position - bytes.position(); bytes.hasRemaining(); ) {
      int offset = bytes.position();
      int length = Math.min(bytes.remaining(), TRANSFER_BYTES);
      transfer.run(start + offset, bytes.slice(offset, length));
      bytes.position(offset + length);
    }
  }

  /**
   * A file that cannot be deleted only takes room, and is tried again by {@link #deleteOverdue}.
   */
  public void delete(Path file) {
    try {
      untimed(() -> Files.deleteIfExists(file));
      undeleted.remove(file);
    } catch (IOException e) {
      if (Files.exists(file) && undeleted.add(file)) {
        LOG.warn("could not delete {}: {}", file, e.toString());
      }
    }
  }

  void deleteOverdue() {
    undeleted.forEach(this::delete);
  }

  /** From now on, scratch files and segments leave so many bytes free, however small they are. */
  public void spare(long bytes) {
    sparedBytes = bytes;
  }

  /** Throws if so many more bytes in this directory would take what is to be spared. */
  public void requireSpare(Path directory, long bytes) throws IOException {
    if (sparedBytes > 0 && timed(directory.toFile()::getUsableSpace) - bytes < sparedBytes) {
      throw new IOException("No space left but what is kept for the catalog");
    }
  }

  /**
   * Whether a write may soon find no room. A node that stores so many bytes needs as many again for
   * its merges. A write that has just failed counts only where the free space does not tell, since
   * that room may be back.
   */
  public boolean isShortOfSpace(Path directory, long storedBytes) {
    quota.noteStored(storedBytes);
    long wanted = wantedBytes(directory, storedBytes);
    return isShortOfSpace(() -> wanted - directory.toFile().getUsableSpace());
  }

  boolean isShortOfSpace(LongSupplier byFreeSpace) {
    lackingBytes = byFreeSpace;
    return measure() > recentTemporaryBytes() || hasMetAQuota();
  }

  /** Returns the free space below which a node that stores so many bytes is short of it. */
  public static long wantedBytes(Path directory, long storedBytes) {
    return wantedBytes(directory.toFile().getTotalSpace(), storedBytes);
  }

  /** Returns the same for a disk of this size. */
  public static long wantedBytes(long diskBytes, long storedBytes) {
    return Math.min(diskBytes / 5, Math.max(AMPLE_BYTES, storedBytes));
  }

  /** Whether even the {@link DiskChecker}'s small writes keep failing. */
  public boolean failsProbes() {
    return failsProbes;
  }

  /** Returns the most that the node has had on the disk since before it last met a quota. */
  public long peakBytes() {
    return quota.peakBytes();
  }

  /** A scratch file is counted before it grows, and takes a while to go after it is closed. */
  public long recentTemporaryBytes() {
    return Math.max(temporaryBytes.get(), recentTemporaryBytes);
  }

  /** Whether a write has just found no room, on a file system that has never shown a shortage. */
  public boolean hasMetAQuota() {
    return !showsShortage && ticks.get() < fullUntilTick;
  }

  private long measure() {
    long lacking = lackingBytes.getAsLong();
    if (lacking > 0) {
      showsShortage = true;
    }
    return lacking;
  }
}
