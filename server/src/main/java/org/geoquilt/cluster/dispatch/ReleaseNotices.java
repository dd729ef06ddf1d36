package org.geoquilt.cluster.dispatch;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.rpc.RpcException;

/**
 * Tells workers in the background that a query has ended. What a worker has missed is sent again,
 * by one thread for that worker, until it arrives or its files have expired anyway. Thread-safe.
 */
public final class ReleaseNotices {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private record Notice(long query, long expiryNanos) {}

  private final ObjLongConsumer<String> call;

  /** A worker has an entry exactly while a thread resends to it. */
  private final Map<String, Queue<Notice>> missed = new HashMap<>();

  ReleaseNotices(ObjLongConsumer<String> call) {
    this.call = call;
  }

  void send(String worker, long query) {
    Notice notice = new Notice(query, System.nanoTime() + ShuffleFiles.IDLE_LIFE.toNanos());
    Thread.startVirtualThread(
        () -> {
          if (!tryDeliver(worker, notice) && enqueue(worker, notice)) {
            resendAll(worker);
          }
        });
  }

  private void resendAll(String worker) {
    for (Notice notice = dequeue(worker); notice != null; notice = dequeue(worker)) {
      while (System.nanoTime() - notice.expiryNanos < 0 && !tryDeliver(worker, notice)) {
        Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
      }
    }
  }

  private boolean tryDeliver(String worker, Notice notice) {
    try {
      call.accept(worker, notice.query);
      return true;
    } catch (RpcException | SqlException _) {
      return false;
    }
  }

  /** Returns whether the caller must resend, because no other thread does. */
  private synchronized boolean enqueue(String worker, Notice notice) {
    boolean isFirst = !missed.containsKey(worker);
    missed.computeIfAbsent(worker, _ -> new ArrayDeque<>()).add(notice);
    return isFirst;
  }

  private synchronized Notice dequeue(String worker) {
    Notice next = missed.get(worker).poll();
    if (next == null) {
      missed.remove(worker);
    }
    return next;
  }
}
