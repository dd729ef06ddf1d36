package org.geoquilt.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.runtime.Checkpoint;
import org.junit.jupiter.api.Test;

class CombinedDrawsTest {
  @Test
  void testCancellationOfTheCallerDoesNotFailASharedDraw() {
    Runnable cancelled =
        () -> {
          throw new IllegalStateException("cancelled");
        };
    LongFunction<SequenceCounters.Draw> counter =
        wanted -> {
          Checkpoint.pass();
          return new SequenceCounters.Draw(new NumberRun(7, 1, wanted), true);
        };
    SequenceCounters.Draw draw =
        Checkpoint.during(
            cancelled, () -> new CombinedDraws<String>().draw("sequence", 1, counter));
    assertThat(draw.numbers().first()).isEqualTo(7);
  }

  /**
   * The counter gives at most 20 numbers at once, as a sequence does that keeps reaching its limit.
   */
  @Test
  void testEveryNumberIsGivenOnceInFewerDraws() {
    CombinedDraws<String> draws = new CombinedDraws<>();
    AtomicLong next = new AtomicLong();
    AtomicInteger writes = new AtomicInteger();
    LongFunction<SequenceCounters.Draw> counter =
        wanted -> {
          writes.incrementAndGet();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          long count = Math.min(wanted, 20);
          return new SequenceCounters.Draw(new NumberRun(next.getAndAdd(count), 1, count), true);
        };
    Queue<Long> given = new ConcurrentLinkedQueue<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(12)) {
      IntStream.range(0, 1200)
          .forEach(
              call ->
                  threads.execute(
                      () -> {
                        NumberRun run = draws.draw("sequence", 1 + call % 3, counter).numbers();
                        LongStream.range(0, run.count()).map(run::get).forEach(given::add);
                      }));
    }
    assertThat(given.stream().sorted()).isEqualTo(LongStream.range(0, next.get()).boxed().toList());
    assertThat(given).hasSizeGreaterThanOrEqualTo(1200);
    assertThat(writes.get()).isLessThan(900);
  }
}
