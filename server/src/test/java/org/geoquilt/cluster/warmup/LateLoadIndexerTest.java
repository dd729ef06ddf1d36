package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sampler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateLoadIndexerTest {
  /** The parts that {@link MadeUpSegments} makes. */
  private static final long POINTS = 3;

  private static final long PATCHES = 4;
  private static final long LATE_POINTS = 5;
  private static final long CELLS = 6;
  private static final long LATE_PATCHES = 7;

  @TempDir Path directory;
  private final ScatteredCluster queries = newQueries();

  /** It stands still, and is before any query's use of an index. */
  private final AtomicLong clock = new AtomicLong(System.nanoTime());

  private SegmentStore store;
  private LateLoadIndexer indexer;

  private static ScatteredCluster newQueries() {
    ScatteredCluster cluster =
        new ScatteredCluster(new Random(1), new Snapshot(1, List.of(), Layout.UNPLACED), List.of());
    cluster.cache = new DerivedDataCache(1 << 30, 0, Duration.ofHours(1));
    return cluster;
  }

  @BeforeEach
  void fillStore() {
    store = SegmentStore.open(directory);
    new MadeUpSegments(store, directory, new SplittableRandom(1)).create();
    indexer = new LateLoadIndexer(store, queries.cache, List::of, clock::get);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  private Segment segment(long part) {
    try (SegmentRefs refs = store.newRefs()) {
      return refs.files(part).getFirst().strata().getFirst();
    }
  }

  private JoinIndex.Lookup join(long probes, long shapes, ScatteredCluster cluster) {
    StoredColumn column =
        new StoredColumn(null, segment(probes), WarmUpTables.GEOMETRY, new int[0]);
    return JoinIndex.use(
        column, segment(shapes), Where.ANYWHERE, JoinIndex.Pairs.COVERED, cluster.gateway());
  }

  private void assertIsIndexed(long probes, long shapes) {
    JoinIndex.Lookup ahead = join(probes, shapes, queries);
    JoinIndex.Lookup plain = join(probes, shapes, newQueries());
    int blockRows = 1 << JoinIndex.POINT_BLOCK_SHIFT;
    for (int block = 0; block * blockRows < segment(probes).rows(); block++) {
      // A query that wants no row builds nothing.
      JoinIndexBlock built = ahead.block(block, 0);
      assertThat(built).usingRecursiveComparison().isEqualTo(plain.block(block, blockRows));
    }
  }

  @Test
  void testLoadGetsTheIndexesThatQueriesUseOnEitherSide() {
    join(POINTS, PATCHES, queries);

    assertThat(indexer.index(LATE_POINTS, () -> {})).isEqualTo(1);
    assertThat(indexer.index(LATE_PATCHES, () -> {})).isEqualTo(1);

    assertIsIndexed(LATE_POINTS, PATCHES);
    assertIsIndexed(POINTS, LATE_PATCHES);
    assertThat(queries.cache.indexesOf(List.of(segment(CELLS)))).isEmpty();
  }

  @Test
  void testMergedLayerWithItsColumnOfVersionsStandsForTheTable() {
    long layer = 100;
    List<Type> types = PlanBuilder.concat(WarmUpTables.TYPES, List.of(Type.BIGINT));
    SegmentSchema schema =
        new SegmentSchema(
            types,
            WarmUpTables.GEOMETRY,
            Optional.of(new LayerHeader(0, 1, 0)),
            List.of(),
            StoredColumnIds.NONE);
    try (PartSorter rows = new PartSorter(layer, schema, Volume.of(directory), new Sampler(1))) {
      Segment points = segment(POINTS);
      for (int row = 0; row < 40_000; row += Batch.TARGET_ROWS) {
        int[] some = RowNumbers.range(row, row + Batch.TARGET_ROWS);
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < WarmUpTables.TYPES.size(); column++) {
          columns.add(points.read(column, some).flat());
        }
        columns.add(Vector.constant(Type.BIGINT, 1L, some.length).flat());
        rows.append(new Batch(some.length, columns));
      }
      rows.finish();
      store.add(layer, out -> rows.writeSegment(KeyRanges.ALL, out));
    }
    join(layer, CELLS, queries);

    assertThat(indexer.index(LATE_POINTS, () -> {})).isEqualTo(1);
  }

  @Test
  void testLoadWaitsForNoJoinThatNobodyRuns() {
    assertThat(indexer.index(LATE_POINTS, () -> {})).isZero();

    join(POINTS, CELLS, queries);
    clock.set(System.nanoTime() + Duration.ofMinutes(1).toNanos());
    assertThat(indexer.index(LATE_POINTS, () -> {})).isZero();
    assertThat(queries.cache.indexBytes()).isZero();
  }

  @Test
  void testSmallSegmentsGetNoIndexWithALoad() {
    join(POINTS, LATE_PATCHES, queries);
    assertThat(indexer.index(LATE_POINTS, () -> {})).isZero();
  }

  @Test
  void testLoadsWaitOnlyToTheLimitAndForAShareOfTheTime() {
    join(POINTS, CELLS, queries);
    long late = LateLoadIndexer.TIME_LIMIT.toNanos() + 1;

    assertThat(indexer.index(LATE_POINTS, () -> clock.addAndGet(late))).isZero();
    assertThat(queries.cache.indexBytes()).isZero();

    clock.addAndGet(LateLoadIndexer.RESTS * late - 1);
    assertThat(indexer.index(LATE_POINTS, () -> {})).isZero();
    clock.incrementAndGet();
    assertThat(indexer.index(LATE_POINTS, () -> {})).isEqualTo(1);
  }
}
