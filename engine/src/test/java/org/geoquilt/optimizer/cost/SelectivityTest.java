package org.geoquilt.optimizer.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.geoquilt.catalog.CommittedRows;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.StatisticsCollector;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.LookupPlans;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Estimates from the merged sketches of several writers, against counting. */
class SelectivityTest {
  private static final int WRITERS = 5;
  private static final int BATCHES = 100;
  private static final int ROWS = 2000;
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.INTEGER, Type.TEXT, Type.DOUBLE, Type.BOOLEAN);
  private static final Expr ID = new Expr.Input(0, Type.BIGINT);
  private static final Expr SPECIES = new Expr.Input(1, Type.INTEGER);
  private static final Expr USE = new Expr.Input(2, Type.TEXT);
  private static final Expr SIZE = new Expr.Input(3, Type.DOUBLE);
  private static final Expr FLAG = new Expr.Input(4, Type.BOOLEAN);

  private static final List<Batch> batches = new ArrayList<>();
  private static TableStatistics statistics = TableStatistics.NONE;

  @BeforeAll
  static void write() {
    SplittableRandom random = new SplittableRandom(1);
    for (int writer = 0; writer < WRITERS; writer++) {
      StatisticsCollector collector =
          new StatisticsCollector(TYPES.stream().map(type -> new Column("c", type)).toList());
      for (int batch = 0; batch < BATCHES / WRITERS; batch++) {
        List<Object[]> rows = new ArrayList<>();
        for (long id = (long) ROWS * batches.size(); rows.size() < ROWS; id++) {
          rows.add(
              new Object[] {
                id,
                (long) Math.pow(2000, random.nextDouble()),
                id % 4 == 0 ? null : id % 4 == 1 ? "farm" : "town",
                id % 1000 == 0 ? Double.NaN : Math.exp(random.nextGaussian()),
                id % 16 == 0 ? 1L : 0L
              });
        }
        batches.add(Batch.ofRows(TYPES, rows));
        collector.add(batches.getLast());
      }
      statistics = statistics.merge(collector.statistics());
    }
  }

  private static Expr test(String operator, Expr column, Object... values) {
    List<Expr> operands = new ArrayList<>(List.of(column));
    for (Object value : values) {
      operands.add(
          new Expr.Constant(
              value,
              Map.of(Long.class, Type.BIGINT, Double.class, Type.DOUBLE, String.class, Type.TEXT)
                  .get(value.getClass())));
    }
    return Expressions.call(operator, operands.toArray(Expr[]::new));
  }

  private static double estimate(Expr condition, long tableRows) {
    return new Selectivity(column -> statistics.distribution(column, tableRows)).of(condition);
  }

  private static double counted(Expr condition) {
    return batches.stream()
            .mapToInt(batch -> ExpressionCompiler.compile(condition).select(batch).length)
            .sum()
        / (double) statistics.rows();
  }

  @Test
  void testOnlyEqualityOnAnIdIsAPointLookup() {
    CommittedRows none = CommittedRows.none(1);
    Table table =
        new Table(1, "t", List.of(), List.of())
            .withCommitted(
                new CommittedRows(
                    none.log(), statistics.rows(), statistics.rows(), none.geometry()))
            .withStatistics(statistics);
    Snapshot snapshot = new Snapshot(1, List.of(table), Layout.UNPLACED);
    Predicate<Expr> isLookup =
        filter ->
            LookupPlans.isLookup(new Scan(1, "t", List.of(0, 1, 2, 3, 4), TYPES, filter), snapshot);

    assertThat(isLookup)
        .accepts(test("=", ID, 7L), test("in", ID, 7L, 8L))
        .rejects(test("=", SPECIES, 1L), test("<", ID, 7L), Expr.TRUE);
  }

  @Test
  void commonConditionsAreWithinAFewPercentOfTheRows() {
    for (Expr condition :
        List.of(
            test("=", SPECIES, 1L),
            test("in", SPECIES, 1L, 2L, 700L),
            test("<", SPECIES, 2L),
            test("<=", SPECIES, 2L),
            test(">=", SPECIES, 40.5),
            test("=", USE, "farm"),
            test("=", USE, "moon"),
            test("is_null", USE),
            test(">", SIZE, 2.0),
            test(">", ID, 1_000_000L),
            FLAG,
            Expressions.call("not", FLAG),
            Expressions.call("<", new Expr.Constant(50_000L, Type.BIGINT), ID),
            Expressions.call("or", test("<", ID, 20_000L), test(">", ID, 180_000L)),
            Expr.and(List.of(test(">=", ID, 60_000L), test("<=", ID, 90_000L))))) {
      assertThat(estimate(condition, statistics.rows()))
          .as("%s", condition)
          .isCloseTo(counted(condition), within(0.07));
    }
  }

  @Test
  void rareOnesAreOfTheRightOrder() {
    for (Expr condition :
        List.of(
            test("=", ID, 77L),
            test("=", SPECIES, 300L),
            Expr.and(List.of(test(">=", ID, 60_000L), test("<", ID, 60_100L))))) {
      assertThat(estimate(condition, statistics.rows()) / counted(condition))
          .as("%s", condition)
          .isBetween(0.03, 30.0);
    }
  }

  @Test
  void sketchesThatHaveMissedMostRowsGiveWayToGuesses() {
    assertThat(estimate(test("=", ID, 77L), 3 * statistics.rows())).isEqualTo(0.1);
  }

  @Test
  void theirSizeIsBounded() {
    assertThat(statistics.bytes()).isLessThan(TYPES.size() * 3072);
  }
}
