package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.key.HashPartitioning;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Plan;

/** A pull-based hash shuffle: runs the steps of an {@link Exchange} in a task. */
public record ExchangeOperators(TaskContext context, Function<Plan, BatchSource> opener) {
  static final RecordCodec<Exchange.OutputLocation> LOCATIONS =
      RecordCodec.of(Exchange.OutputLocation.class);

  /** Rows are gathered up to these limits before they are cut, or partitions would get crumbs. */
  private static final int WRITE_ROWS = Exchange.PARTITIONS * 1024;

  private static final int WRITE_BYTES = 2 << 20;

  public BatchSource open(Exchange.Step step) {
    return switch (step) {
      case Exchange.Write write -> ConcatenatedSource.each(List.of(write.exchange()), this::write);
      case Exchange.Read read -> ConcatenatedSource.each(List.of(read), this::read);
      case Exchange.Pull pull -> pull(pull);
      case Exchange.EachPartition each -> eachPartition(each);
    };
  }

  private BatchSource write(Exchange exchange) {
    output(exchange).close();
    Object[] location = {
      LOCATIONS.encode(new Exchange.OutputLocation(context.node(), context.ranges()))
    };
    return BatchSource.inSlices(new Batch(1, List.of(new ObjectVector(location))));
  }

  private BatchSource read(Exchange.Read read) {
    return output(read.exchange()).read(read.partition());
  }

  private ShuffleFiles.Lease output(Exchange exchange) {
    return context
        .shuffleFiles()
        .lease(exchange.id(), context.ranges(), context, file -> fill(exchange, file));
  }

  private void fill(Exchange exchange, SpillFile file) {
    List<Type> keyTypes = exchange.keys().stream().map(Expr::type).toList();
    // Level -1, because the operators that read a partition divide it again from level 0.
    HashPartitioning partitioning = new HashPartitioning(keyTypes, Exchange.PARTITIONS, -1);
    Projection keys = new Projection(exchange.keys());
    BufferedRows held = new BufferedRows(exchange.source().types());
    long mostBytes = Math.min(WRITE_BYTES, context.memory().limit() / 64);
    try (BatchSource source = opener.apply(exchange.source());
        MemoryReservation memory = context.memory().reserve("a shuffle")) {
      memory.resize(2 * mostBytes);
      boolean ended = false;
      while (!ended) {
        ended = held.fill(source, WRITE_ROWS, mostBytes);
        Batch rows = held.drain();
        partitioning.write(rows, keys.apply(rows), file);
        context.checkpoint();
      }
    }
  }

  /**
   * Each partition starts at another shuffle file, so that they do not all ask one worker at once.
   */
  private BatchSource pull(Exchange.Pull pull) {
    List<Exchange.OutputLocation> locations = new ArrayList<>(pull.locations());
    Collections.rotate(locations, pull.partition());
    Plan read = new Exchange.Read(pull.exchange(), pull.partition());
    return ConcatenatedSource.each(
        locations, location -> context.delegate(location.ranges(), read, location.worker()));
  }

  private BatchSource eachPartition(Exchange.EachPartition each) {
    List<Integer> own =
        IntStream.range(0, each.homeKeys().size())
            .filter(partition -> context.ranges().contains(each.homeKeys().get(partition)))
            .boxed()
            .toList();
    return ConcatenatedSource.each(
        own, partition -> opener.apply(pulling(each.input(), partition)));
  }

  private static Plan pulling(Plan plan, int partition) {
    return plan instanceof Exchange.Pull pull
        ? new Exchange.Pull(pull.exchange(), pull.locations(), partition)
        : plan.mapInputs(input -> pulling(input, partition));
  }
}
