package org.geoquilt.storage.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.PooledFile;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.write.AddedColumns;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reference-counted segment, in a file or in memory: open for as long as its store or any {@link
 * SegmentRefs} has it.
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

  private record Alias(int number, int width, List<AddedColumn> lacked) {}

  private record Stamp(Object file, long size, Object changed) {
    static Stamp of(Path path) throws IOException {
      Map<String, Object> now = Files.readAttributes(path, "unix:fileKey,size,ctime");
      return new Stamp(now.get("fileKey"), (Long) now.get("size"), now.get("ctime"));
    }
  }

  /** How many sets of {@link #rowsOutside} are kept. */
  private static final int KEPT_CUTS = 32;

  private static final BitSet NO_ROWS = new BitSet(0);

  /** Null if the segment is in memory, like the disk and the path. */
  private final PooledFile file;

  private final Runnable whenDeleted;
  private final Map<Alias, SegmentFile> aliases = new HashMap<>(0);
  private final Map<List<Long>, BitSet> cuts = new ConcurrentHashMap<>(0);
  private final SegmentFile segment;
  private final AtomicInteger references = new AtomicInteger(1);
  private final WatchedDisk disk;
  private final Path path;
  private volatile Stamp stamp;
  private volatile boolean unwanted;
  private SegmentFile widened;

  // Threads race on these, which at worst costs or saves a few stats.
  private volatile long burstStart = System.nanoTime();
  private int burstLooks;

  /** Opens the file, and checks its footer. The caller holds the one reference. */
  StoredSegment(WatchedDisk disk, Path path, BufferPool pool) throws IOException {
    this.disk = disk;
    this.path = path;
    whenDeleted = () -> disk.delete(path);
    stamp = disk.timed(() -> Stamp.of(path));
    file = new PooledFile(disk, path, stamp.size(), pool);
    try {
      segment = new SegmentFile(file, path.toString());
    } catch (RuntimeException | Error e) {
      file.close(Stream.empty());
      throw e;
    }
  }

  /** A segment in memory. The listener is called once it is unwanted, and no task reads it. */
  StoredSegment(byte[] bytes, Runnable whenDeleted) {
    this.whenDeleted = whenDeleted;
    file = null;
    disk = null;
    path = null;
    stamp = new Stamp(null, bytes.length, null);
    segment = new SegmentFile(MemorySegment.ofArray(bytes), "a segment in memory");
  }

  boolean isInMemory() {
    return file == null;
  }

  /**
   * Returns the segment with all these columns of its table, for reading its rows up to a version.
   * Each number gives another object with the same rows. It fails as {@link
   * AddedColumns#matchingWidth} does.
   */
  synchronized SegmentFile alias(int number, long version, List<AddedColumn> added) {
    int width = AddedColumns.matchingWidth(segment, version, added);
    List<AddedColumn> lacked = AddedColumns.lackedBy(width, added);
    if (number == 0 && lacked.isEmpty() && width == segment.storedColumns()) {
      return segment;
    }
    SegmentFile alias =
        aliases.computeIfAbsent(
            new Alias(number, width, lacked), _ -> AddedColumns.widen(segment, width, lacked));
    widened =
        number == 0 && width == AddedColumns.widthAt(segment, Long.MAX_VALUE) ? alias : widened;
    return alias;
  }

  /** Returns the object that queries read, under which the segment's indexes are cached. */
  synchronized SegmentFile asRead() {
    return widened == null ? segment : widened;
  }

  /** The rows whose versions the piece does not take. The set is not to be changed. */
  BitSet rowsOutside(Piece piece) {
    if (!piece.isCut()) {
      return NO_ROWS;
    }
    Numbers versions = segment.versions();
    if (piece.takes(versions.least()) && piece.takes(versions.greatest())) {
      return NO_ROWS;
    } else if (cuts.size() > KEPT_CUTS) {
      cuts.clear();
    }
    return cuts.computeIfAbsent(
        List.of(piece.after(), piece.newest()),
        _ -> outside(versions, piece.after(), piece.newest()));
  }

  /**
   * Under a feed most tasks cut the newest segments, so this does not branch on a row's version.
   */
  private BitSet outside(Numbers versions, long after, long newest) {
    long[] words = new long[Math.ceilDiv(segment.rows(), Long.SIZE)];
    long[] chunk = new long[Math.min(segment.rows(), Numbers.CHUNK)];
    for (int from = 0, count; from < segment.rows(); from += count) {
      count = Math.min(chunk.length, segment.rows() - from);
      versions.copy(from, from + count, chunk, 0);
      for (int at = 0; at < count; at++) {
        long isOutside = ((newest - chunk[at]) | (chunk[at] - after - 1)) >>> (Long.SIZE - 1);
        words[(from + at) / Long.SIZE] |= isOutside << (from + at);
      }
    }
    return BitSet.valueOf(words);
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
    } else if (isInMemory()) {
      return true;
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

  /** Takes a reference to each segment, or to none if one of them has been closed. */
  static boolean retainAll(List<StoredSegment> segments) {
    for (int at = 0; at < segments.size(); at++) {
      if (segments.get(at).references.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
        segments.subList(0, at).forEach(StoredSegment::release);
        return false;
      }
    }
    return true;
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
    synchronized (this) {
      aliases.values().forEach(SegmentFile::markClosed);
    }
    if (!isInMemory()) {
      file.close(segment.blocks().pages());
    }
    if (unwanted) {
      whenDeleted.run();
    }
  }
}
