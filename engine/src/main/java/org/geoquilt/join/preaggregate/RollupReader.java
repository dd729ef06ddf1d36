package org.geoquilt.join.preaggregate;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.Amortized;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * Answers a {@link PreAggregate} from a {@link Rollup}, and builds one once the same joins have
 * been asked for several times. Only the filter of the points may differ between those queries. For
 * one task.
 */
public final class RollupReader {
  private static final int MOST_TUPLES = 1 << 14;

  /**
   * A rollup is built after so many scans, plus up to {@link #SCANS_OF_SPREAD} more. The spread
   * keeps any one query from building those of all segments.
   */
  private static final int LEAST_SCANS = 4;

  private static final int SCANS_OF_SPREAD = 8;

  /** A rollup's key lists the deleted rows of its sides, so they must be few. */
  private static final int MOST_DELETED_SHAPES = 1 << 10;

  private final PreAggregate plan;
  private final TaskContext context;
  private final List<Integer> filteredColumns;
  private HashCode template;
  private Evaluator filter;

  /**
   * All that a segment's rollup depends on.
   *
   * @param digest of the plan without the points' filter, of the rows at home, and of the sides'
   *     deleted rows
   * @param sides each edge's predicate, and the identities of its side's segments
   */
  private record Key(HashCode digest, List<Object> sides) {}

  public RollupReader(PreAggregate plan, TaskContext context) {
    this.plan = plan;
    this.context = context;
    filteredColumns = plan.scan().filter().inputs().stream().boxed().toList();
  }

  /**
   * Returns the pre-aggregated rows of a split, unless it has to be scanned.
   *
   * @param rows those at home in the task, less some that a join would drop
   */
  public Optional<List<Batch>> read(
      SegmentScan scan, PreAggregation.Joins joins, Supplier<RowRanges> rows) {
    if (!suits(scan, joins) || !context.takesFastPath(mayPay(scan, joins))) {
      return Optional.empty();
    }
    PackedTuples dimensions =
        PackedTuples.of(plan.scan(), filteredColumns, scan.segment, MOST_TUPLES);
    PackedTuples keys = PackedTuples.of(plan.scan(), plan.keys(), scan.segment, MOST_TUPLES);
    ClassTotals totals =
        dimensions == null || keys == null ? null : new ClassTotals(plan, scan.segment);
    if (totals == null || !totals.areAllPlain()) {
      return Optional.empty();
    }
    var input = new RollupInput(plan, scan, joins.edges(), dimensions, keys, totals.summedColumns);
    Rollup rollup = find(input, rows);
    int[] passing = rollup == null ? null : passing(rollup.tupleValues());
    long[][] byClass = passing == null ? null : rollup.totals(passing, deletedAtHome(scan), input);
    return Optional.ofNullable(byClass).map(_ -> batches(scan, rollup.classes, byClass, totals));
  }

  /** One join of unfiltered points reads its blocks' kept totals, which is nearly as quick. */
  private boolean mayPay(SegmentScan scan, PreAggregation.Joins joins) {
    return scan.segment.rows() >= BlockRows.SIZE
        && (!filteredColumns.isEmpty() || !plan.keys().isEmpty() || joins.edges().size() > 1);
  }

  private static boolean suits(SegmentScan scan, PreAggregation.Joins joins) {
    if (joins.edges() == null || joins.hasWindows() || !joins.inDoubt().isEmpty()) {
      return false;
    }
    for (IndexedEdge edge : joins.edges()) {
      for (ShapeCodes codes : edge.codes()) {
        if (!codes.areStable() || countDeleted(codes.scan()) > MOST_DELETED_SHAPES) {
          return false;
        }
      }
    }
    return !(scan instanceof SecondaryScan)
        && !scan.hasVolatileFilter()
        && countDeleted(scan) <= Rollup.MOST_DELETED_ROWS;
  }

  private static int countDeleted(SegmentScan scan) {
    return scan.trulyDeleted.countIn(0, scan.segment.rows());
  }

  /** Returns null unless the rollup has been paid for, and is worth keeping. */
  private Rollup find(RollupInput input, Supplier<RowRanges> rows) {
    SegmentScan scan = input.scan();
    Amortized<Rollup> rollup = new Amortized<>(context, scan.segment, keyOf(input), Rollup.class);
    if (rollup.get() == null) {
      rollup.pay(
          1,
          LEAST_SCANS + scan.segment.rows() % SCANS_OF_SPREAD,
          () -> new RollupBuilder(input).build(rows.get().copy(), context),
          Rollup::heapBytes);
    }
    return Rollup.TOO_LARGE.equals(rollup.get()) ? null : rollup.get();
  }

  private Key keyOf(RollupInput input) {
    template = template == null ? digestOfPlan(input.edges()) : template;
    Hasher digest = Hashing.sha256().newHasher().putBytes(template.asBytes());
    List<Object> sides = new ArrayList<>();
    for (IndexedEdge edge : input.edges()) {
      sides.add(edge.plan().predicate());
      for (ShapeCodes codes : edge.codes()) {
        SegmentScan side = codes.scan();
        sides.add(context.memory().cache().identity(side.segment));
        for (int row : side.deleted.rowsIn(0, side.segment.rows())) {
          digest.putInt(row);
        }
        digest.putInt(-1);
      }
    }
    for (RowRanges rows = atHome(input.scan()); !rows.isEmpty(); rows.dropBefore(rows.firstEnd())) {
      digest.putInt(rows.first()).putInt(rows.firstEnd());
    }
    return new Key(digest.hash(), sides);
  }

  /** Plans are compared by their bytes, since equal constants may differ in an SRID or a scale. */
  private HashCode digestOfPlan(List<IndexedEdge> edges) {
    RecordCodec<Plan> codec = RecordCodec.of(Plan.class);
    Scan unfiltered = new Scan(0, "", plan.scan().columns(), plan.scan().types(), Expr.TRUE);
    Plan calls =
        new PreAggregate(
            unfiltered, plan.geometry(), plan.keys(), plan.arguments(), plan.calls(), List.of());
    Hasher digest = Hashing.sha256().newHasher().putBytes(codec.encode(calls));
    for (IndexedEdge edge : edges) {
      JoinSide.IndexedSide side = (JoinSide.IndexedSide) edge.plan().side();
      digest
          .putInt(edge.plan().kind().ordinal())
          .putBoolean(edge.plan().residual().equals(Expr.TRUE))
          .putBytes(codec.encode(new Project(side.scan(), side.outputs())));
    }
    filteredColumns.forEach(digest::putInt);
    return digest.hash();
  }

  private RowRanges atHome(SegmentScan scan) {
    return scan.atHome(context.ranges(), List.of());
  }

  private int[] deletedAtHome(SegmentScan scan) {
    IntArrayList deleted = new IntArrayList();
    for (RowRanges rows = atHome(scan); !rows.isEmpty(); rows.dropBefore(rows.firstEnd())) {
      deleted.addElements(deleted.size(), scan.trulyDeleted.rowsIn(rows.first(), rows.firstEnd()));
    }
    return deleted.toIntArray();
  }

  /** Returns null if the filter fails. It may have failed only for the values of deleted rows. */
  private int[] passing(Batch tuples) {
    if (tuples.size() == 0) {
      return new int[0];
    }
    filter = filter == null ? ExpressionCompiler.compile(plan.scan().filter()) : filter;
    try {
      return filter.select(tuples);
    } catch (SqlException failure) {
      if (!Try.catches(failure.state())) {
        throw failure;
      }
      return null;
    }
  }

  /** Returns a row for each class that has any points. */
  private List<Batch> batches(
      SegmentScan scan, RollupClasses classes, long[][] byClass, ClassTotals totals) {
    int[] representatives = new int[classes.size()];
    int count = 0;
    long points = 0;
    for (int number = 0; number < representatives.length; number++) {
      if (byClass[0][number] > 0) {
        points += byClass[0][number];
        for (long[] total : byClass) {
          total[count] = total[number];
        }
        representatives[count++] = classes.representativeOf(number);
      }
    }
    context.count("pre-aggregation", points);
    context.count("rollup", points);
    totals.setPlain(byClass);
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < count; from += Batch.TARGET_ROWS) {
      int to = Math.min(count, from + Batch.TARGET_ROWS);
      int[] rows = RowNumbers.take(representatives, RowNumbers.range(from, to));
      batches.add(scan.batch(rows, context.ranges()).beside(totals.columns(from, to)));
    }
    return batches;
  }
}
