package org.geoquilt.join.star;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.Amortized;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.DeletedRows;
import org.geoquilt.scan.HiddenRows;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * Reads the points of a star from {@link Rollup}s, and builds those once the same joins have been
 * asked for several times. Only the filter of the points may differ between those queries. For one
 * task.
 */
final class RollupReader {
  /**
   * Each chunk of so many rows has its own rollup. So a task with other ranges finds most of the
   * rollups that it needs, and no task builds for long.
   */
  private static final int CHUNK_ROWS = 1 << 21;

  /** A chunk gets a new rollup each time that it has lost so many more rows. */
  static final int DELETIONS_A_ROLLUP = 1 << 13;

  /** A smaller segment is likely to be merged before its rollup has paid. */
  private static final int LEAST_SEGMENT_ROWS = 1 << 14;

  private static final int MOST_TUPLES = 1 << 14;

  /** The tuples of the filter's columns and the keys together. More would leave too many cells. */
  private static final int MOST_JOINT_TUPLES = 1 << 16;

  /**
   * Building a rollup costs as much as aggregating all its rows so many times, plus up to {@link
   * #PASSES_OF_SPREAD} more. The spread keeps any one query from building those of all chunks.
   */
  private static final int LEAST_PASSES = 3;

  private static final int PASSES_OF_SPREAD = 3;

  /** A rollup's key lists the deleted rows of its sides, so they must be few. */
  private static final int MOST_DELETED_SHAPES = 1 << 10;

  /** Each shape at the head of a chain has classes of its own, so more would make too many. */
  private static final int MOST_CHAINED_SHAPES = 1 << 13;

  private final Scan plan;
  private final TaskContext context;
  private final List<Integer> filteredColumns;
  private HashCode template;
  private final IdentityHashMap<SideIndex, ShapeCodes> codes = new IdentityHashMap<>(4);
  private Evaluator filter;

  /** The policy that has been taken out of the plan's filter, or true. */
  private final Expr policy;

  /** The reader for the segments whose hidden rows are known; null until it is needed. */
  private RollupReader unguarded;

  /**
   * All that a chunk's rollup depends on.
   *
   * @param rows the bounds of the chunk's ranges of rows that are at home
   * @param generation grows with the number of those that are deleted
   */
  private record Key(JoinsKey joins, IntList rows, int generation) {}

  /**
   * What the keys of one segment's chunks share.
   *
   * @param digest of the plan with no filter of the points but a policy, and of the sides' deleted
   *     rows
   * @param sides each edge's predicate, and the identities and surplus rows of its side's segments
   */
  private record JoinsKey(
      HashCode digest, List<Object> sides, List<Integer> keyColumns, List<Integer> summedColumns) {}

  /** The totals of some of a split's chunks, and the rows that are left to scan. */
  record Result(List<SlottedPoints> batches, RowRanges unread, MissingRollups missing) {
    Result(RowRanges unread) {
      this(List.of(), unread, new MissingRollups(CHUNK_ROWS, Map.of(), unread));
    }
  }

  RollupReader(Scan plan, TaskContext context) {
    this(plan, Expr.TRUE, context);
  }

  private RollupReader(Scan plan, Expr policy, TaskContext context) {
    this.policy = policy;
    this.plan = plan;
    this.context = context;
    filteredColumns = plan.filter().inputs().stream().boxed().toList();
  }

  /** Reads those of a split's chunks that have rollups. See {@link StarReader#read}. */
  Result read(
      SegmentScan scan,
      SlotReader.Joins joins,
      StoredTotals needs,
      Supplier<RowRanges> wanted,
      Supplier<RowRanges> joinable) {
    if (!needs.suffice || !suits(scan, joins)) {
      return new Result(wanted.get());
    }
    Optional<DeletedRows> hidden = HiddenRows.ifKnown(plan, scan.segment, context);
    RollupReader reader = hidden.isPresent() ? withoutGuard() : this;
    RollupInput input = reader.inputOf(scan, hidden, joins.edges(), needs);
    return input == null ? new Result(wanted.get()) : reader.read(input, needs, wanted, joinable);
  }

  /**
   * A policy's columns would multiply the tuples, so its rollups leave out the hidden rows instead.
   */
  private RollupReader withoutGuard() {
    if (unguarded == null) {
      List<Expr> terms = plan.filter().conjuncts();
      Expr rest = Expr.and(terms.subList(1, terms.size()));
      unguarded =
          new RollupReader(
              new Scan(plan.table(), "", plan.columns(), plan.types(), rest),
              terms.getFirst(),
              context);
    }
    return unguarded;
  }

  /** Returns null unless a rollup could serve, and may pay. */
  private RollupInput inputOf(
      SegmentScan scan, Optional<DeletedRows> hidden, List<IndexedEdge> edges, StoredTotals needs) {
    if (!context.takesFastPath(scan.segment.rows() >= LEAST_SEGMENT_ROWS)) {
      return null;
    }
    PackedTuples dimensions = PackedTuples.of(plan, filteredColumns, scan.segment, MOST_TUPLES);
    PackedTuples keys = PackedTuples.of(plan, needs.keyColumns, scan.segment, MOST_TUPLES);
    List<Integer> both =
        PlanBuilder.concat(filteredColumns, needs.keyColumns).stream().distinct().toList();
    if (dimensions == null
        || keys == null
        || PackedTuples.of(plan, both, scan.segment, MOST_JOINT_TUPLES) == null) {
      return null;
    }
    List<ShapeCodes> coded = new ArrayList<>();
    for (IndexedEdge edge : edges) {
      for (IndexedSplit split : edge.splits()) {
        coded.add(
            codes.computeIfAbsent(split.side(), _ -> new ShapeCodes(edge.plan(), split, context)));
      }
    }
    return new RollupInput(plan, scan, edges, coded, dimensions, keys, needs.summedColumns, hidden);
  }

  private Result read(
      RollupInput input,
      StoredTotals needs,
      Supplier<RowRanges> wanted,
      Supplier<RowRanges> joinable) {
    SegmentScan scan = input.scan();
    JoinsKey joinsKey = keyOf(input, needs);
    boolean hasChain = input.edges().stream().anyMatch(edge -> ShapeCodes.hasSubjoin(edge.plan()));
    // Only tests take a path that is not worthwhile, and so get several chunks from few rows.
    int chunkRows = context.takesFastPath(false) ? BlockRows.SIZE : CHUNK_ROWS;
    RowRanges atHome = scan.atHomeUnfiltered(context.ranges(), List.of());
    BitSet unread = atHome.groups(chunkRows);
    List<SlottedPoints> batches = new ArrayList<>();
    Map<Integer, MissingRollups.Chunk> missing = new HashMap<>();
    for (int chunk = unread.nextSetBit(0); chunk >= 0; chunk = unread.nextSetBit(chunk + 1)) {
      BitSet only = new BitSet();
      only.set(chunk);
      RowRanges own = atHome.within(only, chunkRows);
      IntList rows = own.bounds();
      int[] deleted = deletedAmong(rows, scan);
      Key key = new Key(joinsKey, rows, deleted.length / DELETIONS_A_ROLLUP);
      Amortized<Rollup> account = new Amortized<>(context, scan.segment, key, Rollup.class);
      int pass = Math.ceilDiv(own.rows(), MissingRollups.ROWS_A_UNIT);
      MissingRollups.Chunk source =
          new MissingRollups.Chunk(
              account,
              pass * (LEAST_PASSES + chunk % PASSES_OF_SPREAD),
              // The rows that a chain drops depend on its filters, which the rollup must not.
              () ->
                  new RollupBuilder(input, deleted)
                      .build((hasChain ? atHome : joinable.get()).within(only, chunkRows), context),
              rollup -> totals(rollup, deleted, input, needs));
      source.pay(Math.ceilDiv(pass, MissingRollups.FILTERED_ROWS_A_ROW));
      if (account.get() == null) {
        missing.put(chunk, source);
      } else if (source.addTotalsTo(batches)) {
        unread.clear(chunk);
      }
    }
    RowRanges left = unread.isEmpty() ? new RowRanges() : wanted.get().within(unread, chunkRows);
    return new Result(batches, left, new MissingRollups(chunkRows, missing, left));
  }

  /** Returns null if the rollup cannot serve this task. */
  private List<SlottedPoints> totals(
      Rollup rollup, int[] deleted, RollupInput input, StoredTotals needs) {
    int[] passing = Rollup.TOO_LARGE.equals(rollup) ? null : passing(rollup.tupleValues());
    long[][] byClass = passing == null ? null : rollup.totals(passing, deleted, input);
    return byClass == null ? null : batches(input.scan(), rollup.classes, byClass, needs);
  }

  private static boolean suits(SegmentScan scan, SlotReader.Joins joins) {
    if (joins.hasWindows() || !joins.inDoubt().isEmpty()) {
      return false;
    }
    for (IndexedEdge edge : joins.edges()) {
      for (IndexedSplit split : edge.splits()) {
        SegmentScan side = split.shapes().scan;
        if (!ShapeCodes.hasOwnPairs(side)
            || countDeleted(side) > MOST_DELETED_SHAPES
            || (ShapeCodes.hasSubjoin(edge.plan())
                && side.segment.ownRows() > MOST_CHAINED_SHAPES)) {
          return false;
        }
      }
    }
    return !(scan instanceof SecondaryScan)
        && !scan.hasVolatileFilter()
        && countDeleted(scan) <= scan.segment.rows() / 2;
  }

  private static int countDeleted(SegmentScan scan) {
    return scan.trulyDeleted.countIn(0, scan.segment.rows());
  }

  private JoinsKey keyOf(RollupInput input, StoredTotals needs) {
    template = template == null ? digestOfPlan(input.edges()) : template;
    Hasher digest = Hashing.sha256().newHasher().putBytes(template.asBytes());
    List<Object> sides = new ArrayList<>();
    for (IndexedEdge edge : input.edges()) {
      sides.add(edge.plan().predicate());
      for (IndexedSplit split : edge.splits()) {
        SegmentScan side = split.shapes().scan;
        sides.add(context.memory().cache().identity(side.segment));
        sides.add(mayMatchSurplus(side) ? side.surplus : new BitSet(0));
        for (int row : side.deleted.rowsIn(0, side.segment.rows())) {
          digest.putInt(row);
        }
        digest.putInt(-1);
      }
    }
    return new JoinsKey(digest.hash(), sides, needs.keyColumns, needs.summedColumns);
  }

  /**
   * A shape is present at the key of every point that it matches. So the shapes that have moved
   * away seldom matter, and the chunks that have stayed keep their rollups.
   */
  private boolean mayMatchSurplus(SegmentScan side) {
    return !side.surplus.isEmpty()
        && (side.segment.onlyPoints()
            || side.segment.coverage().minus(side.ranges).intersects(context.ranges()));
  }

  /** Plans are compared by their bytes, since equal constants may differ in an SRID or a scale. */
  private HashCode digestOfPlan(List<IndexedEdge> edges) {
    RecordCodec<Plan> codec = RecordCodec.of(Plan.class);
    Scan unfiltered = new Scan(0, "", plan.columns(), plan.types(), policy);
    Hasher digest = Hashing.sha256().newHasher().putBytes(codec.encode(unfiltered));
    for (IndexedEdge edge : edges) {
      JoinSide.IndexedSide side = (JoinSide.IndexedSide) edge.plan().side();
      digest
          .putInt(edge.plan().kind().ordinal())
          .putBoolean(edge.plan().residual().equals(Expr.TRUE))
          .putBytes(
              ShapeCodes.hasSubjoin(edge.plan())
                  ? new byte[0]
                  : codec.encode(new Project(side.scan(), side.outputs())));
    }
    filteredColumns.forEach(digest::putInt);
    return digest.hash();
  }

  private static int[] deletedAmong(IntList bounds, SegmentScan scan) {
    IntArrayList deleted = new IntArrayList();
    for (int i = 0; i < bounds.size(); i += 2) {
      deleted.addElements(
          deleted.size(), scan.trulyDeleted.rowsIn(bounds.getInt(i), bounds.getInt(i + 1)));
    }
    return deleted.toIntArray();
  }

  /** Returns null if the filter fails. It may have failed only for the values of deleted rows. */
  private int[] passing(Batch tuples) {
    if (tuples.size() == 0) {
      return new int[0];
    }
    filter = filter == null ? ExpressionCompiler.compile(plan.filter()) : filter;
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
  private List<SlottedPoints> batches(
      SegmentScan scan, RollupClasses classes, long[][] byClass, StoredTotals needs) {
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
    List<SlottedPoints> batches = new ArrayList<>();
    for (int from = 0; from < count; from += Batch.TARGET_ROWS) {
      int to = Math.min(count, from + Batch.TARGET_ROWS);
      long[][] totals = new long[byClass.length][];
      for (int total = 0; total < totals.length; total++) {
        totals[total] = Arrays.copyOfRange(byClass[total], from, to);
      }
      Batch rows = scan.batch(Arrays.copyOfRange(representatives, from, to), context.ranges());
      batches.add(needs.standingFor(rows, totals));
    }
    return batches;
  }
}
