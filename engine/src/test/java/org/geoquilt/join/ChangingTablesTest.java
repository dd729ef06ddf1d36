package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomTable.GEOMETRY;
import static org.geoquilt.join.RandomTable.N;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.write.TestSegments;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Polygonal;

/**
 * Rollups, kept totals and delete vectors outlive the query and the snapshot that they were made
 * for. Here queries that differ in one detail take turns on one cache, on new and old snapshots of
 * sharded tables. The reference is the same query with no fast path.
 */
class ChangingTablesTest {
  private static final long SEEDS = Long.getLong("seeds", 24);
  private static final int STEPS = 60;
  private static final int WIDTH = RandomTable.TYPES.size();
  private static final List<JoinKind> KINDS =
      List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  @Test
  void testKeptDataChangesNoAnswer() {
    long withRollups =
        LongStream.range(0, SEEDS).parallel().filter(s -> new Trial(s).run()).count();
    assertThat(withRollups).isGreaterThan(SEEDS / 2);
  }

  /** The ways in which two queries may differ. */
  private enum Detail {
    POINT_FILTER,
    SIDE_FILTER,
    CHAIN,
    KIND,
    PREDICATE,
    KEYS,
    RANGES
  }

  private static final class Trial {
    private final long seed;
    private final Random random;
    private final RandomTable points;
    private final RandomTable areas;
    private final List<KeyRanges> shards;
    private final SingleWorker worker = new SingleWorker();
    private final List<Map<Long, TableSegments>> versions = new ArrayList<>();
    private final Map<Detail, Integer> details = new HashMap<>();

    Trial(long seed) {
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L + 2);
      AwkwardShapes shapes = new AwkwardShapes(random);
      points = new RandomTable(1, random, shapes::point, seed % 2 == 0 ? 9000 : 60, seed % 6 == 0);
      areas =
          new RandomTable(
              2,
              random,
              () ->
                  Stream.generate(shapes::shape)
                      .filter(Polygonal.class::isInstance)
                      .findFirst()
                      .orElseThrow(),
              8);
      long[] keys = points.homeKeys().sorted().toArray();
      KeyRanges upper = KeyRanges.of(keys[keys.length / 2], Grid.KEY_LIMIT);
      shards = List.of(KeyRanges.ALL.minus(upper), upper);
      versions.add(Map.of(points.id, sharded(points), areas.id, sharded(areas)));
    }

    private TableSegments sharded(RandomTable table) {
      List<Split> splits = new ArrayList<>();
      for (TestSegments part : table.parts) {
        for (KeyRanges keys : random.nextBoolean() ? shards : List.of(KeyRanges.ALL)) {
          splits.add(new Split(part.covering(keys), keys));
        }
      }
      return new TableSegments(KeyRanges.ALL, splits, List.of());
    }

    /** Returns whether some rollup was read. */
    boolean run() {
      Snapshot snapshot =
          new Snapshot(1, List.of(points.record(), areas.record()), Layout.UNPLACED);
      for (int step = 0; step < STEPS; step++) {
        if (random.nextInt(3) == 0) {
          deleteSome(random.nextInt(6) == 0 ? areas : points);
        }
        details.put(pick(List.of(Detail.values())), random.nextInt(4));
        worker.tables.putAll(random.nextInt(4) == 0 ? pick(versions) : versions.getLast());
        worker.ranges =
            choice(Detail.RANGES, List.of(KeyRanges.ALL, shards.getFirst(), shards.getLast()));
        Plan plan = Optimizer.plan(query(), snapshot);
        worker.fastPaths = _ -> false;
        List<String> expected = worker.answer(plan);
        worker.fastPaths = _ -> true;
        assertThat(worker.answer(plan)).as("seed %d, step %d", seed, step).isEqualTo(expected);
      }
      return worker.counts.getOrDefault("rollup", 0L) > 0;
    }

    private void deleteSome(RandomTable table) {
      Map<Long, TableSegments> version = new HashMap<>(versions.getLast());
      TableSegments before = version.get(table.id);
      Segment segment = pick(before.rows()).segment();
      if (segment.rows() == 0) {
        return;
      }
      int[] rows = random.ints(table.equals(areas) ? 1 : 5, 0, segment.rows()).distinct().toArray();
      long[] ids = IntStream.of(rows).mapToLong(segment::rowId).toArray();
      TestSegments names = table.tombstonesOf(100L + versions.size(), ids);
      List<Split> tombstones = new ArrayList<>(before.tombstones());
      tombstones.add(new Split(names.covering(KeyRanges.ALL), KeyRanges.ALL));
      version.put(table.id, new TableSegments(KeyRanges.ALL, before.rows(), tombstones));
      versions.add(version);
    }

    private Plan query() {
      JoinKind kind = choice(Detail.KIND, KINDS);
      Expr meets =
          call(
              choice(Detail.PREDICATE, List.of("st_intersects", "st_contains")),
              new Expr.Input(WIDTH + GEOMETRY, Type.GEOMETRY),
              new Expr.Input(GEOMETRY, Type.GEOMETRY));
      Plan joined =
          new Join(
              kind,
              filtered(points, Detail.POINT_FILTER),
              chained(filtered(areas, Detail.SIDE_FILTER)),
              meets);
      List<List<Integer>> keys =
          kind.outputsRight()
              ? List.of(List.of(WIDTH + N), List.of(WIDTH), List.of(N, WIDTH + N), List.of())
              : List.of(List.of(), List.of(N));
      return new Aggregate(
          joined,
          choice(Detail.KEYS, keys),
          List.of(
              new AggregateCall("count", List.of(), false, -1, List.of(), Type.BIGINT),
              new AggregateCall("sum", List.of(N), false, -1, List.of(), Type.BIGINT)));
    }

    /** Keeps the areas that meet others, which a filter of its own selects. */
    private Plan chained(Plan side) {
      Expr meets =
          call(
              "st_intersects",
              new Expr.Input(WIDTH + GEOMETRY, Type.GEOMETRY),
              new Expr.Input(GEOMETRY, Type.GEOMETRY));
      return details.getOrDefault(Detail.CHAIN, 0) < 2
          ? side
          : new Join(JoinKind.SEMI, side, filtered(areas, Detail.CHAIN), meets);
    }

    private Plan filtered(RandomTable table, Detail detail) {
      long unwanted = details.getOrDefault(detail, 0);
      Expr other =
          call("<>", new Expr.Input(N, Type.INTEGER), new Expr.Constant(unwanted, Type.INTEGER));
      return unwanted == 0 ? table.scan() : new Filter(table.scan(), other);
    }

    private <T> T choice(Detail detail, List<T> choices) {
      return choices.get(details.getOrDefault(detail, 0) % choices.size());
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
