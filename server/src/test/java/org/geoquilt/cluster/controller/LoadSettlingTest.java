package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.Cell;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three mirrors take so many seconds of a simulated clock for their merges. */
class LoadSettlingTest {
  @ParameterizedTest
  @CsvSource({
    "10, 10, 12, 12",
    "9000, 9000, 9500, 9500",
    "10, 5000, 6000, 6000",
    "100, 200, 9000, 399",
    "1, 2, 50, 50",
    "1, 2, 9000, 62"
  })
  void testLoadWaitsForAQuorumAndAsLongAgainForTheOthers(int a, int b, int c, int waited) {
    Map<String, Integer> needed = Map.of("a", a, "b", b, "c", c);
    AtomicLong seconds = new AtomicLong();
    WorkerFanOut fanOut =
        new WorkerFanOut(null, null) {
          @Override
          <T> Map<String, T> each(
              Collection<String> workers,
              Duration limit,
              Function<String, T> call,
              Runnable meanwhile) {
            Map<String, T> answers = new HashMap<>();
            while (seconds.get() < Math.min(c, limit.toSeconds())) {
              long now = seconds.incrementAndGet();
              workers.stream()
                  .filter(worker -> needed.get(worker) == now)
                  .forEach(worker -> answers.put(worker, call.apply(worker)));
              meanwhile.run();
            }
            return answers;
          }
        };
    Replicas replicas = Reflection.newProxy(Replicas.class, (_, _, _) -> null);
    Layout layout = new Layout(List.of(new Tile(Cell.ROOT, 1, List.of("a", "b", "c"))));

    new LoadSettling(null, fanOut, replicas, () -> Duration.ofSeconds(seconds.get()).toNanos())
        .awaitMerged(
            Maps.transformValues(
                layout.rangesByWorker(), keys -> new Replicas.Checkpoints(List.of(), keys, true)),
            layout,
            () -> {});

    assertThat(seconds).hasValue(waited);
  }
}
