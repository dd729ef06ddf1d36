package org.geoquilt.metadata.zookeeper;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;

/**
 * Which ZooKeeper server a client tries next. A process that has a server of its own holds out for
 * it, so that no other machine's pause can stall its queries. The stock choice is random, and rests
 * a second between rounds on top of the client's own pause.
 */
final class LocalFirstHostProvider implements HostProvider {
  /** Longer than an election, and well short of a session. */
  private static final Duration LOCAL_ONLY = Duration.ofSeconds(3);

  /** A server that the {@link ServerWatchdog} found silent is passed over for so long. */
  private static final Duration AVOIDANCE = Duration.ofSeconds(5);

  /** For about as long as an election may take, a prompt client tries again after this pause. */
  private static final Duration PROMPT = Duration.ofSeconds(3);

  private static final Duration PROMPT_PAUSE = Duration.ofMillis(30);

  private static final int KNOCK_MILLIS = 200;

  private final List<InetSocketAddress> servers;
  private final boolean firstIsOwn;
  private int current;
  private boolean searching;
  private boolean wasConnected;
  private boolean isPrompt;
  private long searchBegan;
  private Set<InetSocketAddress> silent = Set.of();
  private long foundSilentAt;

  LocalFirstHostProvider(String list, boolean firstIsOwn) {
    this.firstIsOwn = firstIsOwn;
    servers = new ArrayList<>(new ConnectStringParser(list).getServerAddresses());
    Collections.shuffle(servers.subList(firstIsOwn ? 1 : 0, servers.size()));
  }

  @Override
  public int size() {
    return servers.size();
  }

  /** An attempt to connect to a paused server takes seconds, and cannot be cut short. */
  @Override
  public InetSocketAddress next(long spinDelay) {
    InetSocketAddress server = advance();
    if (isWorthAKnock() && ServerWatchdog.isSilent(server, KNOCK_MILLIS)) {
      server = advance();
    }
    if (isInAHurry()) {
      shortenClientsPause();
    }
    return server;
  }

  /** From now on, the first attempts after a lost connection follow each other closely. */
  synchronized void bePrompt() {
    isPrompt = true;
  }

  /** Must be called before each new client, which does not pause until it has been connected. */
  synchronized void beginSession() {
    wasConnected = false;
  }

  private synchronized boolean isInAHurry() {
    return isPrompt && wasConnected && System.nanoTime() - searchBegan < PROMPT.toNanos();
  }

  /**
   * The client's next step is to sleep for up to a second, which no setting changes. It swallows an
   * interrupt of that sleep, and goes on. EmbeddedZooKeeperTest checks that it still does.
   */
  private static void shortenClientsPause() {
    Uninterruptibles.sleepUninterruptibly(PROMPT_PAUSE);
    Thread.currentThread().interrupt();
  }

  /** A lost connection suggests an election, and that a silent leader. */
  private synchronized boolean isWorthAKnock() {
    return wasConnected && servers.size() > 1 && !(firstIsOwn && current == 0);
  }

  private synchronized InetSocketAddress advance() {
    if (!searching) {
      searching = true;
      searchBegan = System.nanoTime();
    }
    boolean localOnly = firstIsOwn && System.nanoTime() - searchBegan < LOCAL_ONLY.toNanos();
    current = localOnly ? 0 : (current + 1) % servers.size();
    while (silent.contains(servers.get(current))
        && System.nanoTime() - foundSilentAt < AVOIDANCE.toNanos()) {
      current = (current + 1) % servers.size();
    }
    InetSocketAddress server = servers.get(current);
    return new InetSocketAddress(server.getHostString(), server.getPort());
  }

  List<InetSocketAddress> servers() {
    return List.copyOf(servers);
  }

  /**
   * Passes over some of the servers for a while, and says whether the current one is among them.
   */
  synchronized boolean avoid(Set<InetSocketAddress> found) {
    silent = Set.copyOf(found);
    foundSilentAt = System.nanoTime();
    return silent.contains(servers.get(current));
  }

  @Override
  public synchronized void onConnected() {
    searching = false;
    wasConnected = true;
  }

  @Override
  public boolean updateServerList(Collection<InetSocketAddress> others, InetSocketAddress now) {
    throw new UnsupportedOperationException("the ensemble is fixed");
  }
}
