package org.geoquilt.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.PooledFile;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reference-counted segment file: open for as long as its store or any {@link SegmentRefs} has
 * it.
 *
 * <p>No answer depends on noticing that the file has changed, since {@link PooledFile} serves only
 * checked copies. Tasks look at its status all the same, so that a file that was overwritten or
 * deleted stops counting as a replica within a tenth of a second of its use, and not when the scrub
 * gets to it.
 */
final class StoredSegment {
  private static final Logger LOG = LoggerFactory.getLogger(StoredSegment.class);

  /** Tasks look at a file's status at most this often in each burst of this length. */
  private static final int LOOKS_A_BURST = 8;

  private static final long BURST_NANOS = 100_000_000;

  private record Stamp(Object file, long size, Object changed) {
    static Stamp of(Path path) throws IOException {
      Map<String, Object> now = Files.readAttributes(path, "unix:fileKey,size,ctime");
      return new Stamp(now.get("fileKey"), (Long) now.get("size"), now.get("ctime"));
    }
  }

  private final PooledFile file;
  private final SegmentFile segment;
  private final AtomicInteger references = new AtomicInteger(1);
  private final WatchedDisk disk;
  private final Path path;
  private volatile Stamp stamp;
  private volatile boolean unwanted;

  // Threads race on these, which at worst costs or saves a few stats.
  private volatile long burstStart = System.nanoTime();
  private int burstLooks;

  /** Opens the file, and checks its footer. The caller holds the one reference. */
  StoredSegment(WatchedDisk disk, Path path, BufferPool pool) throws IOException {
    this.disk = disk;
    this.path = path;
    stamp = disk.timed(() -> Stamp.of(path));
    file = new PooledFile(disk, path, stamp.size(), pool);
    try {
      segment = new SegmentFile(file, path.toString());
    } catch (RuntimeException | Error e) {
      file.close(Stream.empty());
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

  /** Checks every block as it is on the disk, pausing after each. */
  void verifyAll(Runnable pause) {
    segment.blocks().verifyStored(pause);
  }

  /** Whether nothing suggests that the file differs from what was written. Costs one stat. */
  boolean isIntact() {
    if (segment.blocks().isCorrupt()) {
      return false;
    }
    try {
      Stamp now = disk.timed(() -> Stamp.of(path));
      if (!now.equals(stamp)) {
        verifyChanged(now);
      }
      return true;
    } catch (IOException | SqlException e) {
      LOG.warn("segment {} is damaged or gone: {}", path, e.toString());
      return false;
    }
  }

  /** The same for a task. While tasks follow each other closely, only some of them pay the stat. */
  boolean seemsIntact() {
    long now = System.nanoTime();
    if (now - burstStart > BURST_NANOS) {
      burstStart = now;
      burstLooks = 0;
    }
    if (burstLooks >= LOOKS_A_BURST) {
      return !segment.blocks().isCorrupt();
    }
    burstLooks++;
    return isIntact();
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
    segment.markClosed();
    file.close(segment.blocks().pages());
    if (unwanted) {
      disk.delete(path);
    }
  }
}
