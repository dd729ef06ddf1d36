package org.geoquilt.operator.window;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.order.ExternalSort;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowRange;

/**
 * Sort-based window functions. The sorted rows are cut between partitions, so that many small ones
 * are computed together. Both the sort and a partition spill.
 */
public final class WindowOperator extends ConcatenatedSource {
  private final WindowRange plan;
  private final Window window;
  private final RowComparator partitionOrder;
  private final RowComparator peerOrder;
  private final BatchSource sorted;
  private final OperatorContext context;
  private final MemoryReservation memory;

  /** The partitions whose results are being handed on, and the rows so far of the next. */
  private SortedPartitions complete;

  private SortedPartitions open;
  private Batch previous;

  public WindowOperator(WindowRange plan, BatchSource input, OperatorContext context) {
    this.plan = plan;
    this.window = plan.window();
    List<Type> types = window.input().types();
    this.partitionOrder = new RowComparator(SortKey.ascending(window.partition()), types);
    this.peerOrder = new RowComparator(window.order(), types);
    BatchSource own =
        window.sortKeys().isEmpty()
            ? input
            : new ExternalSort(
                new Sort(window.input(), window.sortKeys(), Long.MAX_VALUE), input, context);
    this.sorted =
        BatchSource.inSlices(plan.before().nearest())
            .followedBy(own)
            .followedBy(BatchSource.inSlices(plan.after().nearest()))
            .withoutEmptyBatches();
    this.context = context;
    this.memory = context.memory().reserve("a window function's partition");
    this.open = new SortedPartitions(window, context.memory());
    open.before = plan.before();
  }

  @Override
  protected BatchSource nextPhase() {
    closeComplete();
    if (open == null) {
      return null;
    }
    for (Batch next = sorted.next(); next != null; next = sorted.next()) {
      context.checkpoint();
      Batch batch = next.flat();
      BitSet newPartition = partitionOrder.changes(previous, batch);
      BitSet newPeers = peerOrder.changes(previous, batch);
      newPeers.or(newPartition);
      previous = batch;
      int cut = newPartition.length() - 1;
      boolean ends = cut > 0 || (cut == 0 && open.rows.size() > 0);
      open.add(batch, 0, ends ? cut : batch.size(), newPartition, newPeers);
      if (ends) {
        complete = open;
        open = new SortedPartitions(window, context.memory());
        open.add(batch, cut, batch.size(), newPartition, newPeers);
        return evaluate(complete);
      }
    }
    sorted.close();
    complete = open;
    complete.after = plan.after();
    open = null;
    return evaluate(complete);
  }

  private BatchSource evaluate(SortedPartitions source) {
    List<WindowFunction> functions =
        IntStream.range(0, window.calls().size())
            .mapToObj(call -> WindowFunction.of(call, source, memory, context::checkpoint))
            .toList();
    return BatchSource.inSlices(
        source.rows.pageCount(),
        1,
        (page, _) -> {
          context.checkpoint();
          int start = source.rows.start(page);
          int from = Math.max(start, source.firstOwn());
          int to = Math.min(source.rows.start(page + 1), source.ownEnd());
          if (from >= to) {
            return Batch.concat(window.types(), List.of());
          }
          List<Vector> results = functions.stream().map(each -> each.results(from, to)).toList();
          return source
              .rows
              .page(page)
              .slice(from - start, to - start)
              .beside(new Batch(to - from, results));
        });
  }

  private void closeComplete() {
    memory.close();
    if (complete != null) {
      complete.close();
      complete = null;
    }
  }

  @Override
  protected void release() {
    closeComplete();
    if (open != null) {
      open.close();
    }
    sorted.close();
  }
}
