package org.geoquilt.join.star;

import java.util.List;
import java.util.Optional;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.DeletedRows;
import org.geoquilt.scan.SegmentScan;

/**
 * One task's access to the rows of a {@link Rollup}.
 *
 * @param codes of each of the edges' splits, in their order
 * @param dimensions the columns that the scan's filter reads
 * @param keys the other columns in which the points of a class agree
 * @param summedColumns the table's columns that have sums
 * @param hidden the rows that a policy hides, if the plan's filter leaves that policy out
 */
record RollupInput(
    Scan plan,
    SegmentScan scan,
    List<IndexedEdge> edges,
    List<ShapeCodes> codes,
    PackedTuples dimensions,
    PackedTuples keys,
    List<Integer> summedColumns,
    Optional<DeletedRows> hidden) {}
