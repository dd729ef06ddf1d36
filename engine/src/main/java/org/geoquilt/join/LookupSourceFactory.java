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
  private final List<SideIndex> layers = new ArrayList<>();
  private final List<SpatialJoinOperator> links = new ArrayList<>();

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
      case JoinSide.BroadcastSide computed -> {
        BatchIndex layer = open(computed, reach);
        yield source(layer.srids(), layer.extent(), KeyRanges.ALL);
      }
      case JoinSide.IndexedSide stored -> {
        open(stored, reach);
        KeyRanges held = task.table(stored.scan().table()).view.held();
        yield source(stored.geometry().srids(), stored.geometry().extent(), held);
      }
    };
  }

  private LookupSource source(Set<Integer> srids, Box extent, KeyRanges held) {
    return new LookupSource(
        layers,
        new Refinement(edge.predicate()),
        !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE),
        new SridCheck(edge.predicate().reach(), srids),
        extent,
        held,
        this::release);
  }

  private BatchIndex open(JoinSide.BroadcastSide computed, Reach reach) {
    MemoryReservation memory = reserve();
    try {
      BroadcastSideIndex partner =
          new BroadcastSideIndex(computed, reach, task.opener.apply(computed.rows()), memory);
      layers.add(partner);
      return partner.layer();
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  private void open(JoinSide.IndexedSide stored, Reach reach) {
    stored.edges().forEach(nested -> links.add(new SpatialJoinOperator(nested, task)));
    Projection outputs = new Projection(stored.outputs());
    MaterializedSubjoinIndex materialized = new MaterializedSubjoinIndex(stored.materialized());
    for (SegmentScan piece : task.pieces(stored.scan())) {
      FilteredSegmentIndex layer = new FilteredSegmentIndex(piece, reach);
      layers.add(
          links.isEmpty()
              ? new LeafSide(layer, outputs)
              : new SubjoinSide(
                  layer,
                  new SubjoinRows(piece, materialized, rows -> follow(rows, stored.filter())),
                  outputs,
                  stored.types(),
                  reserve()));
    }
  }

  private MemoryReservation reserve() {
    return task.context.memory().reserve("a spatial join");
  }

  private BatchSource follow(BatchSource rows, Expr filter) {
    BatchSource joined = rows;
    for (SpatialJoinOperator link : links) {
      joined = link.follow(joined);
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
    links.forEach(SpatialJoinOperator::close);
    layers.forEach(SideIndex::close);
  }
}
