package org.geoquilt.join.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import com.google.common.reflect.Reflection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.RandomTable;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.SegmentMerger;
import org.geoquilt.storage.write.TestSegments;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

class JoinIndexTest {
  private static final long PLENTY = 1 << 30;

  private final Random random = new Random(5);
  private final AwkwardShapes shapes = new AwkwardShapes(random);
  private final RandomTable pointTable = new RandomTable(1, random, shapes::point, 9000);
  private final Segment points = segment(pointTable);
  private final RandomTable areaTable =
      new RandomTable(
          2,
          random,
          () ->
              Stream.generate(shapes::shape)
                  .filter(Polygonal.class::isInstance)
                  .findFirst()
                  .orElseThrow(),
          30);
  private final Segment areas = segment(areaTable);

  private static Segment segment(RandomTable table) {
    return table.parts.getFirst().covering(KeyRanges.ALL);
  }

  @Test
  void aBlockWithNoRoomOnTheHeapIsReadBackFromDisk() {
    JoinIndex.Lookup onHeap = index(PLENTY, 0);
    JoinIndex.Lookup onDisk = index(0, PLENTY);
    JoinIndexBlock expected = onHeap.block(0, points.rows());
    assertThat(expected.lists()).isGreaterThan(1);
    assertThat(onDisk.block(0, 0)).isNull();
    onDisk.block(0, points.rows());
    assertThat(onDisk.block(0, 0)).usingRecursiveComparison().isEqualTo(expected);
    assertThat(onDisk.context().memory().cache().indexBytes()).isZero();
    assertThat(onHeap.index().diskBytes()).isZero();
  }

  @Test
  void nothingIsBuiltWhenThereIsNoRoomAnywhere() {
    assertThat(index(0, 0).block(0, points.rows())).isNull();
  }

  @Test
  void prebuildingStopsAtItsShareOfTheCache() {
    long all = prebuild(PLENTY);
    assertThat(prebuild(all * 3)).isEqualTo(all);
    assertThat(prebuild(all)).isBetween(all * 4 / 10, all * 9 / 10);
  }

  @Test
  void aSegmentInheritsTheBlocksThatQueriesUsedOnEitherSide() {
    JoinIndex.Lookup used = index(PLENTY, 0);
    DerivedDataCache cache = used.context().memory().cache();
    JoinIndexBlock expected = used.block(1, points.rows());
    Segment newPoints = segment(pointTable);
    Segment newAreas = segment(areaTable);
    JoinIndexPrebuild.inherit(newPoints, List.of(points), List.of(areas), cache, () -> {});
    JoinIndexPrebuild.inherit(newAreas, List.of(areas), List.of(newPoints), cache, () -> {});

    StoredColumn probes = new StoredColumn(null, newPoints, points.tiledColumn(), new int[0]);
    JoinIndex.Lookup heir =
        JoinIndex.use(probes, newAreas, Where.ANYWHERE, JoinIndex.Pairs.COVERED, used.context());
    assertThat(heir.block(1, 0).encode()).isEqualTo(expected.encode());
    assertThat(heir.block(0, 0)).isNull();
    assertThat(JoinIndex.of(points, newAreas, cache).builtKeys(points)).isEqualTo(KeyRanges.NONE);
  }

  @Test
  @SuppressWarnings("ReferenceEquality") // The proxy equals only itself.
  void testMergedPointsInheritTheirMatchesWithoutBeingRead() {
    TaskContext context = index(PLENTY, 0).context();
    DerivedDataCache cache = context.memory().cache();
    RandomTable many = new RandomTable(3, random, shapes::point, 3 * JoinIndex.FEW_POINTS);
    List<Segment> sources = many.parts.stream().map(part -> part.covering(KeyRanges.ALL)).toList();
    JoinIndex.Lookup used = lookup(sources.getFirst(), context);
    for (int first = 0; first < used.probes().segment.rows(); first += BlockRows.SIZE) {
      used.block(first / BlockRows.SIZE, BlockRows.SIZE);
    }
    long gap = points.homeKey(points.rows() / 2);
    KeyRanges kept = KeyRanges.ALL.minus(KeyRanges.of(gap, points.homeKey(points.rows() * 5 / 8)));
    Segment merged = merge(sources, kept);
    assertThat(merged.rows()).isGreaterThan(JoinIndex.FEW_POINTS);
    Segment heir =
        Reflection.newProxy(
            Segment.class,
            (proxy, method, arguments) -> {
              assertThat(method.getName()).isNotEqualTo("readPoints");
              return method.getName().equals("equals")
                  ? proxy == arguments[0]
                  : method.invoke(merged, arguments);
            });

    JoinIndexPrebuild.inherit(heir, sources, List.of(areas), cache, () -> {});

    JoinIndex carried = JoinIndex.of(heir, areas, cache);
    JoinIndex.Lookup built = lookup(merged, context);
    for (int row = 0; row < merged.rows(); row++) {
      assertThat(matches(carried.onHeap(row / BlockRows.SIZE), row))
          .isEqualTo(matches(built.block(row / BlockRows.SIZE, BlockRows.SIZE), row));
    }
  }

  @Test
  void testCarriedBlocksOfMergedShapesEqualBuiltOnes() {
    int carriedBlocks = 0;
    for (int trial = 0; trial < briefOrFull(30, 150); trial++) {
      RandomTable table = new RandomTable(3, random, shapes::shape, trial % 30 == 0 ? 500 : 20);
      long[] keys = table.homeKeys().toArray();
      Supplier<KeyRanges> coverage =
          () ->
              random.nextInt(3) > 0
                  ? KeyRanges.ALL
                  : KeyRanges.of(keys[random.nextInt(2)], Grid.KEY_LIMIT);
      List<Segment> sources =
          table.parts.stream().map(part -> part.covering(coverage.get())).toList();
      Segment merged =
          merge(
              sources,
              sources.stream()
                  .map(Segment::coverage)
                  .reduce(coverage.get(), KeyRanges::intersection));
      for (JoinIndex.Pairs pairs : JoinIndex.Pairs.values()) {
        JoinIndex.Kind kind = new JoinIndex.Kind(Where.ANYWHERE, pairs);
        carriedBlocks += compareCarried(merged, sources, merged, merged, kind);
        carriedBlocks += compareCarried(merged, sources, merged, areas, kind);
        carriedBlocks += compareCarried(merged, sources, areas, merged, kind);
        carriedBlocks += compareCarried(merged, sources, points, merged, kind);
      }
    }
    assertThat(carriedBlocks).isGreaterThan(briefOrFull(20, 100));
  }

  @Test
  void testShapesOnTheBordersOfSourcesAreCarried() {
    int carriedTrials = 0;
    for (int trial = 0; trial < briefOrFull(12, 100); trial++) {
      RandomTable table =
          new RandomTable(3, random, this::indexableShape, trial % 6 == 0 ? 300 : 30);
      long[] keys = table.homeKeys().toArray();
      long[] borders = random.ints(3, 0, keys.length).mapToLong(at -> keys[at]).sorted().toArray();
      KeyRanges middle = KeyRanges.of(borders[0], borders[1] + 1);
      List<Segment> sources =
          table.parts.stream()
              .flatMap(
                  part ->
                      Stream.of(part.covering(middle), part.covering(KeyRanges.ALL.minus(middle))))
              .toList();
      // In every other trial the merge draws a new border, through strays.
      KeyRanges kept = trial % 2 == 0 ? KeyRanges.ALL : KeyRanges.of(0, borders[2] + 1);
      Segment merged = merge(sources, kept);
      Segment others = segment(new RandomTable(4, random, this::indexableShape, 30));
      for (JoinIndex.Pairs pairs : JoinIndex.Pairs.values()) {
        JoinIndex.Kind kind = new JoinIndex.Kind(Where.ANYWHERE, pairs);
        if (Stream.concat(sources.stream(), Stream.of(merged, others))
            .allMatch(each -> !each.onlyPoints() && each.rows() > 0)) {
          assertThat(compareCarried(merged, sources, merged, merged, kind)).isPositive();
          assertThat(compareCarried(merged, sources, merged, others, kind)).isPositive();
          assertThat(compareCarried(merged, sources, others, merged, kind)).isPositive();
          assertThat(compareCarried(merged, sources, points, merged, kind)).isPositive();
          carriedTrials++;
        }
      }
    }
    assertThat(carriedTrials).isGreaterThan(8);
  }

  private Geometry indexableShape() {
    return Stream.generate(shapes::shape)
        .filter(shape -> shape.getDimension() > 0 && !shape.isEmpty() && EdgeChains.suit(shape))
        .findFirst()
        .orElseThrow();
  }

  /** Returns how many blocks could be carried. */
  private static int compareCarried(
      Segment merged, List<Segment> sources, Segment probes, Segment side, JoinIndex.Kind kind) {
    DerivedDataCache cache = new DerivedDataCache(PLENTY, 0, Duration.ofDays(1));
    CarriedBlocks carried = new CarriedBlocks(merged, sources, cache, () -> {});
    JoinIndex built = JoinIndex.of(probes, side, kind, cache);
    int size = 1 << built.blockShift;
    int count = 0;
    for (int block = 0; block * size < probes.rows(); block++) {
      JoinIndexBlock made = carried.make(probes, side, kind, block);
      if (made != null) {
        built.rebuild(block, probes, side, () -> {});
        for (int probe = 0; probe < Math.min(size, probes.rows() - block * size); probe++) {
          assertThat(matches(made, probe)).isEqualTo(matches(built.onHeap(block), probe));
        }
        count++;
      }
    }
    return count;
  }

  private static Segment merge(List<Segment> sources, KeyRanges kept) {
    List<SegmentFile> files = sources.stream().map(SegmentFile.class::cast).toList();
    Volume scratch = Volume.of(Path.of(System.getProperty("java.io.tmpdir")));
    return TestSegments.build(
        out ->
            SegmentMerger.write(
                PartIdentity.outsideAnyCluster(99),
                kept,
                files,
                List.of(),
                scratch,
                out,
                () -> {}));
  }

  private static int[] matches(JoinIndexBlock block, int row) {
    int list = block.listOf(row % BlockRows.SIZE);
    return IntStream.range(block.start(list), block.start(list + 1)).map(block::shape).toArray();
  }

  private JoinIndex.Lookup lookup(Segment probes, TaskContext context) {
    StoredColumn column = new StoredColumn(null, probes, probes.tiledColumn(), new int[0]);
    return JoinIndex.use(column, areas, Where.ANYWHERE, JoinIndex.Pairs.COVERED, context);
  }

  @Test
  void whatNoQueryHasUsedIsNotInherited() {
    DerivedDataCache cache = new DerivedDataCache(PLENTY, 0, Duration.ofMinutes(1));
    JoinIndexPrebuild.build(points, List.of(areas), KeyRanges.ALL, cache, () -> {});
    Segment heir = segment(pointTable);
    JoinIndexPrebuild.inherit(heir, List.of(points), List.of(areas), cache, () -> {});
    assertThat(JoinIndex.of(heir, areas, cache).builtKeys(heir)).isEqualTo(KeyRanges.NONE);
  }

  private long prebuild(long heapBytes) {
    DerivedDataCache cache = new DerivedDataCache(heapBytes, PLENTY, Duration.ZERO);
    JoinIndexPrebuild.build(points, List.of(areas), KeyRanges.ALL, cache, () -> {});
    return cache.indexBytes();
  }

  @Test
  void aBlockIsTheSameWhileAnotherThreadEvictsItsIndex() {
    JoinIndexBlock expected = index(PLENTY, 0).block(0, points.rows());
    for (long heapBytes : List.of(0L, PLENTY)) {
      JoinIndex.Lookup lookup = index(heapBytes, PLENTY);
      IntStream.range(0, 200)
          .parallel()
          .forEach(
              step -> {
                if (step % 4 == 0) {
                  lookup.index().clear();
                }
                JoinIndexBlock found = lookup.block(0, points.rows());
                assertThat(found == null || Arrays.equals(found.encode(), expected.encode()))
                    .isTrue();
              });
      assertThat(lookup.block(0, points.rows()).encode()).isEqualTo(expected.encode());
    }
  }

  @Test
  void blocksWithOneListOrWithHundredsComeBackAsTheyWere() {
    for (int lists : List.of(1, 256, 257)) {
      JoinIndexBlock.Builder builder = new JoinIndexBlock.Builder(lists);
      for (int point = 0; point < lists; point++) {
        builder.add(1000 + point, IntArrayList.of(point));
      }
      JoinIndexBlock block = builder.build();
      assertThat(JoinIndexBlock.decode(block.encode())).usingRecursiveComparison().isEqualTo(block);
    }
  }

  @Test
  void aDiskThatTakesNothingFailsNobody(@TempDir Path directory) throws IOException {
    Path notADirectory = Files.createFile(directory.resolve("spill"));
    SpilledIndexBlocks spilled = new SpilledIndexBlocks(1, MemoryBudget.ofNode(0, notADirectory));
    spilled.put(0, JoinIndexBlock.NONE);
    assertThat(spilled.get(0)).isNull();
    assertThat(spilled.isOpen()).isFalse();
  }

  private JoinIndex.Lookup index(long heapBytes, long diskBytes) {
    Snapshot nothing = new Snapshot(1, List.of(), Layout.UNPLACED);
    ScatteredCluster quilt = new ScatteredCluster(random, nothing, List.of());
    quilt.cache = new DerivedDataCache(heapBytes, diskBytes, Duration.ofMinutes(1));
    return lookup(points, quilt.gateway());
  }
}
