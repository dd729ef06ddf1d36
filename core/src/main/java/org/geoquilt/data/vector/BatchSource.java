package org.geoquilt.data.vector;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * The iterator model, in batches: rows that are pulled a batch at a time, by one thread: an
 * operator, a result, a load's input.
 */
public interface BatchSource extends AutoCloseable {
  /** The next batch, which may be empty, or null after the last. */
  Batch next();

  /** Frees what the source holds. It may be called early, and more than once. */
  @Override
  default void close() {}

  /** Some number of rows, made a few at a time from the bounds of each slice. */
  static BatchSource inSlices(int rows, int sliceRows, BiFunction<Integer, Integer, Batch> slice) {
    int[] done = {0};
    return () -> {
      int from = done[0];
      done[0] += Math.min(sliceRows, rows - from);
      return from == rows ? null : slice.apply(from, done[0]);
    };
  }

  /** The rows of a batch of any size, in batches of the usual size. */
  static BatchSource inSlices(Batch rows) {
    return inSlices(rows.size(), Batch.targetRows(rows.columns().size()), rows::slice);
  }

  /** Each batch of this source, changed. Closing the result closes this. */
  default BatchSource map(UnaryOperator<Batch> change) {
    return through(
        () -> {
          Batch batch = next();
          return batch == null ? null : change.apply(batch);
        });
  }

  /** The batches of this source that have rows. Closing the result closes this. */
  default BatchSource withoutEmptyBatches() {
    return through(
        () -> {
          Batch batch = next();
          while (batch != null && batch.size() == 0) {
            batch = next();
          }
          return batch;
        });
  }

  /** Each row in a batch of its own. Closing the result closes this. */
  default BatchSource rowByRow() {
    BatchSource[] rest = {() -> null};
    return through(
        () -> {
          Batch row = rest[0].next();
          if (row != null) {
            return row;
          }
          Batch batch = next();
          if (batch == null || batch.size() <= 1) {
            return batch;
          }
          rest[0] = inSlices(batch.size(), 1, batch::slice);
          return rest[0].next();
        });
  }

  /** The batches of this source, then another's. Closing the result closes both. */
  default BatchSource followedBy(BatchSource second) {
    BatchSource first = this;
    return new BatchSource() {
      private boolean firstEnded;

      @Override
      public Batch next() {
        Batch batch = firstEnded ? null : first.next();
        firstEnded = batch == null;
        return firstEnded ? second.next() : batch;
      }

      @Override
      public void close() {
        try (second) {
          first.close();
        }
      }
    };
  }

  private BatchSource through(BatchSource reader) {
    BatchSource source = this;
    return new BatchSource() {
      @Override
      public Batch next() {
        return reader.next();
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  static BatchSource of(List<Batch> batches) {
    Iterator<Batch> remaining = batches.iterator();
    return () -> remaining.hasNext() ? remaining.next() : null;
  }
}
