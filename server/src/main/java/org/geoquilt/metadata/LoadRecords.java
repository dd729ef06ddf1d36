package org.geoquilt.metadata;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * The records of loads. A commit stores its record by version and by label. When the load is no
 * longer recent, its record is dropped or, if it has a label, moved to the {@link LabelArchive}.
 * Labels move only in that direction, so a reader who looks among the recent loads first misses
 * none.
 */
public final class LoadRecords {
  /**
   * Labels are archived so many at a time, since that makes every gateway read the archive anew.
   */
  private static final int ARCHIVED_TOGETHER = 2000;

  private final CatalogEntries entries;
  private final Leases leases;
  private final LabelArchive archive;

  /** Those that the last listing found, by version. They never change. */
  private volatile Map<Long, LoadRecord> known = Map.of();

  /** The versions that the last trimming spared for their labels, so that each is read once. */
  private volatile Set<Long> spared = Set.of();

  LoadRecords(CatalogEntries entries, Leases leases) {
    this.leases = leases;
    archive = new LabelArchive(entries);
    this.entries = entries;
  }

  /** Steps that store the record, and that are refused if its label is taken. */
  static List<StoreOperation> store(LoadRecord load) {
    byte[] data = CatalogEntries.encode(message(load));
    return pathsOf(load).stream()
        .<StoreOperation>map(path -> new StoreOperation.Create(path, data, false))
        .toList();
  }

  private static List<String> pathsOf(LoadRecord load) {
    String byVersion = CatalogEntries.path(CatalogEntries.LOADS, load.version());
    return load.label() == null
        ? List.of(byVersion)
        : List.of(byVersion, CatalogEntries.escapedPath(CatalogEntries.LABELS, load.label()));
  }

  Optional<LoadRecord> labelled(String label) {
    return label == null
        ? Optional.empty()
        : read(CatalogEntries.escapedPath(CatalogEntries.LABELS, label))
            .or(() -> archive.find(label).map(LoadRecords::committed));
  }

  private Optional<LoadRecord> at(long version) {
    return Optional.ofNullable(known.get(version))
        .or(() -> read(CatalogEntries.path(CatalogEntries.LOADS, version)));
  }

  private Optional<LoadRecord> read(String path) {
    return entries.value(path, CatalogProto.Load.parser()).map(LoadRecords::committed);
  }

  private static CatalogProto.Load message(LoadRecord load) {
    CatalogProto.Load.Builder message = CatalogProto.Load.newBuilder().setId(load.id());
    Optional.ofNullable(load.label()).ifPresent(message::setLabel);
    Optional.ofNullable(load.user()).ifPresent(user -> message.getAuthorBuilder().setUser(user));
    Optional.ofNullable(load.digest()).ifPresent(message::setDigest);
    return message
        .setVersion(load.version())
        .setRows(load.rows())
        .addAllTables(load.tables())
        .build();
  }

  private static LoadRecord committed(CatalogProto.Load load) {
    return new LoadRecord(
        load.getId(),
        load.hasLabel() ? load.getLabel() : null,
        LoadRecord.State.COMMITTED,
        load.getVersion(),
        load.getRows(),
        load.getAuthor().getUser().isEmpty() ? null : load.getAuthor().getUser(),
        load.hasDigest() ? load.getDigest() : null,
        load.getTablesList());
  }

  private static LoadRecord running(long id, CatalogProto.Lease lease) {
    String label = lease.hasName() ? lease.getName() : null;
    return new LoadRecord(id, label, LoadRecord.State.RUNNING, 0, 0, null, null, List.of());
  }

  /**
   * A label is listed once, however many attempts are open. Running loads are read first, so that
   * one that commits meanwhile is not missed.
   */
  List<LoadRecord> all() {
    Map<Long, LoadRecord> running = new LinkedHashMap<>();
    for (long id : entries.numbers(CatalogEntries.WRITES)) {
      entries
          .value(CatalogEntries.path(CatalogEntries.WRITES, id), CatalogProto.Lease.parser())
          .filter(CatalogProto.Lease::getLoad)
          .map(lease -> running(id, lease))
          .ifPresent(load -> running.put(id, load));
    }
    List<LoadRecord> loads = recent();
    known = Maps.uniqueIndex(loads, LoadRecord::version);
    Set<String> labels = loads.stream().map(LoadRecord::label).collect(toCollection(HashSet::new));
    archive
        .all()
        .filter(load -> labels.add(load.getLabel()))
        .map(LoadRecords::committed)
        .forEach(loads::add);
    loads.sort(Comparator.comparingLong(LoadRecord::version));
    loads.forEach(load -> running.remove(load.id()));
    running.values().stream()
        .filter(load -> load.label() == null || labels.add(load.label()))
        .forEach(loads::add);
    return loads;
  }

  private List<LoadRecord> recent() {
    List<LoadRecord> loads = new ArrayList<>();
    entries.numbers(CatalogEntries.LOADS).forEach(version -> at(version).ifPresent(loads::add));
    return loads;
  }

  void invalidateCaches() {
    known = Map.of();
    spared = Set.of();
    archive.invalidateCache();
  }

  /** Fails with 53400 if the labels have used up their quota. */
  public void checkRoomForLabel() {
    archive.checkRoom(LabelArchive.QUOTA_BYTES);
  }

  /**
   * Adds labels from a backup, which count from the commit of the restore that has this id. Their
   * own ids and versions are ignored. A backup that was made at the quota is somewhat over it.
   */
  public void restore(long restore, List<LoadRecord> labelled) {
    archive.checkRoom(2 * LabelArchive.QUOTA_BYTES);
    archive.addRestored(
        labelled.stream()
            .map(load -> message(load).toBuilder().setId(restore).clearVersion().build())
            .toList());
  }

  /** Forgets the labels that were committed before this version, so that they can be used again. */
  public void forgetLabelsBefore(long version) {
    CatalogEntries.retryUntil(entries::catchUp);
    long firstOpenId = leases.firstOpenId();
    for (LoadRecord load : recent()) {
      if (load.label() != null && load.version() < version) {
        String path = pathsOf(load).getFirst();
        CatalogEntries.retryUntil(() -> entries.apply(deletion(load)) || read(path).isEmpty());
      }
    }
    archive.forgetBefore(version, firstOpenId);
  }

  /** Keeps the last so many records. Of the earlier ones, it archives those that have labels. */
  void keepLast(int count) {
    List<Long> versions = entries.numbers(CatalogEntries.LOADS);
    Set<Long> labelled = new HashSet<>();
    for (long version : versions.subList(0, Math.max(0, versions.size() - count))) {
      if (spared.contains(version) || at(version).map(LoadRecord::label).isPresent()) {
        labelled.add(version);
      } else {
        at(version).map(LoadRecords::deletion).ifPresent(entries::apply);
      }
    }
    spared = labelled;
    if (labelled.size() >= Math.min(count, ARCHIVED_TOGETHER)) {
      labelled.stream()
          .flatMap(version -> at(version).stream())
          .collect(groupingBy(load -> LabelArchive.bucketOf(load.label())))
          .values()
          .forEach(this::moveToArchive);
    }
  }

  /** If another writer comes between, the records stay where they are until the next trimming. */
  private void moveToArchive(List<LoadRecord> ofOneBucket) {
    archive.tryAdd(
        ofOneBucket.stream().map(LoadRecords::message).toList(),
        ofOneBucket.stream().flatMap(load -> deletion(load).stream()).toList());
  }

  private static List<StoreOperation> deletion(LoadRecord load) {
    return pathsOf(load).stream()
        .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
        .toList();
  }
}
