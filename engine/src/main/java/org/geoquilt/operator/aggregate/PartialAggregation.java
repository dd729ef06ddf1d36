package org.geoquilt.operator.aggregate;

import java.util.function.BiConsumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.IntermediateAggregate;
import org.geoquilt.plan.PartialAggregate;

/**
 * Partial aggregation: turns rows into state rows. It never spills: when its table is full it hands
 * the groups on.
 */
public final class PartialAggregation extends ConcatenatedSource {
  /** A larger table misses the cache on most rows, and what it would save is merged later. */
  private static final int MAX_GROUPS = 1 << 18;

  /** For rows that a large table hardly reduces: this one costs little, and notices if they do. */
  private static final int FEW_GROUPS = 1 << 12;

  private static final double WORTHWHILE_ROWS_PER_GROUP = 1.25;

  private final GroupingSpec grouping;
  private final BiConsumer<GroupTable, Batch> adder;
  private final BatchSource input;
  private final MemoryReservation memory;
  private int mostGroups = MAX_GROUPS;
  private boolean drained;

  public PartialAggregation(PartialAggregate plan, BatchSource input, MemoryBudget budget) {
    this(
        GroupingSpec.of(plan.input(), plan.keys(), plan.calls()),
        (table, rows) -> table.addRows(rows, plan.keys()),
        input,
        budget);
  }

  /** From state rows to fewer of them. */
  public PartialAggregation(IntermediateAggregate plan, BatchSource states, MemoryBudget budget) {
    this(
        new GroupingSpec(plan.rowTypes(), plan.types().subList(0, plan.keyCount()), plan.calls()),
        GroupTable::addStates,
        states,
        budget);
  }

  private PartialAggregation(
      GroupingSpec grouping,
      BiConsumer<GroupTable, Batch> adder,
      BatchSource input,
      MemoryBudget budget) {
    this.grouping = grouping;
    this.adder = adder;
    this.input = input;
    this.memory = budget.reserve("an aggregation");
  }

  @Override
  protected BatchSource nextPhase() {
    memory.close();
    if (drained) {
      return null;
    }
    GroupTable table = new GroupTable(grouping, false, () -> {});
    long rowCount = 0;
    do {
      Batch rows = input.next();
      drained = rows == null;
      if (!drained) {
        adder.accept(table, rows);
        rowCount += rows.size();
      }
    } while (!drained && table.size() < mostGroups && memory.tryResize(table.peakBytes()));
    mostGroups = rowCount < WORTHWHILE_ROWS_PER_GROUP * table.size() ? FEW_GROUPS : MAX_GROUPS;
    return table.states(Batch.TARGET_ROWS);
  }

  @Override
  protected void release() {
    memory.close();
    input.close();
  }
}
