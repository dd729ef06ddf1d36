package org.geoquilt.operator.order;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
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
 * An external merge sort, and top-N: sorts in memory, or in runs on disk that are then merged. Runs
 * that one merge cannot hold are first merged into fewer. Under a limit it keeps only the best rows
 * so far, and reads nothing but the keys of a row that cannot displace one.
 */
public final class ExternalSort extends ConcatenatedSource {
  /** A merge holds one batch of every run. */
  private static final int RUN_BATCH_ROWS = 1024;

  private static final int BATCHES_IN_BUDGET = 1024;
  private static final long LEAST_BATCH_BYTES = 1 << 10;

  /** The share of the budget that the last merge may need, and that which an earlier one takes. */
  private static final double LAST_MERGE_SHARE = 0.7;

  private static final double EARLY_MERGE_SHARE = 0.35;

  /** A stream of the spill file, and the most memory that a merge holds for it. */
  private record Run(int stream, long mergeBytes) {}

  private final Queue<Run> unmerged = new ArrayDeque<>();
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
      return sortHeld(Batch.targetRows(types.size()));
    }
    spill();
    while (unmerged.size() > 2 && !fit(unmerged, LAST_MERGE_SHARE)) {
      List<Run> group = new ArrayList<>(List.of(unmerged.remove(), unmerged.remove()));
      while (!unmerged.isEmpty()
          && fit(Iterables.concat(group, List.of(unmerged.element())), EARLY_MERGE_SHARE)) {
        group.add(unmerged.remove());
      }
      try (BatchSource rows = merged(group)) {
        writeRun(rows);
      }
    }
    return merged(unmerged);
  }

  private boolean fit(Iterable<Run> group, double share) {
    return Streams.stream(group).mapToLong(Run::mergeBytes).sum()
        <= share * context.memory().limit();
  }

  private BatchSource merged(Collection<Run> group) {
    List<BatchSource> sorted = group.stream().map(run -> runs.read(run.stream())).toList();
    return new LimitOperator(new SortedRunMerger(sorted, types, order, memory, context), 0, limit);
  }

  private void hold(Batch batch) {
    held.addCompact(order.withFlatKeys(batch));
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
    writeRun(sortHeld(Math.min(RUN_BATCH_ROWS, Batch.targetRows(types.size()))));
  }

  private void writeRun(BatchSource sorted) {
    long mergeBytes = 0;
    for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
      context.checkpoint();
      mergeBytes = Math.max(mergeBytes, append(batch));
    }
    unmerged.add(new Run(runCount++, mergeBytes));
    memory.close();
  }

  /**
   * Writes rows in batches of a bounded size, and returns the most memory that a merge holds for
   * one. Each is measured, since a few large rows may follow each other among many small ones.
   */
  private long append(Batch batch) {
    Batch rows = BufferedRows.compact(batch);
    long mostBytes = Math.max(LEAST_BATCH_BYTES, context.memory().limit() / BATCHES_IN_BUDGET);
    long pieces =
        Math.max(
            Math.ceilDiv(BufferedRows.bytesOf(rows), mostBytes),
            Math.ceilDiv(rows.size(), RUN_BATCH_ROWS));
    if (pieces <= 1 || rows.size() <= 1) {
      runs.append(runCount, rows);
      return SortedRunMerger.bytesFor(rows);
    }
    long mergeBytes = 0;
    int step = (int) Math.max(1, rows.size() / pieces);
    for (int from = 0; from < rows.size(); from += step) {
      mergeBytes =
          Math.max(mergeBytes, append(rows.slice(from, Math.min(rows.size(), from + step))));
    }
    return mergeBytes;
  }

  @Override
  protected void release() {
    memory.close();
    runs.close();
    input.close();
  }
}
