package org.geoquilt.scan;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.operator.WorkTrace;

/**
 * Tells a {@link WorkTrace} where the batches of a scan lie. A small table or a selective filter
 * gives one batch for a whole region, which would hide where its dear rows are. So a batch that
 * spans much of its segment is handed on in pieces.
 */
public final class TracedBatches extends AbstractIterator<Batch> {
  private final Iterator<Batch> batches;
  private final WorkTrace trace;
  private Batch batch = new Batch(0, List.of());
  private StoredColumn stored;
  private int handedOn;
  private int rowsInPiece;

  private TracedBatches(Iterator<Batch> batches, WorkTrace trace) {
    this.batches = batches;
    this.trace = trace;
  }

  /** Returns the same rows in the same order. */
  public static Iterator<Batch> of(Iterator<Batch> batches, WorkTrace trace) {
    return trace.equals(WorkTrace.NONE) ? batches : new TracedBatches(batches, trace);
  }

  /**
   * Returns the same batches, uncut. It is for an operator that has read ahead of its work, which
   * would otherwise all be charged to the last rows that it read.
   */
  public static BatchSource afterReadingAhead(BatchSource batches, WorkTrace trace) {
    if (trace.equals(WorkTrace.NONE)) {
      return batches;
    }
    return new BatchSource() {
      @Override
      public Batch next() {
        Batch batch = batches.next();
        StoredColumn stored =
            batch == null || batch.size() == 0
                ? null
                : batch.columns().stream()
                    .map(StoredColumn::tiledBehind)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        int row =
            stored == null ? -1 : stored.rows[ThreadLocalRandom.current().nextInt(batch.size())];
        if (row < 0) {
          trace.nowhere();
        } else {
          trace.at(stored.segment, row);
        }
        return batch;
      }

      @Override
      public void close() {
        batches.close();
      }
    };
  }

  @Override
  protected Batch computeNext() {
    if (handedOn == batch.size()) {
      if (!batches.hasNext()) {
        trace.nowhere();
        return endOfData();
      }
      Batch next = batches.next();
      if (next.size() == 0
          || next.columns().isEmpty()
          || !(next.columns().getFirst() instanceof StoredColumn first)) {
        return next;
      }
      begin(next, first);
    }
    int from = handedOn;
    handedOn = Math.min(batch.size(), from + rowsInPiece);
    trace.at(stored.segment, stored.rows[ThreadLocalRandom.current().nextInt(from, handedOn)]);
    return handedOn - from == batch.size() ? batch : batch.take(RowNumbers.range(from, handedOn));
  }

  private void begin(Batch next, StoredColumn first) {
    batch = next;
    stored = first;
    handedOn = 0;
    IntSummaryStatistics rows = Arrays.stream(first.rows).summaryStatistics();
    long span = rows.getMax() - rows.getMin() + 1L;
    int pieces = (int) Math.ceilDiv(span * trace.resolution(), first.segment.rows());
    rowsInPiece = Math.max(WorkTrace.LEAST_ROWS, Math.ceilDiv(next.size(), pieces));
  }
}
