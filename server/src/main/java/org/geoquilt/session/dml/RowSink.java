package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.operator.write.ConstraintChecker;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.RowIds;
import org.geoquilt.session.statement.InvalidShapeCount;

/** Gives a load the rows that pass through the gateway: numbered, completed and checked. */
final class RowSink {
  private final Load load;
  private final Table table;
  private final ColumnNumbering numbering;
  private final ConstraintChecker checker;

  private final Optional<NewRowPolicies> policies;
  private final InvalidShapeCount invalidShapes;

  RowSink(
      Load load,
      Table table,
      ColumnNumbering numbering,
      ConstraintChecker checker,
      Optional<NewRowPolicies> policies,
      InvalidShapeCount invalidShapes) {
    this.invalidShapes = invalidShapes;
    this.policies = policies;
    this.numbering = numbering;
    this.load = load;
    this.table = table;
    this.checker = checker;
  }

  /** Adds rows, and returns them as they are stored. */
  Batch append(Batch given, List<Integer> uncheckedColumns) {
    Batch rows = finish(given, uncheckedColumns);
    load.append(table.id(), rows);
    invalidShapes.add(checker.countInvalidShapes(rows));
    return rows;
  }

  /**
   * Makes some of the changes, and returns the new rows as they are stored. For a DELETE it returns
   * whatever its plan gives of the deleted rows.
   *
   * @param shift gives the new rows their ids; without it they get them in the order of the calls
   */
  Batch apply(RowChanges changes, Batch rows, Optional<RowIds.Shifted> shift) {
    List<Integer> added = PlanBuilder.positions(0, changes.oldId());
    if (changes.removes()) {
      load.delete(
          table.id(), rows.select(PlanBuilder.positions(changes.oldId(), changes.endOfOldRow())));
    }
    if (!changes.adds()) {
      return rows.select(PlanBuilder.positions(changes.endOfOldRow(), rows.columns().size()));
    }
    if (shift.isEmpty() && !changes.removes()) {
      return append(rows.select(added), added);
    }
    Batch stored = finish(rows.select(added), added);
    long[] oldIds = ((LongVector) rows.column(changes.oldId()).flat()).values();
    shift.ifPresentOrElse(
        ids -> load.append(table.id(), stored, ids.of(oldIds)),
        () -> load.appendUpdated(table.id(), stored, oldIds));
    invalidShapes.add(checker.countInvalidShapes(stored));
    return stored;
  }

  Batch finish(Batch given, List<Integer> uncheckedColumns) {
    Batch rows = checker.finish(numbering.fill(given), load::smallestWorkerHeap);
    policies.ifPresent(all -> all.check(rows));
    uncheckedColumns.forEach(column -> checker.requireStorable(rows, column));
    return rows;
  }
}
