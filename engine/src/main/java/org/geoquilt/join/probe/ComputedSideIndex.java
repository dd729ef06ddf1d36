package org.geoquilt.join.probe;

import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentScan;

/**
 * Rows of a computed side that are in memory, under an R-tree: a broadcast, or one page of a
 * spatial exchange.
 *
 * @param outputs one row for each geometry
 */
public record ComputedSideIndex(GeometryIndex geometries, Batch outputs) implements SideIndex {
  public static BatchIndex index(JoinOperand operand, Reach reach, Batch rows) {
    Vector geometry = ExpressionCompiler.compile(operand.geometry()).evaluate(rows);
    Vector distance =
        operand.distance() == null
            ? null
            : ExpressionCompiler.compile(operand.distance()).evaluate(rows);
    return new BatchIndex(
        geometry, distance, new EnvelopeExpansion(reach, GeometrySummary.NONE), false);
  }

  @Override
  public SegmentScan scan() {
    return null;
  }

  @Override
  public int[] resolve(int[] rows) {
    return rows;
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    return List.of(new CandidatePairs(left, outputs, rows)).iterator();
  }
}
