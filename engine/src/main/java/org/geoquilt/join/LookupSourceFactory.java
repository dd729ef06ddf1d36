package org.geoquilt.join;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.exchange.PulledPages;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Refinement;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Values;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredTable;

/**
 * Opens the searched side of a join edge for one task. An indexed side may have edges of its own, a
 * subjoin, so this and {@link SpatialJoinOperator} recurse as the plan does.
 */
public final class LookupSourceFactory {
  /** Of a broadcast: the rows, their copy in one batch, and the index. */
  private static final int COPIES = 3;

  private final JoinEdge edge;
  private final JoinContext task;
  private final boolean readsRims;
  private final List<SideIndex> indexes = new ArrayList<>();
  private final List<SpatialJoinOperator> subjoin = new ArrayList<>();
  private final MemoryReservation memory;
  private SidePages pages = SidePages.NONE;

  private LookupSourceFactory(JoinEdge edge, JoinContext task, boolean readsRims) {
    this.readsRims = readsRims;
    this.edge = edge;
    this.task = task;
    memory = reserve();
  }

  /** The caller closes it. */
  public static LookupSource open(JoinEdge edge, JoinContext task) {
    return open(new LookupSourceFactory(edge, task, edge.readsRims()));
  }

  /** The same, with the worker's rim of the side's table, whatever the edge says. */
  static LookupSource openWithRims(JoinEdge edge, JoinContext task) {
    return open(new LookupSourceFactory(edge, task, true));
  }

  private static LookupSource open(LookupSourceFactory factory) {
    try {
      return factory.open();
    } catch (RuntimeException failure) {
      factory.release();
      throw failure;
    }
  }

  private LookupSource open() {
    Reach reach = edge.predicate().reach();
    return switch (edge.side()) {
      case JoinSide.BroadcastSide computed -> open(computed, reach);
      case JoinSide.IndexedSide indexed -> {
        long id = indexed.scan().table();
        StoredTable table = readsRims ? task.tableWithRims(id) : task.table(id);
        open(indexed, table, reach);
        KeyRanges held = table.view.held();
        GeometrySummary rows = indexed.geometry();
        KeyRanges atPoints =
            rows.points() == 0 ? held : held.minus(rows.pointKeys().minus(held).inAllSlices());
        yield source(rows.srids(), rows.extent(), held, atPoints);
      }
    };
  }

  private LookupSource source(Set<Integer> srids, Box extent, KeyRanges held, KeyRanges atPoints) {
    return new LookupSource(
        indexes,
        pages,
        new Refinement(edge.predicate()),
        !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE),
        new SridCheck(edge.predicate().reach(), srids),
        extent,
        held,
        atPoints,
        this::release);
  }

  private LookupSource open(JoinSide.BroadcastSide side, Reach reach) {
    SpatialExchange.Pull pull = side.rows() instanceof SpatialExchange.Pull leaf ? leaf : null;
    Batch rows = hold(pull == null ? side.rows() : new Values(pull.types(), pull.sent()));
    BatchIndex geometries = ComputedSideIndex.index(side.operand(), reach, rows);
    indexes.add(new ComputedSideIndex(geometries, new Projection(side.outputs()).apply(rows)));
    Set<Integer> srids = new HashSet<>(geometries.srids());
    Box extent = geometries.extent();
    if (pull != null) {
      pages = new PulledPages(pull, side.outputs(), task.context);
      for (SpatialExchange.File file : pull.kept()) {
        srids.addAll(file.srids());
        extent = extent.union(file.cover().bounds());
      }
    }
    return source(srids, extent, KeyRanges.ALL, KeyRanges.ALL);
  }

  private Batch hold(Plan plan) {
    List<Batch> batches = new ArrayList<>();
    try (BatchSource source = task.opener.apply(plan)) {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        memory.add(COPIES * HeapSize.of(batch));
        batches.add(batch);
      }
    }
    return Batch.concat(plan.types(), batches);
  }

  private void open(JoinSide.IndexedSide indexed, StoredTable table, Reach reach) {
    indexed.edges().forEach(nested -> subjoin.add(new SpatialJoinOperator(nested, task)));
    Projection outputs = new Projection(indexed.outputs());
    MaterializedSubjoinIndex materialized = new MaterializedSubjoinIndex(indexed.materialized());
    for (SegmentScan scan : task.segmentScans(indexed.scan(), table)) {
      FilteredSegmentIndex geometries = new FilteredSegmentIndex(scan, reach);
      indexes.add(
          subjoin.isEmpty()
              ? new LeafSide(geometries, outputs, indexed.types())
              : new SubjoinSide(
                  geometries,
                  new SubjoinRows(scan, materialized, rows -> runSubjoin(rows, indexed.filter())),
                  new SubjoinClasses(indexed, scan, subjoin, task.context),
                  reduction(geometries, indexed),
                  outputs,
                  indexed.types(),
                  reserve()));
    }
  }

  /** An edge that has reduced the rows once would find no more to remove. */
  private IntConsumer reduction(FilteredSegmentIndex geometries, JoinSide.IndexedSide indexed) {
    List<SpatialJoinOperator> untried = new ArrayList<>(subjoin);
    return candidates ->
        untried.removeIf(join -> join.reduceSide(geometries, indexed.geometry(), candidates));
  }

  private MemoryReservation reserve() {
    return task.context.memory().reserve("a spatial join");
  }

  private BatchSource runSubjoin(BatchSource rows, Expr filter) {
    BatchSource joined = rows;
    for (SpatialJoinOperator join : subjoin) {
      joined = join.probeWith(joined);
    }
    BatchSource unfiltered = joined;
    Evaluator condition = ExpressionCompiler.compile(filter);
    return filter.equals(Expr.TRUE)
        ? unfiltered
        : () -> {
          Batch batch = unfiltered.next();
          return batch == null ? null : batch.take(condition.select(batch));
        };
  }

  private void release() {
    subjoin.forEach(SpatialJoinOperator::close);
    indexes.forEach(SideIndex::close);
    pages.close();
    memory.close();
  }
}
