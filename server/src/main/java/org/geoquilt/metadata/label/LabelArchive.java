package org.geoquilt.metadata.label;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * A static hash table of the labels that are no longer among the recent loads, or that came from a
 * backup. An entry of its own would cost each label several hundred bytes of every coordinator's
 * heap; in a bucket it costs about sixty. No commit writes here.
 *
 * <p>One more entry holds the buckets' total size. Every change replaces it by compare-and-set, so
 * its revision both orders the writers and tells a reader whether its copy is current. {@link
 * RestoreMarkers} say which of the records count.
 */
final class LabelArchive {
  /** This is room for about 400,000 labels, and under half of the smallest catalog's limit. */
  static final long QUOTA_BYTES = 24 << 20;

  /**
   * A user whose labels take less than this may go on beyond the quota, so that no other can stop
   * all loads.
   */
  private static final long ASSURED_BYTES = QUOTA_BYTES / 100;

  /** The assured shares end here. */
  private static final long MAX_BYTES = QUOTA_BYTES * 3 / 2;

  /** This number and the hash function are part of the stored format. */
  private static final int BUCKETS = 256;

  static final String SIZE = CatalogEntries.path(CatalogEntries.LABELS, "archive");

  /** The stored bytes of all buckets, as they were at that revision of the size or later. */
  private record Copy(int revision, List<byte[]> buckets) {}

  /** The hashes of the labels in some buckets, as they were at that revision or later. */
  private record Hashes(int revision, Map<Integer, long[]> sortedByBucket) {}

  /** The bytes of each user's labels, as they were at that revision or later. */
  private record Usage(int revision, Map<String, Long> bytesByUser) {}

  private final CatalogEntries entries;
  private volatile Usage usage;
  private volatile Hashes hashes;
  private volatile SoftReference<Copy> copy = new SoftReference<>(null);

  LabelArchive(CatalogEntries entries) {
    this.entries = entries;
  }

  static int bucketOf(String label) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashString(label, UTF_8).asInt(), BUCKETS);
  }

  private static String path(int bucket) {
    return SIZE + "-" + bucket;
  }

  /** Fails with 53400 if the archive has more than so many bytes. */
  void checkRoom(long limit) {
    checkRoom(entries.store().read(SIZE), limit);
  }

  /** Fails with 53400 if the user may add no label, given the entry at {@link #SIZE}. */
  void checkRoomFor(String user, Optional<MetadataStore.Entry> size) {
    boolean isAssured =
        bytes(size) > QUOTA_BYTES
            && user != null
            && bytesOf(user, size.orElseThrow().revision()) < ASSURED_BYTES;
    checkRoom(size, isAssured ? MAX_BYTES : QUOTA_BYTES);
  }

  private long bytesOf(String user, int revision) {
    Usage current = usage;
    if (current == null || current.revision() != revision) {
      current =
          new Usage(
              revision,
              all()
                  .collect(
                      groupingBy(
                          load -> load.getAuthor().getUser(),
                          summingLong(CatalogProto.Load::getSerializedSize))));
      usage = current;
    }
    return current.bytesByUser().getOrDefault(user, 0L);
  }

  private static void checkRoom(Optional<MetadataStore.Entry> size, long limit) {
    if (bytes(size) > limit) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "there is no room for another load label: labels may take " + (limit >> 20) + " MiB",
          "Nothing was changed. An administrator can make room with"
              + " CALL system.forget_labels(version); system.loads shows the versions.",
          null);
    }
  }

  private static long bytes(Optional<MetadataStore.Entry> size) {
    return size.map(
            entry ->
                EntryFormat.decode(SIZE, entry.data(), CatalogProto.Scalar.parser()).getValue())
        .orElse(0L);
  }

  /**
   * Looks a label up, given the entry at {@link #SIZE}. While that stays the same, a new label
   * costs no read, since the hashes of each bucket are kept.
   */
  Optional<CatalogProto.Load> find(String label, Optional<MetadataStore.Entry> size) {
    if (size.isEmpty()) {
      return Optional.empty();
    }
    Hashes current = hashes;
    if (current == null || current.revision() != size.get().revision()) {
      current = new Hashes(size.get().revision(), new ConcurrentHashMap<>());
      hashes = current;
    }
    int bucket = bucketOf(label);
    long[] sorted = current.sortedByBucket().get(bucket);
    if (sorted == null) {
      sorted =
          read(bucket).stream()
              .flatMap(stored -> stored.getLoadsList().stream())
              .mapToLong(load -> hash(load.getLabel()))
              .sorted()
              .toArray();
      current.sortedByBucket().put(bucket, sorted);
    }
    return Arrays.binarySearch(sorted, hash(label)) < 0 ? Optional.empty() : find(label);
  }

  private static long hash(String label) {
    return Hashing.murmur3_128().hashUnencodedChars(label).asLong();
  }

  private Optional<CatalogProto.Load> find(String label) {
    return read(bucketOf(label)).stream()
        .flatMap(bucket -> bucket.getLoadsList().stream())
        .filter(load -> load.getLabel().equals(label))
        .findAny()
        .flatMap(new RestoreMarkers(entries)::committed);
  }

  /** Returns every label that counts, in no order. */
  Stream<CatalogProto.Load> all() {
    Optional<Integer> revision = entries.store().read(SIZE).map(MetadataStore.Entry::revision);
    if (revision.isEmpty()) {
      return Stream.of();
    }
    Copy current = copy.get();
    if (current == null || current.revision() != revision.get()) {
      List<byte[]> buckets =
          IntStream.range(0, BUCKETS)
              .mapToObj(bucket -> entries.store().read(path(bucket)))
              .flatMap(entry -> entry.map(MetadataStore.Entry::data).stream())
              .toList();
      current = new Copy(revision.get(), buckets);
      copy = new SoftReference<>(current);
    }
    RestoreMarkers restores = new RestoreMarkers(entries);
    return current.buckets().stream()
        .map(data -> EntryFormat.decode(SIZE, data, CatalogProto.LabelBucket.parser()))
        .flatMap(bucket -> bucket.getLoadsList().stream())
        .flatMap(load -> restores.committed(load).stream());
  }

  /** Adds labels of one bucket together with those other steps, or does neither. */
  void tryAdd(List<CatalogProto.Load> loads, List<StoreOperation> alongside) {
    tryChange(
        bucketOf(loads.getFirst().getLabel()),
        labels -> loads.forEach(load -> labels.put(load.getLabel(), load)),
        alongside);
  }

  /**
   * Adds the labels of a restore that is still open. A label that counts already stays as it is.
   */
  void addRestored(Collection<CatalogProto.Load> loads) {
    RestoreMarkers restores = new RestoreMarkers(entries);
    loads.stream()
        .collect(groupingBy(load -> bucketOf(load.getLabel())))
        .forEach(
            (bucket, added) ->
                change(
                    bucket,
                    labels -> {
                      for (CatalogProto.Load load : added) {
                        labels.merge(load.getLabel(), load, restores::merge);
                      }
                    }));
  }

  /**
   * Removes the labels that were committed before this version, those that a restore took back, and
   * those of restores that failed.
   *
   * @param firstOpenId no write with a lower id is open, so a restore with one has ended
   */
  void forgetBefore(long version, long firstOpenId) {
    RestoreMarkers restores = new RestoreMarkers(entries);
    replaceAll(
        stored ->
            restores
                .withoutTakenBack(stored)
                .filter(
                    load ->
                        restores
                            .committed(load)
                            .map(found -> found.getVersion() >= version)
                            .orElse(load.getId() >= firstOpenId)));
  }

  /** Lets the commit of an open restore free these labels, as a version had them. */
  void takeBack(long restore, long version, Set<String> freed) {
    RestoreMarkers restores = new RestoreMarkers(entries);
    freed.stream()
        .collect(groupingBy(LabelArchive::bucketOf))
        .forEach(
            (bucket, some) ->
                change(
                    bucket,
                    labels -> {
                      for (String label : some) {
                        labels.computeIfPresent(
                            label, (_, stored) -> restores.takingBack(stored, restore, version));
                      }
                    }));
  }

  private void replaceAll(Function<CatalogProto.Load, Optional<CatalogProto.Load>> edit) {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      change(
          bucket,
          labels ->
              List.copyOf(labels.keySet())
                  .forEach(
                      label -> labels.compute(label, (_, load) -> edit.apply(load).orElse(null))));
    }
  }

  void invalidateCache() {
    copy.clear();
    hashes = null;
    usage = null;
  }

  private Optional<CatalogProto.LabelBucket> read(int bucket) {
    return entries.value(path(bucket), CatalogProto.LabelBucket.parser());
  }

  private void change(int bucket, Consumer<Map<String, CatalogProto.Load>> edit) {
    CatalogEntries.retryUntil(() -> tryChange(bucket, edit, List.of()));
  }

  private boolean tryChange(
      int bucket, Consumer<Map<String, CatalogProto.Load>> edit, List<StoreOperation> alongside) {
    // The size is read first, so that its compare-and-set also guards the bucket.
    var size = entries.read(SIZE, CatalogProto.Scalar.parser());
    Optional<CatalogProto.LabelBucket> stored = read(bucket);
    CatalogProto.LabelBucket before = stored.orElse(CatalogProto.LabelBucket.getDefaultInstance());
    Map<String, CatalogProto.Load> labels = new LinkedHashMap<>();
    before.getLoadsList().forEach(load -> labels.put(load.getLabel(), load));
    edit.accept(labels);
    var after = CatalogProto.LabelBucket.newBuilder().addAllLoads(labels.values()).build();
    if (after.equals(before) && alongside.isEmpty()) {
      return true;
    }
    long bytes =
        size.map(read -> read.value().getValue()).orElse(0L)
            + after.getSerializedSize()
            - before.getSerializedSize();
    List<StoreOperation> steps = new ArrayList<>(alongside);
    steps.add(put(SIZE, CatalogEntries.scalar(bytes), size.map(CatalogEntries.Read::revision)));
    steps.add(put(path(bucket), after, stored.map(_ -> StoreOperation.ANY)));
    return entries.apply(steps);
  }

  private static StoreOperation put(String path, MessageLite value, Optional<Integer> revision) {
    byte[] data = CatalogEntries.encode(value);
    return revision.isPresent()
        ? new StoreOperation.Replace(path, data, revision.get())
        : new StoreOperation.Create(path, data, false);
  }
}
