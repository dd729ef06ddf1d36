package org.geoquilt.join.preaggregate;

import java.util.List;
import java.util.Optional;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.scan.DeletedRows;
import org.geoquilt.scan.SegmentScan;

/**
 * One task's access to the rows of a {@link Rollup}.
 *
 * @param dimensions the columns that the scan's filter reads
 * @param keys the pre-aggregation's keys
 * @param summedColumns the table's columns that have plain sums
 * @param hidden the rows that a policy hides, if the plan's filter leaves that policy out
 */
record RollupInput(
    PreAggregate plan,
    SegmentScan scan,
    List<IndexedEdge> edges,
    PackedTuples dimensions,
    PackedTuples keys,
    List<Integer> summedColumns,
    Optional<DeletedRows> hidden) {}
