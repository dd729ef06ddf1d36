package org.geoquilt.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.geoquilt.cluster.controller.ControlSettings;
import org.geoquilt.cluster.controller.Controller;
import org.geoquilt.cluster.warmup.PracticeConnection;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.MemoryStore;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.security.Secrets;

/**
 * A whole cluster inside this process, on which a node rehearses: a coordinator, a gateway and some
 * workers, which run the code of real ones. Its catalog is in memory, so it cannot find the real
 * cluster, and nothing that it does can reach that. It listens on loopback alone, and keeps
 * nothing. For one thread.
 */
final class MiniatureCluster implements AutoCloseable {
  private static final Duration PLACEMENT_POLL = Duration.ofMillis(50);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final Path directory;
  private final Optional<Certificates> certificates;
  private final MemoryStore store = new MemoryStore(Map.of());
  private final String password = Secrets.random();
  private final List<Node> nodes = new ArrayList<>();

  /**
   * The directory is its own, and is gone afterwards.
   *
   * @param certificates those of the real node, so that the ports between its nodes are as well
   *     guarded. Its gateway asks for a password that only this process knows, and not for TLS
   */
  MiniatureCluster(Path directory, Optional<Certificates> certificates) {
    this.directory = directory;
    this.certificates = certificates;
  }

  /** Starts the nodes, and returns the administrator's login. The checkpoint may throw. */
  PracticeConnection.Login start(int workers, Runnable checkpoint) {
    delete(directory);
    Catalog catalog = new Catalog(store.connect());
    catalog.create();
    catalog.noteStart();
    new HistoryNotes(catalog).setRetention(HistoryNotes.DEFAULT_RETENTION);
    catalog.users().bootstrap(() -> ScramVerifier.of(password));
    for (int number = 1; number <= workers; number++) {
      Worker.serve(connected("worker-" + number, "zone-" + number % 3));
    }
    Node coordinator = connected("coordinator", "zone-0");
    coordinator.own(
        Controller.start(
            coordinator.name(),
            coordinator.catalog(),
            coordinator.server(),
            coordinator.routes(),
            new ControlSettings(catalog::minTiles, ControlSettings.DEFAULT_GRACE_PERIOD)));
    new Membership(coordinator)
        .join(Member.Role.COORDINATOR, ThreadLocalRandom.current().nextLong());
    Node gateway = connected("gateway", "zone-0");
    int port =
        Gateway.serve(
                gateway, new Membership(gateway), ANY_PORT, Optional.empty(), Optional.empty())
            .port();
    while (catalog.refreshLayout().workers().size() < workers) {
      checkpoint.run();
      LockSupport.parkNanos(PLACEMENT_POLL.toNanos());
    }
    return new PracticeConnection.Login(port, password);
  }

  private Node connected(String role, String zone) {
    String name = "rehearsal-" + role;
    Node node =
        new Node(
            new NodeOptions(
                name,
                directory.resolve(name),
                ANY_PORT,
                loopback(0),
                zone,
                "memory",
                certificates,
                Relocation.NONE));
    nodes.add(node);
    node.connect(store.connect(), _ -> {});
    return node;
  }

  private static HostAndPort loopback(int port) {
    return HostAndPort.fromParts(ANY_PORT.getAddress().getHostAddress(), port);
  }

  /** Deletes a directory of this kind, as one that a killed node has left. */
  static void delete(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    nodes.reversed().forEach(Node::close);
    delete(directory);
  }
}
