package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.RunsInRanges;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/** The scan below a join whose pairs belong to their reference points. */
final class PresentShapes {
  /** The keys that were read of a segment whose shapes may be in others too. */
  private record Share(SegmentScan split, KeyRanges keys) {
    boolean gave(Segment other, int row, Box box) {
      return keys.intersects(box) && split.has(other.homeKey(row), other.rowId(row));
    }
  }

  private PresentShapes() {}

  /** Each ordinary shape that is present in the ranges, once, and the other rows at their home. */
  static Iterator<Batch> read(
      Scan scan, List<SegmentScan> splits, List<SpatialJoinOperator> joins, TaskContext context) {
    List<Share> shares = new ArrayList<>();
    Deque<Batch> batches = new ArrayDeque<>();
    for (SegmentScan split : splits) {
      KeyRanges mine = split.ranges.intersection(context.ranges());
      List<Share> read = split.isAllOfItsPart ? List.of() : List.copyOf(shares);
      if (!split.isAllOfItsPart) {
        shares.add(new Share(split, mine));
      }
      FilteredSegmentIndex geometries = new FilteredSegmentIndex(split, Reach.INTERSECTION);
      int tiled = scan.columns().indexOf(split.segment.tiledColumn());
      RunsInRanges runs = geometries.runsIn(mine);
      joins.forEach(join -> join.reduce(geometries, tiled, runs.mostRows()));
      int[] rows =
          Arrays.stream(geometries.near(mine))
              .filter(
                  row ->
                      geometries.form(row) == SpatialForm.ORDINARY
                          ? read.isEmpty()
                              || runs.inside().get(row / Segment.RUN_ROWS)
                              || read.stream()
                                  .noneMatch(
                                      share ->
                                          share.gave(split.segment, row, geometries.reach(row)))
                          : mine.contains(split.segment.homeKey(row)))
              .toArray();
      for (int from = 0; from < rows.length; from += Batch.TARGET_ROWS) {
        batches.add(
            split.batch(
                Arrays.copyOfRange(rows, from, Math.min(rows.length, from + Batch.TARGET_ROWS))));
      }
    }
    double all = Math.max(1, batches.size());
    context.watchScan(() -> 1 - batches.size() / all);
    return Iterators.consumingIterator(batches.iterator());
  }
}
