package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.join.RandomTable.GEOMETRY;
import static org.geoquilt.join.RandomTable.N;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.join.rollup.StoredRollups;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.optimizer.distribution.ScatteredCluster.FastPaths;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;

/**
 * One form of query recurs with other filters, on workers with ragged borders and rims. Meanwhile
 * loads and deletions come and go in any order, as snapshots and late commits have them, and
 * segments are written anew. The reference is the same query with no fast path.
 */
class RollupsUnderChangeTest {
  private static final long SEEDS = Long.getLong("seeds", briefOrFull(12, 100));
  private static final int STEPS = 12;
  private static final int WIDTH = RandomTable.TYPES.size();

  @Test
  void testRollupsChangeNoAnswer() {
    long first = Long.getLong("firstSeed", 0);
    long served =
        LongStream.range(first, first + SEEDS).parallel().filter(s -> new Trial(s).run()).count();
    assertThat(served).isGreaterThan(SEEDS / 2);
  }

  /** Rollups outlast the segments of their sides here, and the workers' processes. */
  @Test
  void testRollupsThatAreFoundAgainChangeNoAnswer(@TempDir Path home) {
    long first = Long.getLong("firstSeed", 0);
    long stored =
        LongStream.range(first, first + SEEDS)
            .parallel()
            .filter(seed -> new Trial(seed).runWithRestarts(home.resolve("" + seed)))
            .count();
    assertThat(stored).isGreaterThan(SEEDS / 4);
  }

  private static final class Trial {
    private final long seed;
    private final Random random;
    private final AwkwardShapes shapes;
    private final List<RandomTable> tables = new ArrayList<>();
    private final List<Long> parts = new ArrayList<>();
    private final Snapshot snapshot;
    private final ScatteredCluster cluster;

    /** These decide the form of the query, and start again for each. */
    private Random form;

    private Random extras;

    Trial(long seed) {
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L + 3);
      shapes = new AwkwardShapes(random);
      addTable(seed % 3 == 0 ? this::area : shapes::point, seed % 3 == 0 ? 25 : 400);
      addTable(this::area, 16);
      addTable(this::area, 16);
      addTable(this::area, 6);
      snapshot =
          new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
      cluster = new ScatteredCluster(random, snapshot, tables);
    }

    private void addTable(Supplier<Geometry> kind, int rows) {
      RandomTable table = new RandomTable(tables.size() + 1, random, kind, rows);
      table.addPart(random, kind, 3);
      table.addPart(random, kind, 3);
      for (int deletion = 0; deletion < 3; deletion++) {
        long[] ids =
            LongStream.generate(() -> pick(random, table.rowIds()))
                .limit(1 + rows / 20)
                .distinct()
                .toArray();
        table.tombstones.add(table.tombstonesOf(100 * table.id + deletion, ids));
      }
      table.parts.stream().skip(1).forEach(part -> parts.add(part.id()));
      table.tombstones.forEach(part -> parts.add(part.id()));
      tables.add(table);
    }

    private Geometry area() {
      return Stream.generate(shapes::shape)
          .filter(Polygonal.class::isInstance)
          .findFirst()
          .orElseThrow();
    }

    /** Returns whether some rollup was read. */
    boolean run() {
      parts.stream().filter(_ -> random.nextBoolean()).forEach(cluster.uncommitted::add);
      for (int step = 0; step < STEPS; step++) {
        changeParts(random.nextInt(4));
        if (random.nextInt(8) == 0) {
          cluster.rearrangeOne(tables);
        }
        compare(step);
      }
      return cluster.rowsCounted("rollup") > 0;
    }

    /** Returns whether some rollup had a file. */
    boolean runWithRestarts(Path directory) {
      CacheFiles files = new CacheFiles(Volume.of(directory), "this build");
      StoredRollups stored = new StoredRollups(files, cluster.cache);
      parts.stream().filter(_ -> random.nextBoolean()).forEach(cluster.uncommitted::add);
      for (int step = 0; step < STEPS; step++) {
        changeParts(random.nextInt(2));
        if (random.nextInt(3) == 0) {
          cluster.rearrangeSides(tables);
        }
        cluster.renewRims(tables);
        if (random.nextInt(3) == 0) {
          cluster.cache = new DerivedDataCache(1L << 30, 0, Duration.ofMinutes(1));
          stored = new StoredRollups(files, cluster.cache);
          stored.load(cluster.segments());
        }
        for (int round = 0; round < 2; round++) {
          compare(step);
          stored.save(cluster.segments(), true);
        }
      }
      return !files.names().isEmpty();
    }

    private void changeParts(int count) {
      for (int change = 0; change < count; change++) {
        long part = pick(random, parts);
        if (!cluster.uncommitted.remove(part)) {
          cluster.uncommitted.add(part);
        }
      }
    }

    private void compare(int step) {
      Plan plan = Optimizer.plan(query(), snapshot);
      assertThat(answer(plan, step % 3 == 2 ? FastPaths.AT_RANDOM : FastPaths.ALWAYS))
          .as("seed %d, step %d", seed, step)
          .isEqualTo(answer(plan, FastPaths.NEVER));
    }

    private List<String> answer(Plan plan, FastPaths paths) {
      cluster.fastPaths = paths;
      return RandomJoinsTest.print(cluster.run(plan));
    }

    /** Returns a star or a chain, mostly of inner joins, some of whose tables have filters. */
    private Plan query() {
      form = new Random(seed * 0x9E3779B97F4A7C15L + 4);
      extras = new Random(seed * 0x9E3779B97F4A7C15L + 5);
      Plan plan = filtered(tables.getFirst(), 3);
      boolean isChain = form.nextBoolean();
      for (int edge = 1, edges = form.nextInt(1, 4); edge <= edges; edge++) {
        int width = plan.types().size();
        int prober = isChain ? width - WIDTH : 0;
        Expr condition =
            call(
                form.nextInt(6) == 0 ? "st_covers" : "st_intersects",
                new Expr.Input(width + GEOMETRY, Type.GEOMETRY),
                column(plan, prober + GEOMETRY));
        if (form.nextInt(4) == 0) {
          Expr later =
              call("<=", column(plan, prober + N), new Expr.Input(width + N, Type.INTEGER));
          condition = Expr.and(List.of(condition, later));
        }
        JoinKind kind =
            form.nextInt(4) > 0
                ? JoinKind.INNER
                : pick(form, List.of(JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI));
        RandomTable side = tables.get(seed % 6 == 0 && edge == 1 ? 0 : edge);
        plan = new Join(kind, plan, filtered(side, 2), condition);
      }
      return aggregate(plan);
    }

    /** A policy stays the same for a few queries, and any other filter differs each time. */
    private Plan filtered(RandomTable table, int oneIn) {
      Scan scan = table.scan();
      if (form.nextInt(5) == 0) {
        Expr policy =
            new Guard(call("<>", column(scan, N), integer(random.nextInt(5) / 4)), true).term();
        scan = new Scan(scan.table(), Scan.CONCEALED, scan.columns(), scan.types(), policy);
      }
      if (form.nextInt(oneIn) > 0) {
        return scan;
      }
      Expr range = call(">=", column(scan, N), integer(random.nextInt(5)));
      // It reads a column with too many values to be a dimension.
      Expr width = Expressions.cast(call("st_npoints", column(scan, GEOMETRY)), Type.BIGINT);
      Expr odd = call("%", call("+", column(scan, 0), width), PlanBuilder.bigint(2));
      Expr equality = call("=", odd, PlanBuilder.bigint(random.nextInt(5) / 4));
      return new Filter(scan, extras.nextBoolean() ? range : Expr.and(List.of(equality, range)));
    }

    private Plan aggregate(Plan joined) {
      int width = joined.types().size();
      int last = width - WIDTH;
      int middle = Math.min(WIDTH, last);
      Plan rows =
          PlanBuilder.append(
              joined,
              List.of(
                  call("-", column(joined, N), column(joined, middle + N)),
                  call("*", column(joined, N), new Expr.Constant(0.1, Type.DOUBLE)),
                  Expressions.cast(column(joined, middle + N), Type.TEXT)));
      List<Integer> keys =
          pick(
              form,
              List.of(
                  List.of(),
                  List.of(N),
                  List.of(last),
                  List.of(last + N),
                  List.of(width + 2, last + N),
                  List.of(width + 1)));
      List<AggregateCall> choices =
          List.of(
              aggregateCall(rows, "sum", false, N),
              aggregateCall(rows, "sum", false, 0),
              aggregateCall(rows, "avg", false, width),
              aggregateCall(rows, "count", false, N),
              aggregateCall(rows, "sum", false, last + N),
              aggregateCall(rows, "count", true, last),
              aggregateCall(rows, "min", false, width),
              aggregateCall(rows, "sum", false, width + 1),
              aggregateCall(rows, "count", true, N));
      List<AggregateCall> calls = new ArrayList<>(List.of(aggregateCall(rows, "count", false)));
      form.ints(form.nextInt(4), 0, choices.size()).forEach(each -> calls.add(choices.get(each)));
      return new Aggregate(rows, keys, calls);
    }
  }

  private static AggregateCall aggregateCall(
      Plan input, String function, boolean distinct, Integer... columns) {
    List<Type> types = Stream.of(columns).map(input.types()::get).toList();
    Type result = AggregateSignature.resolve(function, types).result();
    return new AggregateCall(function, List.of(columns), distinct, -1, List.of(), result);
  }

  private static Expr column(Plan plan, int column) {
    return new Expr.Input(column, plan.types().get(column));
  }

  private static Expr integer(long value) {
    return new Expr.Constant(value, Type.INTEGER);
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
