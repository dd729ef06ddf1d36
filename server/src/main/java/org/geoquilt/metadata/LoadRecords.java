package org.geoquilt.metadata;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** The records of recent loads. */
final class LoadRecords {
  private final CatalogEntries entries;

  /** Those that the last listing found, by version. They never change. */
  private volatile Map<Long, LoadRecord> known = Map.of();

  /** The versions that the last trimming spared for their labels, so that each is read once. */
  private volatile Set<Long> spared = Set.of();

  LoadRecords(CatalogEntries entries) {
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
        : read(CatalogEntries.escapedPath(CatalogEntries.LABELS, label));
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
    List<LoadRecord> loads = new ArrayList<>();
    entries.numbers(CatalogEntries.LOADS).forEach(version -> at(version).ifPresent(loads::add));
    Map<Long, LoadRecord> byVersion = new HashMap<>();
    for (LoadRecord load : loads) {
      running.remove(load.id());
      byVersion.put(load.version(), load);
    }
    known = byVersion;
    Set<String> labels = loads.stream().map(LoadRecord::label).collect(toCollection(HashSet::new));
    running.values().stream()
        .filter(load -> load.label() == null || labels.add(load.label()))
        .forEach(loads::add);
    return loads;
  }

  void forget() {
    known = Map.of();
    spared = Set.of();
  }

  /** Keeps the last so many records, and as many of the earlier ones that have labels. */
  void keepLast(int count) {
    List<Long> versions = entries.numbers(CatalogEntries.LOADS);
    Set<Long> labelled = new HashSet<>();
    for (long version : versions.subList(0, Math.max(0, versions.size() - count)).reversed()) {
      boolean hasRoom = labelled.size() < count;
      if (hasRoom && (spared.contains(version) || at(version).map(LoadRecord::label).isPresent())) {
        labelled.add(version);
      } else {
        at(version).ifPresent(this::delete);
      }
    }
    spared = labelled;
  }

  private void delete(LoadRecord load) {
    entries.apply(
        pathsOf(load).stream()
            .<StoreOperation>map(path -> new StoreOperation.Delete(path, StoreOperation.ANY))
            .toList());
  }
}
