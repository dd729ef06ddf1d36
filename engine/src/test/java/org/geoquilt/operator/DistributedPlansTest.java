package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.operator.TestPlans.across;
import static org.geoquilt.operator.TestPlans.call;
import static org.geoquilt.operator.TestPlans.rising;
import static org.geoquilt.operator.TestPlans.with;

import com.google.common.collect.HashMultiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a plan is split, spilled or shuffled, its rows are those of the plain twin. */
class DistributedPlansTest {
  private static final long AMPLE = 1 << 30;
  private static final long TIGHT = 1 << 21;

  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.INTEGER, Type.TEXT, Type.BIGINT, Type.DOUBLE, Type.BOOLEAN);
  private static final int ID = 0;
  private static final int SMALL = 1;
  private static final int TEXT = 2;
  private static final int WIDE = 3;
  private static final int REAL = 4;
  private static final int FLAG = 5;

  @TempDir Path directory;
  private final Random random = new Random(7);

  private Scan table(SimulatedCluster cluster, int size) {
    List<Object[]> rows = new ArrayList<>();
    for (long id = 0; id < size; id++) {
      Object[] row = {
        id,
        (long) random.nextInt(40) - 3,
        "text " + random.nextInt(size / 10 + 1),
        random.nextInt(size) * 0x9E3779B97F4A7C15L,
        Math.scalb(random.nextGaussian(), random.nextInt(-90, 90)),
        (long) random.nextInt(2)
      };
      row[1 + random.nextInt(5)] = null;
      rows.add(row);
    }
    return cluster.store(TYPES, rows);
  }

  private static void assertSameRows(SimulatedCluster cluster, Plan plan) {
    assertThat(
            HashMultiset.create(cluster.run(plan))
                .equals(HashMultiset.create(cluster.runPlainly(plan))))
        .as(plan.toString())
        .isTrue();
  }

  private static Aggregate everyKindOfCall(Plan input, List<Integer> keys) {
    return new Aggregate(
        input,
        keys,
        List.of(
            call(input, "count"),
            call(input, "count", TEXT),
            call(input, "sum", SMALL),
            call(input, "sum", WIDE),
            call(input, "sum", REAL),
            call(input, "avg", SMALL),
            call(input, "min", REAL),
            call(input, "max", WIDE),
            call(input, "min", TEXT),
            call(input, "bool_and", FLAG),
            with(call(input, "count", WIDE), true, -1),
            with(call(input, "count", TEXT), true, FLAG),
            with(call(input, "sum", SMALL), true, -1),
            with(call(input, "array_agg", TEXT), false, FLAG, rising(ID))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3000})
  void groupings(int size) {
    try (var cluster = new SimulatedCluster(directory, AMPLE)) {
      Scan table = table(cluster, size);
      for (List<Integer> keys :
          List.<List<Integer>>of(
              List.of(),
              List.of(SMALL),
              List.of(TEXT),
              List.of(REAL),
              List.of(SMALL, FLAG),
              List.of(WIDE, TEXT),
              List.of(FLAG, TEXT, SMALL))) {
        assertSameRows(cluster, everyKindOfCall(table, keys));
      }
      AggregateCall distinct = with(call(table, "count", WIDE), true, -1);
      assertSameRows(cluster, new Aggregate(table, List.of(), List.of(distinct)));
    }
  }

  @Test
  void groupingsOfPartnersThatComeInRuns() {
    try (var cluster = new SimulatedCluster(directory, AMPLE)) {
      List<Object[]> rows = new ArrayList<>();
      for (long id = 0; id < 3000; id++) {
        rows.add(new Object[] {id / 70, id / 23 % 40, id % 11});
      }
      Plan joined = cluster.store(Collections.nCopies(3, Type.INTEGER), rows);
      for (int column = 0; column < 2; column++) {
        Scan others = table(cluster, 40);
        joined = new Join(JoinKind.INNER, joined, others, across("=", joined, column, others, ID));
      }
      List<AggregateCall> calls =
          List.of(
              call(joined, "count"),
              call(joined, "sum", 2),
              call(joined, "avg", 3 + SMALL),
              with(call(joined, "count", 2), true, 3 + FLAG));
      assertSameRows(cluster, new Aggregate(joined, List.of(3 + TEXT, 9 + SMALL), calls));
    }
  }

  @Test
  void aSmallGroupingTakesOneRound() {
    try (var cluster = new SimulatedCluster(directory, AMPLE)) {
      Scan table = table(cluster, 5000);
      cluster.run(new Aggregate(table, List.of(SMALL), List.of(call(table, "count"))));
      assertThat(cluster.delegations).isEqualTo(1);
      assertThat(cluster.rowsScanned).isEqualTo(5000);
      assertThat(cluster.rowsToGateway).isLessThan(200);
    }
  }

  @Test
  void aLargeGroupingFinishesOnTheWorkers() {
    try (var cluster = new SimulatedCluster(directory, TIGHT)) {
      Scan table = table(cluster, 100_000);
      Plan groups = new Aggregate(table, List.of(ID), List.of(call(table, "sum", SMALL)));
      Plan top = new Limit(new Sort(groups, List.of(rising(1), rising(0)), Long.MAX_VALUE), 2, 5);
      assertThat(cluster.run(top)).isEqualTo(cluster.runPlainly(top));
      assertThat(cluster.rowsToGateway).isLessThan(30_000);
      assertThat(cluster.rowsScanned).isLessThan(140_000);
    }
  }

  @Test
  void lostOutboxesAndMovedTasksChangeNoAnswer() {
    try (var cluster = new SimulatedCluster(directory, TIGHT).withFaults()) {
      Scan table = table(cluster, 8000);
      assertSameRows(cluster, everyKindOfCall(table, List.of(WIDE)));
      assertThat(cluster.rowsScanned).as("recomputed").isGreaterThan(3 * 8000);
    }
  }

  @Test
  void rowsWithKeysOfChanceAreCountedOnceThoughOutboxesAreLost() {
    try (var cluster = new SimulatedCluster(directory, TIGHT).withFaults()) {
      Plan drawn = new Project(table(cluster, 30_000), List.of(Expressions.call("random")));
      Plan groups = new Aggregate(drawn, List.of(0), List.of(call(drawn, "count")));
      assertThat(cluster.run(groups).stream().mapToLong(row -> (Long) row.get(1)).sum())
          .isEqualTo(30_000);
    }
  }

  @Test
  void aGroupingSpills() {
    try (var cluster = new SimulatedCluster(directory, TIGHT)) {
      Plan unsplittable = new Limit(table(cluster, 20_000), 0, Long.MAX_VALUE);
      assertSameRows(cluster, everyKindOfCall(unsplittable, List.of(WIDE, FLAG)));
    }
  }

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void joins(JoinKind kind) {
    try (var cluster = new SimulatedCluster(directory, AMPLE)) {
      Scan left = table(cluster, 400);
      Scan right = table(cluster, 150);
      Plan none = table(cluster, 0);
      Expr equal = across("=", left, SMALL, right, ID);
      Expr less = across("<", left, REAL, right, REAL);
      Expr sameText = across("=", left, TEXT, right, TEXT);
      Expr sameFlag = across("is_not_distinct_from", left, FLAG, right, FLAG);
      for (Expr condition :
          List.of(
              equal,
              less,
              Expr.and(List.of(sameText, sameFlag)),
              Expr.and(List.of(sameText, less)))) {
        assertSameRows(cluster, new Join(kind, left, right, condition));
      }
      assertSameRows(cluster, new Join(kind, left, none, equal));
      assertSameRows(cluster, new Join(kind, none, right, less));
      assertSameRows(cluster, new Join(kind, new Limit(left, 0, 999), right, equal));
      assertSameRows(cluster, new Join(kind, left, new Limit(right, 0, 999), equal));
    }
  }

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  @Tag("slow")
  void joinsThatDoNotFitAreShuffledOrSpilled(JoinKind kind) {
    try (var cluster = new SimulatedCluster(directory, 1 << 19).withFaults()) {
      Scan left = table(cluster, 2500);
      Scan right = table(cluster, 2500);
      Join join = new Join(kind, left, right, across("=", left, WIDE, right, WIDE));
      assertSameRows(cluster, new Aggregate(join, List.of(ID), List.of(call(join, "count"))));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 70, 9000, Long.MAX_VALUE})
  void sortsAndSpills(long limit) {
    try (var cluster = new SimulatedCluster(directory, TIGHT)) {
      Scan table = table(cluster, 30_000);
      List<SortKey> keys =
          List.of(
              new SortKey(SMALL, true, true),
              rising(TEXT),
              new SortKey(REAL, true, false),
              rising(ID));
      Plan sort = new Sort(table, keys, limit);
      assertThat(cluster.run(sort).equals(cluster.runPlainly(sort))).isTrue();
    }
  }

  @Test
  void unions() {
    try (var cluster = new SimulatedCluster(directory, AMPLE)) {
      Scan table = table(cluster, 500);
      Plan low =
          new Filter(
              table,
              Expressions.call("<", TestPlans.column(table, SMALL), TestPlans.column(table, ID)));
      Plan semi = new Join(JoinKind.SEMI, table, low, across("=", table, SMALL, low, ID));
      assertSameRows(cluster, everyKindOfCall(new Union(List.of(table, low)), List.of(FLAG)));
      assertSameRows(cluster, everyKindOfCall(new Union(List.of(semi, low)), List.of(FLAG)));
    }
  }

  @Test
  void whatCannotSpillFailsAloneAndGivesItsMemoryBack() {
    try (var cluster = new SimulatedCluster(directory, TIGHT)) {
      Scan table = table(cluster, 30_000);
      Plan oneGroup = new Aggregate(table, List.of(), List.of(call(table, "array_agg", TEXT)));
      Plan crossJoin = new Join(JoinKind.INNER, table, table, Expr.TRUE);
      for (Plan plan : List.of(oneGroup, crossJoin)) {
        assertThatThrownBy(() -> cluster.run(plan))
            .isInstanceOfSatisfying(
                SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.OUT_OF_MEMORY));
      }
    }
  }

  @Test
  void openingComputesNothingAndClosingEarlyFreesEverything() {
    try (var cluster = new SimulatedCluster(directory, TIGHT)) {
      Plan groups = everyKindOfCall(table(cluster, 8000), List.of(ID));
      try (BatchSource rows = cluster.open(new Sort(groups, List.of(rising(0)), Long.MAX_VALUE))) {
        assertThat(cluster.delegations).isZero();
        assertThat(rows.next()).isNotNull();
      }
    }
  }
}
