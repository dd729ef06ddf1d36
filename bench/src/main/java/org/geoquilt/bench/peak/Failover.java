package org.geoquilt.bench.peak;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Does for the clients what a load balancer's health check does. It probes each gateway, and breaks
 * the connections to one that is silent, so that their requests go to another. Thread-safe.
 */
public final class Failover implements AutoCloseable {
  private static final int SILENCE_MILLIS = 1500;
  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  private final Set<GatewayLink> links = ConcurrentHashMap.newKeySet();
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
  private final List<Thread> probers = new ArrayList<>();

  private final int gatewayCount;
  private final boolean dropsInOutage;
  private final long created = System.nanoTime();

  /** When every gateway was silent, in nanoseconds since this was created. Guarded by this. */
  private final RangeSet<Long> outages = TreeRangeSet.create();

  private Failover(int gatewayCount, boolean dropsInOutage) {
    this.gatewayCount = gatewayCount;
    this.dropsInOutage = dropsInOutage;
  }

  /** Begins to probe these gateways, each with a connection and a thread of its own. */
  public static Failover watch(Gateways gateways) {
    return watch(gateways, false);
  }

  /**
   * The same, with a choice for the requests that come due while every gateway is silent. They wait
   * for the cluster's return, and then are its backlog, or else they fail at once.
   */
  public static Failover watch(Gateways gateways, boolean dropsInOutage) {
    Failover failover = new Failover(gateways.count(), dropsInOutage);
    for (int number = 0; number < gateways.count(); number++) {
      int gateway = number;
      failover.probers.add(
          Thread.ofPlatform().daemon().start(() -> failover.probe(gateways, gateway)));
    }
    return failover;
  }

  void add(GatewayLink link) {
    links.add(link);
  }

  boolean isSilent(int gateway) {
    return silent.contains(gateway);
  }

  synchronized boolean dropsRequestDueAt(long nanos) {
    return dropsInOutage && outages.contains(nanos - created);
  }

  private synchronized void note(int gateway, boolean isSilent) {
    Range<Long> fromNow = Range.atLeast(System.nanoTime() - created);
    if (!isSilent) {
      silent.remove(gateway);
      outages.remove(fromNow);
    } else if (silent.add(gateway) && silent.size() == gatewayCount) {
      outages.add(fromNow);
    }
  }

  private void probe(Gateways gateways, int gateway) {
    try {
      while (true) {
        probeUntilSilent(gateways, gateway);
        note(gateway, true);
        links.forEach(link -> link.breakIfAt(gateway));
        Thread.sleep(PROBE_PAUSE);
      }
    } catch (InterruptedException e) {
      // The run is over.
    }
  }

  /** The probe is an empty query, which needs neither the catalog nor a place in a queue. */
  private void probeUntilSilent(Gateways gateways, int gateway) throws InterruptedException {
    try (Connection connection = gateways.connector().open(gateway);
        Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, SILENCE_MILLIS);
      while (true) {
        statement.execute("");
        note(gateway, false);
        Thread.sleep(PROBE_PAUSE);
      }
    } catch (SQLException e) {
      // The caller takes any failure for silence.
    }
  }

  @Override
  public void close() {
    probers.forEach(Thread::interrupt);
  }
}
