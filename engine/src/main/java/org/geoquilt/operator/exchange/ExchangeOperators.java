package org.geoquilt.operator.exchange;

import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SharedPlan;

/** Runs the steps of an {@link Exchange} in a task. */
public record ExchangeOperators(TaskContext context, Function<Plan, BatchSource> opener) {
  /**
   * Reads that run ahead of their turn: enough for all of a level's, so that their waits overlap.
   */
  private static final int PREFETCH = 32;

  public BatchSource open(Exchange step) {
    return switch (step) {
      case Exchange.Write write ->
          ConcatenatedSource.each(
              List.of(new ShuffleWriter(write, context, opener)), ShuffleWriter::run);
      case Exchange.Read read -> ConcatenatedSource.each(List.of(read), this::read);
      case Exchange.Encoded rows -> ShuffleWriter.decoded(rows.batches());
      case Exchange.Pull pull -> new Prefetcher<>(pull.fetches(), PREFETCH, this::fetch);
    };
  }

  private BatchSource read(Exchange.Read read) {
    return context
        .shuffleFiles()
        .lease(read.id(), context.ranges(), context, file -> recompute(read, file))
        .read(read.from(), read.to());
  }

  private void recompute(Exchange.Read read, SpillFile file) {
    Plan write =
        read.lineage() instanceof SharedPlan shared ? context.resolve(shared) : read.lineage();
    new ShuffleWriter((Exchange.Write) write, context, opener).fill(file);
  }

  /** A file on this node is read in place. */
  private BatchSource fetch(Exchange.Fetch fetch) {
    Exchange.Read read = fetch.read();
    return context
        .shuffleFiles()
        .leaseIfHere(read.id(), fetch.ranges(), context)
        .map(file -> file.read(read.from(), read.to()))
        .orElseGet(() -> context.delegate(fetch.ranges(), read, fetch.worker()));
  }
}
