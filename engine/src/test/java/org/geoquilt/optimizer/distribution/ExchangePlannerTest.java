package org.geoquilt.optimizer.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.Test;

class ExchangePlannerTest {
  /** Placing the sides again after each exchange would double the work with every join. */
  @Test
  void eachOperatorIsPlacedOnceThoughItsJoinIsMirrored() {
    Plan scan = new Scan(1, "t", List.of(0), List.of(Type.INTEGER), Expr.TRUE);
    Plan joined = scan;
    for (int joins = 0; joins < 12; joins++) {
      joined = new Join(JoinKind.RIGHT, joined, scan, Expr.TRUE);
    }
    Plan whole = joined;
    AtomicInteger steps = new AtomicInteger();
    Checkpoint.during(steps::incrementAndGet, () -> ExchangePlanner.plan(whole));
    // One for each operator, and any that a watchdog's poll adds. Doubling would make thousands.
    assertThat(steps).hasValueBetween(25, 50);
  }

  @Test
  void aGroupThatIsKeyedByItsStoredRowNeedsNoExchange() {
    Plan scan =
        new Scan(1, "t", List.of(0, Scan.ROW_ID), List.of(Type.INTEGER, Type.BIGINT), Expr.TRUE);
    assertThat(shuffles(ExchangePlanner.plan(new Aggregate(scan, List.of(0), List.of())))).isTrue();
    assertThat(shuffles(ExchangePlanner.plan(new Aggregate(scan, List.of(1, 0), List.of()))))
        .isFalse();
    assertThat(shuffles(ExchangePlanner.plan(PlanBuilder.numbered(scan, List.of(1), List.of()))))
        .isFalse();
  }

  private static boolean shuffles(Plan plan) {
    return plan instanceof Shuffle
        || plan.inputs().stream().anyMatch(ExchangePlannerTest::shuffles);
  }
}
