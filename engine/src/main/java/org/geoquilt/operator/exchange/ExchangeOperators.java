package org.geoquilt.operator.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Rank;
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
      case Exchange.Counted counted -> counted(counted);
      case Exchange.Ranked ranked -> new RankReader(ranked, opener, context);
      case Exchange.Encoded rows -> ShuffleWriter.decoded(rows.batches());
      case Exchange.Pull pull -> new Prefetcher<>(pull.fetches(), PREFETCH, this::fetch);
    };
  }

  private BatchSource counted(Exchange.Counted step) {
    AtomicLong next = new AtomicLong(step.first());
    return opener
        .apply(step.input())
        .map(
            rows -> {
              long first = next.getAndAdd(rows.size());
              long[] numbers = new long[rows.size()];
              Arrays.setAll(numbers, row -> first + row);
              return rows.beside(new Batch(rows.size(), List.of(new LongVector(numbers))));
            });
  }

  private BatchSource read(Exchange.Read read) {
    if (read.edition().isPresent()) {
      return readIfHere(read, context.ranges())
          .orElseThrow(() -> Rank.lostOn(read.edition().get().worker()));
    }
    return context
        .shuffleFiles()
        .lease(read.id(), context.ranges(), context, file -> recompute(read, file))
        .read(read.from(), read.to());
  }

  private Optional<BatchSource> readIfHere(Exchange.Read read, KeyRanges ranges) {
    Optional<ShuffleFiles.Lease> lease =
        context.shuffleFiles().leaseIfHere(read.id(), ranges, context);
    boolean fits = false;
    try {
      fits =
          lease.isPresent()
              && read.edition()
                  .map(wanted -> wanted.nonce() == editionOf(lease.get()))
                  .orElse(true);
      return fits ? Optional.of(lease.get().read(read.from(), read.to())) : Optional.empty();
    } finally {
      if (!fits) {
        lease.ifPresent(ShuffleFiles.Lease::close);
      }
    }
  }

  private static long editionOf(ShuffleFiles.Lease lease) {
    try (BatchSource report = lease.file().read(1)) {
      return WriteReport.of(report.next()).edition();
    }
  }

  private void recompute(Exchange.Read read, SpillFile file) {
    Plan write =
        read.lineage() instanceof SharedPlan shared ? context.resolve(shared) : read.lineage();
    new ShuffleWriter((Exchange.Write) write, context, opener).fill(file);
  }

  /** A file on this node is read in place. */
  private BatchSource fetch(Exchange.Fetch fetch) {
    Exchange.Read read = fetch.read();
    return readIfHere(read, fetch.ranges())
        .orElseGet(() -> context.delegate(fetch.ranges(), read, fetch.worker()));
  }
}
