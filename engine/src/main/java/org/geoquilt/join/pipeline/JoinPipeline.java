package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.preaggregate.PreAggregation;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.ScanProgress;
import org.geoquilt.scan.SegmentScan;

/**
 * A source of rows and the links that follow it directly. They run together so that the links can
 * tell a scan which stretches of its segments need not be read.
 */
final class JoinPipeline implements BatchSource {
  /** Shapes that cover more of their extent than this leave too few gaps to be worth finding. */
  private static final double DENSE = 0.5;

  private final JoinContext task;
  private final Plan source;
  private final List<SpatialJoinOperator> links = new ArrayList<>();
  private BatchSource rows;

  JoinPipeline(Plan plan, JoinContext task) {
    this.task = task;
    Plan below = plan;
    while (below instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      links.addFirst(new SpatialJoinOperator(edge, task));
      below = input;
    }
    source = below;
  }

  @Override
  public Batch next() {
    if (rows == null) {
      rows =
          switch (source) {
            case Scan scan -> read(scan);
            case PreAggregate preAggregate -> read(preAggregate.scan());
            default -> task.opener.apply(source);
          };
      for (SpatialJoinOperator link : links) {
        rows = link.follow(rows);
      }
    }
    return rows.next();
  }

  private BatchSource read(Scan scan) {
    List<SegmentScan> pieces = task.pieces(scan);
    boolean present = links.stream().anyMatch(link -> link.plan.atReferencePoint());
    Iterator<Batch> batches = present ? presentRows(pieces) : homeRows(scan, pieces);
    return () -> batches.hasNext() ? batches.next() : null;
  }

  private Iterator<Batch> homeRows(Scan scan, List<SegmentScan> pieces) {
    KeyRanges ranges = task.context.ranges();
    List<RuntimeFilter> covers = pieces.isEmpty() ? List.of() : covers(scan, pieces);
    ScanProgress progress = new ScanProgress(pieces, ranges);
    task.context.watchScan(progress::fraction);
    return Iterators.concat(
        Iterators.transform(
            pieces.iterator(),
            piece -> batches(piece, progress.begin(piece.atHome(ranges, covers)))));
  }

  private Iterator<Batch> batches(SegmentScan piece, RowRanges spans) {
    TaskContext context = task.context;
    return source instanceof PreAggregate preAggregate
        ? new PreAggregation(
            preAggregate, piece, spans, pointIndexes(piece, preAggregate.geometry()), context)
        : Iterators.transform(piece.passing(spans), rows -> piece.batch(rows, context.ranges()));
  }

  /** Of every edge that probes with this column; null if some edge has none for these points. */
  private List<JoinIndex.Lookup> pointIndexes(SegmentScan piece, int geometry) {
    List<JoinIndex.Lookup> all = new ArrayList<>();
    for (SpatialJoinOperator link : links) {
      if (link.plan.probesWith(geometry)) {
        List<JoinIndex.Lookup> own = link.pointIndexes(piece.geometry(new int[0]));
        if (own == null) {
          return null;
        }
        all.addAll(own);
      }
    }
    return all;
  }

  /** One for each link that drops rows and can tell beforehand which. */
  private List<RuntimeFilter> covers(Scan scan, List<SegmentScan> pieces) {
    int tiled = scan.columns().indexOf(pieces.getFirst().segment.tiledColumn());
    boolean points = pieces.stream().allMatch(piece -> piece.segment.onlyPoints());
    List<RuntimeFilter> covers = new ArrayList<>();
    for (SpatialJoinOperator link : links) {
      boolean computed = link.plan.side() instanceof JoinSide.BroadcastSide;
      if (link.plan.needsMatch()
          && link.plan.probesWith(tiled)
          && pieces.stream().allMatch(piece -> link.isLocalForPoints(piece.segment))
          && pieces.stream().allMatch(piece -> link.side().srids().accepts(piece.segment.srids()))
          && (points
              ? !isDense(link.plan.side())
              : computed && link.plan.predicate().reach() != Reach.GEODESIC)) {
        covers.add(new RuntimeFilter(link, points ? task.context.ranges() : KeyRanges.ALL));
      }
    }
    return covers;
  }

  private static boolean isDense(JoinSide partner) {
    return partner instanceof JoinSide.IndexedSide stored
        && stored.edges().isEmpty()
        && stored.scan().filter().equals(Expr.TRUE)
        && stored.geometry().cover() > DENSE;
  }

  /** Each ordinary shape that is present in the ranges, once, and the other rows at their home. */
  private Iterator<Batch> presentRows(List<SegmentScan> pieces) {
    Map<Long, KeyRanges> readByPart = new HashMap<>();
    Deque<Batch> batches = new ArrayDeque<>();
    for (SegmentScan piece : pieces) {
      KeyRanges mine = piece.ranges.intersection(task.context.ranges());
      KeyRanges read = readByPart.getOrDefault(piece.segment.part(), KeyRanges.NONE);
      readByPart.put(piece.segment.part(), read.union(mine));
      FilteredSegmentIndex layer = new FilteredSegmentIndex(piece, Reach.INTERSECTION);
      int[] rows =
          Arrays.stream(layer.near(mine))
              .filter(
                  row ->
                      layer.form(row) == SpatialForm.ORDINARY
                          ? read.isEmpty() || !read.intersects(layer.reach(row))
                          : mine.contains(piece.segment.homeKey(row)))
              .toArray();
      for (int from = 0; from < rows.length; from += Batch.TARGET_ROWS) {
        batches.add(
            piece.batch(
                Arrays.copyOfRange(rows, from, Math.min(rows.length, from + Batch.TARGET_ROWS))));
      }
    }
    double all = Math.max(1, batches.size());
    task.context.watchScan(() -> 1 - batches.size() / all);
    return Iterators.consumingIterator(batches.iterator());
  }

  @Override
  public void close() {
    links.forEach(SpatialJoinOperator::close);
    if (rows != null) {
      rows.close();
    }
  }
}
