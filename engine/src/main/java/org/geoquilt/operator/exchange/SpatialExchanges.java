package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Values;

/** The gateway's part in a {@link SpatialExchange}: it hears what each task of the source did. */
final class SpatialExchanges {
  private SpatialExchanges() {}

  /**
   * Computes a join's side, and returns the leaf that stands for it in the join's tasks.
   *
   * @param source the task of the shuffle's input
   * @param tasks runs a plan wherever the source's rows are
   */
  static Plan write(
      SpatialShuffle shuffle, Plan source, int workers, Function<Plan, BatchSource> tasks) {
    SpatialExchange exchange =
        new SpatialExchange(
            UUID.randomUUID().toString(),
            source,
            shuffle.operand(),
            shuffle.reach(),
            shuffle.giantVertices());
    BufferedRows sent = new BufferedRows(source.types());
    List<SpatialExchange.Kept> kept = new ArrayList<>();
    RecordCodec<SpatialExchange.Report> reports = RecordCodec.of(SpatialExchange.Report.class);
    try (BatchSource rows =
        tasks.apply(
            new SpatialExchange.Write(
                exchange, shuffle.mostBytesBroadcast() / Math.max(1, workers)))) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.size(); row++) {
          switch (reports.decode((byte[]) batch.column(0).get(row))) {
            case SpatialExchange.Sent(Batch few) -> sent.add(few);
            case SpatialExchange.Kept file -> kept.add(file);
          }
        }
      }
    }
    kept.sort(Comparator.comparingLong(file -> file.ranges().firstKey(0)));
    return kept.isEmpty()
        ? new Values(source.types(), sent.drain())
        : new SpatialExchange.Pull(exchange, sent.drain(), kept);
  }
}
