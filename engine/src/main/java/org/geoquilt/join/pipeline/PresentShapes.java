package org.geoquilt.join.pipeline;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.SpatialJoinOperator;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.RunsInRanges;
import org.geoquilt.scan.SegmentScan;

/** The scan below a join whose pairs belong to their reference points. */
final class PresentShapes {
  private PresentShapes() {}

  /** Each ordinary shape that is present in the ranges, once, and the other rows at their home. */
  static Iterator<Batch> read(
      Scan scan, List<SegmentScan> splits, List<SpatialJoinOperator> joins, TaskContext context) {
    Map<Long, KeyRanges> readByPart = new HashMap<>();
    Deque<Batch> batches = new ArrayDeque<>();
    for (SegmentScan split : splits) {
      KeyRanges mine = split.ranges.intersection(context.ranges());
      // The strata of one segment share their ranges, but no rows.
      KeyRanges read = readByPart.getOrDefault(split.segment.part(), KeyRanges.NONE).minus(mine);
      readByPart.put(split.segment.part(), read.union(mine));
      FilteredSegmentIndex geometries = new FilteredSegmentIndex(split, Reach.INTERSECTION);
      int tiled = scan.columns().indexOf(split.segment.tiledColumn());
      RunsInRanges runs = geometries.runsIn(mine);
      joins.forEach(join -> join.reduce(geometries, tiled, runs.mostRows()));
      long[] within = split.table.derived(split.segment).shapesWithin(mine);
      int[] rows =
          Arrays.stream(geometries.near(mine))
              .filter(
                  row ->
                      (within[row / Long.SIZE] >>> row & 1) != 0
                          || (geometries.form(row) == SpatialForm.ORDINARY
                              ? read.isEmpty() || !read.intersects(geometries.reach(row))
                              : mine.contains(split.segment.homeKey(row))))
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
