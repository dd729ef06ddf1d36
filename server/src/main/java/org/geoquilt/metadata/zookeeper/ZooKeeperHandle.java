package org.geoquilt.metadata.zookeeper;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.MultiResponse;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.proto.RequestHeader;

/**
 * A ZooKeeper session that knows how far it has seen. Every reply names the last transaction that
 * its server has applied, and no server that is behind that will serve the session afterwards.
 *
 * <p>No outage ends it. Only the servers do, or a {@link RefusedSessionCheck}.
 */
@SuppressWarnings("try")
final class ZooKeeperHandle extends ZooKeeper {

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

  /**
   * Reads some entries in one request, and returns the last transaction that its server had then
   * applied. The client's own methods do not tell that.
   */
  long read(List<String> paths, MultiResponse results)
      throws KeeperException, InterruptedException {
    ReplyHeader reply =
        cnxn.submitRequest(
            new RequestHeader(0, ZooDefs.OpCode.multiRead),
            new MultiOperationRecord(Lists.transform(paths, Op::getData)),
            results,
            null);
    if (reply.getErr() != 0) {
      throw KeeperException.create(KeeperException.Code.get(reply.getErr()));
    }
    return reply.getZxid();
  }
}
