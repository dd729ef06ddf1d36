package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.operator.Stage;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Values;

/** The gateway's part in a {@link SpatialExchange}: it hears what each task of the source did. */
final class SpatialExchanges {
  private SpatialExchanges() {}

  /** Computes a join's side, and returns the leaf that stands for it in the join's tasks. */
  static Plan write(SpatialShuffle shuffle, List<PlanFragment> source, StageLauncher stages) {
    long mostBytesSent =
        Math.min(shuffle.mostBytesBroadcast(), stages.context.exchangeLimits().sharedBytes())
            / Math.max(1, stages.context.workers());
    List<PlanFragment> few = new ArrayList<>();
    List<PlanFragment> writers = new ArrayList<>();
    List<SpatialExchange> lineages = new ArrayList<>();
    for (PlanFragment fragment : stages.withSharedValues(source)) {
      if (fragment instanceof PlanFragment.AtGateway) {
        few.add(fragment);
      } else {
        SpatialExchange exchange =
            new SpatialExchange(
                StageLauncher.newId(),
                fragment.plan(),
                shuffle.operand(),
                shuffle.reach(),
                shuffle.giantVertices());
        writers.add(fragment.then(_ -> new SpatialExchange.Write(exchange, mostBytesSent)));
        lineages.add(exchange.mapSource(stages.context::share));
      }
    }
    List<SpatialExchange.File> kept = new ArrayList<>();
    RecordCodec<SpatialExchange.Report> reports = RecordCodec.of(SpatialExchange.Report.class);
    stages.await(
        new Stage("spatial exchange"),
        writers,
        (row, writer) -> {
          switch (reports.decode((byte[]) row.column(0).get(0))) {
            case SpatialExchange.Sent(Batch rows) ->
                few.add(new PlanFragment.AtGateway(new Values(shuffle.types(), rows)));
            case SpatialExchange.Kept file -> kept.add(file.of(lineages.get(writer)));
          }
        });
    kept.sort(Comparator.comparingLong(file -> file.ranges().firstKey(0)));
    Values sent = stages.collect(shuffle.types(), few);
    return kept.isEmpty() ? sent : new SpatialExchange.Pull(sent.rows(), kept);
  }
}
