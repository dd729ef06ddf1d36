package org.geoquilt.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.KnownBug;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table has one column and one row. Then it gets a second column, which the catalog forgets. */
class LostColumnTest implements CatalogView {
  private static final long STORAGE = 99;
  private static final AddedColumn YEAR = AddedColumn.of(1, Type.BIGINT, 2026L);

  @TempDir Path directory;
  private final List<Long> forks = new ArrayList<>();
  private SegmentStore store;
  private ChangeLog first;

  @BeforeEach
  void createTable() {
    open();
    first = load(ChangeLog.empty(STORAGE), 10, 1L);
  }

  @AfterEach
  void close() {
    store.close();
  }

  static List<AddedColumn> successors() {
    return List.of(AddedColumn.of(1, Type.BIGINT, 1L), AddedColumn.of(1, Type.TEXT, "one"));
  }

  @ParameterizedTest
  @MethodSource("successors")
  void testColumnAfterAForcedRecoveryHasItsOwnDefault(AddedColumn successor) {
    merge(load(first.withAddedColumns(List.of(YEAR)), 12, 2L, 1999L));
    store.close();
    forks.add(10L);
    open();

    ChangeLog altered = first.trimmed(10).withAddedColumns(List.of(successor));
    assertThat(secondColumn(altered)).containsExactly(successor.decodedValue());

    ChangeLog loaded = load(altered.inTimeline(1), 20, 3L, successor.decodedValue());
    merge(loaded);
    assertThat(secondColumn(loaded)).hasSize(2).containsOnly(successor.decodedValue());
  }

  @Test
  void testColumnThatOnlyACopyWroteIsLostToo() {
    ChangeLog altered = first.withAddedColumns(List.of(YEAR));
    TestLayers.copy(store, store, altered, new LayerMap.Gap(KeyRanges.ALL, 0, 10));
    assertThat(secondColumn(altered)).containsExactly(2026L);

    assertThat(secondColumn(first.withAddedColumns(List.of(successors().getFirst()))))
        .containsExactly(1L);
  }

  @Test
  void testMergeDropsNoColumnThatRowsWereWrittenWith() {
    ChangeLog forgetful = load(first, 12, 2L, 1999L);

    store.compactor().mergeLoaded(STORAGE, () -> {});

    assertThat(secondColumn(forgetful.withAddedColumns(List.of(YEAR))))
        .containsExactlyInAnyOrder(2026L, 1999L);
  }

  @Test
  void testVersionsAreNotReadAsAMissingColumn() {
    ChangeLog narrow = load(first, 12, 2L);
    merge(narrow);

    assertThatThrownBy(() -> secondColumn(narrow))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.NOT_IN_PREREQUISITE_STATE));
  }

  @ParameterizedTest
  @MethodSource("successors")
  void testColumnThatRelease03MergedIsLostToo(AddedColumn successor) throws IOException {
    merge(load(first.withAddedColumns(List.of(YEAR)), 12, 2L, 1999L));
    store.close();
    removeVersionsOfColumns();
    forks.add(10L);
    open();

    ChangeLog altered = first.trimmed(10).withAddedColumns(List.of(successor.addedTo(STORAGE)));
    assertThat(secondColumn(altered)).containsExactly(successor.decodedValue());

    ChangeLog loaded = load(altered.inTimeline(1), 20, 3L, successor.decodedValue());
    merge(loaded);
    assertThat(secondColumn(loaded)).hasSize(2).containsOnly(successor.decodedValue());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testRowsThatWereWrittenWithAnotherColumnAreMissing(boolean merges) {
    ChangeLog written = load(first.withAddedColumns(List.of(YEAR.addedTo(STORAGE))), 12, 2L, 1999L);
    if (merges) {
      merge(written);
    }
    store.close();
    open();

    try (SegmentRefs refs = store.newRefs()) {
      ChangeLog mistaken = written.withAddedColumns(List.of(YEAR.addedTo(STORAGE)));
      assertThat(refs.view(mistaken).held()).isEqualTo(KeyRanges.NONE);
    }
    assertThat(secondColumn(written)).containsExactlyInAnyOrder(2026L, 1999L);
  }

  @Test
  void testRowsThatLackAColumnWhichWasNotAddedAreMissing() {
    ChangeLog mistaken = first.withAddedColumns(List.of(AddedColumn.of(2, Type.BIGINT, 1L)));

    try (SegmentRefs refs = store.newRefs()) {
      assertThat(refs.view(mistaken).held()).isEqualTo(KeyRanges.NONE);
    }
  }

  @Test
  @KnownBug(name = "lost-column-of-0.3-shows-in-another", failsWith = "2026")
  void testTwoColumnsOfRelease03AreToldApart() throws IOException {
    merge(load(first.withAddedColumns(List.of(YEAR)), 12, 2L, 1999L));
    store.close();
    removeVersionsOfColumns();
    forks.add(10L);
    open();

    assertThat(secondColumn(first.trimmed(10).withAddedColumns(successors().subList(0, 1))))
        .containsExactly(1L);
  }

  /** Gives the one merged file, which has two columns, the footer of release 0.3. */
  private void removeVersionsOfColumns() throws IOException {
    Path file =
        Iterables.getOnlyElement(
                List.of(
                    directory
                        .resolve("segments")
                        .toFile()
                        .listFiles((_, name) -> name.endsWith(".segment"))))
            .toPath();
    Blocks blocks = new SegmentFile(MemorySegment.ofArray(Files.readAllBytes(file)), "").blocks();
    try (OutputStream out = Files.newOutputStream(file)) {
      BlockOutput copy = new BlockOutput(out, () -> {});
      copy.write(blocks.slice(Long.BYTES, blocks.checksumsStart()));
      copy.finish(Arrays.copyOf(blocks.descriptor(), blocks.descriptor().length - 2 * Long.BYTES));
    }
  }

  private void open() {
    store = SegmentStore.open(directory.resolve("segments"));
    store.layers().follow(this);
  }

  /** Commits one row, and takes it into a layer. */
  private ChangeLog load(ChangeLog log, long version, Object... row) {
    List<Type> types =
        Stream.of(row).map(value -> value instanceof String ? Type.TEXT : Type.BIGINT).toList();
    TestSegments part =
        new TestSegments(
            version,
            new SegmentSchema(types, -1).withIds(log.columnIds()),
            Batch.ofRows(types, List.<Object[]>of(row)),
            new long[] {version},
            List.of(Presence.of(null, version)));
    store.add(version, out -> part.writeTo(KeyRanges.ALL, out));
    ChangeLog next =
        log.with(version, List.of(new PartRef(version, false, KeyRanges.ALL)), List.of());
    store.compactor().checkpoint(new TableCheckpoint(next, 0), KeyRanges.ALL);
    return next;
  }

  private void merge(ChangeLog log) {
    store.compactor().mergeLoaded(log.storage(), () -> {});
    assertThat(store.layers().partsOf(log.storage())).hasSize(1);
  }

  private List<Object> secondColumn(ChangeLog log) {
    try (SegmentRefs refs = store.newRefs()) {
      return refs.view(log).rows().stream()
          .flatMap(
              split ->
                  IntStream.range(0, split.segment().rows())
                      .filter(row -> !split.hidden().get(row))
                      .mapToObj(row -> split.segment().read(1, new int[] {row}).get(0)))
          .toList();
    }
  }

  @Override
  public Timelines timelines(long version) {
    return new Timelines("catalog", forks, 100, List.of());
  }

  @Override
  public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
    return Optional.empty();
  }
}
