package org.geoquilt.cluster.gateway;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Admission control at a gateway: bounds the queries that have tasks on the workers, and so the
 * threads, buffers and streams there and here. Narrow and wide queries have an {@link
 * AdmissionQueue} each, so a map window never waits behind a scan of the whole map. Thread-safe.
 *
 * <p>A query is admitted as a whole, before it holds any worker, and its tasks never wait for this.
 * So nothing can deadlock. A cursor that is left alone gives its place up, and queues again.
 */
public final class Admission {

  /** Of one user's narrow queries, and as many of the wide ones. */
  static final int MOST_RUNNING = 128;

  /** So many keep the three mirrors of the busiest region at work. */
  static final int LEAST_WIDE_PLACES = 8;

  /** Places also come free as time passes or memory is given back, which nobody reports. */
  private static final long RECHECK = Duration.ofMillis(200).toNanos();

  private final Ticker clock;
  private final AdmissionQueue narrowQueries;
  private final AdmissionQueue wideQueries;

  public Admission(int mostRunning) {
    this(mostRunning, Ticker.systemTicker());
  }

  Admission(int mostRunning, Ticker clock) {
    this.clock = clock;
    // A window reads one region, so its wait says nothing of the next one.
    narrowQueries = new AdmissionQueue(mostRunning, AdmissionQueue.PLACES, clock.read());
    wideQueries = new AdmissionQueue(mostRunning, LEAST_WIDE_PLACES, clock.read());
  }

  /**
   * Returns when the query may send tasks, at once if it already may. Throws if it is cancelled, or
   * with 53000 if it is new and {@link AdmissionQueue} sheds it.
   */
  void enter(GatewayScope query, boolean narrow) throws InterruptedException {
    AdmissionQueue queue = narrow ? narrowQueries : wideQueries;
    synchronized (this) {
      if (queue.isRunning(query)) {
        return;
      }
      // Or two queries could each hold the place that the other waits for.
      (narrow ? wideQueries : narrowQueries).remove(query, clock.read());
      queue.add(query, clock.read());
    }
    try {
      while (!isAdmitted(query, queue)) {
        LockSupport.parkNanos(RECHECK);
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        query.throwIfCancelled();
      }
    } catch (InterruptedException | RuntimeException | Error stopped) {
      leave(query);
      throw stopped;
    }
  }

  private synchronized boolean isAdmitted(GatewayScope query, AdmissionQueue queue) {
    queue.recheck(query, clock.read());
    return !queue.isQueued(query);
  }

  synchronized boolean isQueued(GatewayScope query) {
    return narrowQueries.isQueued(query) || wideQueries.isQueued(query);
  }

  /** It does nothing for a query that has no place. */
  synchronized void leave(GatewayScope query) {
    narrowQueries.remove(query, clock.read());
    wideQueries.remove(query, clock.read());
  }
}
