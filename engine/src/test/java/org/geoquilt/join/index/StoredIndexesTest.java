package org.geoquilt.join.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Geometry;

class StoredIndexesTest {
  private static final String BUILD = "this build";
  private static final Random RANDOM = new Random(5);
  private static final AwkwardShapes SHAPES = new AwkwardShapes(RANDOM);
  private static final SegmentFile POINTS = segment(1, SHAPES::point, 20_000);
  private static final SegmentFile AREAS = segment(2, StoredIndexesTest::area, 10);

  @TempDir Path home;

  private Incarnation first;

  /** A worker's process. It has its own cache, and its own objects for the segments. */
  private final class Incarnation {
    final MemoryBudget memory = MemoryBudget.ofNode(128 << 20, home.resolve("spill"));
    final SegmentFile points = new SegmentFile(POINTS.blocks());
    final SegmentFile areas;
    final StoredIndexes stored;

    Incarnation(String build, SegmentFile shapes) {
      areas = new SegmentFile(shapes.blocks());
      stored = new StoredIndexes(new CacheFiles(Volume.of(home.resolve("indexes")), build), memory);
    }

    JoinIndex index() {
      return JoinIndex.of(points.strata().getFirst(), areas.strata().getFirst(), memory.cache());
    }

    void build() {
      Segment probes = points.strata().getFirst();
      JoinIndexPrebuild.build(probes, areas.strata(), KeyRanges.ALL, memory.cache(), () -> {});
    }

    int load() {
      return stored.load(List.of(points, areas), () -> {});
    }

    void save() {
      stored.save(List.of(points, areas));
    }
  }

  private static Geometry area() {
    return SHAPES.point().buffer(1, 2);
  }

  private static SegmentFile segment(long table, Supplier<Geometry> kind, int leastRows) {
    return Stream.generate(() -> new RandomTable(table, RANDOM, kind, 3 * leastRows))
        .map(rows -> (SegmentFile) rows.parts.getFirst().covering(KeyRanges.ALL))
        .filter(segment -> segment.rows() >= leastRows)
        .findFirst()
        .orElseThrow();
  }

  @BeforeEach
  void buildAndSave() {
    first = new Incarnation(BUILD, AREAS);
    first.build();
    first.save();
  }

  @Test
  void testRestartReadsEveryBlock() {
    Incarnation next = new Incarnation(BUILD, AREAS);

    assertThat(next.load()).isEqualTo(first.index().candidateBlocks()).isGreaterThan(4);
    assertThat(next.index().builtBlocks()).isEqualTo(first.index().builtBlocks());
    assertThat(next.memory.cache().indexBytes()).isGreaterThan(4096);
    assertHasOnlyRightBlocks(next);
  }

  @Test
  void testUseByQueriesIsRemembered() throws IOException {
    first.index().asked = true;
    first.save();
    Incarnation next = new Incarnation(BUILD, AREAS);
    next.load();

    assertThat(next.index().asked).isTrue();
    assertThat(files()).hasSize(1);
  }

  @Test
  @Tag("slow")
  void testDamagedOrTruncatedFileGivesNoWrongBlockAndIsWrittenAgain() throws IOException {
    Path file = files().getFirst();
    byte[] sound = Files.readAllBytes(file);
    Incarnation next = first;
    for (int position = 0; position < sound.length; position += 1 + position / 8) {
      byte[] flipped = sound.clone();
      flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, position))) {
        Files.write(file, damaged);
        next = new Incarnation(BUILD, AREAS);
        next.load();

        assertHasOnlyRightBlocks(next);
        assertThat(file).doesNotExist();
      }
    }
    next.build();
    next.save();
    assertThat(new Incarnation(BUILD, AREAS).load()).isEqualTo(first.index().candidateBlocks());
  }

  @Test
  void testFileOfAnotherBuildIsNotRead() {
    assertThat(new Incarnation("the next build", AREAS).load()).isZero();
  }

  @Test
  void testFileIsNotReadForOtherRowsUnderTheSamePartId() throws IOException {
    SegmentFile namesake = segment(2, StoredIndexesTest::area, 10);
    Incarnation next = new Incarnation(BUILD, namesake);

    assertThat(namesake.identity()).isEqualTo(AREAS.identity());
    assertThat(next.load()).isZero();
    next.save();
    assertThat(files()).isEmpty();
  }

  @Test
  void testRenamedFileIsNotRead() throws IOException {
    Path file = files().getFirst();
    Files.move(file, file.resolveSibling(file.getFileName().toString().replace("COVERED", "ALL")));

    assertThat(new Incarnation(BUILD, AREAS).load()).isZero();
  }

  @Test
  void testDirectoryThatCannotBeWrittenIsNoError() throws IOException {
    Files.delete(files().getFirst());
    Files.delete(home.resolve("indexes"));
    Files.createFile(home.resolve("indexes"));
    Incarnation next = new Incarnation(BUILD, AREAS);
    next.build();
    next.save();

    assertThat(new Incarnation(BUILD, AREAS).load()).isZero();
  }

  private void assertHasOnlyRightBlocks(Incarnation process) {
    for (int block : process.index().builtBlocks()) {
      assertThat(process.index().onHeap(block))
          .usingRecursiveComparison()
          .isEqualTo(first.index().onHeap(block));
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(home.resolve("indexes"))) {
      return files.toList();
    }
  }
}
