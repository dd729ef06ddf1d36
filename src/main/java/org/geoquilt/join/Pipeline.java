package org.geoquilt.join;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.expression.Expr;
import org.geoquilt.geometry.Form;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Fold;
import org.geoquilt.plan.Link;
import org.geoquilt.plan.Partner;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * A source of rows and the links that follow it directly. They run together so that the links can
 * tell a scan which stretches of its segments need not be read.
 */
final class Pipeline implements BatchSource {
  /** Shapes that cover more of their extent than this leave too few gaps to be worth finding. */
  private static final double DENSE = 0.5;

  private final JoinTask task;
  private final Plan source;
  private final List<OpenLink> links = new ArrayList<>();
  private BatchSource rows;

  Pipeline(Plan plan, JoinTask task) {
    this.task = task;
    Plan below = plan;
    while (below instanceof SpatialJoin(Plan input, Link link)) {
      links.addFirst(new OpenLink(link, task));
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
            case Fold fold -> read(fold.scan());
            default -> task.opener.apply(source);
          };
      for (OpenLink link : links) {
        rows = link.follow(rows);
      }
    }
    return rows.next();
  }

  private BatchSource read(Scan scan) {
    List<PieceScan> pieces = task.pieces(scan);
    boolean present = links.stream().anyMatch(link -> link.plan.atReferencePoint());
    Iterator<Batch> batches = present ? presentRows(pieces) : homeRows(scan, pieces);
    return () -> batches.hasNext() ? batches.next() : null;
  }

  private Iterator<Batch> homeRows(Scan scan, List<PieceScan> pieces) {
    KeyRanges ranges = task.context.ranges();
    List<Cover> covers = pieces.isEmpty() ? List.of() : covers(scan, pieces);
    ScanProgress progress = new ScanProgress(pieces, ranges);
    task.context.watchScan(progress::fraction);
    return Iterators.concat(
        Iterators.transform(
            pieces.iterator(),
            piece -> batches(piece, progress.begin(piece.atHome(ranges, covers)))));
  }

  private Iterator<Batch> batches(PieceScan piece, Spans spans) {
    TaskContext context = task.context;
    return source instanceof Fold fold
        ? new Folding(fold, piece, spans, links, context)
        : Iterators.transform(piece.passing(spans), rows -> piece.batch(rows, context.ranges()));
  }

  /** One for each link that drops rows and can tell beforehand which. */
  private List<Cover> covers(Scan scan, List<PieceScan> pieces) {
    int tiled = scan.columns().indexOf(pieces.getFirst().segment.tiledColumn());
    boolean points = pieces.stream().allMatch(piece -> piece.segment.onlyPoints());
    List<Cover> covers = new ArrayList<>();
    for (OpenLink link : links) {
      boolean computed = link.plan.partner() instanceof Partner.Computed;
      if (link.plan.needsPartner()
          && link.plan.probesWith(tiled)
          && pieces.stream().allMatch(piece -> link.isLocalForPoints(piece.segment))
          && pieces.stream().allMatch(piece -> link.srids().accepts(piece.segment.srids()))
          && (points
              ? !isDense(link.plan.partner())
              : computed && link.plan.predicate().reach() != Reach.GEODESIC)) {
        covers.add(new Cover(link, points ? task.context.ranges() : KeyRanges.ALL));
      }
    }
    return covers;
  }

  private static boolean isDense(Partner partner) {
    return partner instanceof Partner.Stored stored
        && stored.links().isEmpty()
        && stored.scan().filter().equals(Expr.TRUE)
        && stored.geometry().cover() > DENSE;
  }

  /** Each ordinary shape that is present in the ranges, once, and the other rows at their home. */
  private Iterator<Batch> presentRows(List<PieceScan> pieces) {
    Map<Long, KeyRanges> readByPart = new HashMap<>();
    Deque<Batch> batches = new ArrayDeque<>();
    for (PieceScan piece : pieces) {
      KeyRanges mine = piece.ranges.intersection(task.context.ranges());
      KeyRanges read = readByPart.getOrDefault(piece.segment.part(), KeyRanges.NONE);
      readByPart.put(piece.segment.part(), read.union(mine));
      SegmentLayer layer = new SegmentLayer(piece, Reach.CONTACT);
      int[] rows =
          Arrays.stream(layer.near(mine))
              .filter(
                  row ->
                      layer.form(row) == Form.ORDINARY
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
    links.forEach(OpenLink::close);
    if (rows != null) {
      rows.close();
    }
  }
}
