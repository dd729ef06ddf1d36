package org.geoquilt.node;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.disk.LocalFile;

/** A further gateway of a cluster with one worker, whose links a test can cut. */
final class ProxiedGateway implements AutoCloseable {
  final TestCluster cluster = new TestCluster(1);
  final int port = FreePorts.take(1);
  final TcpProxy toCatalog;
  final TcpProxy toWorker;
  private Node node;

  ProxiedGateway() throws Exception {
    toCatalog = new TcpProxy(HostAndPort.fromString(cluster.ensemble().server(1)));
    toWorker = new TcpProxy(cluster.node("worker-1").address());
  }

  /** Starts it with this address of the catalog, which may be that of the proxy. */
  Node start(String catalog) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
    node =
        new Node(
            new NodeOptions(
                "gateway-1",
                cluster.directory("gateway-1"),
                address,
                HostAndPort.fromParts("127.0.0.1", address.getPort()),
                "localhost",
                catalog,
                Optional.empty(),
                Relocation.NONE),
            peer ->
                peer.role() == Member.Role.WORKER ? toWorker.address().toString() : peer.address(),
            LocalFile::new);
    Gateway.start(node, FreePorts.onLoopback(port), Optional.empty());
    return node;
  }

  @Override
  public void close() throws IOException {
    toCatalog.heal();
    node.close();
    toCatalog.close();
    toWorker.close();
    cluster.close();
  }
}
