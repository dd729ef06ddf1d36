package org.geoquilt.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.geoquilt.cluster.controller.ControlSettings;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.security.Secrets;
import org.geoquilt.storage.disk.FaultyDisk;

/**
 * Real nodes on real sockets, each with its own directory, all in the test's process. Nodes are
 * named as {@code up} names them. Start one per test class rather than one per test.
 */
public final class TestCluster implements AutoCloseable {
  /** Of the administrator, geoquilt. */
  public static final String PASSWORD = Secrets.random();

  private static final String LOOPBACK = "127.0.0.1";

  /** Only so that a test that would hang fails instead. */
  private static final Duration GIVE_UP = Duration.ofMinutes(3);

  private final Path directory;
  private final Relocation relocation;
  private final int coresOfWorker;
  private Optional<Duration> history;
  private final Ensemble ensemble;
  private final int firstGatewayPort;
  private final Map<String, Node> running = new ConcurrentHashMap<>();
  private final Map<String, Node> gateways = new ConcurrentHashMap<>();
  private final Map<String, FaultyDisk> disks = new ConcurrentHashMap<>();
  private final Catalog catalog;

  /** For each caller and the node it calls, the address that takes the place of that node's. */
  private final Map<List<String>, String> diversions = new ConcurrentHashMap<>();

  /** With one coordinator. */
  public TestCluster(int workers) {
    this(1, workers);
  }

  public TestCluster(int coordinators, int workers) {
    this(newDirectory(), coordinators, workers);
  }

  private static Path newDirectory() {
    try {
      return Files.createTempDirectory("geoquilt-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** On the nodes' directories that are in this one, which it deletes at the end. */
  public TestCluster(Path directory, int coordinators, int workers) {
    this(directory, coordinators, workers, Relocation.NONE);
  }

  /** On directories that another cluster wrote. Every start of a node is told so. */
  TestCluster(Path directory, int coordinators, int workers, Relocation relocation) {
    this(directory, coordinators, workers, relocation, HistoryNotes.DEFAULT_RETENTION);
  }

  /** Starts a cluster that keeps history for so long, as GEOQUILT_HISTORY makes one. */
  public static TestCluster keepingHistoryFor(Duration history, int coordinators, int workers) {
    return new TestCluster(newDirectory(), coordinators, workers, Relocation.NONE, history);
  }

  /**
   * Starts a cluster whose workers are as easily kept busy on a large machine as on a small one.
   */
  public static TestCluster withWorkersOfOneCore(int workers) {
    return new TestCluster(
        newDirectory(), 1, workers, Relocation.NONE, HistoryNotes.DEFAULT_RETENTION, 1);
  }

  /** Makes coordinators start without GEOQUILT_HISTORY from now on. */
  public void unsetHistoryVariable() {
    history = Optional.empty();
  }

  private TestCluster(
      Path directory, int coordinators, int workers, Relocation relocation, Duration history) {
    this(
        directory,
        coordinators,
        workers,
        relocation,
        history,
        Runtime.getRuntime().availableProcessors());
  }

  private TestCluster(
      Path directory,
      int coordinators,
      int workers,
      Relocation relocation,
      Duration history,
      int coresOfWorker) {
    this.coresOfWorker = coresOfWorker;
    this.history = Optional.of(history);
    this.directory = directory;
    this.relocation = relocation;
    ensemble =
        new Ensemble(
            IntStream.range(0, coordinators)
                .mapToObj(_ -> HostAndPort.fromParts(LOOPBACK, FreePorts.take(Ensemble.PORTS)))
                .toList());
    firstGatewayPort = FreePorts.take(2 * coordinators);
    List<String> names = new ArrayList<>();
    IntStream.rangeClosed(1, coordinators).mapToObj(Coordinator::name).forEach(names::add);
    IntStream.rangeClosed(1, workers).forEach(number -> names.add("worker-" + number));
    try {
      start(names.toArray(String[]::new));
    } catch (RuntimeException e) {
      List.copyOf(running.keySet()).forEach(this::kill);
      throw e;
    }
    catalog =
        new Catalog(
            new ZooKeeperStore(ensemble.servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty()));
    await(() -> catalog.refreshLayout().workers().size() >= workers);
  }

  /** Starts the nodes, new or stopped, and waits until they serve. */
  public void start(String... names) {
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    for (String name : names) {
      starts.add(begin(name, false));
    }
    await(() -> starts.stream().allMatch(CompletableFuture::isDone));
    starts.forEach(CompletableFuture::join);
  }

  /** Starts a node without waiting for it. Only a coordinator can be forced. */
  public CompletableFuture<Void> begin(String name, boolean forceRecover) {
    int number = Integer.parseInt(name.substring(name.indexOf('-') + 1));
    boolean worker = name.startsWith("worker-");
    int port = worker ? FreePorts.take(1) : ensemble.address(number).getPort();
    Node node = newNode(name, name, directory(name), port, ensemble.servers());
    running.put(name, node);
    if (worker) {
      return inBackground(() -> Worker.start(node, coresOfWorker));
    }
    Node gateway =
        newNode(
            name,
            Coordinator.gatewayName(number),
            node.path(GatewayProcess.DIRECTORY),
            FreePorts.take(1),
            ensemble.serversFrom(number));
    gateways.put(name, node.own(gateway));
    CompletableFuture<Void> serving =
        inBackground(
            () ->
                Gateway.startBeside(
                    gateway,
                    FreePorts.onLoopback(port(number)),
                    Optional.of(FreePorts.onLoopback(consolePort(number)))));
    return inBackground(() -> startCoordinator(node, number, forceRecover, serving::join));
  }

  private static CompletableFuture<Void> inBackground(Runnable start) {
    return CompletableFuture.runAsync(start, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** A gateway shares its coordinator's machine, and so its disk and its links. */
  private Node newNode(String machine, String name, Path home, int port, String servers) {
    return new Node(
        new NodeOptions(
            name,
            home,
            FreePorts.onLoopback(port),
            HostAndPort.fromParts(LOOPBACK, port),
            "localhost",
            servers,
            Optional.empty(),
            relocation),
        peer -> diversions.getOrDefault(List.of(machine, peer.name()), peer.address()),
        disk(machine));
  }

  /** The one that starts and stops with a coordinator. */
  public Node gateway(int coordinator) {
    return gateways.get(Coordinator.name(coordinator));
  }

  private void startCoordinator(
      Node node, int number, boolean forceRecover, Runnable awaitGateway) {
    Coordinator.start(
        node,
        new Coordinator.Options(
            number,
            Optional.of(ensemble),
            ControlSettings.DEFAULT_GRACE_PERIOD,
            history,
            forceRecover,
            Optional.of(() -> PASSWORD)),
        awaitGateway);
  }

  /** Cuts the node's calls at once, and then stops it. Its directory stays. */
  public void kill(String name) {
    Optional.ofNullable(gateways.remove(name)).ifPresent(Node::close);
    running.remove(name).close();
  }

  /** From now on, one node's new calls to another go to a port that does not answer. */
  public void cut(String caller, String called, int deadPort) {
    diversions.put(List.of(caller, called), LOOPBACK + ":" + deadPort);
  }

  /** What the node's segments and scratch files are on. */
  public FaultyDisk disk(String name) {
    return disks.computeIfAbsent(name, _ -> new FaultyDisk());
  }

  public Node node(String name) {
    return running.get(name);
  }

  public Path directory(String name) {
    return directory.resolve(name);
  }

  /** Empties a stopped node's disk. */
  public void wipe(String name) {
    delete(directory(name));
  }

  /** The test's own connection to the catalog. */
  public Catalog catalog() {
    return catalog;
  }

  public Ensemble ensemble() {
    return ensemble;
  }

  /** Where a coordinator's gateway takes PostgreSQL's clients. */
  public int port(int coordinator) {
    return firstGatewayPort + coordinator - 1;
  }

  public int consolePort(int coordinator) {
    return port(coordinator) + ensemble.size();
  }

  public String url(int coordinator) {
    return urlOf(port(coordinator));
  }

  /** For the administrator, at any gateway. */
  public static String urlOf(int port) {
    return "jdbc:postgresql://"
        + LOOPBACK
        + ":"
        + port
        + "/geoquilt?user=geoquilt&password="
        + PASSWORD;
  }

  public Connection connect() throws SQLException {
    return connect(1);
  }

  public Connection connect(int coordinator) throws SQLException {
    return DriverManager.getConnection(url(coordinator));
  }

  /** Waits for something that the cluster does by itself. */
  public static void await(BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > GIVE_UP.toNanos()) {
        throw new AssertionError("it never happened");
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  /** A stopped node's threads outlive it for a moment here, and may still make or delete a file. */
  private static void delete(Path tree) {
    await(
        () -> {
          try {
            MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
            return true;
          } catch (IOException _) {
            return Files.notExists(tree);
          }
        });
  }

  /** Workers first, so that each can still say goodbye. */
  @Override
  public void close() {
    disks.values().forEach(FaultyDisk::heal);
    catalog.close();
    running.keySet().stream().sorted().toList().reversed().forEach(this::kill);
    delete(directory);
  }
}
