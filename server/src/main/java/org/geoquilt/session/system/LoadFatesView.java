package org.geoquilt.session.system;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRecords;
import org.geoquilt.metadata.label.ProducerLabel;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.sql.tree.TableName;

/**
 * The table {@code system.load_fates} tells a restore what has become of each labelled load's rows.
 * Only administrators may read it.
 *
 * <p>A load is {@code stored} if its tables are still there in the storage that it wrote to, and no
 * commit has deleted from that. It is {@code lost} if it came after the last change to any table
 * that is left. Otherwise its fate is {@code unknown}, since nothing records where rows were
 * copied.
 *
 * <p>A producer's row stands for all its loads down to the number of its next lower row, because
 * only recent loads have records.
 *
 * @param systems the list of reference systems, which GDAL and a restore change unasked
 */
public record LoadFatesView(Catalog catalog, AccessControl access, TableName systems) {
  private static final String STORED = "stored";
  private static final String LOST = "lost";
  private static final String UNKNOWN = "unknown";

  /** The tables that are left, and the last version that may have copied rows into one. */
  private record Evidence(Namespace namespace, long lastChange) {
    String fateOf(LoadRecord load) {
      if (!load.tables().isEmpty() && load.tables().stream().allMatch(oid -> holds(oid, load))) {
        return STORED;
      }
      return load.version() > lastChange ? LOST : UNKNOWN;
    }

    String fateWithoutRecord() {
      return lastChange == 0 ? LOST : UNKNOWN;
    }

    private boolean holds(long oid, LoadRecord load) {
      return namespace
          .table(oid)
          .filter(
              table ->
                  load.rows() == 0
                      || (table.deletions() == 0 && table.copiedAt() <= load.version()))
          .isPresent();
    }
  }

  public SystemView view() {
    return new SystemView(
        "system",
        "load_fates",
        "label text, fate text, producer text, number int8, user_name text, as_of int8",
        () -> {
          access.require(Optional.of(Role.ADMINISTRATOR));
          try (SnapshotPin pin = catalog.pin()) {
            return rows(pin.snapshot());
          }
        });
  }

  private Stream<Object[]> rows(Snapshot snapshot) {
    LoadRecords records = catalog.loadRecords();
    long version = snapshot.version();
    Map<String, Long> numbers = records.producers().numbersAt(version);
    List<LoadRecord> loads =
        records.all(List.of()).stream()
            .filter(load -> load.label() != null && load.state() == LoadRecord.State.COMMITTED)
            .filter(load -> load.version() <= version)
            .toList();
    Evidence evidence = evidence(snapshot.namespace(), loads);
    Set<String> plain =
        records.plainLabelsInProducerForm().stream()
            .map(LoadRecord::label)
            .collect(Collectors.toSet());

    List<Object[]> rows = new ArrayList<>();
    Map<String, NavigableMap<Long, String>> ofProducers = new HashMap<>();
    numbers.keySet().forEach(producer -> ofProducers.put(producer, new TreeMap<>()));
    for (LoadRecord load : loads) {
      String fate = evidence.fateOf(load);
      Optional<ProducerLabel> numbered = ProducerLabel.parse(load.label());
      if (numbered.isEmpty() || plain.contains(load.label())) {
        rows.add(SystemView.row(load.label(), fate, null, null, load.user(), version));
      } else if (numbered.get().number() <= numbers.getOrDefault(numbered.get().producer(), 0L)) {
        ofProducers.get(numbered.get().producer()).put(numbered.get().number(), fate);
      }
    }
    Map<String, String> owners = records.producers().owners();
    numbers.forEach(
        (producer, last) ->
            withGaps(ofProducers.get(producer), last, evidence.fateWithoutRecord())
                .forEach(
                    (number, fate) ->
                        rows.add(
                            SystemView.row(
                                "producer:" + producer + ":" + number,
                                fate,
                                producer,
                                number,
                                owners.get(producer),
                                version))));
    return rows.stream();
  }

  /** Adds the highest number of each run of a producer's loads that have no records. */
  private static NavigableMap<Long, String> withGaps(
      NavigableMap<Long, String> recorded, long last, String fate) {
    NavigableMap<Long, String> all = new TreeMap<>(recorded);
    all.putIfAbsent(last, fate);
    recorded.keySet().forEach(number -> all.putIfAbsent(number - 1, fate));
    return all.tailMap(0L, false);
  }

  private Evidence evidence(Namespace namespace, List<LoadRecord> loads) {
    List<Table> left =
        namespace.tables().stream()
            .filter(table -> table.storesRows() && !namespace.isTemporary(table))
            .filter(
                table ->
                    table.schema() != Schema.PUBLIC.oid() || !table.name().equals(systems.name()))
            .toList();
    Set<Long> oids = left.stream().map(Table::oid).collect(Collectors.toSet());
    return new Evidence(
        namespace,
        LongStream.concat(
                left.stream().mapToLong(table -> table.log().version()),
                loads.stream()
                    .filter(load -> !Collections.disjoint(load.tables(), oids))
                    .mapToLong(LoadRecord::version))
            .max()
            .orElse(0));
  }
}
