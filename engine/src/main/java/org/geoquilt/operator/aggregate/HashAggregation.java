package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.BiConsumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.key.HashSpill;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.FinalAggregate;

/**
 * A spilling hash aggregation: turns rows, or state rows, into results. When its table outgrows the
 * budget it writes the states to disk by the hash of their keys, and later merges one partition at
 * a time in the same way.
 */
public final class HashAggregation extends ConcatenatedSource {
  private final GroupingSpec grouping;
  private final BiConsumer<GroupTable, Batch> adder;
  private final boolean unordered;
  private final BatchSource input;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final HashSpill spill;
  private boolean drained;

  private HashAggregation(
      GroupingSpec grouping,
      BiConsumer<GroupTable, Batch> adder,
      boolean unordered,
      BatchSource input,
      OperatorContext context,
      int level) {
    this.grouping = grouping;
    this.adder = adder;
    this.unordered = unordered;
    this.input = input;
    this.context = context;
    this.memory = context.memory().reserve("an aggregation");
    this.spill = new HashSpill(grouping.keyTypes(), level, context.memory());
  }

  public static BatchSource of(Aggregate plan, BatchSource rows, OperatorContext context) {
    GroupingSpec grouping = GroupingSpec.of(plan.input(), plan.keys(), plan.calls());
    return new HashAggregation(
        grouping, (table, batch) -> table.addRows(batch, plan.keys()), false, rows, context, 0);
  }

  public static BatchSource of(FinalAggregate plan, BatchSource states, OperatorContext context) {
    List<Type> keyTypes = plan.types().subList(0, plan.keyCount());
    GroupingSpec grouping = new GroupingSpec(plan.rowTypes(), keyTypes, plan.calls());
    return new HashAggregation(grouping, GroupTable::addStates, true, states, context, 0);
  }

  @Override
  protected BatchSource nextPhase() {
    if (!drained) {
      drained = true;
      GroupTable table = consume();
      if (spill.isEmpty()) {
        return table.results();
      }
      spill(table);
    }
    BatchSource states = spill.nextPartition();
    return states == null
        ? null
        : new HashAggregation(
            grouping, GroupTable::addStates, unordered, states, context, spill.level() + 1);
  }

  private GroupTable consume() {
    GroupTable table = new GroupTable(grouping, unordered, context::checkpoint);
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      context.checkpoint();
      adder.accept(table, batch);
      if (table.size() == 1 || !spill.canDivide()) {
        memory.resize(table.peakBytes());
      } else if (!memory.tryResize(table.peakBytes())) {
        spill(table);
        table = new GroupTable(grouping, unordered, context::checkpoint);
      }
    }
    input.close();
    return table;
  }

  private void spill(GroupTable table) {
    BatchSource states = table.states(HashSpill.BATCH_ROWS);
    for (Batch batch = states.next(); batch != null; batch = states.next()) {
      context.checkpoint();
      spill.write(batch, grouping.keysOfStates(batch));
    }
    memory.close();
  }

  @Override
  protected void release() {
    memory.close();
    spill.close();
    input.close();
  }
}
