package org.geoquilt.storage.store;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.SegmentMerger;
import org.geoquilt.storage.write.Spools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's segments. Whatever it reports or shows is synced, and a segment that is found
 * damaged leaves it at once, so that its rows are missing here. Thread-safe: the lock guards the
 * list of segments, and is never held while a file is read or written.
 */
public final class SegmentStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);

  /** For the new file and its scratch file, with enough left for loads. */
  private static final int AMPLE_ROOM = 3;

  /** The bytes of a segment file, or none. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private final SegmentDirectory directory;
  private final long incarnation = new SecureRandom().nextLong();
  private final SegmentSet segmentSet = new SegmentSet();
  private final Spools spools;
  private final Salvage salvage;
  private final AtomicInteger writing = new AtomicInteger();

  /** Discards that were decided before this catalog version are ignored. */
  private long promisedVersion = Long.MIN_VALUE;

  private long awaitedBytes;
  private Runnable awaiting;

  private SegmentStore(SegmentDirectory directory) {
    this.directory = directory;
    spools = new Spools(directory.scratch());
    salvage = new Salvage(directory, this);
    directory.recover().forEach(segmentSet::add);
  }

  /** Recovers the cluster's segments in a directory, which may be empty, old or absent. */
  public static SegmentStore open(Volume directory, UUID cluster) {
    return new SegmentStore(new SegmentDirectory(directory, cluster, BufferPool.COMMON));
  }

  /** For parts that no catalog lists, on a disk that nobody checks. */
  public static SegmentStore open(Path directory) {
    return open(Volume.of(directory), BufferPool.COMMON);
  }

  public static SegmentStore open(Volume directory, BufferPool pool) {
    return new SegmentStore(new SegmentDirectory(directory, PartIdentity.NO_CLUSTER, pool));
  }

  /** Whether the directory also has segments of another cluster, which are left alone. */
  public boolean hasForeignSegments() {
    return directory.hasForeign();
  }

  /** Sets aside the segments that have the id of one of these parts, but are not of it. */
  public void setAsideStrays(List<PartRef> parts) {
    List<StoredSegment> strays = new ArrayList<>();
    synchronized (this) {
      parts.forEach(part -> strays.addAll(segmentSet.removeStrays(part.id(), part.nonce())));
    }
    setAside(strays);
    salvage.expect(parts);
  }

  private void setAside(List<StoredSegment> strays) {
    for (StoredSegment stray : strays) {
      directory.setAsideStray(
          stray.path(), "the catalog went back, and gave its part's id out again");
      stray.release();
    }
  }

  /** Drawn anew at each start, since nothing tells a disk from an old copy of itself. */
  public long incarnation() {
    return incarnation;
  }

  /** Calls one listener, once, as soon as the segments are this large. It must not wait. */
  public synchronized void onceItHolds(long bytes, Runnable listener) {
    awaitedBytes = bytes;
    awaiting = listener;
    tellIfLarge();
  }

  private synchronized void tellIfLarge() {
    if (awaiting != null
        && segmentSet.all().stream().mapToLong(StoredSegment::bytes).sum() >= awaitedBytes) {
      awaiting.run();
      awaiting = null;
    }
  }

  public WatchedDisk disk() {
    return directory.scratch().disk();
  }

  /** Each write that has any is listed and deleted like a part that covers nothing. */
  public Spools spools() {
    return spools;
  }

  public SegmentRefs newRefs() {
    return new SegmentRefs(this);
  }

  /** From now on, nothing is discarded on the word of an earlier catalog version. */
  public synchronized void promise(long version) {
    promisedVersion = Math.max(promisedVersion, version);
  }

  /** What is here, with a {@link #promise} for that catalog version. */
  public Inventory inventory(long version) {
    List<StoredSegment> all;
    synchronized (this) {
      promise(version);
      all = retained(segmentSet.all());
    }
    quarantineUnless(StoredSegment::isIntact, all);
    all.forEach(StoredSegment::release);
    Map<String, Long> damaged = directory.quarantined();
    List<Long> writes = List.copyOf(spools.writes());
    synchronized (this) {
      return segmentSet.inventory(incarnation, damaged, writes);
    }
  }

  public Salvage salvage() {
    return salvage;
  }

  /** The keys at which all these parts are held, as far as is known without reading a file. */
  public synchronized KeyRanges held(List<PartRef> parts) {
    return PartRef.held(parts, part -> SegmentSet.coverage(segmentSet.of(part)));
  }

  /** The highest id of any part here. */
  public synchronized OptionalLong newestPart() {
    return segmentSet.all().stream().mapToLong(stored -> stored.segment().part()).max();
  }

  public synchronized long bytes() {
    return segmentSet.all().stream().mapToLong(StoredSegment::bytes).sum();
  }

  /** How many segments were found damaged, foreign or of an unknown version since it was opened. */
  public long unreadable() {
    return directory.unreadable();
  }

  /** What is here of one part. */
  public Inventory inventoryOf(long part) {
    try (SegmentRefs refs = newRefs()) {
      List<StoredSegment> segments = refs.segments(part);
      long bytes = segments.stream().mapToLong(StoredSegment::bytes).sum();
      return new Inventory(incarnation, bytes, Map.of(part, SegmentSet.coverage(segments)));
    }
  }

  /** Stores a segment durably. It replaces those of its part that cover nothing else. */
  public void add(long part, Content content) {
    writing.incrementAndGet();
    try {
      directory.create(part, content).ifPresent(this::publish);
    } finally {
      writing.decrementAndGet();
    }
  }

  /** Whether a segment is being received, merged or trimmed. */
  public boolean isWriting() {
    return writing.get() > 0;
  }

  private void publish(StoredSegment added) {
    KeyRanges coverage = added.segment().coverage();
    List<StoredSegment> replaced = new ArrayList<>();
    List<StoredSegment> strays;
    synchronized (this) {
      strays = segmentSet.removeStrays(added.segment().part(), added.segment().identity().nonce());
      for (StoredSegment old : segmentSet.of(added.segment().part())) {
        if (coverage.contains(old.segment().coverage()) && segmentSet.remove(old)) {
          replaced.add(old);
        }
      }
      segmentSet.add(added);
      tellIfLarge();
    }
    setAside(strays);
    replaced.forEach(SegmentStore::retire);
    directory.deleteQuarantined(added.segment().part(), coverage);
  }

  /**
   * Writes a segment of a part for as much of the ranges as is covered here; nothing if none is.
   * The bytes count only if this returns.
   */
  public void export(long part, KeyRanges ranges, OutputStream out) {
    export(part, ranges, out, () -> {});
  }

  private void export(long part, KeyRanges ranges, OutputStream out, Runnable pause) {
    try (SegmentRefs refs = newRefs()) {
      List<StoredSegment> segments = SegmentSet.alike(refs.segments(part));
      KeyRanges coverage = ranges.intersection(SegmentSet.coverage(segments));
      if (!coverage.isEmpty()) {
        List<SegmentFile> sources = segments.stream().map(StoredSegment::segment).toList();
        SegmentMerger.write(
            sources.getFirst().identity(),
            coverage,
            sources,
            List.of(),
            directory.scratch(),
            out,
            pause);
      }
    } catch (IOException e) {
      throw DiskErrors.of("copy a segment", directory.scratch().path(), e);
    }
  }

  /**
   * Writes the rows of some parts as a new part, at those of the keys where all of them are held.
   * Tombstones are applied, unless there is nothing else. Calls {@code pause} every few thousand
   * rows.
   */
  public void merge(List<PartRef> parts, long into, KeyRanges ranges, Runnable pause) {
    try (SegmentRefs refs = newRefs()) {
      TableSegments view = refs.view(parts);
      KeyRanges coverage = ranges.intersection(view.held());
      boolean onlyTombstones = parts.stream().allMatch(PartRef::tombstones);
      List<SegmentFile> rows = files(onlyTombstones ? view.tombstones() : view.rows());
      List<SegmentFile> tombstones = onlyTombstones ? List.of() : files(view.tombstones());
      if (!coverage.isEmpty()) {
        Volume scratch = directory.scratch();
        PartIdentity merged =
            new PartIdentity(directory.cluster(), into, PartRef.mergedNonce(parts));
        add(
            into,
            out -> SegmentMerger.write(merged, coverage, rows, tombstones, scratch, out, pause));
      }
    }
  }

  private static List<SegmentFile> files(List<TableSegments.Split> splits) {
    return splits.stream().map(split -> (SegmentFile) split.segment()).toList();
  }

  /**
   * Cuts a part down to some ranges, which may be none, unless that is too little gain for {@link
   * RewritePolicy}. Does not, if a promise has been given for a later catalog version than the one
   * on which this was decided. Calls {@code pause} every few thousand rows.
   */
  public void trim(long part, KeyRanges kept, long version, Runnable pause) {
    spools.discard(part);
    try (SegmentRefs refs = newRefs()) {
      List<StoredSegment> excess = RewritePolicy.worthRemoving(refs.segments(part), kept);
      if (kept.intersects(SegmentSet.coverage(excess)) && !isVoid(version)) {
        add(part, out -> export(part, kept, out, pause));
      }
      List<StoredSegment> removed;
      synchronized (this) {
        removed = isVoid(version) ? List.of() : excess.stream().filter(segmentSet::remove).toList();
      }
      removed.forEach(SegmentStore::retire);
    }
    if (kept.isEmpty() && !isVoid(version)) {
      directory.deleteQuarantined(part, KeyRanges.ALL);
    }
  }

  /** The parts that lie in several segments, each with their number. */
  public synchronized Map<Long, Long> scattered() {
    Map<Long, Long> counts =
        segmentSet.all().stream()
            .collect(
                Collectors.groupingBy(stored -> stored.segment().part(), Collectors.counting()));
    return Map.copyOf(Maps.filterValues(counts, count -> count > 1));
  }

  /**
   * Rewrites a part's segments as one, if the disk has ample room. It takes no key away, and any
   * that it brings back from a concurrent {@link #trim} is trimmed again.
   */
  public void consolidate(long part, Runnable pause) {
    try (SegmentRefs refs = newRefs()) {
      List<StoredSegment> segments = refs.segments(part);
      long bytes = segments.stream().mapToLong(StoredSegment::bytes).sum();
      if (segments.size() > 1
          && SegmentSet.alike(segments).equals(segments)
          && directory.scratch().path().toFile().getUsableSpace() > AMPLE_ROOM * bytes) {
        add(part, out -> export(part, KeyRanges.ALL, out, pause));
      }
    }
  }

  private synchronized boolean isVoid(long version) {
    return version < promisedVersion;
  }

  /** Checks every block of every segment once, calling {@code pause} after each 64 KiB. */
  public void scrub(Runnable pause) {
    List<Long> parts;
    synchronized (this) {
      parts = segmentSet.all().stream().map(stored -> stored.segment().part()).distinct().toList();
    }
    for (long part : parts) {
      try (SegmentRefs refs = newRefs()) {
        refs.segments(part).forEach(stored -> stored.verifyAll(pause));
      } catch (SqlException corrupt) {
        // Closing the references has set the segment aside.
        LOG.warn("scrub: {}", corrupt.getMessage());
      }
    }
  }

  synchronized SegmentSet.Held retainView(List<PartRef> parts) {
    SegmentSet.Held held = segmentSet.view(parts);
    held.segments().forEach(StoredSegment::retain);
    return held;
  }

  synchronized List<StoredSegment> retainPart(long part) {
    return retained(segmentSet.of(part));
  }

  private static List<StoredSegment> retained(List<StoredSegment> segments) {
    segments.forEach(StoredSegment::retain);
    return segments;
  }

  /** Sets aside those of the caller's segments that are not intact, and counts them. */
  int quarantineUnless(Predicate<StoredSegment> intact, List<StoredSegment> segments) {
    List<StoredSegment> damaged = segments.stream().filter(intact.negate()).toList();
    damaged.forEach(this::quarantine);
    return damaged.size();
  }

  void quarantine(StoredSegment stored) {
    synchronized (this) {
      if (!segmentSet.remove(stored)) {
        return;
      }
    }
    directory.quarantine(stored.path(), stored.segment().coverage());
    stored.release();
  }

  private static void retire(StoredSegment stored) {
    stored.markUnwanted();
    stored.release();
  }

  /** Closes the segments, each once nothing refers to it. */
  @Override
  public void close() {
    spools.close();
    List<StoredSegment> all;
    synchronized (this) {
      all = segmentSet.all();
      all.forEach(segmentSet::remove);
    }
    all.forEach(StoredSegment::release);
  }
}
