package org.geoquilt.operator.aggregate;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.plan.IntermediateAggregate;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;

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

  /** So many batches skip the table after a small one has not reduced its rows either. */
  private static final int BATCHES_BETWEEN_TRIALS = 16;

  private final GroupingSpec grouping;
  private final BiConsumer<GroupTable, WeightedRows> adder;

  /** Makes a state row of each row. */
  private final Function<WeightedRows, Batch> unmerged;

  private final WeightedRows.Source input;
  private final MemoryReservation memory;
  private int mostGroups = MAX_GROUPS;
  private int batchesToSkip;
  private boolean drained;

  /** Applies to a table that has seen all the task's rows. */
  private Consumer<GroupTable> whenWhole = _ -> {};

  /** The opener runs the plan's {@link BorderScan}s, if they are needed. */
  public PartialAggregation(
      PartialAggregate plan,
      WeightedRows.Source input,
      Function<Plan, BatchSource> opener,
      MemoryBudget budget) {
    this(GroupingSpec.of(plan.input(), plan.keys(), plan.calls()), plan.keys(), input, budget);
    whenWhole =
        table ->
            plan.borders()
                .forEach(
                    (call, border) ->
                        table.keyCount(call).countInterior(() -> opener.apply(border)));
  }

  private PartialAggregation(
      GroupingSpec grouping, List<Integer> keys, WeightedRows.Source input, MemoryBudget budget) {
    this(
        grouping,
        (table, rows) -> table.addRows(rows, keys),
        rows -> rows.rows().select(keys).flat().beside(statesOfEach(grouping, rows)),
        input,
        budget);
  }

  /** From state rows to fewer of them. */
  public PartialAggregation(IntermediateAggregate plan, BatchSource states, MemoryBudget budget) {
    this(
        new GroupingSpec(plan.rowTypes(), plan.types().subList(0, plan.keyCount()), plan.calls()),
        (table, rows) -> table.addStates(rows.rows()),
        WeightedRows::rows,
        WeightedRows.plain(states),
        budget);
  }

  private PartialAggregation(
      GroupingSpec grouping,
      BiConsumer<GroupTable, WeightedRows> adder,
      Function<WeightedRows, Batch> unmerged,
      WeightedRows.Source input,
      MemoryBudget budget) {
    this.grouping = grouping;
    this.adder = adder;
    this.unmerged = unmerged;
    this.input = input;
    this.memory = budget.reserve("an aggregation");
  }

  @Override
  protected BatchSource nextPhase() {
    memory.close();
    if (drained) {
      return null;
    } else if (batchesToSkip > 0) {
      batchesToSkip--;
      WeightedRows rows = input.next();
      drained = rows == null;
      return drained
          ? null
          : BatchSource.of(rows.rows().size() == 0 ? List.of() : List.of(unmerged.apply(rows)));
    }
    GroupTable table = new GroupTable(grouping, false, () -> {});
    long rowCount = 0;
    do {
      WeightedRows rows = input.next();
      drained = rows == null;
      if (!drained) {
        adder.accept(table, rows);
        rowCount += rows.rows().size();
      }
    } while (!drained && table.size() < mostGroups && memory.tryResize(table.peakBytes()));
    boolean reduced = rowCount >= WORTHWHILE_ROWS_PER_GROUP * table.size();
    batchesToSkip = !reduced && mostGroups == FEW_GROUPS ? BATCHES_BETWEEN_TRIALS : 0;
    mostGroups = reduced ? MAX_GROUPS : FEW_GROUPS;
    if (drained) {
      whenWhole.accept(table);
    }
    // A later table may have values that this one has had.
    whenWhole = _ -> {};
    return table.states(Batch.TARGET_ROWS);
  }

  private static Batch statesOfEach(GroupingSpec grouping, WeightedRows given) {
    int size = given.rows().size();
    GroupStates states = new GroupStates(grouping, false, () -> {});
    states.makeRoom(size);
    states.add(given, GroupRuns.of(RowNumbers.range(0, size)));
    return states.states(0, size);
  }

  @Override
  protected void release() {
    memory.close();
    input.close();
  }
}
