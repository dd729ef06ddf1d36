package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.worker.RecentTasks;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SharedPlan;
import org.junit.jupiter.api.Test;

class TaskReplayTest {
  private final Snapshot map = WarmUpTables.described();
  private final Table points = map.table(WarmUpTables.POINTS).orElseThrow();
  private final List<Plan> joins = new WarmUpQueries(map, new SplittableRandom(1)).tasks();

  @Test
  void testJoinsAreReplayed() {
    assertThat(TaskReplay.plansOf(sampled(joins), map)).hasSameSizeAs(joins);
  }

  @Test
  void testSourceOfShuffleIsReplayedWithoutTheShuffle() {
    Plan write = new Exchange.Write("1", joins.getFirst(), null, 1, Exchange.Size.NONE);

    assertThat(TaskReplay.plansOf(sampled(List.of(write)), map))
        .singleElement()
        .isInstanceOf(PartialAggregate.class);
  }

  @Test
  void testTasksOfDroppedOrRedefinedTableAreLeftOut() {
    Table redefined = new Table(points.id(), points.name(), points.columns().reversed(), List.of());

    assertThat(TaskReplay.plansOf(sampled(joins), map.withoutTable(points.id()))).isEmpty();
    assertThat(TaskReplay.plansOf(sampled(joins), map.withTable(redefined))).isEmpty();
  }

  @Test
  void testTaskThatNeedsItsQueryIsLeftOut() {
    Plan shared = new SharedPlan("gateway", 1, 0, WarmUpTables.TYPES, Set.of(points.id()));

    assertThat(TaskReplay.plansOf(sampled(List.of(new Filter(shared, Expr.TRUE))), map)).isEmpty();
  }

  private List<RecentTasks.Entry> sampled(List<Plan> plans) {
    Map<Long, byte[]> tables = Map.of(points.id(), RecordCodec.of(Table.class).encode(points));
    return plans.stream()
        .map(plan -> new RecentTasks.Entry(RecordCodec.of(Plan.class).encode(plan), tables))
        .toList();
  }
}
