package org.geoquilt.join;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.halo.HaloJoin;
import org.geoquilt.join.halo.Neighbourhood;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.JoinIndexes;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.remote.ProbeCoalescer;
import org.geoquilt.join.remote.RemoteTasks;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.hashjoin.JoinOutput;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.scan.TracedBatches;
import org.geoquilt.storage.Segment;

/**
 * An index nested-loop join along one {@link JoinEdge}, in one task: each batch of its input probes
 * the edge's side by some {@link ProbeStrategy}. The side is opened when it is first needed.
 */
public final class SpatialJoinOperator implements AutoCloseable {
  /** Fewer rows are as quick to test as their runs are to find. */
  private static final int LEAST_ROWS_REDUCED = 256;

  public final JoinEdge plan;

  private final JoinContext task;
  private final JoinIndexes joinIndexes;
  private final RemoteTasks remoteTasks;
  private final ProbeDispatcher dispatcher;
  private final JoinOutput joinOutput;
  private final JoinMeter meter;
  private final Map<Metric, Neighbourhood> neighbourhoods = new EnumMap<>(Metric.class);
  private final Map<Segment, Boolean> windowed = new HashMap<>();
  private LookupSource side;
  private HaloJoin halo;

  public SpatialJoinOperator(JoinEdge plan, JoinContext task) {
    this.plan = plan;
    this.task = task;
    TaskContext context = task.context;
    meter = new JoinMeter(() -> JoinMeter.nameOf(plan), context);
    joinIndexes = new JoinIndexes(context);
    remoteTasks = new RemoteTasks(context, task::table);
    dispatcher =
        new ProbeDispatcher(plan, this::side, this::halo, joinIndexes, remoteTasks, meter, task);
    joinOutput =
        new JoinOutput(plan.kind(), plan.side().types(), plan.residual(), context::checkpoint);
  }

  public LookupSource side() {
    side = side == null ? task.sharedSource(plan) : side;
    side = side == null ? LookupSourceFactory.open(plan, task) : side;
    return side;
  }

  /** Whether the side is searched through a {@link #halo}. */
  public boolean hasHalo() {
    return plan.strategy() == JoinStrategy.HALO && HaloJoin.serves(plan);
  }

  public HaloJoin halo() {
    if (halo == null) {
      Metric metric = DistanceTest.of(plan.predicate()).metric();
      halo = new HaloJoin(plan, neighbourhood(metric), task.context);
    }
    return halo;
  }

  /** Of an indexed side that {@link Neighbourhood#suits} the metric. */
  public Neighbourhood neighbourhood(Metric metric) {
    StoredTable table = task.tableWithRims(((JoinSide.IndexedSide) plan.side()).scan().table());
    return neighbourhoods.computeIfAbsent(
        metric,
        _ ->
            new Neighbourhood(
                plan,
                metric,
                edge -> LookupSourceFactory.openWithRims(edge, task),
                table,
                task.context));
  }

  /** The keys of the task at which a point may touch a point of the side that is held elsewhere. */
  public KeyRanges keysInDoubt() {
    return side().atPoints().equals(side().held())
        ? KeyRanges.NONE
        : task.context.ranges().minus(side().atPoints());
  }

  /** Whether a stored point at any other of the task's keys has all its possible matches here. */
  public boolean isLocalForPoints(Segment points) {
    return ProbeStrategy.isLocalForPoints(plan, points);
  }

  /** Returns the side's splits that stored points may match; null if no join index would do. */
  public List<IndexedSplit> pointIndexes(StoredColumn points) {
    return plan.findsIndexedMatchesAtPoints()
            && points.segment.onlyPoints()
            && JoinIndexes.decide(plan, side(), points.segment)
        ? joinIndexes.of(points, side())
        : null;
  }

  /**
   * Looks stored shapes up among the side's rows that are held here. Returns null if no join index
   * would do.
   */
  JoinIndexLookup lookUpHeldMatches(StoredColumn shapes) {
    return !plan.atReferencePoint()
            && (shapes.segment.onlyPoints() || side().refinement().isIntersects())
            && ProbeStrategy.choose(plan, side(), shapes, task.context.ranges())
                == ProbeStrategy.JOIN_INDEX
        ? new JoinIndexLookup(shapes, joinIndexes.of(shapes, side()), new PairList())
        : null;
  }

  /**
   * Removes, from the live rows of a segment, shapes that this join would drop. Returns false if it
   * has not tried.
   *
   * @param column where their tiled column is in the input
   * @param candidates about how many of them would probe otherwise
   */
  public boolean reduce(FilteredSegmentIndex probes, int column, int candidates) {
    Segment segment = probes.scan.segment;
    return candidates > 0
        && !segment.onlyPoints()
        && SemiJoinReduction.suits(plan)
        && plan.probesWith(column)
        && SemiJoinReduction.reduce(probes, candidates, plan, side(), task.context);
  }

  /** Does the same for the rows of an indexed side, which a window in its subjoin reduces too. */
  boolean reduceSide(FilteredSegmentIndex probes, GeometrySummary table, int candidates) {
    if (!(plan.side() instanceof JoinSide.BroadcastSide)) {
      return reduce(probes, 0, candidates);
    } else if (plan.needsMatch()
        && plan.probesWith(0)
        && plan.probe().distance() == null
        && !probes.scan.segment.onlyPoints()
        && task.context.takesFastPath(candidates >= LEAST_ROWS_REDUCED)) {
      SemiJoinReduction.reduceByBoxes(probes, table, plan, side());
      return true;
    }
    return false;
  }

  /**
   * Notes whether the scan that feeds this join keeps just those of a segment's points that match
   * the side's one row. If it always has, they are not tested again.
   */
  public void noteWindow(Segment points, boolean isApplied) {
    windowed.merge(points, isApplied, Boolean::logicalAnd);
  }

  private Iterator<CandidatePairs> pairs(Batch batch) {
    return !windowed.isEmpty()
            && plan.probe().geometry() instanceof Expr.Input(int column, _)
            && batch.column(column) instanceof StoredColumn points
            && windowed.getOrDefault(points.segment, false)
        ? side()
            .indexes()
            .getFirst()
            .expand(RowNumbers.range(0, batch.size()), new int[batch.size()])
        : dispatcher.pairs(batch);
  }

  /** The joined rows. Closing them closes the input, but not this operator. */
  public BatchSource probeWith(BatchSource rows) {
    return meter.output(join(meter.firstInput(rows)));
  }

  private BatchSource join(BatchSource rows) {
    BatchSource input =
        plan.side() instanceof JoinSide.IndexedSide
            ? TracedBatches.afterReadingAhead(coalesced(rows), task.context.trace())
            : rows;
    return new BatchSource() {
      private BatchSource joined = BatchSource.of(List.of());

      @Override
      public Batch next() {
        Batch output = joined.next();
        while (output == null) {
          Batch batch = input.next();
          if (batch == null) {
            return null;
          }
          if (batch.size() > 0) {
            joined = joinOutput.join(batch, pairs(batch));
            output = joined.next();
          }
        }
        return output;
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }

  /**
   * Puts small batches together if they may probe other workers. The first column stays stored too,
   * since a subjoin knows its rows by it.
   */
  public BatchSource coalesced(BatchSource rows) {
    int probe = plan.probe().geometry() instanceof Expr.Input input ? input.index() : 0;
    return new ProbeCoalescer(
        rows,
        new int[] {0, probe},
        batch -> {
          StoredColumn probes = StoredColumn.tiledBehind(batch.column(probe));
          return probes == null
              || !probes.segment.onlyPoints()
              || !isLocalForPoints(probes.segment);
        });
  }

  @Override
  public void close() {
    remoteTasks.close();
    neighbourhoods.values().forEach(Neighbourhood::close);
    if (side != null && task.sharedSource(plan) == null) {
      side.close();
    }
  }
}
