package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.CELLS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;

import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three mirrors hold every tile, and two further workers have read-only copies of some. */
class ReadCopyRoutingTest {
  private static final List<String> MIRRORS = List.of(name(0), name(1), name(2));
  private static final KeyRanges COPIED = KeyRanges.of(CELLS.subList(3, 8));
  private static final WorkerLoad CROWDED =
      new WorkerLoad(new WorkerLoad.Backlog(0, 1_000_000_000, 1), 1, false, 0, Set.of());

  private final Queue<KeyRanges> askedOfReaders = new ConcurrentLinkedQueue<>();
  private ScriptedWorkers workers;
  private WorkerLoad ofReaders = WorkerLoad.NONE;

  @BeforeEach
  void start(@TempDir Path directory) {
    workers = new ScriptedWorkers(directory);
    workers.layout =
        ScriptedWorkers.layout(_ -> MIRRORS)
            .withReader(name(3), COPIED)
            .withReader(name(4), COPIED);
    for (String reader : List.of(name(3), name(4))) {
      workers.scripts.put(
          reader,
          (task, call) -> {
            askedOfReaders.add(task.ranges());
            workers.answer(task, call);
          });
    }
  }

  @AfterEach
  void stop() {
    workers.close();
    assertThat(workers.memory.reserved()).isZero();
  }

  private void assertEveryTileOnce(WorkerLoad ofMirrors, KeyRanges ranges) {
    try (GatewayScope query = workers.newQuery()) {
      for (String worker : workers.liveWorkers()) {
        query
            .dispatcher()
            .peers()
            .heardFrom(worker, MIRRORS.contains(worker) ? ofMirrors : ofReaders);
      }
      assertThat(DispatchTest.rows(query.delegate(ranges, PLAN)))
          .isEqualTo(
              LongStream.range(0, CELLS.size())
                  .filter(tile -> ranges.contains(CELLS.get((int) tile)))
                  .boxed()
                  .toList());
    }
  }

  @Test
  void testCopyIsOneTaskOfAReaderWhileItsMirrorsAreCrowded() {
    assertEveryTileOnce(CROWDED, KeyRanges.ALL);

    assertThat(askedOfReaders).containsExactly(COPIED);
  }

  @Test
  void testIdleMirrorsReadTheirWholeRegion() {
    assertEveryTileOnce(WorkerLoad.NONE, KeyRanges.ALL);

    assertThat(askedOfReaders).isEmpty();
  }

  @Test
  void testMirrorsTakeTheirKeysBackFromReadersThatAreBusier() {
    ofReaders = CROWDED;

    assertEveryTileOnce(
        new WorkerLoad(new WorkerLoad.Backlog(0, 1_000_000, 1), 1, false, 0, Set.of()),
        KeyRanges.ALL);

    assertThat(askedOfReaders).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void testEveryTileIsReadOnceWhateverTheReadersLack(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (String reader : List.of(name(3), name(4))) {
      switch (random.nextInt(3)) {
        case 0 -> workers.kill(reader);
        case 1 ->
            workers.scripts.put(
                reader,
                (task, call) -> {
                  ScriptedWorkers.sendRows(task.ranges(), call);
                  ScriptedWorkers.end(call, new TaskReply.Missing(task.ranges()));
                });
        default -> {}
      }
    }
    for (int query = 0; query < 10; query++) {
      workers.layout = workers.layout.keepingReaders((_, _) -> false);
      for (String reader : List.of(name(3), name(4))) {
        workers.layout = workers.layout.withReader(reader, someTiles(random));
      }
      assertEveryTileOnce(CROWDED, someTiles(random).union(COPIED));
    }
  }

  private static KeyRanges someTiles(SplittableRandom random) {
    return KeyRanges.of(
        IntStream.range(0, CELLS.size())
            .filter(_ -> random.nextBoolean())
            .mapToObj(CELLS::get)
            .toList());
  }
}
