package org.geoquilt.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.node.Node;
import org.geoquilt.node.NodeOptions;
import org.geoquilt.node.Relocation;
import org.geoquilt.runtime.FailStop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground, until it is told to stop or finds that it must. */
public abstract class NodeCommand implements Callable<Integer> {
  /** Saying goodbye is a courtesy, and not worth waiting long for an unreachable catalog. */
  private static final Duration GOODBYE_LIMIT = Duration.ofSeconds(3);

  private static final Duration STUCK_START_LIMIT = Duration.ofMinutes(1);

  private static final long USUAL_GRACE_SECONDS = 30;
  public static final Duration LONGEST_USUAL_STOP =
      GOODBYE_LIMIT.multipliedBy(2).plusSeconds(USUAL_GRACE_SECONDS);

  @Option(names = "--dir", required = true, description = "Where the node keeps everything.")
  Path directory;

  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT,...",
      description = "Every coordinator's advertised address, in the same order on all nodes.")
  Ensemble coordinators;

  @Option(
      names = "--zookeeper",
      paramLabel = "HOST:PORT,...",
      description = "An existing ZooKeeper ensemble to use instead.")
  String zooKeeper;

  @Option(
      names = "--bind",
      paramLabel = "HOST[:PORT]",
      description = "Where to listen for other nodes. Default: the advertised address.")
  HostAndPort bind;

  @Option(
      names = "--advertise",
      paramLabel = "HOST[:PORT]",
      description =
          "Where other nodes reach this one. Default: the bound address, or the hostname.")
  HostAndPort advertise;

  @Option(
      names = "--host-label",
      description = "Shared by nodes that may fail together. Default: the advertised host.")
  String hostLabel;

  @Option(names = "--memory", description = "The heap, as 512m or 4g. Default: half the machine's.")
  MemorySize memory;

  @Option(names = "--threads", description = "How many processors to use. Default: all.")
  Integer threads;

  @Mixin CertificatesOption tls;

  /**
   * Gains a cluster of several machines without certificates, and the 2% of throughput that TLS
   * cost. Off by default because anyone who reaches a node can then read and change all data. Turn
   * it on only in a network that none but trusted machines reach. See journal/security.md.
   */
  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without TLS. Whoever reaches a node owns the cluster.")
  boolean insecure;

  /**
   * Gains health checks and metrics, for no thread and 1 MiB on an idle worker. Off by default
   * because a default port could take that of the next worker on the machine. Give it wherever
   * something watches the nodes. See "The monitor" in journal/operating.md.
   */
  @Option(
      names = "--monitor",
      paramLabel = "HOST:PORT",
      description = "Where to serve /health, /ready and /metrics, to anybody, over plain HTTP.")
  HostAndPort monitor;

  @Option(
      names = "--grace",
      paramLabel = "SECONDS",
      description = "How long the work in progress may go on after SIGTERM.")
  long grace = USUAL_GRACE_SECONDS;

  @Option(
      names = "--clone",
      description =
          "The directory is a copy, for a cluster of its own. Give it to every node of that"
              + " cluster, for its first start.")
  boolean clone;

  /**
   * The launcher asks first, since a running JVM cannot change them.
   *
   * <p>Off by default because the node then does not start. It is for the launcher alone, so there
   * is no gain to measure and no journal entry.
   */
  @Option(names = JvmOptionsQuery.FLAG, hidden = true)
  boolean printJvmOptions;

  abstract String name();

  /** For whatever the options leave open. The host may be empty. */
  abstract HostAndPort defaultAddress();

  abstract List<String> jvmOptions(JvmSize size);

  abstract void start(Node node);

  Relocation relocation() {
    return Relocation.of(false, clone);
  }

  @Override
  public Integer call() throws UnknownHostException {
    if (printJvmOptions) {
      JvmTrial.fitted(jvmOptions(size())).forEach(System.out::println);
      return 0;
    }
    tls.defaultTo(directory);
    FailStop.arm();
    Node node;
    try (StartWatchdog _ = new StartWatchdog(STUCK_START_LIMIT, NodeCommand::giveUp)) {
      node = startNode();
    }
    AotCache.ofThisBuild().ifPresent(AotCache::makeWhenIdle);
    return node.awaitStop().isPresent() ? 1 : 0;
  }

  private Node startNode() throws UnknownHostException {
    Node node = new Node(options());
    AsyncLog log = new AsyncLog(System.err);
    System.setErr(new PrintStream(log, true, UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, log)));
    reportProtection();
    if (monitor != null) {
      node.serveMonitor(new InetSocketAddress(monitor.getHost(), monitor.getPort()));
    }
    start(node);
    return node;
  }

  /** Past the log and the shutdown hook, either of which may be what is stuck. */
  private static void giveUp(String threads) {
    String text =
        "%sgeoquilt: the start has made no progress for %d s; its threads are above%n"
            .formatted(threads, STUCK_START_LIMIT.toSeconds());
    PrintStream errors = new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().daemon().start(() -> errors.print(text)), GOODBYE_LIMIT);
    Runtime.getRuntime().halt(1);
  }

  JvmSize size() {
    return Machine.current().whole().overridden(memory, threads);
  }

  private void reportProtection() {
    Logger log = LoggerFactory.getLogger(NodeCommand.class);
    if (tls.directory == null) {
      log.warn(
          "Nodes do not authenticate each other: {} can read and change all data, without a password. Give every node --certificates.",
          insecure ? "whoever reaches their ports" : "any account on this machine");
    } else if (tls.plain) {
      log.info("Nodes authenticate each other. Only the catalog's connections are encrypted.");
    } else {
      log.info("Nodes authenticate each other, and all connections are encrypted.");
    }
  }

  private NodeOptions options() throws UnknownHostException {
    if ((coordinators == null) == (zooKeeper == null)) {
      throw new IllegalArgumentException("give either --coordinators or --zookeeper");
    }
    HostAndPort advertised = advertised();
    HostAndPort listening = bind == null ? advertised : bind.withDefaultPort(advertised.getPort());
    InetAddress address = InetAddress.getByName(listening.getHost());
    if (!address.isLoopbackAddress() && !insecure && tls.directory == null) {
      throw new IllegalArgumentException(
          "anybody who reaches "
              + listening
              + " could read and change all data; give --certificates, or --insecure if only trusted machines can");
    }
    return new NodeOptions(
        name(),
        directory.toAbsolutePath(),
        new InetSocketAddress(address, listening.getPort()),
        advertised,
        hostLabel == null ? advertised.getHost() : hostLabel,
        zooKeeper == null ? coordinators.servers() : zooKeeper,
        tls.certificates(),
        relocation());
  }

  private HostAndPort advertised() throws UnknownHostException {
    HostAndPort usual = defaultAddress();
    int port = bind == null ? usual.getPort() : bind.getPortOrDefault(usual.getPort());
    if (advertise != null) {
      return advertise.withDefaultPort(port);
    } else if (!usual.getHost().isEmpty()) {
      return usual;
    }
    boolean anywhere = bind == null || InetAddress.getByName(bind.getHost()).isAnyLocalAddress();
    return HostAndPort.fromParts(
        anywhere ? InetAddress.getLocalHost().getHostName() : bind.getHost(), port);
  }

  private void stop(Node node, AsyncLog log) {
    node.finishWork(Duration.ofSeconds(grace));
    try {
      Thread.ofPlatform().daemon().start(node::close).join(GOODBYE_LIMIT);
      log.awaitWritten(GOODBYE_LIMIT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
