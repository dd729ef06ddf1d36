package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.TracedBatches;

/**
 * A pipeline of joins with sideways information passing: a source of rows and the spatial joins
 * that follow it directly. They run together so that the joins can give a scan {@link
 * RuntimeFilter}s.
 */
final class JoinPipeline implements BatchSource {
  private final JoinContext task;
  private final Plan source;
  private final List<SpatialJoinOperator> joins = new ArrayList<>();
  private BatchSource rows;

  JoinPipeline(Plan plan, JoinContext task) {
    this.task = task;
    Plan below = plan;
    while (below instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      joins.addFirst(new SpatialJoinOperator(edge, task));
      below = input;
    }
    source = below;
  }

  @Override
  public Batch next() {
    if (rows == null) {
      rows = source instanceof Scan scan ? read(scan) : task.opener.apply(source);
      for (SpatialJoinOperator join : joins) {
        rows = join.probeWith(rows);
      }
    }
    return rows.next();
  }

  private BatchSource read(Scan scan) {
    List<SegmentScan> splits = task.segmentScans(scan);
    boolean present = joins.stream().anyMatch(join -> join.plan.atReferencePoint());
    Iterator<Batch> batches =
        TracedBatches.of(
            present
                ? PresentShapes.read(scan, splits, joins, task.context)
                : homeRows(scan, splits),
            task.context.trace());
    return () -> batches.hasNext() ? batches.next() : null;
  }

  private Iterator<Batch> homeRows(Scan scan, List<SegmentScan> splits) {
    SplitReader reader = new SplitReader(scan, joins, task.context);
    return Iterators.concat(
        Iterators.transform(new SplitOrder(joins, task).of(scan, splits), reader::rows));
  }

  @Override
  public void close() {
    joins.forEach(SpatialJoinOperator::close);
    if (rows != null) {
      rows.close();
    }
  }
}
