package org.geoquilt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.FaultyDisk;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.layer.CatalogView;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.layer.Timelines;
import org.geoquilt.storage.layer.VersionSpan;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes one real store through random loads, added columns, merges, restarts, read errors and
 * forced recoveries, and compares it with a model after each step. The cluster's simulation has no
 * files.
 */
class StoreSimulationTest implements CatalogView {
  private static final long HEAP = 16 << 20;
  private static final long MOST_LOG_BYTES = 12 << 20;
  private static final int STEPS = 120;

  /** This table gets no checkpoint before the end, as if a reservation held it back. */
  private static final long RESERVED = 3;

  private record Table(ChangeLog log, List<List<Object>> rows) {
    int width() {
      return 1 + log.addedColumns().size();
    }
  }

  @TempDir Path directory;
  private final FaultyDisk disk = new FaultyDisk();
  private final RandomRows aborted = RandomRows.of(new Random(1), 3000, 0, true);
  private final Map<Long, Table> tables = new HashMap<>();
  private final List<Long> forks = new ArrayList<>();
  private SplittableRandom random;
  private SegmentStore store;
  private long version = 10;

  // A forced recovery goes on from this copy of the catalog.
  private Map<Long, Table> oldCopy;
  private long oldVersion;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", briefOrFull(2, 12)));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testStoreKeepsEveryRowInBoundedSpace(int seed) throws IOException {
    random = new SplittableRandom(seed);
    for (long id = 1; id <= RESERVED; id++) {
      tables.put(id, new Table(ChangeLog.empty(id), List.of()));
    }
    copyCatalog();
    start();
    for (int step = 0; step < STEPS; step++) {
      // With an odd seed the log is seldom compacted, as if an earlier release had written it.
      step(tables.get(random.nextLong(1, RESERVED + 1)), seed % 2 == 0);
      tables.values().forEach(this::check);
    }
    tables.values().stream().toList().forEach(this::checkpoint);
    maintain();
    assertThat(logBytes()).as("the log at rest").isZero();
  }

  private void step(Table table, boolean maintains) throws IOException {
    int choice = random.nextInt(100);
    if (choice < 35) {
      load(table);
    } else if (choice < 65) {
      append(aborted.part(++version));
      store.discard(version, version);
    } else if (choice < 70) {
      addColumn(table);
    } else if (choice < 88 && table.log.storage() != RESERVED) {
      checkpoint(table);
    } else if (choice < 94) {
      if (maintains) {
        maintain();
      }
    } else if (choice < 96) {
      copyCatalog();
    } else {
      restart(choice < 98);
    }
  }

  /** One load in four has no row on this worker. */
  private void load(Table table) throws IOException {
    List<Type> types = Collections.nCopies(table.width(), Type.BIGINT);
    List<Object[]> added =
        Collections.nCopies(
            Math.min(1, random.nextInt(4)), random.longs(types.size()).boxed().toArray());
    long part = ++version;
    append(
        new TestSegments(
            part,
            new SegmentSchema(types, -1).withIds(table.log.columnIds()),
            Batch.ofRows(types, added),
            new long[] {part},
            List.of(Presence.of(null, part))));
    put(
        table
            .log
            .with(version, List.of(new PartRef(part, false, KeyRanges.ALL)), List.of())
            .inTimeline(forks.size()),
        Stream.concat(table.rows.stream(), added.stream().map(row -> List.of(row))));
  }

  private void append(TestSegments part) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    part.writeTo(KeyRanges.ALL, bytes);
    store.append(Map.of(part.id(), bytes.toByteArray()));
  }

  private void addColumn(Table table) {
    Object value = random.nextLong();
    AddedColumn column =
        AddedColumn.of(table.width(), Type.BIGINT, value).addedTo(table.log.storage());
    put(
        table.log.withAddedColumns(
            Stream.concat(table.log.addedColumns().stream(), Stream.of(column)).toList()),
        table.rows.stream().map(row -> Stream.concat(row.stream(), Stream.of(value)).toList()));
  }

  private void checkpoint(Table table) {
    store.compactor().checkpoint(new TableCheckpoint(table.log, 0), KeyRanges.ALL);
    if (random.nextBoolean()) {
      store.compactor().mergeLoaded(table.log.storage(), () -> {});
    }
    put(table.log.trimmed(version), table.rows.stream());
  }

  private void put(ChangeLog log, Stream<List<Object>> rows) {
    tables.put(log.storage(), new Table(log, rows.toList()));
  }

  private void copyCatalog() {
    oldCopy = Map.copyOf(tables);
    oldVersion = version;
  }

  /** The worker starts after a forced recovery, or else while some of its files cannot be read. */
  private void restart(boolean forced) {
    store.close();
    if (forced) {
      forks.add(oldVersion);
      tables.putAll(oldCopy);
    } else {
      String unreadable = List.of("", ".wal", ".layers", ".segment").get(random.nextInt(4));
      disk.failReads(path -> path.toString().endsWith(unreadable));
    }
    start();
    disk.heal();
    for (int second = 0; second < 20; second++) {
      collectGarbage();
      store.maintain();
    }
    tables.values().forEach(table -> store.salvage().recover(table.log, KeyRanges.ALL, List.of()));
  }

  private void start() {
    Volume volume = new Volume(new WatchedDisk(disk), directory.resolve("segments"));
    store =
        new SegmentStore(
            new SegmentDirectory(volume, PartIdentity.NO_CLUSTER, BufferPool.COMMON), HEAP);
    store.layers().follow(this);
    assertThat(LoggedSegmentsTest.bytesInMemory(store))
        .as("the heap that a start takes")
        .isLessThanOrEqualTo(HEAP / 4);
  }

  private void maintain() {
    collectGarbage();
    store.maintain();
    assertThat(logBytes()).as("the log").isLessThan(MOST_LOG_BYTES);
  }

  private void collectGarbage() {
    Set<Long> listed =
        tables.values().stream()
            .flatMap(table -> table.log.listedParts())
            .map(PartRef::id)
            .collect(Collectors.toSet());
    store.inventory(version).coverage().keySet().stream()
        .filter(part -> !listed.contains(part))
        .forEach(part -> store.discard(part, version));
  }

  private long logBytes() {
    return Stream.of(
            directory.resolve("segments").toFile().listFiles((_, name) -> name.endsWith(".wal")))
        .mapToLong(File::length)
        .sum();
  }

  private void check(Table table) {
    List<List<Object>> found = new ArrayList<>();
    try (SegmentRefs refs = store.newRefs()) {
      TableSegments view = refs.view(table.log);
      assertThat(view.held()).as("the keys that are held").isEqualTo(KeyRanges.ALL);
      for (TableSegments.Split split : view.rows()) {
        IntStream.range(0, split.segment().rows())
            .filter(row -> !split.hidden().get(row))
            .mapToObj(row -> new int[] {row})
            .forEach(
                row ->
                    found.add(
                        IntStream.range(0, table.width())
                            .mapToObj(column -> split.segment().read(column, row).get(0))
                            .toList()));
      }
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(table.rows);
  }

  @Override
  public Timelines timelines(long wanted) {
    return new Timelines("catalog", forks, Long.MAX_VALUE, List.of());
  }

  @Override
  public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
    return Optional.empty();
  }
}
