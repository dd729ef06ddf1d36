package org.geoquilt.operator.order;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.plan.Sort;

/**
 * An external merge sort, and top-N: sorts in memory, or in runs on disk that are then merged.
 * Under a limit it keeps only the best rows so far, and reads nothing but the keys of a row that
 * cannot displace one.
 */
public final class ExternalSort extends ConcatenatedSource {
  /** A merge holds one batch of every run. */
  private static final int RUN_BATCH_ROWS = 1024;

  private final List<Type> types;
  private final RowComparator order;
  private final long limit;
  private final BatchSource input;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final SpillFile runs;
  private final BufferedRows held;
  private int runCount;
  private boolean drained;

  /** A row that at least {@code limit} rows equal or precede, once there is one. */
  private Batch cutoff;

  public ExternalSort(Sort plan, BatchSource input, OperatorContext context) {
    this.types = plan.types();
    this.order = new RowComparator(plan.keys(), types);
    this.limit = plan.limit();
    this.input = input;
    this.context = context;
    this.memory = context.memory().reserve("a sort");
    this.runs = new SpillFile(context.memory());
    this.held = new BufferedRows(types);
  }

  @Override
  protected BatchSource nextPhase() {
    if (drained || limit == 0) {
      return null;
    }
    drained = true;
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      context.checkpoint();
      hold(cutoff == null ? batch : batch.take(order.before(batch, cutoff, 0)));
    }
    input.close();
    if (runCount == 0) {
      return sortHeld(Batch.TARGET_ROWS);
    }
    spill();
    List<BatchSource> sorted = IntStream.range(0, runCount).mapToObj(runs::read).toList();
    return new LimitOperator(new SortedRunMerger(sorted, types, order, memory, context), 0, limit);
  }

  private void hold(Batch batch) {
    held.addKeepingPoints(order.withFlatKeys(batch));
    if (held.rows() / 2 >= limit) {
      Batch best = sortHeld((int) limit).next();
      held.add(best);
      cutoff = best.slice(best.size() - 1, best.size());
    }
    // On disk, a giant that many rows share would be written once for each.
    if (!hasRoomFor(held.bytes()) && !hasRoomFor(held.retainedBytes())) {
      spill();
    }
  }

  private boolean hasRoomFor(long bytes) {
    return memory.tryResize(2 * (bytes + Integer.BYTES * held.rows()));
  }

  private BatchSource sortHeld(int batchRows) {
    Batch rows = held.drain();
    int[] sorted = order.sort(rows, context::checkpoint);
    return BatchSource.inSlices(
        (int) Math.min(limit, sorted.length),
        batchRows,
        (from, to) -> rows.take(Arrays.copyOfRange(sorted, from, to)));
  }

  private void spill() {
    long rowBytes = held.bytes() / Math.max(1, held.rows()) + 1;
    long batchBytes = context.memory().limit() / 1024;
    BatchSource sorted = sortHeld(Math.clamp(batchBytes / rowBytes, 1, RUN_BATCH_ROWS));
    for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
      context.checkpoint();
      runs.append(runCount, batch.flat());
    }
    runCount++;
    memory.close();
  }

  @Override
  protected void release() {
    memory.close();
    runs.close();
    input.close();
  }
}
