package org.geoquilt.bench.peak;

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

  private Failover() {}

  /** Begins to probe these gateways, each with a connection and a thread of its own. */
  public static Failover watch(Gateways gateways) {
    Failover failover = new Failover();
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

  private void probe(Gateways gateways, int gateway) {
    try {
      while (true) {
        probeUntilSilent(gateways, gateway);
        silent.add(gateway);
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
        silent.remove(gateway);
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
