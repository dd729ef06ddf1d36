package org.geoquilt.cluster.replication;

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
import org.geoquilt.cluster.worker.BackgroundBudget;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.layer.MergePace;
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
  private final ProgressWatch progress = new ProgressWatch(System::nanoTime);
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
        SegmentProtocol.CHECKPOINT, order -> await(() -> checkpoint(order), order.awaitsMerges()));
    server.serve(SegmentProtocol.PUBLISHED, _ -> await(warmUp::published, false));
    store.layers().onChange(this::noteChange);
    timer.start();
  }

  private EmptyMessage await(Runnable work, boolean isWatched) {
    store
        .disk()
        .unlessHung(
            () -> {
              CompletableFuture<Void> end = CompletableFuture.runAsync(work, checkpointers);
              return isWatched ? progress.watch(end) : end;
            });
    return new EmptyMessage();
  }

  /** One table that fails holds up no other. */
  private void checkpoint(Replicas.Checkpoints order) {
    order
        .tables()
        .forEach(table -> attempt(() -> store.compactor().checkpoint(table, order.keys())));
    if (order.awaitsMerges()) {
      for (TableCheckpoint table : order.tables()) {
        while (!store.compactor().mergeLoaded(table.log().storage(), pause(), this::step)
            && !checkpointers.isShutdown()) {
          LockSupport.parkNanos(LOAD_POLL.toNanos());
        }
      }
      warmUp.loaded(progress::step);
    }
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
        progress.look();
        if (mergers.getQueue().isEmpty() && !store.compactor().isSettled()) {
          mergers.execute(() -> attempt(this::mergeSynced));
        }
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      LOG.debug("merging has stopped");
    }
  }

  private void mergeSynced() {
    store.compactor().mergeSynced(new MergePace(turns, pause(), this::step));
  }

  private Runnable pause() {
    Runnable throttle = budget.throttle();
    return () -> {
      step();
      throttle.run();
    };
  }

  private void step() {
    if (mergers.isShutdown()) {
      throw new CancellationException("the worker is stopping");
    }
    progress.step();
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
