package org.geoquilt.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.data.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment file that is mapped for as long as its store or any lease refers to it.
 *
 * <p>Its bytes can go bad under the mapping in two ways. A program that writes to the file changes
 * its status time, which is looked at before and after every task. A disk may return other bytes
 * for an evicted page, so if this process has read from a disk, the marked blocks are checked again
 * before a task counts. Marks also lapse, in case another process brought such a page in.
 */
final class StoredSegment {
  /**
   * Checking a block again costs about 5 microseconds, so this is under 1% of scanning it often.
   */
  private static final long MARK_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(StoredSegment.class);

  private record Stamp(Object file, long size, Object changed) {
    static Stamp of(Path path) throws IOException {
      Map<String, Object> now = Files.readAttributes(path, "unix:fileKey,size,ctime");
      return new Stamp(now.get("fileKey"), (Long) now.get("size"), now.get("ctime"));
    }
  }

  private final Arena mapping;
  private final SegmentFile segment;
  private final AtomicInteger references = new AtomicInteger(1);
  private final Path path;
  private volatile Stamp stamp;
  private volatile long markedSince = System.nanoTime();
  private long diskReadsAccountedFor = DiskReads.bytes();
  private volatile boolean unwanted;

  /** Maps the file, and checks its footer. The caller holds the one reference. */
  @SuppressWarnings("MustBeClosedChecker") // The last release closes the arena.
  StoredSegment(Path path) throws IOException {
    this.path = path;
    stamp = Stamp.of(path);
    mapping = Arena.ofShared();
    try (FileChannel file = FileChannel.open(path)) {
      MemorySegment bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), mapping);
      segment = new SegmentFile(bytes, path.toString());
    } catch (IOException | RuntimeException e) {
      mapping.close();
      throw e;
    }
  }

  SegmentFile segment() {
    return segment;
  }

  Path path() {
    return path;
  }

  long bytes() {
    return stamp.size();
  }

  /** Checks every block, marked or not, pausing after each. */
  void verifyAll(Runnable pause) {
    segment.blocks().verifyFooter();
    for (int block = 0; block < segment.blocks().count(); block++) {
      segment.blocks().check(block);
      pause.run();
    }
  }

  /** Whether nothing suggests that the file differs from what was written. Costs one stat. */
  boolean isIntact() {
    if (segment.blocks().isCorrupt()) {
      return false;
    }
    try {
      if (System.nanoTime() - markedSince > MARK_NANOS) {
        markedSince = System.nanoTime();
        accountFor(DiskReads.bytes());
        segment.blocks().forget();
      }
      Stamp now = Stamp.of(path);
      if (!now.equals(stamp)) {
        verifyChanged(now);
      }
      return true;
    } catch (IOException | SqlException e) {
      LOG.warn("segment {} is damaged or gone: {}", path, e.toString());
      return false;
    }
  }

  /** Whether all that has been read was right, given the present count of {@link DiskReads}. */
  boolean wasIntact(long diskReads) {
    try {
      accountFor(diskReads);
    } catch (SqlException corrupt) {
      LOG.warn("{}", corrupt.getMessage());
    }
    return isIntact();
  }

  private synchronized void accountFor(long diskReads) {
    if (diskReads > diskReadsAccountedFor) {
      segment.blocks().checkAndForgetMarked();
      diskReadsAccountedFor = diskReads;
    }
  }

  private void verifyChanged(Stamp now) {
    if (now.size() != stamp.size() || !Objects.equals(now.file(), stamp.file())) {
      throw segment.blocks().corruption("its file was cut or replaced");
    }
    verifyAll(() -> {});
    stamp = now;
  }

  /** For a caller that knows of another reference. */
  void retain() {
    references.incrementAndGet();
  }

  /** Has the file deleted when the last reference goes. */
  void markUnwanted() {
    unwanted = true;
  }

  void release() {
    if (references.decrementAndGet() > 0) {
      return;
    }
    mapping.close();
    if (unwanted) {
      SegmentDirectory.delete(path);
    }
  }
}
