package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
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

  private static final long BYTES_A_PARTITION = 128 << 10;
  private static final long LEAST_BYTES = 2 << 20;
  private static final int MANY_PARTITIONS = 32;

  /**
   * In a file with one partition, the report is stream 1, and keys that are kept apart follow it.
   */
  static final int KEYS_STREAM = 2;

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
      return BatchSource.of(List.of(report(size, new long[0], new long[0], first, List.of())));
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
    Optional<Partitioning.KeysApart> apart =
        write.partitioning() instanceof Partitioning.KeysApart keys
            ? Optional.of(keys)
            : Optional.empty();
    if (apart.flatMap(Partitioning.KeysApart::shunned).filter(context.node()::equals).isPresent()) {
      throw new SqlException(SqlState.UNAVAILABLE, context.node() + " has lost rows of this write");
    }
    Optional<Partitioning.Range> range =
        write.partitioning() instanceof Partitioning.Range own
            ? Optional.of(own)
            : apart.map(Partitioning.KeysApart::range);
    Optional<RangeSample> sample =
        range.filter(_ -> count == 1).map(keys -> new RangeSample(keys, types));
    BufferedRows held = new BufferedRows(types);
    long mostBytes =
        Math.min(
            Math.max(LEAST_BYTES, BYTES_A_PARTITION * count),
            1 + context.memory().limit() / (count > MANY_PARTITIONS ? 16 : 64));
    long mostRows =
        count == 1 ? Batch.TARGET_ROWS / 2 : Math.max(Batch.TARGET_ROWS, ROWS_A_PARTITION * count);
    long[] bytes = new long[count];
    long[] counts = new long[count];
    try (MemoryReservation memory = context.memory().reserve("a shuffle")) {

      boolean ended = false;
      while (!ended) {
        do {
          Batch batch = source.next();
          ended = batch == null;
          if (!ended) {
            held.addCompact(range.map(keys -> packed(batch, types, keys)).orElse(batch));
          }
          // When other queries hold the memory, the pieces only get smaller.
        } while (!ended
            && held.rows() < mostRows
            && held.bytes() < mostBytes
            && memory.tryResize(2 * held.bytes()));
        Batch rows = held.drain();
        if (count == 1 && rows.size() <= 2 * Batch.TARGET_ROWS) {
          append(rows, 0, file, bytes, counts);
        } else {
          append(rows, RowsByCode.of(partitioner.partitionsOf(rows), count), file, bytes, counts);
        }
        apart.ifPresent(keys -> file.append(KEYS_STREAM, keys.range().keysOf(rows)));
        sample.ifPresent(keys -> keys.add(rows));
        context.checkpoint();
      }
    }
    Exchange.Size size = new Exchange.Size(LongStream.of(counts).sum(), LongStream.of(bytes).sum());
    file.append(
        count,
        report(
            size,
            bytes,
            range.isPresent() ? counts : new long[0],
            List.of(),
            sample.map(RangeSample::keys).stream().toList()));
  }

  /** Whoever sorts rows looks only at their keys, so the other columns need no objects. */
  private static Batch packed(Batch rows, List<Type> types, Partitioning.Range range) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    BitSet others = new BitSet();
    others.set(0, columns.size());
    range.keys().forEach(key -> others.clear(key.column()));
    for (int column : others.stream().toArray()) {
      Vector values = columns.get(column);
      if (types.get(column) == Type.NUMERIC) {
        columns.set(column, Objects.requireNonNullElse(DecimalVector.converted(values), values));
      } else if (PackedObjects.suits(types.get(column))) {
        PointColumn points = PointColumn.of(values);
        columns.set(
            column,
            points != null
                ? new ComputedPoints(points)
                : Objects.requireNonNullElse(PackedObjects.of(types.get(column), values), values));
      }
    }

    return new Batch(rows.size(), columns);
  }

  private static void append(
      Batch rows, RowsByCode sorted, SpillFile file, long[] bytes, long[] counts) {
    for (int partition = 0; partition < bytes.length; partition++) {
      int end = sorted.starts()[partition + 1];
      for (int from = sorted.starts()[partition]; from < end; from += Batch.TARGET_ROWS) {
        int to = Math.min(end, from + Batch.TARGET_ROWS);
        append(
            rows.take(Arrays.copyOfRange(sorted.rows(), from, to)), partition, file, bytes, counts);
      }
    }
  }

  private static void append(
      Batch rows, int partition, SpillFile file, long[] bytes, long[] counts) {
    long before = file.bytes();
    file.append(partition, rows);
    bytes[partition] += file.bytes() - before;
    counts[partition] += rows.size();
  }

  private Batch report(
      Exchange.Size size, long[] bytes, long[] rows, List<byte[]> inline, List<Batch> sample) {
    long edition =
        write.partitioning() instanceof Partitioning.KeysApart
            ? ThreadLocalRandom.current().nextLong()
            : 0;
    return new WriteReport(
            context.node(), context.ranges(), size, bytes, rows, edition, inline, sample)
        .asRow();
  }
}
