package org.geoquilt.storage.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.buffer.BlockSource;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.log.WriteAheadLog;

/**
 * A store's small segments, which are durable in a {@link WriteAheadLog} and are served from
 * memory.
 *
 * <p>A start replays only as much of the log as fits. Most of a long log was released before, and
 * garbage collection releases it again, which makes room for the rest. If no room is made, the rest
 * becomes segment files.
 */
final class LoggedSegments implements WriteAheadLog.Owner, AutoCloseable {
  /** About what the objects of a segment take beside its bytes. */
  private static final long OVERHEAD_BYTES = 2048;

  /** The replay waits for room for so many calls of {@link #maintain}. */
  private static final int PATIENT_ROUNDS = 10;

  private final SegmentDirectory directory;
  private final WriteAheadLog log;

  /** While merges lag so far behind, new segments become files, which slows their writers. */
  private final long mostLiveBytes;

  /** A replay may take more, since it brings released records back. */
  private final long mostHeapBytes;

  private final AtomicLong heapBytes = new AtomicLong();
  private volatile Consumer<StoredSegment> receiver;
  private int roundsWithoutRoom;

  /**
   * Replays the log in the store's directory.
   *
   * @param recovered is given each segment that is replayed now
   * @param added is given each segment that is replayed or appended later, once it is synced
   */
  LoggedSegments(
      SegmentDirectory directory,
      long heapSize,
      Consumer<StoredSegment> recovered,
      Consumer<StoredSegment> added) {
    this.directory = directory;
    mostLiveBytes = heapSize / 16;
    mostHeapBytes = heapSize / 4;
    receiver = recovered;
    log = WriteAheadLog.recover(directory.scratch(), this);
    receiver = added;
  }

  /** The last quarter is left for the records of the file that is replayed next. */
  @Override
  public boolean hasRoom() {
    return heapBytes.get() < mostHeapBytes * 3 / 4;
  }

  @Override
  public void accept(byte[] bytes, Runnable release) {
    long size = bytes.length + OVERHEAD_BYTES;
    StoredSegment stored =
        new StoredSegment(
            bytes,
            () -> {
              heapBytes.addAndGet(-size);
              release.run();
            });
    if (!stored.segment().identity().cluster().equals(directory.cluster())) {
      directory.noteForeign();
      throw stored.segment().blocks().corruption("it belongs to another cluster");
    }
    if (heapBytes.get() + size > mostHeapBytes) {
      directory
          .create(stored.segment().part(), out -> out.write(bytes), _ -> true)
          .ifPresent(receiver);
      release.run();
    } else {
      stored.verifyAll(() -> {});
      heapBytes.addAndGet(size);
      receiver.accept(stored);
    }
  }

  /** A segment whose footer says whose it is becomes a corrupt file, for a {@link Salvage}. */
  @Override
  public void keepDamaged(String name, byte[] bytes) throws IOException {
    Optional<Long> part =
        identityOf(bytes, name)
            .filter(identity -> identity.cluster().equals(directory.cluster()))
            .map(PartIdentity::id);
    if (part.isPresent()) {
      directory.addCorrupt(part.get() + "-" + name, bytes);
    } else {
      directory.abandoned("log").createDirectories().replaceFile(name, bytes);
    }
  }

  private static Optional<PartIdentity> identityOf(byte[] damaged, String name) {
    try {
      BlockSource source = new BlockSource.InMemory(MemorySegment.ofArray(damaged));
      return Optional.of(new SegmentFile(Blocks.ofDamaged(source, name)).identity());
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** Returns false, and stores nothing, if there is no room in memory. */
  boolean tryAppend(List<byte[]> segments) {
    if (log.liveBytes() > mostLiveBytes) {
      return false;
    }
    log.append(segments);
    return true;
  }

  /** Goes on with the replay, and compacts the log. It is for one thread at a time. */
  void maintain() {
    roundsWithoutRoom = hasRoom() ? 0 : roundsWithoutRoom + 1;
    log.resumeReplay(roundsWithoutRoom > PATIENT_ROUNDS);
    log.compact();
  }

  @Override
  public void close() {
    log.close();
  }
}
