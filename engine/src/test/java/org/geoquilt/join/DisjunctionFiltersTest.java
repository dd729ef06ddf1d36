package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.rule.DisjunctionFilters;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

class DisjunctionFiltersTest {
  private static final List<Type> TYPES = List.of(Type.INTEGER, Type.INTEGER);

  private final Random random = new Random(3);
  private final SingleWorker worker = new SingleWorker();
  private final Snapshot snapshot = new Snapshot(1, List.of(), Layout.UNPLACED);

  @Test
  void testEachSideGetsTheFilterThatAnOrImplies() {
    Expr either =
        call("or", call("and", equal(0, 1), equal(2, 2)), call("and", equal(0, 3), equal(3, 0)));
    Join join = (Join) DisjunctionFilters.apply(new Join(JoinKind.INNER, rows(), rows(), either));

    assertThat(((Filter) join.left()).condition()).isEqualTo(call("or", equal(0, 1), equal(0, 3)));
    assertThat(((Filter) join.right()).condition()).isEqualTo(call("or", equal(0, 2), equal(1, 0)));
  }

  @Test
  void testRandomConditionsKeepTheirPairs() {
    for (int trial = 0; trial < 300; trial++) {
      JoinKind kind = JoinKind.values()[trial % JoinKind.values().length];
      Plan left = rows();
      Plan right = rows();
      Expr either = call("or", condition(2), condition(2));
      Expr opaque =
          new Expr.Call(
              "coalesce", List.of(either, new Expr.Constant(0L, Type.BOOLEAN)), Type.BOOLEAN);
      assertThat(answer(new Join(kind, left, right, either)))
          .as("%s on %s", kind, either)
          .isEqualTo(answer(new Join(kind, left, right, opaque)));
    }
  }

  private List<String> answer(Plan plan) {
    return worker.answer(Optimizer.plan(plan, snapshot));
  }

  private Expr condition(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(7)) {
      case 0 -> equal(random.nextInt(4), random.nextInt(3));
      case 1 -> call("not", condition(depth - 1));
      case 2 -> call("or", condition(depth - 1), condition(depth - 1));
      default -> call("and", condition(depth - 1), condition(depth - 1));
    };
  }

  private static Expr equal(int column, long value) {
    return call("=", new Expr.Input(column, Type.INTEGER), new Expr.Constant(value, Type.INTEGER));
  }

  private Plan rows() {
    Supplier<Long> value = () -> random.nextInt(5) == 0 ? null : random.nextLong(3);
    return new Values(
        TYPES,
        Batch.ofRows(
            TYPES,
            Stream.generate(() -> new Object[] {value.get(), value.get()}).limit(12).toList()));
  }
}
