package org.geoquilt.storage.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerCompactor;
import org.geoquilt.storage.layer.LayerReport;
import org.geoquilt.storage.layer.LayerStore;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.write.SegmentMerger;
import org.geoquilt.storage.write.Spools;

/**
 * One worker's segments, and the layers that they make up. Whatever it reports is synced, and a
 * segment that is found damaged leaves it at once, so that its rows are missing here. Thread-safe:
 * the lock guards the list of segments, and is never held while a file is read or written.
 */
public final class SegmentStore implements AutoCloseable {

  /** The bytes of a segment file, or none. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private final SegmentDirectory directory;
  private final long incarnation = new SecureRandom().nextLong();
  private final SegmentSet segmentSet = new SegmentSet();
  private final Spools spools;
  private final LoggedSegments logged;
  private final Salvage salvage;
  final TableViews views = new TableViews(this);
  private final SegmentLayerFiles layerFiles;
  private final ManifestFiles manifests;
  private final UnlistedSegments unlisted;
  private final LayerStore layers;
  private final LayerCompactor compactor;
  private final AtomicInteger writing = new AtomicInteger();

  /**
   * No merge deletes the files of these loads, since the start may have been an upgrade. Only the
   * controller knows whether a copy of the catalog still names them.
   */
  private final Set<Long> partsAtStart;

  /** Discards that were decided before this catalog version are ignored. */
  private volatile long promisedVersion = Long.MIN_VALUE;

  private long awaitedBytes;
  private Runnable awaiting;

  private SegmentStore(SegmentDirectory directory) {
    this(directory, Runtime.getRuntime().maxMemory());
  }

  SegmentStore(SegmentDirectory directory, long heapSize) {
    this.directory = directory;
    spools = new Spools(directory.scratch());
    salvage = new Salvage(directory, this);
    directory.recover().forEach(segmentSet::add);
    partsAtStart =
        segmentSet.all().stream()
            .map(stored -> stored.segment().part())
            .filter(part -> !MergedParts.isMerged(part))
            .collect(Collectors.toUnmodifiableSet());
    logged = new LoggedSegments(directory, heapSize, segmentSet::add, this::publish);
    manifests = new ManifestFiles(directory.scratch(), directory.cluster());
    layerFiles = new SegmentLayerFiles(this, directory, manifests);
    layers = new LayerStore(layerFiles, manifests.readAll(), System::nanoTime);
    compactor = new LayerCompactor(layers);
    unlisted = new UnlistedSegments(this, directory);
    unlisted.setAside(segmentSet.all(), manifests.damaged()).forEach(layerFiles::delete);
  }

  public LayerStore layers() {
    return layers;
  }

  public LayerCompactor compactor() {
    return compactor;
  }

  public void afterMerging(MergeListener listener) {
    layerFiles.listener = listener;
  }

  /** An id for a part of a layer that is to be copied from a peer. */
  public long newMergedPart(long storage, boolean tombstones) {
    return layerFiles.newPart(storage, tombstones);
  }

  UUID cluster() {
    return directory.cluster();
  }

  /** It grows whenever a view may have changed. */
  long generation() {
    return segmentSet.generation.get() + layers.generation();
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
      // One from the log is never released, so its log file stays for good too.
      if (!stray.isInMemory()) {
        directory.setAsideStray(
            stray.path(), "the catalog went back, and gave its part's id out again");
      }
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
    return layers.consistently(this::list);
  }

  private Inventory list() {
    LayerReport report = compactor.report();
    Map<String, Long> damaged = directory.quarantined();
    List<Long> writes = List.copyOf(spools.writes());
    long freeBytes = directory.scratch().freeBytes();
    synchronized (this) {
      return segmentSet.inventory(incarnation, damaged, writes, report, freeBytes);
    }
  }

  public Salvage salvage() {
    return salvage;
  }

  /**
   * The keys at which all the rows of these logs are held, as far as is known without reading a
   * file. It may wait to fetch the changes that the logs leave out.
   */
  public KeyRanges held(List<ChangeLog> logs) {
    return logs.stream()
        .map(log -> layers.held(log, compactor.assigned()))
        .reduce(KeyRanges.ALL, KeyRanges::intersection);
  }

  /** The highest id of any load's part here. */
  public synchronized OptionalLong newestPart() {
    return segmentSet.all().stream()
        .mapToLong(stored -> stored.segment().part())
        .filter(part -> !MergedParts.isMerged(part))
        .max();
  }

  public long bytes() {
    return bytesOf(_ -> true);
  }

  /** The size of the segments of some parts. */
  public synchronized long bytesOf(LongPredicate parts) {
    return segmentSet.all().stream()
        .filter(stored -> parts.test(stored.segment().part()))
        .mapToLong(StoredSegment::bytes)
        .sum();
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
    add(part, content, _ -> true);
  }

  /** The same, but it fails with XX001 if the segment only has the part's id. */
  public void add(PartRef part, Content content) {
    add(part.id(), content, nonce -> nonce == part.nonce());
  }

  private void add(long part, Content content, LongPredicate isItsNonce) {
    writing.incrementAndGet();
    try {
      directory.create(part, content, isItsNonce).ifPresent(this::publish);
    } finally {
      writing.decrementAndGet();
    }
  }

  /**
   * Adds a segment whose bytes the caller has synced elsewhere, and will add again after a restart.
   *
   * @param released is called once synced layers have its rows, or it has been discarded
   */
  public void addLogged(byte[] segment, Runnable released) {
    publish(new StoredSegment(segment, released));
  }

  /**
   * Stores the small segment files of some parts durably, with one sync. They stay in the log and
   * in memory until synced layers have their rows, or they are discarded.
   */
  public void append(Map<Long, byte[]> byPart) {
    if (!logged.tryAppend(List.copyOf(byPart.values()))) {
      byPart.forEach((part, bytes) -> add(part, out -> out.write(bytes)));
    }
  }

  /**
   * Reads what the start could not, and compacts the log. One thread calls this about once a
   * second.
   */
  public void maintain() {
    try {
      unlisted.retry();
      layers.deleteStranded();
    } finally {
      logged.maintain();
    }
  }

  /** Whether the disk has so little room that nothing should wait to be deleted or merged. */
  public boolean isShortOfSpace() {
    return layerFiles.isShortOfSpace();
  }

  /** Whether a segment is being received or merged. */
  public boolean isWriting() {
    return writing.get() > 0;
  }

  void publish(StoredSegment added) {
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
   * Deletes a load's part. Does not if a layer has rows in it, or if a promise has been given for a
   * later catalog version than the one on which this was decided.
   */
  public void discard(long part, long version) {
    spools.discard(part);
    if (!layers.uses(part) && deleteUnless(part, () -> isVoid(version))) {
      directory.deleteQuarantined(part, KeyRanges.ALL);
    }
  }

  void delete(long part) {
    deleteUnless(part, () -> partsAtStart.contains(part));
  }

  private boolean deleteUnless(long part, BooleanSupplier spared) {
    List<StoredSegment> removed;
    synchronized (this) {
      if (spared.getAsBoolean()) {
        return false;
      }
      removed = segmentSet.of(part);
      removed.forEach(segmentSet::remove);
    }
    removed.forEach(SegmentStore::retire);
    return true;
  }

  /** Whether a discard that was decided at this catalog version must be ignored. */
  public boolean isVoid(long version) {
    return version < promisedVersion;
  }

  /**
   * Checks the manifests and every block of every segment once, calling {@code pause} after each 64
   * KiB.
   */
  public void scrub(Runnable pause) {
    layers.saveAgainUnless(manifests::isSound);
    List<Long> parts;
    synchronized (this) {
      parts = segmentSet.all().stream().map(stored -> stored.segment().part()).distinct().toList();
    }
    parts.forEach(new Scrubber(this, directory, pause)::scrub);
  }

  /** Puts a copy in a segment's place. If the segment has gone meanwhile, the copy goes too. */
  void replace(StoredSegment original, StoredSegment copy) {
    boolean replaced;
    synchronized (this) {
      replaced = segmentSet.remove(original);
      if (replaced) {
        segmentSet.add(copy);
      }
    }
    retire(replaced ? original : copy);
  }

  synchronized List<StoredSegment> segmentsOf(PartRef part) {
    return segmentSet.of(part);
  }

  synchronized List<StoredSegment> retainAll() {
    return retained(segmentSet.all());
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
    if (stored.isInMemory()) {
      stored.markUnwanted();
    } else {
      directory.quarantine(stored.path(), stored.segment().coverage());
    }
    stored.release();
  }

  private static void retire(StoredSegment stored) {
    stored.markUnwanted();
    stored.release();
  }

  /** Closes the segments, each once nothing refers to it. */
  @Override
  public void close() {
    layerFiles.closed = true;
    logged.close();
    spools.close();
    List<StoredSegment> all;
    synchronized (this) {
      all = segmentSet.all();
      all.forEach(segmentSet::remove);
    }
    all.forEach(StoredSegment::release);
  }
}
