package org.geoquilt.operator.exchange;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.operator.Stage;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Values;

/** The gateway's part in a {@link SpatialExchange}, and in a {@link CurveShuffle}. */
record SpatialExchanges(StageLauncher stages, Shuffles shuffles) {
  private static final RecordCodec<SpatialExchange.Report> REPORTS =
      RecordCodec.of(SpatialExchange.Report.class);

  /** Dealing rows out is one more stage, so it waits for this many times what tasks would send. */
  private static final int DEALT_BEYOND = 8;

  /** Computes a join's side, and returns the leaf that stands for it in the join's tasks. */
  Plan write(SpatialShuffle shuffle, List<PlanFragment> source) {
    long mostBytesBroadcast = shuffles.limits().sharedBytes();
    List<PlanFragment> few = new ArrayList<>(source);
    few.removeIf(fragment -> !(fragment instanceof PlanFragment.AtGateway));
    List<PlanFragment> inTasks = new ArrayList<>(source);
    inTasks.removeIf(PlanFragment.AtGateway.class::isInstance);
    List<SpatialExchange.File> kept = new ArrayList<>();
    keep(
        shuffle,
        stages.withSharedValues(inTasks),
        mostBytesBroadcast / Math.max(1, stages.context.workers()),
        kept,
        few);
    Values sent = stages.collect(shuffle.types(), few);
    if (HeapSize.of(sent.rows()) > DEALT_BEYOND * mostBytesBroadcast) {
      few.clear();
      keep(shuffle, dealOut(sent, shuffle.operand().geometry(), few), 0, kept, few);
      sent = stages.collect(shuffle.types(), few);
    }
    kept.sort(Comparator.comparingLong(file -> file.ranges().firstKey(0)));
    return kept.isEmpty() ? sent : new SpatialExchange.Pull(sent.rows(), kept);
  }

  /**
   * Runs the source's tasks, and adds what each did to the files that are kept or to the few rows.
   */
  private void keep(
      SpatialShuffle shuffle,
      List<PlanFragment> source,
      long mostBytesSent,
      List<SpatialExchange.File> kept,
      List<PlanFragment> few) {
    int giantVertices =
        shuffle.byFragments()
            ? Math.clamp(shuffles.limits().gatherRows(), 3, Presence.ORDINARY_VERTICES)
            : SpatialExchange.NO_GIANTS;
    List<PlanFragment> writers = new ArrayList<>();
    List<SpatialExchange> lineages = new ArrayList<>();
    for (PlanFragment fragment : source) {
      SpatialExchange exchange =
          new SpatialExchange(
              StageLauncher.newId(),
              fragment.plan(),
              shuffle.operand(),
              shuffle.reach(),
              giantVertices);
      writers.add(fragment.then(_ -> new SpatialExchange.Write(exchange, mostBytesSent)));
      lineages.add(exchange.mapSource(stages.context::share));
    }
    stages.await(
        new Stage("spatial exchange"),
        writers,
        (row, writer) -> {
          switch (REPORTS.decode((byte[]) row.column(0).get(0))) {
            case SpatialExchange.Sent(Batch rows) ->
                few.add(new PlanFragment.AtGateway(new Values(shuffle.types(), rows)));
            case SpatialExchange.Kept file -> kept.add(file.of(lineages.get(writer)));
          }
        });
  }

  /** Equal runs of the curve, one for each worker. With no worker up, the rows are left over. */
  private List<PlanFragment> dealOut(Values all, Expr geometry, List<PlanFragment> left) {
    List<PlanFragment.Host> hosts = new ArrayList<>();
    stages
        .context
        .shares(KeyRanges.ALL)
        .forEach((worker, share) -> hosts.add(new PlanFragment.Host(worker, share.firstKey(0))));
    if (hosts.isEmpty()) {
      left.add(new PlanFragment.AtGateway(all));
      return List.of();
    }
    long[] keys =
        ((LongVector) ExpressionCompiler.compile(curveKey(geometry)).evaluate(all.rows()).flat())
            .values();
    int[] order = RowNumbers.range(0, all.rows().size());
    LongArrays.radixSortIndirect(order, keys, false);
    List<PlanFragment> runs = new ArrayList<>();
    int size = Math.max(1, Math.ceilDiv(order.length, hosts.size()));
    for (int from = 0; from < order.length; from += size) {
      Batch run =
          all.rows().take(Arrays.copyOfRange(order, from, Math.min(order.length, from + size)));
      runs.add(
          new PlanFragment.OnWorker(new Values(all.types(), run.flat()), hosts.get(runs.size())));
    }
    return runs;
  }

  /** The rows of a {@link CurveShuffle}. Only those on single workers have left their tiles. */
  List<PlanFragment> byPlace(List<PlanFragment> relation, Expr geometry) {
    List<PlanFragment> scattered =
        relation.stream().filter(PlanFragment.OnWorker.class::isInstance).toList();
    if (scattered.size() < 2) {
      return relation;
    }
    List<Expr> columns = PlanBuilder.columns(scattered.getFirst().plan());
    List<SortKey> byKey = List.of(new SortKey(columns.size(), false, false));
    List<PlanFragment> ranges =
        shuffles.inRangesIfMany(
            PlanFragment.then(
                scattered, rows -> PlanBuilder.append(rows, List.of(curveKey(geometry)))),
            new Partitioning.Range(byKey));
    List<PlanFragment> all = new ArrayList<>(relation);
    all.removeIf(PlanFragment.OnWorker.class::isInstance);
    if (all.isEmpty() || !PlanFragment.areAtGateway(ranges)) {
      all.addAll(
          PlanFragment.then(
              ranges, rows -> new Project(new Sort(rows, byKey, Long.MAX_VALUE), columns)));
    }
    return all;
  }

  private static Expr curveKey(Expr geometry) {
    return Expressions.call("curve_key", geometry);
  }
}
