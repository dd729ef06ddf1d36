package org.geoquilt.node;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.RpcMethod;

/**
 * Challenge and response: keeps a node from starting on a copy of a ZooKeeper that the operator
 * runs, which no {@link RelocationGuard} sees. The node writes a random number to its catalog, and
 * asks the workers that this lists whether theirs has it.
 */
final class CatalogChallenge {
  private static final int WORKERS_ASKED = 16;
  private static final Duration CALL_LIMIT = Duration.ofSeconds(3);

  record Challenge(String note, long number) {}

  record Response(String worker, boolean isKnown) {}

  private static final RpcMethod.Unary<Challenge, Response> ASK =
      new RpcMethod.Unary<>("catalog/Challenge", Challenge.class, Response.class);

  private CatalogChallenge() {}

  static void serve(Node worker) {
    worker
        .server()
        .serve(
            ASK,
            asked -> {
              // A read that follows a write does not lag.
              worker.catalog().mark();
              return new Response(
                  worker.name(),
                  worker.catalog().note(asked.note).equals(Optional.of(asked.number)));
            });
  }

  /** Throws if a worker follows another catalog. One that does not answer proves nothing. */
  static void requireWorkersFollow(Node node) {
    List<Member> workers =
        new ArrayList<>(
            node.retryUntilPresent(() -> Optional.of(node.catalog().members().workers())));
    if (workers.isEmpty()) {
      return;
    }
    Collections.shuffle(workers);
    Challenge challenge =
        new Challenge("challenge of " + node.name(), ThreadLocalRandom.current().nextLong());
    node.retryUntil(
        () -> {
          node.catalog().putNote(challenge.note, challenge.number);
          return true;
        });
    List<Callable<Response>> calls =
        workers.stream()
            .limit(WORKERS_ASKED)
            .<Callable<Response>>map(
                worker -> () -> node.client().call(worker.name(), ASK, challenge, CALL_LIMIT))
            .toList();
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Response first = threads.invokeAny(calls);
      checkState(
          first.isKnown,
          "%s follows another ZooKeeper, so the one at %s is a copy. Give this node the original. To run the copy, first start all its own workers, or stop the original's",
          first.worker,
          node.options().catalog());
    } catch (ExecutionException _) {
      // No worker runs, or each has restarted, and so has its fence.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(node.name() + " was stopped", e);
    } finally {
      threads.shutdown();
    }
  }
}
