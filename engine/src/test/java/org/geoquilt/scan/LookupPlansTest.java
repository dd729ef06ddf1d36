package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Union;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

class LookupPlansTest {
  private static Scan whereId(String comparison) {
    List<Expr> operands =
        List.of(new Expr.Input(0, Type.BIGINT), new Expr.Constant(7L, Type.BIGINT));
    return new Scan(
        1,
        "t",
        List.of(0),
        List.of(Type.BIGINT),
        new Expr.Call(comparison, operands, Type.BOOLEAN));
  }

  @Test
  void testEveryScanOfALookupNamesItsValues() {
    Snapshot snapshot =
        new Snapshot(1, List.of(new Table(1, "t", List.of(), List.of())), Layout.UNPLACED);
    Predicate<Plan> isLookup = plan -> LookupPlans.isLookup(plan, snapshot);

    assertThat(isLookup)
        .accepts(new Limit(whereId("="), 0, 1))
        .rejects(whereId("<"), new Union(List.of(whereId("="), whereId("<"))));
  }
}
