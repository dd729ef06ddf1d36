package org.geoquilt.optimizer.joinorder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.statistics.StatisticsCollector;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinReordererTest {
  @Test
  void testCrossJoinAlwaysBroadcastsTheSmallerTable() {
    for (int rows = 1; rows < 300; rows++) {
      Snapshot snapshot =
          new Snapshot(1, List.of(table(0, 250_003), table(1, rows)), Layout.UNPLACED);
      Plan join = new Join(JoinKind.INNER, filteredScan(1), filteredScan(0), Expr.and(List.of()));

      assertThat(probedTable(join, snapshot)).as("the probe side beside %d rows", rows).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"80, 0", "80000, 1"})
  void testCrossJoinLeavesLongTextsWhereTheyLie(int length, long probed) {
    List<Column> columns = List.of(new Column("body", Type.TEXT));
    StatisticsCollector sketches = new StatisticsCollector(columns);
    sketches.add(
        new Batch(
            1200,
            List.of(new ObjectVector(Collections.nCopies(1200, "x".repeat(length)).toArray()))));
    Snapshot snapshot =
        new Snapshot(
            1,
            List.of(
                table(0, 250_000), table(1, 1200, columns).withStatistics(sketches.statistics())),
            Layout.UNPLACED);
    Scan texts = new Scan(1, "t1", List.of(0), List.of(Type.TEXT), Expr.TRUE);

    assertThat(probedTable(new Join(JoinKind.INNER, texts, filteredScan(0), Expr.TRUE), snapshot))
        .isEqualTo(probed);
  }

  private static long probedTable(Plan join, Snapshot snapshot) {
    Plan probe = new JoinReorderer(new CardinalityEstimator(snapshot)).order(join);
    while (!probe.inputs().isEmpty()) {
      probe = probe.inputs().getFirst();
    }
    return ((Scan) probe).table();
  }

  private static Table table(long id, long rows) {
    return table(id, rows, List.of(new Column("flag", Type.BOOLEAN)));
  }

  private static Table table(long id, long rows, List<Column> columns) {
    Part part = new Part(id, false, rows, KeyRanges.ALL, GeometrySummary.NONE);
    return new Table(id, "t" + id, columns, List.of(part));
  }

  private static Scan filteredScan(long table) {
    return new Scan(
        table, "t" + table, List.of(0), List.of(Type.BOOLEAN), new Expr.Input(0, Type.BOOLEAN));
  }
}
