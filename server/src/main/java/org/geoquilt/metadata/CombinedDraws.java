package org.geoquilt.metadata;

import com.google.common.collect.MapMaker;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.runtime.Checkpoint;

/**
 * Flat combining for one node's draws from sequences. All who arrive during one compare-and-set of
 * a sequence share the next, and divide its numbers. No number is drawn ahead, so this leaves no
 * gaps, and a later call still gets a later number. Thread-safe.
 *
 * @param <S> identifies a sequence together with its options
 */
final class CombinedDraws<S> {
  private static final class Request {
    final long wanted;
    SequenceCounters.Draw draw;
    RuntimeException failure;

    Request(long wanted) {
      this.wanted = wanted;
    }
  }

  /** The requests for one sequence, and the lock of whoever serves them. */
  private static final class Line {
    final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();
    final ReentrantLock serving = new ReentrantLock(true);
  }

  private final Map<S, Line> lines = new MapMaker().weakValues().makeMap();

  /** {@code drawing} takes so many numbers from the catalog, or as many as are left. */
  SequenceCounters.Draw draw(S sequence, long wanted, LongFunction<SequenceCounters.Draw> drawing) {
    Line line = lines.computeIfAbsent(sequence, _ -> new Line());
    Request own = new Request(wanted);
    line.waiting.add(own);
    line.serving.lock();
    try {
      if (own.draw == null && own.failure == null) {
        List<Request> requests = new ArrayList<>();
        line.waiting.drainTo(requests);
        // Others wait for this draw, so it must not end with this caller's cancellation.
        serve(requests, count -> Checkpoint.during(() -> {}, () -> drawing.apply(count)));
      }
    } finally {
      line.serving.unlock();
    }
    if (own.failure != null) {
      throw own.failure;
    }
    // A request gets nothing if the sequence has reached its limit, where it fails or starts again.
    return own.draw != null ? own.draw : drawing.apply(wanted);
  }

  private static void serve(List<Request> requests, LongFunction<SequenceCounters.Draw> drawing) {
    if (requests.isEmpty()) {
      return;
    }
    try {
      SequenceCounters.Draw all =
          drawing.apply(
              requests.stream().mapToLong(each -> each.wanted).reduce(0, LongMath::saturatedAdd));
      long used = 0;
      for (Request each : requests) {
        long count = Math.min(each.wanted, all.numbers().count() - used);
        if (count > 0) {
          each.draw =
              new SequenceCounters.Draw(
                  new NumberRun(all.numbers().get(used), all.numbers().increment(), count),
                  all.fresh());
          used += count;
        }
      }
    } catch (RuntimeException failure) {
      requests.forEach(each -> each.failure = failure);
    }
  }
}
