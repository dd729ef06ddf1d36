package org.geoquilt.join.rollup;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.join.JoinContext;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/** Aggregates some scanned rows into {@link Cells}, with the ordinary operators. For one task. */
final class CellBuilder {
  /** There may be so many cells, and one more for each {@link #ROWS_A_CELL} scanned rows. */
  private static final int FREE_CELLS = 1 << 16;

  private static final int ROWS_A_CELL = 4;
  private static final long MOST_BYTES = 16 << 20;

  /** A query waits for the build, so that ends after about a quarter of a second. */
  private static final long MOST_PAIRS = 1 << 24;

  private static final long FEW_PAIRS = 1 << 12;

  /** Ends a build. */
  private static final class GivenUpException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What stands for the rollup in the cache. */
    final transient Rollup verdict;

    GivenUpException(Rollup verdict) {
      super(null, null, false, false);
      this.verdict = verdict;
    }
  }

  final RollupPlan plan;
  private final PivotShapes pivot;
  private final JoinedSegments joined;
  private final RollupReader.Joiner joiner;
  private final JoinContext local;
  private final List<Type> types;
  private long pairs;

  CellBuilder(
      RollupPlan plan,
      JoinedSegments joined,
      PivotShapes pivot,
      RollupReader.Joiner joiner,
      JoinContext task) {
    this.pivot = pivot;
    this.plan = plan;
    this.joined = joined;
    this.joiner = joiner;
    local = new JoinContext(new LocalContext(task.context), task.opener);
    types = plan.cellGrouping().stateTypes();
  }

  /** Returns how many pairs it has aggregated so far. */
  long pairs() {
    return pairs;
  }

  /** Returns the rollup of some rows of one segment, or what stands for one that was given up. */
  Rollup rollup(Segment segment, RowRanges rows, int[] deleted) {
    try {
      Cells cells = new Cells(plan, aggregate(segment, rows, false, null));
      return new Rollup(List.of(cells), pivot.present(), deleted, null);
    } catch (GivenUpException given) {
      return given.verdict;
    }
  }

  /** Returns the cells of some rows, deleted or not, with some shapes; null if it gives up. */
  Cells extension(Segment segment, RowRanges rows, BitSet shapes) {
    try {
      return new Cells(plan, aggregate(segment, rows, true, shapes));
    } catch (GivenUpException _) {
      return null;
    }
  }

  /**
   * Returns the states of some rows of one segment, with the numbers of the pivot's shapes. It
   * fails if an expression does, which may be for a row that no query needs.
   *
   * @param evenIfDeleted whether all the rows count that the policy shows
   * @param shapes the only ones of the pivot to join; null for all
   */
  private Batch aggregate(Segment segment, RowRanges rows, boolean evenIfDeleted, BitSet shapes) {
    if (rows.isEmpty()) {
      return Batch.concat(types, List.of());
    }
    return Checkpoint.during(
        local.context::checkpoint, () -> aggregateRows(segment, rows, evenIfDeleted, shapes));
  }

  private Batch aggregateRows(
      Segment segment, RowRanges rows, boolean evenIfDeleted, BitSet shapes) {
    JoinedSegments.Term term =
        joined.ofCells(
            local,
            scan -> {
              if (!scan.segment.equals(segment)) {
                return null;
              }
              SegmentScan some = (evenIfDeleted ? scan.withAllVersions() : scan).only(rows);
              return segment.onlyPoints() ? some : joined.scannedShapes(some, true);
            },
            scan -> shapes == null ? scan : pivot.only(scan, shapes));
    PartialAggregate grouping =
        new PartialAggregate(
            term.chain().plan(), PlanBuilder.positions(0, plan.keyCount()), plan.cellCalls, types);
    MemoryBudget budget = local.context.memory();
    List<Batch> batches = new ArrayList<>();
    long cells = 0;
    long bytes = 0;
    try (MemoryReservation memory = budget.reserve("a rollup");
        BatchSource states =
            new PartialAggregation(
                grouping, bounded(joiner.open(grouping, term.task())), local.opener, budget)) {
      for (Batch batch = states.next(); batch != null; batch = states.next()) {
        batches.add(batch.flat());
        cells += batch.size();
        bytes += HeapSize.of(batches.getLast());
        if (cells > FREE_CELLS + rows.rows() / ROWS_A_CELL || bytes > MOST_BYTES) {
          throw new GivenUpException(Rollup.TOO_LARGE);
        }
        memory.resize(3 * bytes);
      }
      Batch all = Batch.concat(types, batches);
      return RollupFormat.withShapes(all, plan.pivotColumn(), pivot::numbersOf);
    }
  }

  /** Only tests give up early, so that small tables have smaller chunks too. */
  private WeightedRows.Source bounded(WeightedRows.Source source) {
    long limit = pairs + (local.context.takesFastPath(false) ? FEW_PAIRS : MOST_PAIRS);
    return new WeightedRows.Source() {
      @Override
      public WeightedRows next() {
        WeightedRows rows = source.next();
        pairs += rows == null ? 0 : rows.rows().size();
        if (pairs > limit) {
          throw new GivenUpException(Rollup.TOO_SLOW);
        }
        return rows;
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  /**
   * Returns what turns the cells of a chunk with some deleted rows into those with others. It is
   * null if the calls cannot forget a row that they have seen.
   */
  Cells correction(Segment segment, RowRanges restored, RowRanges removed) {
    try {
      Batch lost = aggregate(segment, removed, true, null);
      if (lost.size() > 0 && !plan.canSubtract()) {
        return null;
      }
      Batch gained = aggregate(segment, restored, true, null);
      return new Cells(plan, Batch.concat(types, List.of(negated(lost), gained)));
    } catch (GivenUpException _) {
      return null;
    }
  }

  /** The states are counts, and sums with their carries. */
  private Batch negated(Batch states) {
    List<Vector> columns = new ArrayList<>(states.columns());
    for (int column = plan.keyCount(); column < columns.size(); column++) {
      Object[] values = new Object[states.size()];
      for (int row = 0; row < values.length; row++) {
        values[row] =
            switch (states.column(column).get(row)) {
              case null -> null;
              case Long number when number == Long.MIN_VALUE ->
                  throw new GivenUpException(Rollup.TOO_LARGE);
              case Long number -> -number;
              case Object carry -> ((BigDecimal) carry).negate();
            };
      }
      columns.set(column, Vector.of(types.get(column), values));
    }
    return new Batch(states.size(), columns);
  }
}
