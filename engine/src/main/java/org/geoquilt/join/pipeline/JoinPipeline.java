package org.geoquilt.join.pipeline;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.preaggregate.GroupJoinOperator;
import org.geoquilt.join.preaggregate.PreAggregation;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.ScanProgress;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * A pipeline of joins with sideways information passing: a source of rows and the spatial joins
 * that follow it directly. They run together so that the joins can give a scan {@link
 * RuntimeFilter}s, and their join indexes to a {@link PreAggregation}.
 */
final class JoinPipeline implements BatchSource {
  /** Shapes that cover more of their extent than this leave too few gaps to be worth finding. */
  private static final double DENSE = 0.5;

  private final JoinContext task;
  private final Plan source;
  private final List<SpatialJoinOperator> joins = new ArrayList<>();

  /** By what each is made from, since the chunks of a secondary index all ask for the same. */
  private final Map<List<Object>, BlockFilter> filters = new HashMap<>();

  private final SplitReader reader;
  private BatchSource rows;

  JoinPipeline(Plan plan, JoinContext task) {
    this(plan, null, task);
  }

  /** Leaves out the points that a group join takes. */
  JoinPipeline(Plan plan, GroupJoinOperator groupJoin, JoinContext task) {
    this.task = task;
    Plan below = plan;
    while (below instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      joins.addFirst(new SpatialJoinOperator(edge, task));
      below = input;
    }
    source = below;
    reader = new SplitReader(joins, groupJoin, task.context);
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
        present ? PresentShapes.read(scan, splits, joins, task.context) : homeRows(scan, splits);
    return () -> batches.hasNext() ? batches.next() : null;
  }

  private Iterator<Batch> homeRows(Scan scan, List<SegmentScan> splits) {
    boolean points = areMostlyPoints(splits);
    List<SegmentScan> usual =
        splits.stream().filter(split -> split.segment.onlyPoints() == points).toList();
    List<SegmentScan> odd =
        splits.stream().filter(split -> split.segment.onlyPoints() != points).toList();
    // The others are too few to pay for a runtime filter or another order.
    return Iterators.concat(
        usualRows(scan, usual),
        Iterators.concat(
            Iterators.transform(
                odd.iterator(),
                split -> batches(scan, split, List.of(), UnaryOperator.identity()))));
  }

  private static boolean areMostlyPoints(List<SegmentScan> splits) {
    long lead = 0;
    for (SegmentScan split : splits) {
      lead += split.segment.onlyPoints() ? split.segment.ownRows() : -split.segment.ownRows();
    }
    return lead > 0;
  }

  /** Of splits that all have points, or all have shapes. */
  private Iterator<Batch> usualRows(Scan scan, List<SegmentScan> splits) {
    KeyRanges ranges = task.context.ranges();
    Optional<SecondaryOrder> order =
        SecondaryOrder.choose(scan, joins.stream().map(join -> join.plan).toList(), splits);
    if (order.isPresent()) {
      return Iterators.concat(
          Iterators.transform(
              order.get().scans(splits, task.context),
              chunk ->
                  batches(
                      scan, chunk, runtimeFilters(order.get(), chunk), UnaryOperator.identity())));
    }
    ScanProgress progress = new ScanProgress(splits, ranges);
    task.context.watchScan(progress::fraction);
    return Iterators.concat(
        Iterators.transform(
            splits.iterator(),
            split -> batches(scan, split, runtimeFilters(scan, split.segment), progress::begin)));
  }

  /** The watcher is shown the rows that the filters leave. */
  private Iterator<Batch> batches(
      Scan scan, SegmentScan split, List<BlockFilter> filters, UnaryOperator<RowRanges> watcher) {
    Supplier<RowRanges> wanted =
        Suppliers.memoize(() -> split.atHome(task.context.ranges(), filters));
    return source instanceof PreAggregate preAggregate
        ? reader.classes(split, preAggregate, wanted, filters, watcher)
        : reader.rows(
            split,
            scan.columns().indexOf(split.segment.tiledColumn()),
            watcher.apply(wanted.get()),
            filters);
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

  @Override
  public void close() {
    reader.close();
    joins.forEach(SpatialJoinOperator::close);
    if (rows != null) {
      rows.close();
    }
  }
}
