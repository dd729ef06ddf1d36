package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.CELLS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.WORKERS;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.end;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.rpc.IncomingCall;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that are handed on before their attempt is complete. */
class StreamingTest {
  private final Random random = new Random(1);
  private ScriptedWorkers workers;
  private GatewayScope query;

  @BeforeEach
  void start(@TempDir Path directory) {
    workers = new ScriptedWorkers(directory);
    query = workers.newQuery();
  }

  @AfterEach
  void nothingStaysReserved() {
    query.close();
    workers.close();
    assertThat(workers.memory.reserved()).isZero();
  }

  /** Values repeat, within a tile and between tiles. */
  private static List<Long> answer(KeyRanges ranges) {
    return IntStream.range(0, CELLS.size())
        .filter(tile -> ranges.contains(CELLS.get(tile)))
        .boxed()
        .flatMap(tile -> LongStream.range(0, 200).mapToObj(row -> 50 * tile + row * row % 151))
        .sorted()
        .toList();
  }

  /** Sends a part of the answer, in a new order. */
  private void send(Task task, IncomingCall<Task, TaskReply> call, double part) {
    List<Long> rows = new ArrayList<>(answer(task.ranges()));
    Collections.shuffle(rows, random);
    Lists.partition(rows.subList(0, (int) (part * rows.size())), 40)
        .forEach(batch -> ScriptedWorkers.send(Longs.toArray(batch), call));
  }

  private void everyWorker(ScriptedWorkers.Script script) {
    IntStream.range(0, WORKERS).forEach(worker -> workers.scripts.put(name(worker), script));
  }

  private void everyWorkerAnswers() {
    everyWorker(
        (task, call) -> {
          send(task, call, 1);
          end(call, new TaskReply.Complete());
        });
  }

  /** Worker 0 sends half, and never ends. Returns the source, of which one batch has been read. */
  private BatchSource afterFirstRows(Supplier<BatchSource> opener) {
    workers.scripts.put(
        name(0),
        (task, call) -> {
          Semaphore cancelled = new Semaphore(0);
          call.onCancel(cancelled::release);
          send(task, call, 0.5);
          cancelled.acquireUninterruptibly();
        });
    BatchSource source = opener.get();
    return BatchSource.of(List.of(source.next())).followedBy(source);
  }

  private BatchSource fromWorkerZero() {
    return afterFirstRows(() -> query.delegate(KeyRanges.ALL, PLAN, name(0)));
  }

  @Test
  void aWorkerDiesAfterItsRowsWereRead() {
    everyWorkerAnswers();
    BatchSource source = fromWorkerZero();
    workers.kill(name(0));
    assertThat(DispatchTest.rows(source)).isEqualTo(answer(KeyRanges.ALL));
  }

  @Test
  void aWorkerFallsSilentAfterItsRowsWereRead() {
    everyWorkerAnswers();
    BatchSource source = fromWorkerZero();
    workers.silent.add(name(0));
    assertThat(DispatchTest.rows(source)).isEqualTo(answer(KeyRanges.ALL));
  }

  @Test
  void aReplayThatLacksDeliveredRowsIsAnError() {
    everyWorker((_, call) -> end(call, new TaskReply.Complete()));
    BatchSource source = fromWorkerZero();
    workers.kill(name(0));
    assertThatThrownBy(() -> DispatchTest.rows(source)).hasMessageContaining("other rows");
  }

  @Test
  void onlyRowWisePlansAreHandedOnEarly() {
    Sort top = new Sort(PLAN, SortKey.ascending(List.of(0)), 10);
    assertThat(TaskTemplate.Delivery.of(top)).isEqualTo(TaskTemplate.Delivery.WHEN_COMPLETE);
    assertThat(TaskTemplate.Delivery.of(new Limit(top, 0, 5)))
        .isEqualTo(TaskTemplate.Delivery.WHEN_COMPLETE);
    assertThat(TaskTemplate.Delivery.of(new Limit(PLAN, 0, 5)))
        .isEqualTo(TaskTemplate.Delivery.AT_ONCE_UP_TO_A_LIMIT);
  }

  @Test
  void everyRowComesOnceWhereverAttemptsBreakOff() {
    AtomicInteger faultsLeft = new AtomicInteger();
    Semaphore read = new Semaphore(0);
    everyWorker(
        (task, call) -> {
          boolean fails = random.nextBoolean() && faultsLeft.getAndDecrement() > 0;
          send(task, call, fails ? 0.5 + random.nextDouble() / 2 : 1);
          if (fails) {
            read.acquireUninterruptibly();
          } else {
            end(call, new TaskReply.Complete());
          }
        });
    for (int round = 0; round < 40; round++) {
      faultsLeft.set(2);
      read.drainPermits();
      int faultAt = random.nextInt(answer(KeyRanges.ALL).size() / 2);
      AtomicInteger rows = new AtomicInteger();
      BatchSource source =
          query
              .delegate(KeyRanges.ALL, PLAN)
              .map(
                  batch -> {
                    read.release(rows.addAndGet(batch.size()) > faultAt ? 2 : 0);
                    return batch;
                  });
      assertThat(DispatchTest.rows(source)).isEqualTo(answer(KeyRanges.ALL));
    }
  }

  @Test
  void anEndlessResultKeepsPaceWithItsReader() {
    long[] values = random.longs(10_000).toArray();
    AtomicLong sent = new AtomicLong();
    workers.scripts.put(
        name(0),
        (_, call) -> {
          while (true) {
            ScriptedWorkers.send(values, call);
            sent.incrementAndGet();
          }
        });
    BatchSource source = query.delegate(KeyRanges.ALL, PLAN, name(0));
    for (int read = 1; read <= 300; read++) {
      Batch batch = source.next();
      assertThat(batch.size()).isEqualTo(values.length);
      assertThat(sent.get() - read).isLessThan(50);
    }
  }
}
