package org.geoquilt.optimizer.joinorder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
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

class JoinReordererTest {
  @Test
  void testCrossJoinAlwaysBroadcastsTheSmallerTable() {
    for (int rows = 1; rows < 300; rows++) {
      Snapshot snapshot =
          new Snapshot(1, List.of(table(0, 250_003), table(1, rows)), Layout.UNPLACED);
      Plan join = new Join(JoinKind.INNER, filteredScan(1), filteredScan(0), Expr.and(List.of()));

      Plan probe = new JoinReorderer(new CardinalityEstimator(snapshot)).order(join);
      while (!probe.inputs().isEmpty()) {
        probe = probe.inputs().getFirst();
      }

      assertThat(((Scan) probe).table()).as("the probe side beside %d rows", rows).isZero();
    }
  }

  private static Table table(long id, long rows) {
    Part part = new Part(id, false, rows, KeyRanges.ALL, GeometrySummary.NONE);
    return new Table(id, "t" + id, List.of(new Column("flag", Type.BOOLEAN)), List.of(part));
  }

  private static Scan filteredScan(long table) {
    return new Scan(
        table, "t" + table, List.of(0), List.of(Type.BOOLEAN), new Expr.Input(0, Type.BOOLEAN));
  }
}
