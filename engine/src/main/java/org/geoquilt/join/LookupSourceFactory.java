package org.geoquilt.join;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentScan;

/** All that one task holds of a link's partner. */
public final class LookupSourceFactory implements AutoCloseable {
  final List<SideIndex> layers = new ArrayList<>();
  final SridCheck srids;

  /** Holds the reach of every row, here or elsewhere. */
  public final Box extent;

  private final JoinContext task;
  private final List<SpatialJoinOperator> links = new ArrayList<>();

  LookupSourceFactory(JoinEdge edge, JoinContext task) {
    this.task = task;
    Reach reach = edge.predicate().reach();
    switch (edge.side()) {
      case JoinSide.BroadcastSide computed -> {
        BatchIndex layer = open(computed, reach);
        srids = new SridCheck(reach, layer.srids());
        extent = layer.extent();
      }
      case JoinSide.IndexedSide stored -> {
        open(stored, reach);
        srids = new SridCheck(reach, stored.geometry().srids());
        extent = stored.geometry().extent();
      }
    }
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
    stored.edges().forEach(edge -> links.add(new SpatialJoinOperator(edge, task)));
    Projection outputs = new Projection(stored.outputs());
    for (SegmentScan piece : task.pieces(stored.scan())) {
      FilteredSegmentIndex layer = new FilteredSegmentIndex(piece, reach);
      layers.add(
          links.isEmpty()
              ? new LeafSide(layer, outputs)
              : new SubjoinSide(
                  layer,
                  new SubjoinRows(
                      piece, stored.materialized(), rows -> follow(rows, stored.filter())),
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
    Evaluator condition = Evaluator.compile(filter);
    return filter.equals(Expr.TRUE)
        ? unfiltered
        : () -> {
          Batch batch = unfiltered.next();
          return batch == null ? null : batch.take(condition.select(batch));
        };
  }

  @Override
  public void close() {
    links.forEach(SpatialJoinOperator::close);
    layers.forEach(SideIndex::close);
  }
}
