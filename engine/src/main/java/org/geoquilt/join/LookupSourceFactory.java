package org.geoquilt.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Refinement;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentScan;

/**
 * Opens the searched side of a join edge for one task. An indexed side may have edges of its own, a
 * subjoin, so this and {@link SpatialJoinOperator} recurse as the plan does.
 */
public final class LookupSourceFactory {
  private final JoinEdge edge;
  private final JoinContext task;
  private final List<SideIndex> indexes = new ArrayList<>();
  private final List<SpatialJoinOperator> subjoin = new ArrayList<>();

  private LookupSourceFactory(JoinEdge edge, JoinContext task) {
    this.edge = edge;
    this.task = task;
  }

  /** The caller closes it. */
  public static LookupSource open(JoinEdge edge, JoinContext task) {
    return new LookupSourceFactory(edge, task).open();
  }

  private LookupSource open() {
    Reach reach = edge.predicate().reach();
    return switch (edge.side()) {
      case JoinSide.BroadcastSide broadcast -> {
        BatchIndex geometries = open(broadcast, reach);
        yield source(geometries.srids(), geometries.extent(), KeyRanges.ALL);
      }
      case JoinSide.IndexedSide indexed -> {
        open(indexed, reach);
        KeyRanges held = task.table(indexed.scan().table()).view.held();
        yield source(indexed.geometry().srids(), indexed.geometry().extent(), held);
      }
    };
  }

  private LookupSource source(Set<Integer> srids, Box extent, KeyRanges held) {
    return new LookupSource(
        indexes,
        new Refinement(edge.predicate()),
        !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE),
        new SridCheck(edge.predicate().reach(), srids),
        extent,
        held,
        this::release);
  }

  private BatchIndex open(JoinSide.BroadcastSide broadcast, Reach reach) {
    MemoryReservation memory = reserve();
    try {
      BroadcastSideIndex index =
          new BroadcastSideIndex(broadcast, reach, task.opener.apply(broadcast.rows()), memory);
      indexes.add(index);
      return index.geometries();
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  private void open(JoinSide.IndexedSide indexed, Reach reach) {
    indexed.edges().forEach(nested -> subjoin.add(new SpatialJoinOperator(nested, task)));
    Projection outputs = new Projection(indexed.outputs());
    MaterializedSubjoinIndex materialized = new MaterializedSubjoinIndex(indexed.materialized());
    for (SegmentScan scan : task.segmentScans(indexed.scan())) {
      FilteredSegmentIndex geometries = new FilteredSegmentIndex(scan, reach);
      indexes.add(
          subjoin.isEmpty()
              ? new LeafSide(geometries, outputs)
              : new SubjoinSide(
                  geometries,
                  new SubjoinRows(scan, materialized, rows -> runSubjoin(rows, indexed.filter())),
                  outputs,
                  indexed.types(),
                  reserve()));
    }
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
  }
}
