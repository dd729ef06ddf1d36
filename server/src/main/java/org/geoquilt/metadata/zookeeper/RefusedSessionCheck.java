package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.client.ZKClientConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a session that no server will ever take again. Servers that came back on old disks hang up
 * on a session that has seen a later transaction than they have. Its client tries for ever, so the
 * node would never learn that the catalog went back. A mere outage must cost no session, so this
 * first connects with a new one, and compares. The store calls it under its own lock.
 */
final class RefusedSessionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RefusedSessionCheck.class);

  /** A session is checked each time that it has been without a server for so long. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final String servers;
  private final Supplier<ZKClientConfig> config;
  private final AtomicBoolean checking = new AtomicBoolean();
  private boolean wasConnected = true;
  private long waitingSince;

  RefusedSessionCheck(String servers, Supplier<ZKClientConfig> config) {
    this.servers = servers;
    this.config = config;
  }

  /** Begins a check if one is due. It does not wait. */
  void observe(ZooKeeperHandle session) {
    boolean isConnected = session.getState().isConnected() || session.lastSeen() == 0;
    if (!isConnected && wasConnected) {
      waitingSince = System.nanoTime();
    } else if (!isConnected
        && System.nanoTime() - waitingSince > PATIENCE.toNanos()
        && checking.compareAndSet(false, true)) {
      waitingSince = System.nanoTime();
      Thread.ofPlatform().daemon().name("check the catalog's session").start(() -> check(session));
    }
    wasConnected = isConnected;
  }

  @SuppressWarnings("try")
  private void check(ZooKeeperHandle session) {
    int timeout = (int) ZooKeeperStore.SESSION_TIMEOUT.toMillis();
    try (ZooKeeperHandle fresh =
        new ZooKeeperHandle(
            servers, timeout, _ -> {}, new LocalFirstHostProvider(servers, false), config.get())) {
      // This passes through the leader, so its answer comes after every committed transaction.
      fresh.multi(List.of(Op.check("/", -1)));
      if (fresh.lastSeen() < session.lastSeen() && !session.getState().isConnected()) {
        LOG.warn("the coordinators lack transactions that this node has seen");
        session.getTestable().injectSessionExpiration();
      }
    } catch (IOException | KeeperException | InterruptedException unreachable) {
      LOG.debug("a new session cannot reach the catalog either", unreachable);
    } finally {
      checking.set(false);
    }
  }
}
