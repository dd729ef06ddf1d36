package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.ScanProgress;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * Chooses the order in which a scan's splits are read below some joins, and their runtime filters.
 */
final class SplitOrder {
  /** Shapes that cover more of their extent than this leave too few gaps to be worth finding. */
  private static final double DENSE = 0.5;

  /**
   * One split to read.
   *
   * @param watcher must be shown the rows that will be read
   */
  record Step(SegmentScan split, List<BlockFilter> filters, UnaryOperator<RowRanges> watcher) {}

  private final JoinContext task;
  private final List<SpatialJoinOperator> joins;

  /** By what each is made from, since the chunks of a secondary index all ask for the same. */
  private final Map<List<Object>, BlockFilter> filters = new HashMap<>();

  SplitOrder(List<SpatialJoinOperator> joins, JoinContext task) {
    this.joins = joins;
    this.task = task;
  }

  /** Each step is prepared only when it is asked for. */
  Iterator<Step> of(Scan scan, List<SegmentScan> splits) {
    boolean points = areMostlyPoints(splits);
    List<SegmentScan> usual =
        splits.stream().filter(split -> split.segment.onlyPoints() == points).toList();
    // The others are too few to pay for a runtime filter or another order.
    List<Step> odd =
        splits.stream()
            .filter(split -> split.segment.onlyPoints() != points)
            .map(split -> new Step(split, List.of(), UnaryOperator.identity()))
            .toList();
    return Iterators.concat(usualSteps(scan, usual), odd.iterator());
  }

  private static boolean areMostlyPoints(List<SegmentScan> splits) {
    long lead = 0;
    for (SegmentScan split : splits) {
      lead += split.segment.onlyPoints() ? split.segment.ownRows() : -split.segment.ownRows();
    }
    return lead > 0;
  }

  /** The splits all have points, or all have shapes. */
  private Iterator<Step> usualSteps(Scan scan, List<SegmentScan> splits) {
    Optional<SecondaryOrder> order =
        SecondaryOrder.choose(scan, joins.stream().map(join -> join.plan).toList(), splits);
    if (order.isPresent()) {
      return Iterators.transform(
          order.get().scans(splits, task.context),
          chunk -> new Step(chunk, runtimeFilters(order.get(), chunk), UnaryOperator.identity()));
    }
    ScanProgress progress = new ScanProgress(splits, task.context.ranges());
    task.context.watchScan(progress::fraction);
    return Iterators.transform(
        splits.iterator(),
        split -> new Step(split, runtimeFilters(scan, split.segment), progress::begin));
  }

  /** One for each join that drops rows and can tell beforehand which. */
  private List<BlockFilter> runtimeFilters(Scan scan, Segment segment) {
    int tiled = scan.columns().indexOf(segment.tiledColumn());
    boolean points = segment.onlyPoints();
    List<BlockFilter> runtimeFilters = new ArrayList<>();
    for (SpatialJoinOperator join : joins) {
      if (!join.plan.needsMatch() || !join.plan.probesWith(tiled)) {
        continue;
      }
      boolean broadcast = join.plan.side() instanceof JoinSide.BroadcastSide;
      boolean local = join.isLocalForPoints(segment);
      if ((local || (points && join.hasHalo()))
          && join.side().srids().accepts(segment.srids())
          && (points
              ? !isDense(join.plan.side())
              : broadcast && join.plan.predicate().reach() != Reach.GEODESIC)) {
        runtimeFilters.add(
            local
                ? filter(join, points ? task.context.ranges() : KeyRanges.ALL)
                : filters.computeIfAbsent(List.of(join), _ -> join.halo().runtimeFilter()));
      }
    }
    return runtimeFilters;
  }

  /** A stray may lie anywhere, so only a side that is known everywhere can rule it out. */
  private List<BlockFilter> runtimeFilters(SecondaryOrder order, SecondaryScan chunk) {
    if (chunk.rows == SecondaryScan.Rows.NEAR) {
      return runtimeFilters(order.scan(), chunk.segment);
    }
    return joins.stream()
        .filter(join -> join.plan.needsMatch() && join.plan.probesWith(order.column()))
        .filter(join -> join.plan.side() instanceof JoinSide.BroadcastSide)
        .filter(join -> join.plan.predicate().reach() != Reach.GEODESIC || !chunk.hasShapes())
        .filter(join -> join.isLocalForPoints(chunk.segment))
        .filter(join -> join.side().srids().accepts(chunk.segment.srids()))
        .map(join -> filter(join, KeyRanges.ALL))
        .toList();
  }

  private BlockFilter filter(SpatialJoinOperator join, KeyRanges ranges) {
    return filters.computeIfAbsent(
        List.of(join, ranges), _ -> new RuntimeFilter(join, ranges, task.context));
  }

  private static boolean isDense(JoinSide side) {
    return side instanceof JoinSide.IndexedSide indexed
        && indexed.edges().isEmpty()
        && indexed.scan().filter().equals(Expr.TRUE)
        && indexed.geometry().cover() > DENSE;
  }
}
