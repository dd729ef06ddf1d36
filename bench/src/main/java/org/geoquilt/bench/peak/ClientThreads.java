package org.geoquilt.bench.peak;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Threads that each have a connection. They connect, wait for a common start, and are abandoned at
 * the end if they still wait for the server. For one controlling thread.
 */
final class ClientThreads implements AutoCloseable {
  /** What one thread does once the run has started. */
  interface Work {
    void run(GatewayLink link) throws InterruptedException;
  }

  /** So few log in at a time that a gateway's limit on unfinished logins is not reached. */
  private static final int LOGINS_AT_ONCE = 8;

  private final Gateways gateways;
  private final List<Thread> threads = new ArrayList<>();
  private final List<GatewayLink> links = new ArrayList<>();
  private final Semaphore logins = new Semaphore(LOGINS_AT_ONCE);
  private final Semaphore connected = new Semaphore(0);
  private final CountDownLatch started = new CountDownLatch(1);
  private final AtomicReference<Throwable> crash = new AtomicReference<>();

  ClientThreads(Gateways gateways) {
    this.gateways = gateways;
  }

  /** Adds a thread. Threads go to the gateways by turns, beginning with the first. */
  void add(Work work) {
    add(work, gateways);
  }

  /** The same, with connections that are set up in another way. */
  void add(Work work, Gateways own) {
    GatewayLink link = new GatewayLink(own, links.size());
    links.add(link);
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler((_, error) -> crash.compareAndSet(null, error))
            .start(() -> run(work, link)));
  }

  private void run(Work work, GatewayLink link) {
    try {
      logins.acquire();
      try {
        link.connect();
      } catch (SQLException e) {
        // The first request connects again, and is a miss if that fails too.
      } finally {
        logins.release();
        connected.release();
      }
      started.await();
      work.run(link);
    } catch (InterruptedException e) {
      // The run is over.
    }
  }

  /** Waits until all have tried to connect, and returns whether they have in time. */
  boolean awaitConnections(Duration limit) throws InterruptedException {
    return connected.tryAcquire(threads.size(), limit.toNanos(), TimeUnit.NANOSECONDS);
  }

  void start() {
    started.countDown();
  }

  /** Waits until all have ended, or the limit has passed. Throws what any of them has thrown. */
  void awaitEnd(Duration limit) throws InterruptedException {
    long start = System.nanoTime();
    for (Thread thread : threads) {
      thread.join(limit.minusNanos(System.nanoTime() - start));
    }
    if (crash.get() != null) {
      Throwables.throwIfUnchecked(crash.get());
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    links.forEach(GatewayLink::close);
  }
}
