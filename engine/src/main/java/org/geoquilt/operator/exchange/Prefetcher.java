package org.geoquilt.operator.exchange;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;

/**
 * The rows of one item after another, with a sliding window of items started ahead of their turn.
 */
final class Prefetcher<T> extends ConcatenatedSource {
  private final Iterator<T> unstarted;
  private final int window;
  private final Function<T, BatchSource> start;
  private final Queue<BatchSource> started = new ArrayDeque<>();

  Prefetcher(List<T> items, int window, Function<T, BatchSource> start) {
    this.unstarted = items.iterator();
    this.window = window;
    this.start = start;
  }

  @Override
  protected BatchSource nextPhase() {
    while (started.size() < window && unstarted.hasNext()) {
      started.add(start.apply(unstarted.next()));
    }
    return started.poll();
  }

  @Override
  protected void release() {
    started.forEach(BatchSource::close);
  }
}
