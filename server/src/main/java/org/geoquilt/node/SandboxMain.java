package org.geoquilt.node;

import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;
import org.geoquilt.cluster.health.CachedClusterDirectory;
import org.geoquilt.cluster.worker.TaskService;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.rpc.Incarnations;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.security.Certificates;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.SegmentStore;

/**
 * The process of a {@link TaskSandbox}: a worker's task service under that worker's name, but no
 * member of the cluster. What its task delegates to its own worker stays here. It exits when its
 * standard input ends, so it does not outlive a worker that is killed.
 */
final class SandboxMain {
  /** In its directory: the links to the worker's segments. */
  static final String SEGMENTS = "segments";

  /** In its directory, once it serves. */
  static final String ADDRESS = "address";

  /** Read from standard input, after its length. */
  record Setup(
      String worker,
      String directory,
      String cluster,
      String catalog,
      Optional<String> certificates,
      boolean plain) {}

  private SandboxMain() {}

  public static void main(String[] arguments) throws IOException {
    FailStop.arm();
    try {
      DataInputStream input = new DataInputStream(System.in);
      serve(RecordCodec.of(Setup.class).decode(input.readNBytes(input.readInt())));
      ByteStreams.exhaust(input);
    } catch (IOException | RuntimeException | Error e) {
      FailStop.stop(Thread.currentThread(), e);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void serve(Setup setup) throws IOException {
    Volume volume = Volume.of(Path.of(setup.directory));
    Optional<Certificates> certificates =
        setup.certificates.map(path -> new Certificates(Path.of(path), setup.plain));
    Catalog catalog =
        new Catalog(new ZooKeeperStore(setup.catalog, ZooKeeperStore.USUAL_TIMEOUT, certificates));
    RpcServer server =
        new RpcServer(
            setup.worker,
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            certificates);
    String address = "127.0.0.1:" + server.port();
    RpcClient client =
        new RpcClient(
            peer ->
                peer.equals(setup.worker)
                    ? Optional.of(address)
                    : catalog.members().named(peer).map(Member::address),
            peer ->
                catalog
                    .members()
                    .named(peer)
                    .map(called -> new Incarnations(Incarnations.NOT_JOINED, called.incarnation())),
            certificates);
    TaskService tasks =
        new TaskService(
            setup.worker,
            SegmentStore.open(volume.resolve(SEGMENTS), UUID.fromString(setup.cluster)),
            client,
            CachedClusterDirectory.forWorker(catalog),
            MemoryBudget.ofNode(volume.resolve("spill")),
            1);
    tasks.keepNoSpools();
    tasks.serveOn(server);
    Path draft = Files.writeString(volume.path().resolve(ADDRESS + Volume.PARTIAL), address);
    Files.move(draft, volume.path().resolve(ADDRESS), StandardCopyOption.ATOMIC_MOVE);
  }
}
