package org.geoquilt.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.warmup.WorkerWarmUp;
import org.geoquilt.cluster.worker.ThreadLimit;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.DressRehearsal;
import org.geoquilt.node.NodeStatus;
import org.geoquilt.node.Relocation;
import org.geoquilt.node.command.ClientPorts;
import org.geoquilt.node.command.JvmSize;
import org.geoquilt.node.command.JvmTrial;
import org.geoquilt.node.command.Machine;
import org.geoquilt.node.command.MemorySize;
import org.geoquilt.node.command.NodeCommand;
import org.geoquilt.security.Secrets;

/** A cluster on this machine: one process per node, and everything under one directory. */
public final class LocalCluster {
  private static final int DEFAULT_WORKERS = 4;
  private static final int DEFAULT_COORDINATORS = 3;
  private static final Duration PLACEMENT_LIMIT = Duration.ofMinutes(2);

  private final Path directory;
  private final NodeProcesses processes;
  private final PrintStream out;

  /**
   * What {@code up} is asked for. Whatever is null stays as it is, or gets its default.
   *
   * @param memory of each worker
   * @param threads of each worker
   */
  public record Request(
      Integer workers,
      Integer zones,
      Integer coordinators,
      Integer port,
      Integer minTiles,
      String only,
      boolean forceRecover,
      MemorySize memory,
      Integer threads,
      boolean tls) {}

  LocalCluster(Path directory, PrintStream out) throws IOException {
    this.directory = directory.toFile().getCanonicalFile().toPath();
    this.out = out;
    processes = new NodeProcesses(this.directory);
  }

  public NodeProcesses processes() {
    return processes;
  }

  public ClusterKeys keys() {
    return new ClusterKeys(directory);
  }

  /** Nothing if no cluster was ever started here. Throws if it last ran somewhere else. */
  public Optional<ClusterTopology> shape() throws IOException {
    Optional<ClusterTopology> saved = savedShape();
    saved.ifPresent(shape -> new ClusterRelocation(directory, shape).requireNotDisplaced());
    return saved;
  }

  private Optional<ClusterTopology> savedShape() throws IOException {
    return ClusterTopology.read(directory.resolve("cluster.properties"));
  }

  public ClusterTopology existingShape() throws IOException {
    return shape().orElseThrow(() -> new IllegalStateException("no cluster in " + directory));
  }

  /** Starts whatever is not running, and returns when it can serve. */
  public ClusterTopology up(Request request) throws IOException, InterruptedException {
    return up(request, Relocation.NONE);
  }

  /** Starts a cluster that may have been moved or copied here. */
  public ClusterTopology up(Request request, Relocation relocation)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    StartupWatch startup = new StartupWatch(processes, out, request.only != null);
    ClusterTopology shape;
    try (FileChannel file = openLock();
        FileLock _ = file.lock()) {
      shape = reshape(request, relocation);
      launch(shape, request, relocation, startup);
    }
    startup.awaitAllBut(0);
    if (request.only == null) {
      awaitPlacement(shape, request.minTiles);
    }
    return shape;
  }

  /** Whoever can read it can take a shared lock, and hold up every start. */
  private FileChannel openLock() throws IOException {
    Path lock = directory.resolve("lock");
    Set<PosixFilePermission> own = PosixFilePermissions.fromString("rw-------");
    if (Files.exists(lock)) {
      Files.setPosixFilePermissions(lock, own);
    }
    return FileChannel.open(lock, Set.of(CREATE, WRITE), PosixFilePermissions.asFileAttribute(own));
  }

  private ClusterTopology reshape(Request request, Relocation relocation) throws IOException {
    ClusterTopology old = savedShape().orElse(null);
    if (old == null && relocation != Relocation.NONE) {
      throw new IllegalStateException("no cluster to move or clone in " + directory);
    }
    ClusterTopology base =
        old != null
            ? relocate(old, request.port, relocation)
            : ClusterTopology.create(
                requireNonNullElse(request.port, ClientPorts.DEFAULT_PORT),
                requireNonNullElse(request.coordinators, DEFAULT_COORDINATORS),
                LocalCluster::isFree);
    keep("--port", request.port, base.port());
    keep("--coordinators", request.coordinators, base.ensemble().size());
    int workers = requireNonNullElse(request.workers, old == null ? DEFAULT_WORKERS : 1);
    if (workers < 1) {
      throw new IllegalArgumentException("--workers must be at least 1");
    }
    Optional<String> objection = Machine.current().objection(base.ensemble().size(), workers);
    if (objection.isPresent()) {
      throw new IllegalStateException(objection.get());
    }
    ClusterTopology shape = base.grownTo(workers, LocalCluster::isFree);
    if (request.zones != null && request.zones != shape.zones()) {
      shape = shape.withZones(request.zones);
      if (shape.workers().stream().anyMatch(processes.running()::containsKey)) {
        throw new IllegalStateException(
            "stop the cluster first: all workers must change their zones together");
      }
    }
    if (request.only != null && !shape.nodes().contains(request.only)) {
      throw new IllegalArgumentException("the cluster has no node called " + request.only);
    }
    if (request.tls || keys().certificates().isEmpty()) {
      secure(request.tls);
    }
    if (!shape.equals(old)) {
      Secrets.save(directory.resolve("cluster.properties"), shape.toProperties());
    }
    keys().export(shape);
    return shape;
  }

  /** A stopped cluster that moves, or becomes a clone, may be given other ports. */
  private ClusterTopology relocate(ClusterTopology old, Integer port, Relocation relocation)
      throws IOException {
    ClusterRelocation place = new ClusterRelocation(directory, old);
    place.admit(relocation);
    if (!processes.running().isEmpty()) {
      return old;
    }
    boolean cloning = relocation == Relocation.CLONE && !place.isAtHome();
    ClusterTopology shape = old;
    if ((cloning || relocation == Relocation.MOVE) && port != null && port != old.port()) {
      shape =
          ClusterTopology.create(port, old.ensemble().size(), LocalCluster::isFree)
              .grownTo(old.workerPorts().size(), LocalCluster::isFree)
              .withZones(old.zones());
    } else {
      place.requireOwnPorts(LocalCluster::isFree);
    }
    if (cloning) {
      keys().replaceAuthority();
    }
    return shape;
  }

  private void secure(boolean tls) throws IOException {
    if (processes.running().isEmpty() || keys().usesTls()) {
      keys().issueCertificates(tls);
    } else {
      throw new IllegalStateException(
          "stop the cluster first: all nodes must "
              + (tls ? "change to TLS" : "begin to authenticate each other")
              + " together");
    }
  }

  private void keep(String option, Integer wanted, int actual) {
    if (wanted != null && wanted != actual) {
      throw new IllegalArgumentException(
          "the cluster in %s was created with %s %d, which cannot change"
              .formatted(directory, option, actual));
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** A few at a time: a thousand JVMs that start at once would starve each other's sessions. */
  private void launch(
      ClusterTopology shape, Request request, Relocation relocation, StartupWatch startup)
      throws IOException, InterruptedException {
    Machine machine = Machine.current();
    JvmSize gateway = machine.coordinator(shape.ensemble().size(), shape.workerPorts().size());
    List<String> gatewayOptions = new ArrayList<>(JvmTrial.fitted(gateway.gatewayOptions()));
    List<String> coordinatorOptions = JvmTrial.fitted(gateway.coordinatorOptions());
    List<String> worker = workerOptions(machine, shape.workerPorts().size(), request);
    String rehearsal = rehearsalOption(machine, shape);
    gatewayOptions.add(rehearsal);
    worker.add(rehearsal);
    if (request.forceRecover) {
      processes.stop(Optional.ofNullable(processes.running().get(request.only)).stream().toList());
    }
    Map<String, ProcessHandle> running = processes.running();
    for (String node : request.only == null ? shape.nodes() : List.of(request.only)) {
      Optional<NodeStatus> status =
          Optional.ofNullable(running.get(node))
              .flatMap(process -> NodeStatus.read(directory.resolve(node), process.pid()));
      if (status.filter(NodeStatus::isStopping).isPresent()) {
        processes.stop(List.of(running.remove(node)), NodeCommand.LONGEST_USUAL_STOP);
      }
      if (!running.containsKey(node)) {
        startup.awaitAllBut(2 * (shape.ensemble().size() + machine.processors()));
        List<String> arguments = arguments(shape, node, request, relocation);
        if (shape.coordinators().contains(node)) {
          startup.add(node, processes.start(node, coordinatorOptions, arguments));
        } else if (shape.gateways().contains(node)) {
          startup.add(node, processes.start(node, gatewayOptions, arguments));
        } else if (shape.workerPorts().size() < DenseWorkers.LEAST_WORKERS) {
          startup.add(node, processes.start(node, worker, arguments));
        } else {
          new DenseWorkers(processes, startup, worker).start(node, arguments, request.only == null);
        }
      } else if (status.isPresent()) {
        startup.add(node, running.get(node));
      }
    }
  }

  /**
   * Most local clusters are small and brief, so their nodes rehearse only once there are large
   * tables, and only if each has a processor for it.
   */
  private static String rehearsalOption(Machine machine, ClusterTopology shape) {
    boolean hasRoom = shape.workers().size() + shape.gateways().size() <= machine.processors();
    return "-D"
        + DressRehearsal.CUE_PROPERTY
        + "="
        + (hasRoom ? DressRehearsal.Cue.LARGE_TABLES : DressRehearsal.Cue.NEVER);
  }

  private static List<String> workerOptions(Machine machine, int workers, Request request) {
    JvmSize size = machine.worker(workers).overridden(request.memory, request.threads);
    List<String> options = new ArrayList<>(JvmTrial.fitted(size.workerOptions()));
    if (!machine.canWarmUp(workers)) {
      options.add("-D" + WorkerWarmUp.SKIP_PROPERTY + "=true");
    }
    machine
        .taskThreads(workers)
        .ifPresent(most -> options.add("-D" + ThreadLimit.PROPERTY + "=" + most));
    if (!machine.canOptimize(workers)) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }

  private List<String> arguments(
      ClusterTopology shape, String node, Request request, Relocation relocation)
      throws IOException {
    List<String> arguments = new ArrayList<>(shape.arguments(node));
    if (shape.coordinators().contains(node)) {
      arguments.addAll(List.of("--password-file", keys().passwordFile().toString()));
    } else if (shape.workers().contains(node)) {
      arguments.add("--shared-disk");
    }
    keys()
        .certificates()
        .ifPresent(own -> arguments.addAll(List.of("--certificates", own.directory().toString())));
    if (!keys().usesTls()) {
      arguments.add("--plain");
    }
    if (request.forceRecover) {
      arguments.add("--force-recover");
    }
    if (relocation == Relocation.CLONE) {
      arguments.add("--clone");
    } else if (relocation == Relocation.MOVE && shape.coordinators().contains(node)) {
      arguments.add("--move");
    }
    return arguments;
  }

  /** Once there is data, new workers get their share in the background, and nobody waits. */
  private void awaitPlacement(ClusterTopology shape, Integer minTiles) throws InterruptedException {
    try (Catalog catalog = connect(shape, ZooKeeperStore.USUAL_TIMEOUT)) {
      catalog.requireMigrated();
      if (minTiles != null) {
        catalog.setMinTiles(minTiles);
      }
      long start = System.nanoTime();
      while (!isPlaced(catalog)) {
        if (System.nanoTime() - start > PLACEMENT_LIMIT.toNanos()) {
          throw new IllegalStateException(
              "the controller has not placed the tiles; see the coordinators' logs in "
                  + directory);
        }
        Thread.sleep(50);
      }
    }
  }

  private static boolean isPlaced(Catalog catalog) {
    Snapshot latest = catalog.latest();
    List<String> wanted =
        catalog.members().workers().stream()
            .filter(worker -> worker.up() && !worker.draining())
            .map(Member::name)
            .toList();
    return !latest.logs().isEmpty()
        || (latest.layout().rangesByWorker().keySet().containsAll(wanted)
            && latest.layout().tiles().size() >= catalog.minTiles());
  }

  public Catalog connect(ClusterTopology shape, Duration patience) {
    return new Catalog(
        new ZooKeeperStore(shape.ensemble().servers(), patience, keys().certificates()));
  }

  /** Stops the gateways and the workers, and then the coordinators, and says how many ran. */
  public int down() throws InterruptedException {
    Map<String, ProcessHandle> running = processes.running();
    processes.stop(
        running.keySet().stream()
            .filter(node -> !node.startsWith("coordinator-"))
            .map(running::get)
            .toList());
    processes.stop(running.values());
    return running.size();
  }
}
