package org.geoquilt.data.vector;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * A source that is one source after another, each made only when the one before has ended. It suits
 * work that must wait until rows are wanted, or that comes in rounds.
 */
public abstract class ConcatenatedSource implements BatchSource {
  private BatchSource phase;
  private boolean closed;

  /** The next rows, or null when there are no more. The phase before is already closed. */
  protected abstract BatchSource nextPhase();

  /** Frees what is held across phases. Called once, at the end or on closing. */
  protected void release() {}

  /** The rows for each item in turn. */
  public static <T> BatchSource each(List<T> items, Function<T, BatchSource> rowsOf) {
    Iterator<T> remaining = items.iterator();
    return new ConcatenatedSource() {
      @Override
      protected BatchSource nextPhase() {
        return remaining.hasNext() ? rowsOf.apply(remaining.next()) : null;
      }
    };
  }

  @Override
  public final Batch next() {
    while (!closed) {
      Batch batch = phase == null ? null : phase.next();
      if (batch != null) {
        return batch;
      }
      endPhase();
      phase = nextPhase();
      if (phase == null) {
        close();
      }
    }
    return null;
  }

  private void endPhase() {
    BatchSource ended = phase;
    phase = null;
    if (ended != null) {
      ended.close();
    }
  }

  @Override
  public final void close() {
    if (!closed) {
      closed = true;
      try {
        endPhase();
      } finally {
        release();
      }
    }
  }
}
