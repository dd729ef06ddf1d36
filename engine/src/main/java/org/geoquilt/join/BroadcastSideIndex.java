package org.geoquilt.join;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.scan.SegmentScan;

/**
 * The build side of a broadcast join: any relation, held whole under an R-tree in memory, which is
 * reserved until this is closed.
 */
public final class BroadcastSideIndex implements SideIndex {
  /** The rows, their copy in one batch, and the index. */
  private static final int COPIES = 3;

  private final MemoryReservation memory;
  private final BatchIndex geometries;
  private final Batch outputs;

  BroadcastSideIndex(
      JoinSide.BroadcastSide side, Reach reach, BatchSource source, MemoryReservation memory) {
    this.memory = memory;
    List<Batch> batches = new ArrayList<>();
    try (source) {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        memory.add(COPIES * HeapSize.of(batch));
        batches.add(batch);
      }
    }
    Batch rows = Batch.concat(side.rows().types(), batches);
    geometries = index(side.operand(), reach, rows);
    outputs = new Projection(side.outputs()).apply(rows);
  }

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
  public BatchIndex geometries() {
    return geometries;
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

  @Override
  public void close() {
    memory.close();
  }
}
