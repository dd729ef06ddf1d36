package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;

/**
 * The map side of an exchange, in one task. Rows that prove to be few go back with the report, so a
 * small query takes one round trip, and a large one has lost no work by hoping so.
 */
record ShuffleWriter(
    Exchange.Write write, TaskContext context, Function<Plan, BatchSource> opener) {
  private static final RecordCodec<Batch> BATCHES = RecordCodec.of(Batch.class);

  /** Rows are gathered up to these limits before they are cut, or partitions would get crumbs. */
  private static final int ROWS_A_PARTITION = 1024;

  private static final long BYTES_A_PARTITION = 32 << 10;
  private static final long LEAST_BYTES = 2 << 20;

  /** The one row of the write. */
  BatchSource run() {
    try (BatchSource source = opener.apply(write.source());
        MemoryReservation memory = context.memory().reserve("a shuffle")) {
      List<byte[]> first = new ArrayList<>();
      Exchange.Size size = Exchange.Size.NONE;
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        context.checkpoint();
        if (batch.size() > 0) {
          first.add(BATCHES.encode(batch));
          size = size.plus(new Exchange.Size(batch.size(), first.getLast().length));
        }
        if (!size.fitsIn(write.inline()) || !memory.tryResize(size.bytes())) {
          return toFile(decoded(first).followedBy(source));
        }
      }
      return BatchSource.of(List.of(report(size, new long[0], first, List.of())));
    }
  }

  static BatchSource decoded(List<byte[]> batches) {
    return BatchSource.inSlices(
        batches.size(), 1, (batch, _) -> BATCHES.decode(batches.get(batch)));
  }

  /** The report follows the partitions in the file, for an attempt that finds the file made. */
  private BatchSource toFile(BatchSource rows) {
    return context
        .shuffleFiles()
        .lease(write.id(), context.ranges(), context, file -> fill(file, rows))
        .read(write.partitions());
  }

  /** Makes the shuffle file, whatever its size. */
  void fill(SpillFile file) {
    try (BatchSource source = opener.apply(write.source())) {
      fill(file, source);
    }
  }

  private void fill(SpillFile file, BatchSource source) {
    List<Type> types = write.source().types();
    int count = write.partitions();
    Partitioner partitioner = Partitioner.of(write.partitioning(), count, types);
    Optional<RangeSample> sample =
        write.partitioning() instanceof Partitioning.Range range && count == 1
            ? Optional.of(new RangeSample(range, types))
            : Optional.empty();
    BufferedRows held = new BufferedRows(types);
    long mostBytes =
        Math.min(
            Math.max(LEAST_BYTES, BYTES_A_PARTITION * count), 1 + context.memory().limit() / 64);
    long[] bytes = new long[count];
    long rowCount = 0;
    try (MemoryReservation memory = context.memory().reserve("a shuffle")) {

      boolean ended = false;
      while (!ended) {
        ended =
            held.fillKeepingPoints(
                source, Math.max(Batch.TARGET_ROWS, ROWS_A_PARTITION * count), mostBytes);
        memory.resize(2 * Math.min(mostBytes, held.bytes()));
        Batch rows = held.drain();
        append(rows, RowsByCode.of(partitioner.partitionsOf(rows), count), file, bytes);
        sample.ifPresent(keys -> keys.add(rows));
        rowCount += rows.size();
        context.checkpoint();
      }
    }
    Exchange.Size size = new Exchange.Size(rowCount, file.bytes());
    file.append(
        count, report(size, bytes, List.of(), sample.map(RangeSample::keys).stream().toList()));
  }

  private static void append(Batch rows, RowsByCode sorted, SpillFile file, long[] bytes) {
    for (int partition = 0; partition < bytes.length; partition++) {
      long before = file.bytes();
      int end = sorted.starts()[partition + 1];
      for (int from = sorted.starts()[partition]; from < end; from += Batch.TARGET_ROWS) {
        int to = Math.min(end, from + Batch.TARGET_ROWS);
        file.append(partition, rows.take(Arrays.copyOfRange(sorted.rows(), from, to)));
      }
      bytes[partition] += file.bytes() - before;
    }
  }

  private Batch report(Exchange.Size size, long[] bytes, List<byte[]> inline, List<Batch> sample) {
    return new WriteReport(context.node(), context.ranges(), size, bytes, inline, sample).asRow();
  }
}
