package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SecondaryScan;
import org.geoquilt.scan.SegmentScan;

/**
 * The choice to read a table in the order of another spatial column than the tiled one, through its
 * secondary indexes.
 *
 * @param column of the scan
 */
record SecondaryOrder(Scan scan, int column) {
  /**
   * The column that a broadcast side probes can skip the most rows. Otherwise any probing column
   * will do, and the tiled one is the cheapest.
   */
  static Optional<SecondaryOrder> choose(
      Scan scan, List<JoinEdge> edges, List<SegmentScan> splits) {
    int tiled =
        splits.isEmpty() ? -1 : scan.columns().indexOf(splits.getFirst().segment.tiledColumn());
    // Only a scan in stored order knows how large the tiled column's shapes are.
    if (tiled >= 0 && !splits.stream().allMatch(split -> split.segment.onlyPoints())) {
      return Optional.empty();
    }
    return edges.stream()
        .filter(edge -> probe(edge) >= 0 && probe(edge) < scan.columns().size())
        .min(
            Comparator.comparing(
                    (JoinEdge edge) ->
                        !(edge.needsMatch() && edge.side() instanceof JoinSide.BroadcastSide))
                .thenComparing(edge -> !edge.probesWith(tiled)))
        .filter(edge -> !edge.probesWith(tiled))
        .map(edge -> new SecondaryOrder(scan, probe(edge)));
  }

  private static int probe(JoinEdge edge) {
    return edge.probe().geometry() instanceof Expr.Input(int column, _) ? column : -1;
  }

  /** The strays come last, so that those of many chunks go to other workers together. */
  Iterator<SecondaryScan> scans(List<SegmentScan> splits, TaskContext context) {
    List<Supplier<SecondaryScan>> near = new ArrayList<>();
    List<Supplier<SecondaryScan>> strays = new ArrayList<>();
    for (SegmentScan split : splits) {
      for (var chunk : SecondaryScan.ofChunks(split, scan.columns().get(column), context)) {
        near.add(() -> chunk.apply(SecondaryScan.Rows.NEAR));
        strays.add(() -> chunk.apply(SecondaryScan.Rows.STRAYS));
      }
    }
    Deque<Supplier<SecondaryScan>> left = new ArrayDeque<>(PlanBuilder.concat(near, strays));
    double all = Math.max(1, left.size());
    context.watchScan(() -> Math.max(0, 1 - (left.size() + 1) / all));
    return Iterators.transform(Iterators.consumingIterator(left.iterator()), Supplier::get);
  }
}
