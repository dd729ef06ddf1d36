package org.geoquilt.join;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.HeapSize;
import org.geoquilt.data.Vector;
import org.geoquilt.expression.Evaluator;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.operator.Pairs;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.memory.Reservation;
import org.geoquilt.plan.Operand;
import org.geoquilt.plan.Partner;
import org.geoquilt.plan.SpatialPredicate.Reach;

/** A relation that is not a stored table, held whole and indexed in memory. */
final class ComputedPartner implements PartnerLayer {
  /** The rows, their copy in one batch, and the index. */
  private static final int COPIES = 3;

  private final Reservation memory;
  private final BatchLayer layer;
  private final Batch outputs;

  ComputedPartner(Partner.Computed partner, Reach reach, BatchSource source, Reservation memory) {
    this.memory = memory;
    List<Batch> batches = new ArrayList<>();
    try (source) {
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        memory.add(COPIES * HeapSize.of(batch));
        batches.add(batch);
      }
    }
    Batch rows = Batch.concat(partner.rows().types(), batches);
    layer = index(partner.operand(), reach, rows);
    outputs = new Projection(partner.outputs()).apply(rows);
  }

  static BatchLayer index(Operand operand, Reach reach, Batch rows) {
    Vector geometry = Evaluator.compile(operand.geometry()).evaluate(rows);
    Vector distance =
        operand.distance() == null ? null : Evaluator.compile(operand.distance()).evaluate(rows);
    return new BatchLayer(geometry, distance, new Widening(reach, GeometrySummary.NONE), false);
  }

  @Override
  public BatchLayer layer() {
    return layer;
  }

  @Override
  public PieceScan piece() {
    return null;
  }

  @Override
  public int[] resolve(int[] rows) {
    return rows;
  }

  @Override
  public Iterator<Pairs> expand(int[] left, int[] rows) {
    return List.of(new Pairs(left, outputs, rows)).iterator();
  }

  @Override
  public void close() {
    memory.close();
  }
}
