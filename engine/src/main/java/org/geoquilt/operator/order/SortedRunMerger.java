package org.geoquilt.operator.order;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;

/**
 * A k-way merge of sorted runs, a block at a time. No unread row precedes the earliest of the
 * current batches' last rows, so everything up to that row can be sorted together and handed on.
 */
final class SortedRunMerger extends ConcatenatedSource {
  /** A run, and the part of its current batch that is not yet merged. */
  private final class Run {
    private final BatchSource source;
    private Batch batch;
    private long bytes;
    private int position;

    Run(BatchSource source) {
      this.source = source;
    }

    /** Moves on to a batch with rows left; false if there is none. */
    boolean advance() {
      if (batch == null || position == batch.size()) {
        Batch next = source.next();
        batch = next == null ? null : BufferedRows.compact(order.withFlatKeys(next));
        position = 0;
        long needed = batch == null ? 0 : bytesFor(batch);
        memory.add(needed - bytes);
        bytes = needed;
      }
      return batch != null;
    }

    Batch takeThrough(Batch bound) {
      int from = position;
      while (position < batch.size()
          && order.compare(batch, position, bound, bound.size() - 1) <= 0) {
        position++;
      }
      return batch.slice(from, position);
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private final List<Type> types;
  private final RowComparator order;
  private final MemoryReservation memory;
  private final OperatorContext context;

  /** Merges runs whose batches are never empty. The caller closes the reservation. */
  SortedRunMerger(
      List<BatchSource> sources,
      List<Type> types,
      RowComparator order,
      MemoryReservation memory,
      OperatorContext context) {
    sources.forEach(source -> runs.add(new Run(source)));
    this.types = types;
    this.order = order;
    this.memory = memory;
    this.context = context;
  }

  /** Returns the memory that a merge holds while this compact batch is a run's current one. */
  static long bytesFor(Batch batch) {
    return 3 * BufferedRows.bytesOf(batch);
  }

  @Override
  protected BatchSource nextPhase() {
    context.checkpoint();
    runs.removeIf(run -> !run.advance());
    if (runs.isEmpty()) {
      return null;
    }
    Batch bound =
        runs.stream()
            .map(run -> run.batch)
            .min((a, b) -> order.compare(a, a.size() - 1, b, b.size() - 1))
            .orElseThrow();
    BufferedRows ready = new BufferedRows(types);
    runs.forEach(run -> ready.addCompact(run.takeThrough(bound)));
    Batch rows = ready.drain();
    return BatchSource.inSlices(rows.take(order.sort(rows, context::checkpoint)));
  }
}
