package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A ZooKeeper session that knows how far it has seen. Every reply names the last transaction that
 * its server has applied, and no server that is behind that will serve the session afterwards.
 *
 * <p>No outage ends it. Only the servers do, or a {@link RefusedSessionCheck}.
 */
@SuppressWarnings("try")
final class ZooKeeperHandle extends ZooKeeper {

  /** The pauses between polls double from this, and come to about 60 ms in all. */
  private static final long FIRST_PAUSE = Duration.ofMillis(1).toNanos();

  private static final int MOST_POLLS = 7;

  /**
   * The client gives its session up after four thirds of the timeout without a server, and no
   * setting changes that. But servers that were down keep the session, with its leases and pins.
   */
  private static final VarHandle EXPIRATION_TIMEOUT = expirationTimeout();

  ZooKeeperHandle(
      String servers, int timeoutMillis, Watcher watcher, HostProvider hosts, ZKClientConfig config)
      throws IOException {
    CompletableFuture<ClientCnxn> connection = new CompletableFuture<>();
    Watcher outlasting =
        event -> {
          if (event.getType() == Watcher.Event.EventType.None) {
            // The client sets the field anew before it reports each connection.
            EXPIRATION_TIMEOUT.setVolatile(connection.join(), Integer.MAX_VALUE);
          }
          watcher.process(event);
        };
    super(servers, timeoutMillis, outlasting, false, hosts, config);
    connection.complete(cnxn);
  }

  private static VarHandle expirationTimeout() {
    try {
      return MethodHandles.privateLookupIn(ClientCnxn.class, MethodHandles.lookup())
          .findVarHandle(ClientCnxn.class, "expirationTimeout", int.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of ZooKeeper ends its sessions in another way", e);
    }
  }

  long lastSeen() {
    return cnxn.getLastZxid();
  }

  /** Asks for a read index, and returns whether this session's server soon got that far. */
  boolean catchUp(Supplier<OptionalLong> readIndex) {
    long seen = lastSeen();
    long index = readIndex.get().orElse(-1);
    // Only the leader of this session's own history is believed, and a write settles all else.
    if (index < seen || ZxidUtils.getEpochFromZxid(index) != ZxidUtils.getEpochFromZxid(seen)) {
      return false;
    }
    try {
      for (int poll = 0; poll < MOST_POLLS && lastSeen() < index; poll++) {
        if (poll > 0) {
          LockSupport.parkNanos(FIRST_PAUSE << (poll - 1));
        }
        exists("/", false);
      }
    } catch (KeeperException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
    return lastSeen() >= index;
  }
}
