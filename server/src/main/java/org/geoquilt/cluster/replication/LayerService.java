package org.geoquilt.cluster.replication;

import org.geoquilt.cluster.worker.BackgroundBudget;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a worker's {@link LayerCompactor}: the controller's checkpoints, and the merges on its own.
 */
public final class LayerService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LayerService.class);
  private static final Duration MERGE_PAUSE = Duration.ofSeconds(1);

  /** One can be in a long merge while the other keeps up with a feed. */
  private static final int MERGING_THREADS = 2;

  private static final int CHECKPOINT_THREADS = 8;
  private static final Duration LOAD_POLL = Duration.ofMillis(50);

  private final SegmentStore store;
  private final WarmUpListener warmUp;
  private final StaggeredMerges turns;
  private final BackgroundBudget budget;
  private final ExecutorService checkpointers =
      SegmentService.threads("checkpoint-", CHECKPOINT_THREADS);
  private final ExecutorService recentMerger = SegmentService.threads("merge-recent-", 1);
  private final ThreadPoolExecutor mergers = SegmentService.threads("merge-", MERGING_THREADS);

  /** The storages for which a merge in memory is queued. */
  private final Set<Long> changed = ConcurrentHashMap.newKeySet();

  private final Thread timer = Thread.ofVirtual().name("merge").unstarted(this::keepMerging);

  public LayerService(
      SegmentStore store,
      RpcServer server,
      BackgroundBudget budget,
      StaggeredMerges turns,
      WarmUpListener warmUp) {
    this.turns = turns;
    this.warmUp = warmUp;
    this.store = store;
    this.budget = budget;
    server.serve(
        SegmentProtocol.CHECKPOINT,
        order ->
            store
                .disk()
                .unlessHung(
                    () -> CompletableFuture.supplyAsync(() -> checkpoint(order), checkpointers)));
    store.layers().onChange(this::noteChange);
    timer.start();
  }

  /** One table that fails holds up no other. */
  private EmptyMessage checkpoint(Replicas.Checkpoints order) {
    order
        .tables()
        .forEach(table -> attempt(() -> store.compactor().checkpoint(table, order.keys())));
    for (TableCheckpoint table :
        order.awaitsMerges() ? order.tables() : List.<TableCheckpoint>of()) {
      while (!store.compactor().mergeLoaded(table.log().storage(), pause())
          && !checkpointers.isShutdown()) {
        LockSupport.parkNanos(LOAD_POLL.toNanos());
      }
    }
    if (order.awaitsMerges()) {
      warmUp.loaded();
    }
    return new EmptyMessage();
  }

  private void noteChange(long storage) {
    if (changed.add(storage)) {
      attempt(() -> recentMerger.execute(() -> attempt(() -> mergeRecent(storage))));
    }
  }

  private void mergeRecent(long storage) {
    changed.remove(storage);
    if (store.compactor().mergeRecent(storage)) {
      noteChange(storage);
    }
  }

  private void keepMerging() {
    try {
      while (true) {
        Thread.sleep(MERGE_PAUSE);
        turns.noteQueries();
        if (mergers.getQueue().isEmpty() && !store.compactor().isSettled()) {
          mergers.execute(() -> attempt(() -> store.compactor().mergeSynced(turns, pause())));
        }
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      LOG.debug("merging has stopped");
    }
  }

  private Runnable pause() {
    Runnable throttle = budget.throttle();
    return () -> {
      if (mergers.isShutdown()) {
        throw new CancellationException("the worker is stopping");
      }
      throttle.run();
    };
  }

  private void attempt(Runnable work) {
    try {
      work.run();
    } catch (CancellationException | RejectedExecutionException _) {
      LOG.debug("the worker is stopping");
    } catch (SqlException e) {
      LOG.info("layers will be made later: {}", e.getMessage());
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.warn("layers will be made later", e);
    }
  }

  @Override
  public void close() {
    timer.interrupt();
    List.of(checkpointers, recentMerger, mergers).forEach(ExecutorService::shutdown);
  }
}
