package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.end;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.rpc.IncomingCall;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enough workers that two of them are the last few. Each one's tiles fall on several others. */
@Tag("slow")
class StuckWorkersTest {
  private static final int WORKERS = 36;
  private static final List<Cell> CELLS = quarters(quarters(ScriptedWorkers.CELLS));

  private ScriptedWorkers workers;

  private static List<Cell> quarters(List<Cell> cells) {
    return cells.stream().flatMap(cell -> cell.children().stream()).toList();
  }

  private static String name(int number) {
    return "thief-" + number % WORKERS;
  }

  @BeforeEach
  void start(@TempDir Path directory) {
    workers = new ScriptedWorkers(directory);
    IntStream.range(0, WORKERS).forEach(worker -> workers.start(name(worker)));
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell : CELLS) {
      int reader = tiles.size() * WORKERS / CELLS.size();
      int apart = 1 + tiles.size() % 3;
      List<String> replicas = List.of(name(reader), name(reader + apart), name(reader + 7 * apart));
      tiles.add(new Tile(cell, 1e6, replicas));
    }
    workers.layout = new Layout(tiles);
  }

  @AfterEach
  void nothingStaysReserved() {
    workers.close();
    assertThat(workers.memory.reserved()).isZero();
  }

  private static void sendRows(Task task, IncomingCall<Task, TaskReply> call) {
    LongStream tiles = LongStream.range(0, CELLS.size());
    ScriptedWorkers.send(
        tiles.filter(tile -> task.ranges().contains(CELLS.get((int) tile))).toArray(), call);
  }

  /** The pauses end at about the time of the hedge, so that either side may win, or fail. */
  @Test
  void everyKeyIsAnsweredOnceWhoeverWins() {
    Random random = new Random(1);
    for (int worker = 0; worker < WORKERS; worker++) {
      boolean slow = worker < 2;
      boolean broken = worker == 3;
      workers.scripts.put(
          name(worker),
          (task, call) -> {
            sendRows(task, call);
            LockSupport.parkNanos(
                slow ? Duration.ofMillis(800 + random.nextInt(500)).toNanos() : 0);
            boolean fails = broken && random.nextBoolean();
            end(call, fails ? new TaskReply.Unable("bad disk") : new TaskReply.Complete());
          });
    }
    for (int round = 0; round < 20; round++) {
      assertEveryTileOnce();
    }
  }

  @Test
  void twoStragglersThatShareTilesAreBothReplaced() {
    answerEverywhere();
    workers.scripts.put(name(0), workers::hang);
    workers.scripts.put(name(1), workers::hang);
    assertEveryTileOnce();
    workers.freed.acquireUninterruptibly(2);
  }

  /** One seems well when the other's keys are stolen, and so is given some of them. */
  @Test
  void aThiefThatHangsIsReplacedToo() {
    hangAfterStealing(StuckWorkersTest::sendRows);
    assertEveryTileOnce(new Sort(PLAN, SortKey.ascending(List.of(0)), CELLS.size()));
  }

  /** Rows may be handed on at once here, so the thief's signs of life have none. */
  @Test
  void aThiefThatHangsIsReplacedThoughItsRowsWereRead() {
    hangAfterStealing((_, call) -> ScriptedWorkers.send(new long[0], call));
    assertEveryTileOnce();
  }

  private void hangAfterStealing(ScriptedWorkers.Script signOfLife) {
    CountDownLatch stolen = new CountDownLatch(1);
    answerEverywhere();
    workers.scripts.put(name(0), workers::hang);
    workers.scripts.put(
        name(1),
        (task, call) -> {
          if (task.ranges().intersects(KeyRanges.of(List.of(CELLS.getFirst())))) {
            stolen.countDown();
          }
          for (int sent = 0; sent < 100 && stolen.getCount() > 0; sent++) {
            signOfLife.run(task, call);
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
          }
          workers.hang(task, call);
        });
  }

  /** It decides whether a grouping is merged at the gateway or exchanged among all workers. */
  @Test
  void theClusterKeepsItsSizeWhileWorkersSeemUnreachable() {
    try (GatewayScope query = workers.newQuery()) {
      IntStream.range(0, WORKERS).forEach(w -> query.dispatcher().peers().couldNotReach(name(w)));
      assertThat(query.workers()).isEqualTo(WORKERS);
    }
  }

  private void assertEveryTileOnce() {
    assertEveryTileOnce(PLAN);
  }

  private void assertEveryTileOnce(Plan plan) {
    try (GatewayScope query = workers.newQuery()) {
      assertThat(DispatchTest.rows(query.delegate(KeyRanges.ALL, plan)))
          .isEqualTo(LongStream.range(0, CELLS.size()).boxed().toList());
    }
  }

  private void answerEverywhere() {
    for (int worker = 0; worker < WORKERS; worker++) {
      workers.scripts.put(
          name(worker),
          (task, call) -> {
            sendRows(task, call);
            end(call, new TaskReply.Complete());
          });
    }
  }
}
