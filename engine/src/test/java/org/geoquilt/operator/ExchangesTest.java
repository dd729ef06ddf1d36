package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;
import static org.geoquilt.operator.TestPlans.across;
import static org.geoquilt.operator.TestPlans.call;
import static org.geoquilt.operator.TestPlans.column;
import static org.geoquilt.operator.TestPlans.rising;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every way of moving rows, forced on few: its answers under faults, and its busiest node. */
class ExchangesTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);
  private static final long AMPLE = 1 << 28;
  private static final int ROWS_A_WORKER = 400;

  @TempDir Path directory;

  @Test
  void randomPlansHaveThePlainTwinsRowsThoughFilesAreLost() {
    Set<String> stages = new HashSet<>();
    for (int seed = 0; seed < Integer.getInteger("seeds", briefOrFull(50, 300)); seed++) {
      Random random = new Random(seed);
      ExchangeLimits limits = ExchangeLimits.ofRows(List.of(0, 6, 40, 200).get(random.nextInt(4)));
      try (var cluster =
          new SimulatedCluster(directory, AMPLE).withFaults().with(random.nextInt(1, 14), limits)) {
        Plan plan = randomPlan(cluster, random, 3);
        assertThat(HashMultiset.create(cluster.run(plan)))
            .as("seed %d", seed)
            .isEqualTo(HashMultiset.create(cluster.runPlainly(plan)));
        Plan sorted = new Sort(plan, randomOrder(random), Long.MAX_VALUE);
        assertThat(cluster.run(sorted)).as("seed %d", seed).isEqualTo(cluster.runPlainly(sorted));
        stages.addAll(cluster.stages);
      }
    }
    assertThat(stages)
        .contains(
            "partition by hash",
            "partition by ranges",
            "second level",
            "level of a merge tree",
            "left side of a join",
            "return of small outputs");
  }

  @Test
  void testLargeShuffleOfOneWriterIsReadByAllMirrors() {
    for (boolean joins : List.of(false, true)) {
      try (var cluster =
          new SimulatedCluster(directory, AMPLE).contended().with(3, ExchangeLimits.ofRows(40))) {
        Plan left = table(cluster, 3, id -> id);
        Plan right = table(cluster, 3, id -> id);
        Plan plan =
            joins
                ? new Join(JoinKind.INNER, left, right, across("=", left, 0, right, 0))
                : counts(left, 0);

        assertThat(HashMultiset.create(cluster.run(plan)))
            .isEqualTo(HashMultiset.create(cluster.runPlainly(plan)));
        assertThat(cluster.rowsReceived.elementSet()).contains("worker-1", "worker-2");
      }
    }
  }

  @Test
  @Tag("slow")
  void aHotKeyOnEitherSideChangesNoKindOfJoin() {
    for (JoinKind kind : JoinKind.values()) {
      try (var cluster =
          new SimulatedCluster(directory, AMPLE).withFaults().with(6, ExchangeLimits.ofRows(40))) {
        Plan even = table(cluster, 1, id -> id);
        Plan skewed = table(cluster, 12, id -> id % 10 == 0 ? id : 7);
        for (List<Plan> sides : List.of(List.of(even, skewed), List.of(skewed, even))) {
          Plan left = sides.getFirst();
          Plan right = sides.getLast();
          Plan join = new Join(kind, left, right, across("=", left, 0, right, 0));
          assertThat(
                  HashMultiset.create(cluster.run(join))
                      .equals(HashMultiset.create(cluster.runPlainly(join))))
              .as(kind.name())
              .isTrue();
        }
      }
    }
  }

  /**
   * The groups are few enough for the gateway, but their pairs with the draws must go back to the
   * workers.
   */
  @Test
  void whatTheGatewayDrewIsNotDrawnAgainForALostFile() {
    List<Object[]> ids = LongStream.range(0, 300).mapToObj(id -> new Object[] {id, id}).toList();
    Plan numbers = new Values(TYPES, Batch.ofRows(TYPES, ids));
    Plan draws = new Project(numbers, List.of(Expressions.call("random"), column(numbers, 0)));
    try (var cluster =
        new SimulatedCluster(directory, AMPLE).withFaults().with(9, ExchangeLimits.ofRows(40))) {
      Plan groups = counts(table(cluster, 1, id -> id % 2), 0);
      Plan pairs =
          new Union(
              List.of(
                  new Join(JoinKind.INNER, groups, draws, Expr.TRUE),
                  padded(table(cluster, 9, id -> id))));
      Plan byDraw = new Aggregate(pairs, List.of(2, 3), List.of(call(pairs, "count")));
      for (int run = 0; run < 20; run++) {
        assertThat(cluster.run(byDraw)).hasSize(ids.size() + 9 * ROWS_A_WORKER);
      }
    }
  }

  /** The draws are too many to broadcast, and their pairs too many to send back to the workers. */
  @Test
  @Tag("slow")
  void aSideAtTheGatewayThatIsLargerThanMemoryIsJoinedThere() {
    for (JoinKind kind : JoinKind.values()) {
      try (var cluster =
          new SimulatedCluster(directory, 1 << 20)
              .withFaults()
              .with(5, ExchangeLimits.ofRows(40))) {
        Plan left = table(cluster, 50, id -> 3 * id);
        Plan right = new Sort(table(cluster, 100, id -> id), List.of(rising(1)), Long.MAX_VALUE);
        Plan join = new Join(kind, left, right, across("=", left, 0, right, 0));
        Plan groups = counts(new Union(List.of(counts(join, 0), table(cluster, 5, id -> id))), 0);
        Plan unsorted = new Join(kind, left, right.inputs().getFirst(), ((Join) join).condition());
        assertThat(HashMultiset.create(cluster.run(join)))
            .isEqualTo(HashMultiset.create(cluster.run(unsorted)));
        assertThat(cluster.run(groups)).doesNotHaveDuplicates();
      }
    }
  }

  private static Plan padded(Plan rows) {
    return new Project(
        rows,
        List.of(
            column(rows, 0),
            column(rows, 0),
            new Expr.Constant(null, Type.DOUBLE),
            column(rows, 1)));
  }

  /** Two columns of numbers, whatever the steps. */
  private static Plan randomPlan(SimulatedCluster cluster, Random random, int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      List<Object[]> rows = randomRows(random);
      return random.nextInt(8) == 0
          ? new Values(TYPES, Batch.ofRows(TYPES, rows))
          : cluster.store(TYPES, rows);
    }
    Plan input = randomPlan(cluster, random, depth - 1);
    return switch (random.nextInt(6)) {
      case 0 -> new Union(List.of(input, randomPlan(cluster, random, depth - 1)));
      case 1 -> new Sort(input, randomOrder(random), random.nextInt(60));
      case 2 -> counts(input, random.nextInt(2));
      case 3 ->
          new Aggregate(input, List.of(), List.of(call(input, "count"), call(input, "max", 0)));
      default -> randomJoin(input, randomPlan(cluster, random, depth - 1), random);
    };
  }

  /** Its rows are counted at once, or hot keys would multiply from join to join. */
  private static Plan randomJoin(Plan left, Plan whole, Random random) {
    JoinKind kind = JoinKind.values()[random.nextInt(JoinKind.values().length)];
    Plan right = random.nextBoolean() ? whole : new Project(whole, List.of(column(whole, 0)));
    String operator = random.nextBoolean() ? "=" : "is_not_distinct_from";
    Plan join = new Join(kind, left, right, across(operator, left, random.nextInt(2), right, 0));
    return counts(join, random.nextInt(join.types().size()));
  }

  private static Plan counts(Plan input, int key) {
    return new Aggregate(input, List.of(key), List.of(call(input, "count")));
  }

  private static List<SortKey> randomOrder(Random random) {
    int first = random.nextInt(2);
    return List.of(
        new SortKey(first, random.nextBoolean(), random.nextBoolean()), rising(1 - first));
  }

  private static List<Object[]> randomRows(Random random) {
    int size = List.of(0, 3, 40, 250).get(random.nextInt(4));
    double hot = random.nextBoolean() ? 0 : random.nextDouble();
    List<Object[]> rows = new ArrayList<>();
    for (int row = 0; row < size; row++) {
      Long key = random.nextDouble() < hot ? 7 : random.nextLong(100);
      rows.add(new Object[] {random.nextInt(20) == 0 ? null : key, random.nextLong(100)});
    }
    return rows;
  }

  /** The rows (key, id). */
  private static Plan table(SimulatedCluster cluster, int workers, LongUnaryOperator key) {
    return cluster.store(
        TYPES,
        LongStream.range(0, (long) workers * ROWS_A_WORKER)
            .mapToObj(id -> new Object[] {key.applyAsLong(id), id})
            .toList());
  }

  private static Plan top(Plan input) {
    return new Sort(input, List.of(rising(1), rising(0)), 20);
  }

  private static int most(Multiset<String> byNode) {
    return Collections.max(byNode.entrySet().stream().map(Multiset.Entry::getCount).toList());
  }

  private interface Question {
    Plan on(SimulatedCluster cluster, int workers);
  }

  private int measure(int workers, Question question, Function<SimulatedCluster, Integer> counter) {
    try (var cluster =
        new SimulatedCluster(directory, AMPLE).with(workers, ExchangeLimits.ofRows(200))) {
      cluster.run(question.on(cluster, workers));
      assertThat(cluster.rowsScanned % (workers * ROWS_A_WORKER))
          .as("no stage starts over")
          .isZero();
      return counter.apply(cluster);
    }
  }

  /** The gateway is left out where it hears one report from each task. */
  private void assertBusiestWorkerStaysAsBusy(Question question) {
    Function<SimulatedCluster, Integer> rows =
        cluster -> {
          cluster.rowsReceived.setCount("gateway", 0);
          return most(cluster.rowsReceived);
        };
    assertThat(measure(64, question, rows)).isLessThan(measure(16, question, rows) * 3 / 2);
  }

  @Test
  void aLargeGroupingIsNoDearerForAnyWorkerAmongMore() {
    assertBusiestWorkerStaysAsBusy((cluster, n) -> top(counts(table(cluster, n, id -> id), 0)));
  }

  @Test
  void norIsASort() {
    assertBusiestWorkerStaysAsBusy(
        (cluster, n) ->
            new Sort(
                table(cluster, n, id -> id * id % 9973),
                List.of(rising(0), rising(1)),
                Long.MAX_VALUE));
  }

  @Test
  void norAJoinWithHalfOfItsRowsOnOneKey() {
    for (JoinKind kind : List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI)) {
      assertBusiestWorkerStaysAsBusy(
          (cluster, n) -> {
            Plan left = table(cluster, n, id -> id % 2 == 0 ? 0 : id);
            Plan right = table(cluster, n, id -> id);
            Expr equal = across("=", left, 0, right, 0);
            return top(new Join(kind, left, right, equal));
          });
    }
  }

  @Test
  void aTreeOfMergesSparesTheGateway() {
    Question firstRows = (cluster, n) -> top(table(cluster, n, id -> id));
    assertThat(measure(128, firstRows, cluster -> cluster.rowsToGateway)).isLessThan(128 * 20 / 4);
  }

  private int mostStreams(int workers, Question question) {
    return measure(
        workers,
        question,
        cluster -> {
          cluster.streamsOpened.setCount("gateway", 0);
          return most(cluster.streamsOpened);
        });
  }

  @Test
  @Tag("slow")
  void twoLevelsTakeFewStreams() {
    assertThat(mostStreams(400, (cluster, n) -> counts(table(cluster, n, id -> id), 0)))
        .isLessThanOrEqualTo(2 * 20);
  }

  @Test
  @Tag("slow")
  void aHotKeyDoesNotCostTheOthersTheirSecondLevel() {
    Question join =
        (cluster, n) -> {
          Plan left = table(cluster, n, id -> id % 10 == 0 ? 0 : id);
          Plan right = table(cluster, n, id -> id);
          return new Join(JoinKind.LEFT, left, right, across("=", left, 0, right, 0));
        };
    assertThat(mostStreams(225, join)).isLessThan(225 * 2 / 3);
  }
}
