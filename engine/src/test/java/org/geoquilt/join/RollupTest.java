package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.geoquilt.expression.Expressions.call;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.join.rollup.StoredRollups;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.Amortized;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.TestSegments;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

class RollupTest {
  private static final int POINTS = 30_000;
  private static final int CODES = 5000;
  private static final int WIDTH = RandomTable.TYPES.size();

  private final SingleWorker worker = new SingleWorker();
  private final List<Table> tables = new ArrayList<>();
  private final List<Geometry> points =
      IntStream.range(0, POINTS)
          .<Geometry>mapToObj(
              i -> Geometries.factory(0).createPoint(new Coordinate(i % 200 / 100.0, i / 20_000.0)))
          .toList();

  RollupTest() {
    addTable(1, points);
    addTable(2, List.of(Geometries.factory(0).toGeometry(new Envelope(-1, 3, -1, 3))));
    worker.fastPaths = _ -> true;
  }

  @Test
  void testRollupBuiltDuringKeyLookupHasAllRows() {
    assertThat(count("=", 7)).isEqualTo(POINTS / CODES);
    assertThat(worker.counts).containsKey("rollup");

    assertThat(count(">=", 0)).isEqualTo(POINTS);
    assertThat(worker.counts).containsEntry("rollup", (long) POINTS + POINTS / CODES);
  }

  @Test
  void testRollupServesManyDeletedRowsAndOlderSnapshots() {
    worker.fastPaths = worthwhile -> worthwhile;
    for (int deleted : new int[] {0, 100, 9000, 9500, 9200, 50}) {
      deleteFirst(deleted);
      for (int run = 0; run < 30; run++) {
        worker.counts.clear();
        assertThat(count(">=", 0)).isEqualTo(POINTS - deleted);
      }
      assertThat(worker.counts).containsEntry("rollup", (long) POINTS - deleted);
    }
  }

  @Test
  void testRollupServesSegmentsThatHaveGivenKeysAway() {
    tables.removeLast();
    addTable(
        2,
        points.stream()
            .map(Geometry::getCoordinate)
            .map(at -> new Envelope(at.x - 0.001, at.x + 0.001, at.y - 0.001, at.y + 0.001))
            .map(Geometries.factory(0)::toGeometry)
            .toList());
    long[] keys = presences(points).stream().mapToLong(Presence::homeKey).sorted().toArray();
    KeyRanges kept = KeyRanges.of(0, keys[POINTS * 2 / 3]);
    worker.ranges = kept;
    worker.tables.replaceAll(
        (_, all) ->
            new TableSegments(
                kept, List.of(new Split(all.rows().getFirst().segment(), kept)), List.of()));

    assertThat(count(">=", 0)).isEqualTo(POINTS * 2 / 3);
    assertThat(worker.counts).containsKey("rollup");
  }

  /** The build would fail, and leave no rollup, if it divided by the first area's code of 0. */
  @Test
  void testBuildComputesNothingOfHiddenShapes() {
    makeTwoAreas();
    Scan open = scan(2);
    Expr policy = new Guard(call(">", code(0), integer(0)), true).term();

    assertThat(sumOverAreas(new Scan(2, Scan.CONCEALED, open.columns(), open.types(), policy), 0))
        .isEqualTo(POINTS);
    assertThat(worker.counts).containsEntry("rollup", (long) POINTS);
  }

  /** A text can take any time to make, so a timeout would tell what a deleted shape had. */
  @Test
  void testBuildMakesNoTextOfDeletedShapes() {
    delete(2, makeTwoAreas().subList(0, 1));

    assertThat(sumOverAreas(scan(2), 0)).isEqualTo(POINTS);
    assertThat(worker.counts).containsEntry("rollup", (long) POINTS);
  }

  /** This is the control of the two tests above. */
  @Test
  void testRollupOfTextsFollowsDeletedShapes() {
    List<Geometry> areas = makeTwoAreas();
    for (int deleted : new int[] {1, 0, 2, 1}) {
      delete(2, areas.subList(0, deleted));
      worker.counts.clear();

      assertThat(sumOverAreas(scan(2), 1)).isEqualTo((2L - deleted) * POINTS);
      assertThat(worker.counts).containsEntry("rollup", (2L - deleted) * POINTS);
    }
  }

  @Test
  void testRollupFollowsNewAndMergedShapesWithoutAnotherBuild() {
    worker.fastPaths = worthwhile -> worthwhile;
    List<Geometry> areas = new ArrayList<>();
    for (int code = 0; code < 30; code++) {
      double left = code / 20.0 - 0.005;
      areas.add(Geometries.factory(0).toGeometry(new Envelope(left, left + 0.01, -1, 3)));
    }
    int pointsInEach = POINTS / 200;
    replaceAreas(areas.subList(0, 20));
    for (int run = 0; run < 30; run++) {
      assertThat(countInAreasFrom(run % 10)).isEqualTo((20L - run % 10) * pointsInEach);
    }
    for (int size : new int[] {21, 22, 15, 30}) {
      replaceAreas(areas.subList(0, size));
      worker.counts.clear();
      assertThat(countInAreasFrom(3)).isEqualTo((size - 3L) * pointsInEach);
      assertThat(worker.counts).containsEntry("rollup", (size - 3L) * pointsInEach);
    }
  }

  @Test
  void testRollupOutlastsTheSegmentsOfItsSide() {
    List<Geometry> areas = makeTwoAreas();
    countUntilRollupsServe(2);

    replaceAreas(areas);
    assertThat(rowsFromRollups(2)).isEqualTo(2L * POINTS);
    delete(2, areas.subList(0, 1));
    assertThat(rowsFromRollups(1)).isZero();
  }

  @Test
  void testFirstTaskAfterARestartReadsTheStoredRollup(@TempDir Path home) {
    CacheFiles files = storeRollups(home);

    restartWith(files);
    assertThat(rowsFromRollups(1)).isEqualTo(POINTS);
    restartWith(new CacheFiles(Volume.of(home), "the next build"));
    assertThat(rowsFromRollups(1)).isZero();
  }

  @Test
  void testDamagedFileOfARollupIsNotBelieved(@TempDir Path home) throws IOException {
    CacheFiles files = storeRollups(home);
    Path file = home.resolve(files.names().getFirst());
    byte[] sound = Files.readAllBytes(file);
    for (int position = 0; position < sound.length; position += 1 + position) {
      byte[] flipped = sound.clone();
      flipped[position] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, position))) {
        Files.write(file, damaged);
        restartWith(files);
        assertThat(rowsFromRollups(1)).isZero();
        assertThat(file).doesNotExist();
      }
    }
  }

  @Test
  void testFilesOfRollupsGoWithTheirSegmentOrWhenIdle(@TempDir Path home) {
    CacheFiles files = storeRollups(home);
    restartWith(files).save(List.of(), true);
    assertThat(files.names()).isEmpty();

    StoredRollups stored = restartWith(storeRollups(home));
    stored.save(segmentFiles(), true);
    assertThat(files.names()).isNotEmpty();
    IntStream.range(0, 300).forEach(_ -> stored.save(segmentFiles(), true));
    assertThat(files.names()).isEmpty();
  }

  /** Each task is cancelled as soon as it builds, as one that loses to its hedge may be. */
  @Test
  void testBuildOutlastsTheCancellationOfItsTask() {
    worker.fastPaths = worthwhile -> worthwhile;
    AtomicBoolean isCancelled = new AtomicBoolean();
    worker.atCheckpoint =
        () -> {
          isCancelled.compareAndSet(false, isAskedBy("LocalContext"));
          if (isCancelled.get()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the task was cancelled");
          }
        };
    assertThatThrownBy(() -> countUntilRollupsServe(1)).hasMessageContaining("cancelled");

    worker.atCheckpoint = () -> {};
    assertThat(rowsFromRollups(1)).isEqualTo(POINTS);
  }

  private void countUntilRollupsServe(int areas) {
    worker.fastPaths = worthwhile -> worthwhile;
    assertThat(IntStream.range(0, 30).anyMatch(_ -> rowsFromRollups(areas) > 0)).isTrue();
  }

  /** Counts all pairs, in so many areas, and returns how many of them rollups have given. */
  private long rowsFromRollups(int areas) {
    worker.counts.clear();
    assertThat(count(">=", 0)).isEqualTo((long) areas * POINTS);
    return worker.counts.getOrDefault("rollup", 0L);
  }

  private CacheFiles storeRollups(Path home) {
    CacheFiles files = new CacheFiles(Volume.of(home), "this build");
    StoredRollups stored = restartWith(files);
    for (int round = 0; round < 2; round++) {
      assertThat(files.names()).isEmpty();
      countUntilRollupsServe(1);
      stored.save(segmentFiles(), true);
    }
    assertThat(files.names()).hasSize(1);
    return files;
  }

  private StoredRollups restartWith(CacheFiles files) {
    worker.restart();
    StoredRollups stored = new StoredRollups(files, worker.memory().cache());
    stored.load(segmentFiles());
    return stored;
  }

  private List<SegmentFile> segmentFiles() {
    return List.of((SegmentFile) worker.tables.get(1L).rows().getFirst().segment());
  }

  /** The build would fail if it divided by the deleted area's code of 0. */
  @Test
  void testBuildComputesNothingOfDeletedShapes() {
    delete(2, makeTwoAreas().subList(0, 1));
    Plan pairs = joined(scan(1), new Filter(scan(2), call("<", code(0), integer(9))));
    Plan rows = PlanBuilder.append(pairs, List.of(call("%", code(0), code(WIDTH))));
    assertThat(
            total(
                rows,
                new AggregateCall("count", List.of(2 * WIDTH), false, -1, List.of(), Type.BIGINT)))
        .isEqualTo(POINTS);
    assertThat(worker.counts).containsEntry("rollup", (long) POINTS);
  }

  /** Each scan begins when the one before it has read a block. */
  @Test
  void testOverlappingScansLeaveMostRowsToRollups() {
    worker.fastPaths = worthwhile -> worthwhile;
    assertThat(count(">=", CODES)).isZero();
    AtomicInteger begun = new AtomicInteger(1);
    AtomicInteger blocks = new AtomicInteger();
    worker.atCheckpoint =
        () -> {
          if (isAskedBy("SlotReader") && blocks.incrementAndGet() % 2 == 0) {
            while (begun.getAndIncrement() < 9) {
              assertThat(count(">=", 0)).isEqualTo(POINTS);
            }
          }
        };

    assertThat(count(">=", 0)).isEqualTo(POINTS);
    assertThat(worker.counts.get("rollup")).isGreaterThanOrEqualTo(6L * POINTS);
  }

  @Test
  void testOnlyOneTaskBuildsAValueAtATime() {
    Segment segment = worker.tables.get(1L).rows().getFirst().segment();
    Amortized<String> first = new Amortized<>(worker, segment, "key", String.class);
    Amortized<String> second = new Amortized<>(worker, segment, "key", String.class);
    Supplier<String> never = () -> fail("a second build");

    first.pay(
        1,
        1,
        () -> {
          second.pay(100, 1, never, _ -> 0);
          return "built";
        },
        _ -> 0);
    second.pay(100, 1, never, _ -> 0);

    assertThat(second.get()).isEqualTo("built");
  }

  @Test
  void testBuiltValueIsKeptInACacheFullOfOftenUsedOnes() {
    Segment segment = worker.tables.get(1L).rows().getFirst().segment();
    DerivedDataCache cache = worker.memory().cache();
    for (int use = 0; use < 10_000; use++) {
      cache.value(segment, use % 1000, () -> 0, _ -> 1 << 20);
    }
    long bytes = cache.bytes() / 8;
    new Amortized<>(worker, segment, "key", String.class).pay(1, 1, () -> "built", _ -> bytes);
    assertThat(new Amortized<>(worker, segment, "key", String.class).get()).isEqualTo("built");
  }

  private static boolean isAskedBy(String type) {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .dropWhile(frame -> !frame.getClassName().endsWith(".SingleWorker"))
                    .skip(1)
                    .findFirst())
        .orElseThrow()
        .getClassName()
        .endsWith("." + type);
  }

  private void addTable(long id, List<Geometry> shapes) {
    long[] ids = LongStream.range(0, shapes.size()).toArray();
    List<Presence> presences = presences(shapes);
    List<Object[]> rows = new ArrayList<>();
    GeometrySummary summary = GeometrySummary.NONE;
    for (int row = 0; row < ids.length; row++) {
      rows.add(new Object[] {ids[row], ids[row] % CODES, shapes.get(row)});
      summary = summary.merge(GeometrySummary.of(shapes.get(row), presences.get(row)));
    }
    SegmentSchema schema = new SegmentSchema(RandomTable.TYPES, RandomTable.GEOMETRY);
    Segment segment =
        new TestSegments(id, schema, Batch.ofRows(RandomTable.TYPES, rows), ids, presences)
            .covering(KeyRanges.ALL);
    worker.tables.put(
        id,
        new TableSegments(KeyRanges.ALL, List.of(new Split(segment, KeyRanges.ALL)), List.of()));
    tables.add(
        new Table(
            id,
            "t" + id,
            RandomTable.COLUMNS,
            List.of(new Part(id, false, ids.length, KeyRanges.ALL, summary))));
  }

  private static List<Presence> presences(List<Geometry> shapes) {
    return IntStream.range(0, shapes.size())
        .mapToObj(row -> Presence.of(shapes.get(row), row))
        .toList();
  }

  /** Both hold all the points, and their codes are 0 and 1. */
  private List<Geometry> makeTwoAreas() {
    List<Geometry> areas =
        List.of(
            Geometries.factory(0).toGeometry(new Envelope(-1, 3, -1, 3)),
            Geometries.factory(0).toGeometry(new Envelope(-2, 4, -2, 4)));
    replaceAreas(areas);
    return areas;
  }

  /** The areas get a new segment, in which each has the same id as before. */
  private void replaceAreas(List<Geometry> areas) {
    tables.removeLast();
    addTable(2, areas);
  }

  private long countInAreasFrom(long code) {
    return total(
        joined(scan(1), new Filter(scan(2), call(">=", code(0), integer(code)))),
        new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT));
  }

  private void deleteFirst(int rows) {
    delete(1, points.subList(0, rows));
  }

  private void delete(long table, List<Geometry> first) {
    Segment names =
        TestSegments.tombstones(9, LongStream.range(0, first.size()).toArray(), presences(first))
            .covering(KeyRanges.ALL);
    worker.tables.put(
        table,
        new TableSegments(
            KeyRanges.ALL,
            worker.tables.get(table).rows(),
            List.of(new Split(names, KeyRanges.ALL))));
  }

  /** Counts the points in the area whose code compares so with a number. */
  private long count(String comparison, long code) {
    Plan some = new Filter(scan(1), call(comparison, code(0), integer(code)));
    return total(
        joined(some, scan(2)),
        new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT));
  }

  /** Adds 1 for each pair, by way of a text and a division by the area's code plus a number. */
  private long sumOverAreas(Scan areas, long added) {
    Plan pairs = joined(scan(1), new Filter(areas, call("<", code(0), integer(9))));
    Expr digit = call("/", call("%", code(0), integer(10)), call("+", code(WIDTH), integer(added)));
    Plan rows =
        PlanBuilder.append(pairs, List.of(call("length", Expressions.cast(digit, Type.TEXT))));
    return total(
        rows, new AggregateCall("sum", List.of(2 * WIDTH), false, -1, List.of(), Type.BIGINT));
  }

  private static Plan joined(Plan points, Plan areas) {
    Expr meets =
        call(
            "st_intersects",
            new Expr.Input(WIDTH + RandomTable.GEOMETRY, Type.GEOMETRY),
            new Expr.Input(RandomTable.GEOMETRY, Type.GEOMETRY));
    return new Join(JoinKind.INNER, points, areas, meets);
  }

  /** Returns 0 for NULL. */
  private long total(Plan rows, AggregateCall call) {
    Plan plan =
        Optimizer.plan(
            new Aggregate(rows, List.of(), List.of(call)),
            new Snapshot(1, tables, Layout.UNPLACED));
    return Long.parseLong("0" + worker.answer(plan).getFirst().replaceAll("\\D", ""));
  }

  private static Expr code(int firstColumn) {
    return new Expr.Input(firstColumn + RandomTable.N, Type.INTEGER);
  }

  private static Expr integer(long value) {
    return new Expr.Constant(value, Type.INTEGER);
  }

  private static Scan scan(long id) {
    return new Scan(
        id,
        "t" + id,
        List.of(0, RandomTable.N, RandomTable.GEOMETRY),
        RandomTable.TYPES,
        Expr.TRUE);
  }
}
