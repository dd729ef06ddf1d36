package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Disguise;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.ScatteredCluster;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.KeyedPlan;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestCount;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowCall;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Geometry;

/**
 * Random joins on random tilings, planned and run in full, against nested loops in written order.
 */
@Tag("slow")
class RandomJoinsTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEEDS = Long.getLong("seeds", 150);

  /** Beyond this, the nested loops take too long to be worth it. */
  private static final int MOST_ROWS = 400;

  private static final List<String> PREDICATES =
      List.of(
          "st_intersects",
          "st_intersects",
          "st_intersects",
          "st_intersects",
          "st_intersects",
          "st_contains",
          "st_within",
          "st_covers",
          "st_coveredby",
          "st_touches",
          "st_overlaps",
          "st_crosses",
          "st_containsproperly",
          "st_equals",
          "&&",
          "st_dwithin",
          "st_dwithin");

  @Test
  void everyJoinGivesTheRowsThatNestedLoopsDo() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(seed -> new Trial(seed, false).run(_ -> {}));
  }

  @Test
  void soItDoesWhileDerivedDataIsEvicted() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
        .parallel()
        .forEach(seed -> new Trial(seed, false).run(ScatteredCluster::evictAtRandom));
  }

  @Test
  void soItDoesWhenComputedShapesAreExchanged() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 3)
        .parallel()
        .forEach(seed -> new Trial(seed, true).run(ScatteredCluster::exchangeFewRows));
  }

  @Test
  void soItDoesByDistancesOnThePlaneAndAllOverTheGlobe() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(seed -> new Trial(seed, seed % 4 == 0, true).run(_ -> {}));
  }

  @Test
  void testJoinsOfLayersThatHoldOtherVersionsToo(@TempDir Path directory) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(
            seed ->
                new Trial(seed, seed % 5 == 0, seed % 2 == 0)
                    .runOnLayers(directory.resolve("seed-" + seed)));
  }

  /** A plan, and its rows. */
  private record Known(Plan plan, List<Object[]> rows) {}

  private static final class Trial {
    private final long seed;
    private final boolean computesShapes;
    private final Random random;
    private final AwkwardShapes shapes;
    private final List<RandomTable> tables;

    /** Null unless every join is by a distance. */
    private final RandomDistances distances;

    Trial(long seed, boolean computesShapes) {
      this(seed, computesShapes, false);
    }

    Trial(long seed, boolean computesShapes, boolean byDistances) {
      this.computesShapes = computesShapes;
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      distances = byDistances ? new RandomDistances(random) : null;
      shapes = byDistances ? distances.shapes : new AwkwardShapes(random);
      UnaryOperator<Geometry> place = byDistances ? distances::place : shape -> shape;
      tables =
          LongStream.rangeClosed(1, 3)
              .mapToObj(id -> new RandomTable(id, random, shapes, place))
              .toList();
    }

    void runOnLayers(Path directory) {
      RandomTable stranger =
          new RandomTable(4, random, shapes, distances == null ? shape -> shape : distances::place);
      try (Closer closer = Closer.create()) {
        run(quilt -> quilt.storeInLayers(tables, stranger, directory, closer));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void run(Consumer<ScatteredCluster> prepare) {
      Snapshot snapshot =
          new Snapshot(1, tables.stream().map(RandomTable::record).toList(), Layout.UNPLACED);
      ScatteredCluster quilt = new ScatteredCluster(random, snapshot, tables);
      prepare.accept(quilt);
      for (int query = 0; query < 8; query++) {
        compare(quilt, snapshot);
      }
    }

    private void compare(ScatteredCluster quilt, Snapshot snapshot) {
      Known known = relation(random.nextInt(1, 6));
      int[] shown =
          IntStream.range(0, known.plan.types().size())
              .filter(column -> column % 3 == 0 || random.nextInt(8) == 0)
              .toArray();
      Plan logical =
          new Project(
              known.plan,
              Arrays.stream(shown).mapToObj(column -> column(known.plan.types(), column)).toList());
      List<String> expected =
          known.rows.stream()
              .map(row -> line(Arrays.stream(shown).mapToObj(column -> row[column])))
              .sorted()
              .toList();
      try {
        Plan planned = Optimizer.plan(logical, snapshot);
        quilt.taskBytes = 1L << 30;
        assertThat(print(quilt.run(planned))).isEqualTo(expected);
        compareStarved(quilt, planned, expected);
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + logical, failure);
      }
    }

    /** With room for few of a subjoin's lists. What cannot do without memory may fail. */
    private static void compareStarved(ScatteredCluster quilt, Plan plan, List<String> expected) {
      quilt.taskBytes = 500L * (expected.size() % 4);
      try {
        assertThat(print(quilt.run(plan))).as("starved").isEqualTo(expected);
      } catch (SqlException failure) {
        if (failure.state() != SqlState.OUT_OF_MEMORY) {
          throw failure;
        }
      }
    }

    private Known relation(int tableCount) {
      Known known;
      if (tableCount == 1) {
        RandomTable table = tables.get(random.nextInt(tables.size()));
        known = new Known(table.scan(), table.rows);
      } else {
        int onTheRight = random.nextBoolean() ? 1 : random.nextInt(1, tableCount);
        Known left = relation(tableCount - onTheRight);
        Known right = relation(onTheRight);
        known =
            left.rows.size() > MOST_ROWS || right.rows.size() > MOST_ROWS
                ? left
                : onTheRight == 1 && random.nextInt(distances == null ? 8 : 3) == 0
                    ? nearest(left, right)
                    : join(left, right);
      }
      known = distances != null && random.nextInt(8) == 0 ? nearestRows(known) : known;
      known = computesShapes && random.nextInt(4) == 0 ? moved(known) : known;
      return random.nextInt(4) == 0 ? filter(known) : known;
    }

    /** The same rows, after they have been to the gateway, or through a hash exchange. */
    private Known moved(Known input) {
      if (random.nextBoolean()) {
        return new Known(new Limit(input.plan, 0, Integer.MAX_VALUE), input.rows);
      }
      WindowCall count = new WindowCall(PlanBuilder.call("rank", Type.BIGINT));
      Plan ranked =
          new Window(input.plan, List.of(RandomTable.N), List.of(), List.of(), List.of(count));
      Expr always = call(">", PlanBuilder.lastColumn(ranked), PlanBuilder.bigint(0));
      return new Known(
          new Project(new Filter(ranked, always), PlanBuilder.columns(input.plan)), input.rows);
    }

    /** ORDER BY a distance and then the ids, LIMIT a few. */
    private Known nearestRows(Known input) {
      List<Type> types = input.plan.types();
      Expr to =
          types.size() > 3 && random.nextBoolean()
              ? any(types, 3, RandomTable.GEOMETRY)
              : new Expr.Constant(distances.place(shapes.any()), Type.GEOMETRY);
      Expr distance = distances.between(column(types, RandomTable.GEOMETRY), to);
      Plan measured = PlanBuilder.append(input.plan, List.of(distance));
      List<SortKey> keys = new ArrayList<>(List.of(new SortKey(types.size(), false, false)));
      IntStream.range(0, types.size() / 3)
          .forEach(table -> keys.add(new SortKey(3 * table, false, false)));
      int count = random.nextInt(1, 6);
      Batch rows = Batch.ofRows(types, input.rows);
      Vector keyed = ExpressionCompiler.compile(distance).evaluate(rows).flat();
      int[] order =
          new RowComparator(keys, measured.types())
              .sort(rows.beside(new Batch(rows.size(), List.of(keyed))), () -> {});
      return new Known(
          new Project(
              new Limit(new Sort(measured, keys, count), 0, count),
              PlanBuilder.columns(input.plan)),
          Arrays.stream(order).limit(count).mapToObj(input.rows::get).toList());
    }

    private Known filter(Known input) {
      List<Type> types = input.plan.types();
      Expr condition =
          random.nextBoolean()
              ? call("<", any(types, 0, RandomTable.N), new Expr.Constant(3L, Type.INTEGER))
              : spatial(
                  any(types, 0, RandomTable.GEOMETRY),
                  new Expr.Constant(
                      distances == null ? shapes.any() : distances.place(shapes.any()),
                      Type.GEOMETRY),
                  types);
      int[] kept = ExpressionCompiler.compile(condition).select(Batch.ofRows(types, input.rows));
      return new Known(
          new Filter(input.plan, condition),
          Arrays.stream(kept).mapToObj(input.rows::get).toList());
    }

    private Known join(Known left, Known right) {
      List<Type> leftTypes = left.plan.types();
      List<Type> both = Stream.concat(leftTypes.stream(), right.plan.types().stream()).toList();
      List<Expr> conditions = new ArrayList<>();
      do {
        Expr near = any(leftTypes, 0, RandomTable.GEOMETRY);
        Expr far = any(both, leftTypes.size(), RandomTable.GEOMETRY);
        conditions.add(random.nextBoolean() ? spatial(near, far, both) : spatial(far, near, both));
      } while (random.nextInt(6) == 0);
      if (random.nextInt(4) == 0) {
        conditions.add(
            call(
                "<=",
                any(leftTypes, 0, RandomTable.N),
                any(both, leftTypes.size(), RandomTable.N)));
      }
      if (distances != null && random.nextInt(3) == 0) {
        conditions.add(
            distances.band(
                any(leftTypes, 0, RandomTable.N), any(both, leftTypes.size(), RandomTable.N)));
      }
      JoinKind kind = random.nextBoolean() ? JoinKind.INNER : JoinKind.values()[random.nextInt(6)];
      Join join = new Join(kind, left.plan, right.plan, Expr.and(conditions));
      return new Known(join, nestedLoops(join, both, left.rows, right.rows));
    }

    private Known nearest(Known left, Known right) {
      List<Type> leftTypes = left.plan.types();
      int width = leftTypes.size();
      List<Type> both = Stream.concat(leftTypes.stream(), right.plan.types().stream()).toList();
      Expr from = any(leftTypes, 0, RandomTable.GEOMETRY);
      Expr to = column(both, width + RandomTable.GEOMETRY);
      Expr distance =
          distances == null
              ? call("<->", from, to)
              : distances.between(computed(from), computed(to));
      Expr condition =
          random.nextBoolean()
              ? Expr.TRUE
              : call("<", any(leftTypes, 0, RandomTable.N), column(both, width + RandomTable.N));
      if (distances != null && random.nextInt(4) == 0) {
        condition =
            Expr.and(List.of(condition, distances.within(from, to, any(both, 0, RandomTable.N))));
      }
      // Rows' ids break the ties that are left, and here they are the first column.
      boolean byStoredId = random.nextInt(4) == 0 && right.plan instanceof Scan;
      Plan side = byStoredId ? KeyedPlan.of(right.plan).plan() : right.plan;
      Expr id = byStoredId ? new Expr.Input(both.size(), Type.BIGINT) : column(both, width);
      List<NearestJoin.TieBreak> byId = List.of(new NearestJoin.TieBreak(id, false, false));
      JoinKind kind = random.nextBoolean() ? JoinKind.INNER : JoinKind.LEFT;
      int count = random.nextInt(1, 4);
      Evaluator measure = ExpressionCompiler.compile(distance);
      Comparator<Object[]> nearer =
          Comparator.comparing(
              (Object[] pair) ->
                  (Double) measure.evaluate(Batch.ofRows(both, List.<Object[]>of(pair))).get(0),
              Comparator.nullsLast(Comparator.naturalOrder()));
      // No number is drawn for this, so that each seed keeps its tables and its other joins.
      boolean withTies = left.rows.size() % 3 == 0;
      Comparator<Object[]> order =
          withTies ? nearer : nearer.thenComparing(pair -> (Long) pair[width]);
      Join all = new Join(kind, left.plan, right.plan, condition);
      return new Known(
          PlanBuilder.project(
              new NearestJoin(
                  kind,
                  left.plan,
                  side,
                  condition,
                  distance,
                  byId,
                  new NearestCount(count, withTies)),
              PlanBuilder.columns(all)),
          left.rows.stream()
              .flatMap(
                  row ->
                      first(
                          nestedLoops(all, both, List.<Object[]>of(row), right.rows),
                          order,
                          count,
                          withTies))
              .toList());
    }

    private static Stream<Object[]> first(
        List<Object[]> pairs, Comparator<Object[]> order, int count, boolean withTies) {
      List<Object[]> sorted = pairs.stream().sorted(order).toList();
      return withTies && sorted.size() > count
          ? sorted.stream().takeWhile(pair -> order.compare(pair, sorted.get(count - 1)) <= 0)
          : sorted.stream().limit(count);
    }

    private Expr spatial(Expr one, Expr second, List<Type> types) {
      if (distances != null) {
        return distances.within(computed(one), computed(second), any(types, 0, RandomTable.N));
      }
      String predicate = PREDICATES.get(random.nextInt(PREDICATES.size()));
      Expr first = computed(one);
      Expr other = random.nextInt(12) == 0 ? call("st_envelope", second) : computed(second);
      if (!predicate.equals("st_dwithin")) {
        return call(predicate, first, other);
      }
      Expr units = random.nextBoolean() ? any(types, 0, RandomTable.N) : Expressions.number("1");
      return call(
          predicate, first, other, call("*", units, new Expr.Constant(shapes.unit(), Type.DOUBLE)));
    }

    /** Now and then, a shape that the planner cannot take for a stored one. */
    private Expr computed(Expr shape) {
      return switch (computesShapes ? random.nextInt(9) : -1) {
        case 0, 1 -> call("st_reverse", shape);
        case 2 -> call(distances == null ? "st_flipcoordinates" : "st_centroid", shape);
        case 3 -> call("st_pointonsurface", shape);
        case 4 ->
            call(
                "st_translate",
                shape,
                new Expr.Constant(shapes.unit(), Type.DOUBLE),
                new Expr.Constant(0.0, Type.DOUBLE));
        default -> shape;
      };
    }

    /** That column of any table whose columns start at or after {@code from}. */
    private Expr any(List<Type> types, int from, int column) {
      return column(types, from + 3 * random.nextInt((types.size() - from) / 3) + column);
    }

    private static Expr column(List<Type> types, int column) {
      return new Expr.Input(column, types.get(column));
    }
  }

  static List<String> print(BatchSource source) {
    List<String> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        for (int row = 0; row < batch.size(); row++) {
          int at = row;
          rows.add(line(batch.columns().stream().map(column -> column.get(at))));
        }
      }
    }
    return rows.stream().sorted().toList();
  }

  private static String line(Stream<Object> values) {
    return values
        .map(value -> value instanceof Geometry shape ? Disguise.seenThrough(shape) : value)
        .toList()
        .toString();
  }

  private static List<Object[]> nestedLoops(
      Join join, List<Type> both, List<Object[]> left, List<Object[]> right) {
    Evaluator condition = ExpressionCompiler.compile(join.condition());
    JoinKind kind = join.kind();
    List<Object[]> rows = new ArrayList<>();
    BitSet matched = new BitSet();
    for (Object[] row : left) {
      List<Object[]> pairs = right.stream().map(other -> concat(row, other)).toList();
      int[] found = condition.select(Batch.ofRows(both, pairs));
      Arrays.stream(found).forEach(matched::set);
      if (kind.outputsRight()) {
        Arrays.stream(found).mapToObj(pairs::get).forEach(rows::add);
      }
      boolean keepsUnmatched =
          kind == JoinKind.LEFT || kind == JoinKind.FULL || kind == JoinKind.ANTI;
      if (found.length == 0 ? keepsUnmatched : kind == JoinKind.SEMI) {
        rows.add(Arrays.copyOf(row, join.types().size()));
      }
    }
    for (int row = 0; row < right.size(); row++) {
      if (!matched.get(row) && (kind == JoinKind.RIGHT || kind == JoinKind.FULL)) {
        rows.add(concat(new Object[join.left().types().size()], right.get(row)));
      }
    }
    return rows;
  }

  private static Object[] concat(Object[] left, Object[] right) {
    return Stream.concat(Arrays.stream(left), Arrays.stream(right)).toArray();
  }
}
