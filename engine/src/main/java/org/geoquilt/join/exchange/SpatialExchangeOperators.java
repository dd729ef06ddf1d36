package org.geoquilt.join.exchange;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SpatialExchange;

/** Runs the steps of a {@link SpatialExchange} in a task. */
public record SpatialExchangeOperators(TaskContext context, Function<Plan, BatchSource> opener) {
  public BatchSource open(SpatialExchange.Step step) {
    return switch (step) {
      case SpatialExchange.Write write ->
          BatchSource.inSlices(
              PageFile.row(RecordCodec.of(SpatialExchange.Report.class).encode(write(write))));
      case SpatialExchange.ListPages _, SpatialExchange.Read _ ->
          answer(step, lease(step.exchange(), () -> opener.apply(step.exchange().source())));
      case SpatialExchange.Pull pull -> pullAll(pull);
    };
  }

  /** Whether the rows are few is measured as they come, and nothing is computed twice. */
  private SpatialExchange.Report write(SpatialExchange.Write write) {
    SpatialExchange exchange = write.exchange();
    BufferedRows first = new BufferedRows(exchange.source().types());
    try (BatchSource source = opener.apply(exchange.source())) {
      if (first.fill(source, Long.MAX_VALUE, write.mostBytesSent() + 1)) {
        return new SpatialExchange.Sent(first.drain());
      }
      try (ShuffleFiles.Lease lease =
          lease(exchange, () -> BatchSource.inSlices(first.drain()).followedBy(source))) {
        byte[] directory = (byte[]) PageFile.directory(lease.file()).column(0).get(0);
        return PageDirectory.CODEC.decode(directory).summary();
      }
    }
  }

  private ShuffleFiles.Lease lease(SpatialExchange exchange, Supplier<BatchSource> source) {
    return context
        .shuffleFiles()
        .lease(
            exchange.id(),
            context.ranges(),
            context,
            file -> new PageWriter(exchange, context).write(source.get(), file));
  }

  /** Closing the rows closes the lease. */
  private static BatchSource answer(SpatialExchange.Step step, ShuffleFiles.Lease lease) {
    return new ConcatenatedSource() {
      private boolean started;

      @Override
      protected BatchSource nextPhase() {
        if (started) {
          return null;
        }
        started = true;
        return step instanceof SpatialExchange.Read read
            ? PageFile.read(lease.file(), read.keys())
            : BatchSource.inSlices(PageFile.directory(lease.file()));
      }

      @Override
      protected void release() {
        lease.close();
      }
    };
  }

  /** Lists or reads the file for some ranges. Most pages are wanted where they were made. */
  static BatchSource ask(
      TaskContext context, String worker, KeyRanges ranges, SpatialExchange.Step step) {
    return context
        .shuffleFiles()
        .leaseIfHere(step.exchange().id(), ranges, context)
        .map(lease -> answer(step, lease))
        .orElseGet(() -> context.delegate(ranges, step, worker));
  }

  private BatchSource pullAll(SpatialExchange.Pull pull) {
    List<Integer> columns = PlanBuilder.positions(0, pull.types().size());
    return BatchSource.inSlices(pull.sent())
        .followedBy(
            ConcatenatedSource.each(
                    pull.kept(),
                    file ->
                        ask(
                            context,
                            file.worker(),
                            file.ranges(),
                            new SpatialExchange.Read(file.exchange(), Section.WHOLE_ROWS)))
                .map(rows -> rows.select(columns)));
  }
}
