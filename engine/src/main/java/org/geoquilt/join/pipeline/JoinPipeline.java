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
import org.geoquilt.plan.PlanBuilder;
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

  /** Null unless the caller probes it with the pipeline's rows. */
  private final SpatialJoinOperator following;

  JoinPipeline(Plan plan, JoinContext task) {
    this(plan, null, task);
  }

  /** Gives the input of one more join, which tells the scan what it needs but is not run. */
  JoinPipeline(Plan plan, SpatialJoinOperator following, JoinContext task) {
    this.task = task;
    this.following = following;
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
    List<SpatialJoinOperator> all =
        following == null ? joins : PlanBuilder.concat(joins, List.of(following));
    boolean present = all.stream().anyMatch(join -> join.plan.atReferencePoint());
    Iterator<Batch> batches =
        TracedBatches.of(
            present
                ? PresentShapes.read(scan, splits, all, task.context)
                : homeRows(scan, splits, all),
            task.context.trace());
    return () -> batches.hasNext() ? batches.next() : null;
  }

  private Iterator<Batch> homeRows(
      Scan scan, List<SegmentScan> splits, List<SpatialJoinOperator> all) {
    SplitReader reader = new SplitReader(scan, all, task.context);
    return Iterators.concat(
        Iterators.transform(new SplitOrder(all, task).of(scan, splits), reader::rows));
  }

  @Override
  public void close() {
    joins.forEach(SpatialJoinOperator::close);
    if (rows != null) {
      rows.close();
    }
  }
}
