package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.PLAN;
import static org.geoquilt.cluster.dispatch.ScriptedWorkers.name;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.geoquilt.cluster.gateway.Admission;
import org.geoquilt.cluster.gateway.GatewayScope;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission and dispatch together: when a running query gives its place to a queued one. */
class PlacesTest {
  private static final int PLACES = 64;

  @Test
  void testSlowClusterAdmitsNoMoreUntilTasksProveLong(@TempDir Path directory) {
    CountDownLatch provedLong = new CountDownLatch(1);
    CountDownLatch ended = new CountDownLatch(1);
    try (ScriptedWorkers workers = new ScriptedWorkers(directory)) {
      workers.scripts.put(
          name(0),
          (_, call) -> {
            Uninterruptibles.awaitUninterruptibly(provedLong);
            ScriptedWorkers.send(new long[0], call);
            Uninterruptibles.awaitUninterruptibly(ended);
          });
      List<GatewayScope> queries = Stream.generate(workers::newQuery).limit(PLACES + 1).toList();
      queries.stream().limit(PLACES).forEach(each -> each.delegate(KeyRanges.ALL, PLAN, name(0)));
      CompletableFuture<Void> next =
          CompletableFuture.runAsync(
              () -> queries.getLast().delegate(KeyRanges.ALL, PLAN, name(0)),
              Thread::startVirtualThread);

      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2600));
      assertThat(next).isNotDone();
      provedLong.countDown();
      next.join();
      ended.countDown();
      queries.forEach(GatewayScope::close);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void testQueriesThatWaitForOneRegionHoldNoPlace(boolean wide, @TempDir Path directory)
      throws ExecutionException, InterruptedException, TimeoutException {
    KeyRanges slowTile = KeyRanges.of(ScriptedWorkers.CELLS.getFirst());
    CountDownLatch ended = new CountDownLatch(1);
    try (ScriptedWorkers workers = new ScriptedWorkers(directory)) {
      workers.admission = new Admission(wide ? 2 * PLACES : PLACES);
      workers.scripts.put(name(0), (_, _) -> Uninterruptibles.awaitUninterruptibly(ended));
      List<GatewayScope> queries = Stream.generate(workers::newQuery).limit(2 * PLACES).toList();
      Runnable sendAll =
          () -> {
            for (GatewayScope query : queries) {
              if (wide) {
                query.delegate(KeyRanges.ALL.minus(slowTile), PLAN, name(1));
              }
              query.delegate(slowTile, PLAN, name(0));
            }
          };

      CompletableFuture.runAsync(sendAll, Thread::startVirtualThread).get(1, TimeUnit.MINUTES);

      assertThat(queries).allMatch(GatewayScope::awaitsUsableWorker);
      queries.forEach(GatewayScope::close);
    } finally {
      ended.countDown();
    }
  }
}
