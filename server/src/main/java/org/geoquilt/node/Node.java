package org.geoquilt.node;

import static java.util.function.Predicate.not;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.monitoring.Metrics;
import org.geoquilt.monitoring.Monitor;
import org.geoquilt.rpc.Incarnations;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.PlainHttpServer;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.storage.disk.DiskChecker;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.LocalFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What every kind of node has: a directory, the catalog, calls to and from its peers, and the
 * things that must be closed when it stops. {@link Worker}, {@link Gateway} and {@link Coordinator}
 * start their services on one.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final String WEDGED = "wedged: a task can be neither stopped nor made to give way";

  private final NodeOptions options;
  private final NodeDirectory directory;
  private final Volume volume;
  private volatile Optional<String> sickness = Optional.empty();
  private volatile boolean wedged;
  private final IsolationDetector isolation = new IsolationDetector();
  private final PauseDetector pauses = new PauseDetector(System::nanoTime);
  private final RpcServer server;
  private final Deque<AutoCloseable> owned = new ConcurrentLinkedDeque<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final List<Consumer<Duration>> finishers = new CopyOnWriteArrayList<>();
  private final Monitor monitor;
  private volatile Catalog catalog;
  private final Function<Member, String> addressOf;
  private RpcClient client;
  private volatile long incarnation = Incarnations.NOT_JOINED;

  /** Locks the directory and takes the port, but serves nothing yet. */
  public Node(NodeOptions options) {
    this(options, Member::address, LocalFile::new);
  }

  /**
   * The same, on a network where the function says where this node finds each other one, and on any
   * kind of disk.
   */
  Node(NodeOptions options, Function<Member, String> addressOf, DiskFile.Opener files) {
    volume = new Volume(new WatchedDisk(files), options.directory());
    this.options = options;
    this.addressOf = addressOf;
    directory = own(new NodeDirectory(options.directory()));
    monitor = new Monitor(options.directory(), this::whyNotReady);
    try {
      server = new RpcServer(options.name(), options.bind(), options.certificates());
    } catch (RuntimeException e) {
      closeOwned();
      throw e;
    }
  }

  public NodeOptions options() {
    return options;
  }

  public String name() {
    return options.name();
  }

  /** A file or subdirectory of the node's directory. */
  public Path path(String name) {
    return directory.resolve(name);
  }

  /** The node's directory, for files that are read and written while it serves. */
  Volume volume() {
    return volume;
  }

  /**
   * Its disk may hold a copy of the catalog, so users' data leaves an eighth free, up to 512 MiB.
   */
  public void leaveRoomForCatalog() {
    volume.disk().spare(Math.min(512 << 20, volume.path().toFile().getTotalSpace() / 8));
  }

  /** For a gateway: its statements fail, and free their locks, if its disk hangs. */
  public void giveUpHungDisk() {
    volume.disk().giveUpWhenHung();
    own(new DiskChecker(volume, _ -> {})).start();
  }

  /** Why the node is unfit for service although it runs, if it is. */
  Optional<String> sickness() {
    return sickness;
  }

  /** For one thread. It does not wait. */
  void reportSickness(Optional<String> latest) {
    if (!latest.equals(sickness)) {
      sickness = latest;
      LOG.warn("{} is {}", name(), latest.map(why -> "sick: " + why).orElse("well again"));
    }
  }

  /** Says whether a task has stopped passing its checkpoints. For one thread. */
  void reportWedged(boolean latest) {
    if (latest != wedged) {
      wedged = latest;
      LOG.warn("{} is {}", name(), latest ? WEDGED : "no longer wedged");
    }
  }

  /** Returns the verdict on this node's own links, which only a gateway probes. */
  IsolationDetector isolation() {
    return isolation;
  }

  /** For a gateway: from now on it is not ready while it keeps being stopped. */
  void watchForPauses() {
    repeat("watch for pauses", PauseDetector.TICK, pauses::tick);
  }

  public RpcServer server() {
    return server;
  }

  /** Null until the node has connected. */
  public Catalog catalog() {
    return catalog;
  }

  /** Null until the node has connected. */
  public RpcClient client() {
    return client;
  }

  /** For a service that must reach its peers even if a link is dead. Workers relay. */
  public PeerRoutes routes() {
    return new PeerRoutes(
        client, () -> catalog.members().workersUp().stream().filter(not(name()::equals)).toList());
  }

  /** Where the others reach it, also if it was told to take any port. */
  HostAndPort address() {
    HostAndPort advertised = options.advertised();
    return advertised.getPort() == 0
        ? HostAndPort.fromParts(advertised.getHost(), server.port())
        : advertised;
  }

  /** Its calls say so from now on; see {@link CallerFence}. */
  void joinsAs(long incarnation) {
    this.incarnation = incarnation;
  }

  Monitor monitor() {
    return monitor;
  }

  Metrics metrics() {
    return monitor.metrics();
  }

  /** A node is of use without its monitor, so a port that is taken does not stop it. */
  public void serveMonitor(InetSocketAddress address) {
    try {
      own(new PlainHttpServer(address, monitor::page));
    } catch (IOException e) {
      LOG.warn("No monitor: {} ({})", e.getMessage(), e.getCause().getMessage());
    }
  }

  /** Why it should be sent no work just now, if it should not. */
  private Optional<String> whyNotReady() {
    String status = closed.getCount() == 0 ? NodeStatus.STOPPING : directory.status();
    if (!status.equals(NodeStatus.SERVING)) {
      return Optional.of(status);
    }
    return catalog.isConnected()
        ? sickness
            .map(why -> "sick: " + why)
            .or(() -> Optional.of(WEDGED).filter(_ -> wedged))
            .or(isolation::whyNotReady)
            .or(pauses::whyNotReady)
        : Optional.of(IsolationDetector.WITHOUT_CATALOG);
  }

  NodeDirectory directory() {
    return directory;
  }

  /** Closes it when the node stops, before all that was owned earlier. */
  <T extends AutoCloseable> T own(T resource) {
    owned.push(resource);
    if (closed.getCount() == 0) {
      closeOwned();
      throw stopped();
    }
    return resource;
  }

  /** Waits until the catalog can be reached. */
  void connect() {
    connect(
        new ZooKeeperStore(options.catalog(), ZooKeeperStore.USUAL_TIMEOUT, options.certificates()),
        _ -> {});
  }

  /**
   * The same, through a given metadata store.
   *
   * @param prepare run on the catalog first, and again after each failure to reach it
   */
  void connect(MetadataStore store, Consumer<Catalog> prepare) {
    catalog = own(new Catalog(store));
    client =
        own(
            new RpcClient(
                peer -> catalog.members().named(peer).map(addressOf).filter(not(String::isEmpty)),
                peer ->
                    catalog
                        .members()
                        .named(peer)
                        .map(called -> new Incarnations(incarnation, called.incarnation())),
                options.certificates()));
    directory.report(NodeStatus.WAITING + "the catalog at " + options.catalog());
    retryUntil(
        () -> {
          prepare.accept(catalog);
          return catalog.lineage().isPresent();
        });
    directory.report(NodeStatus.STARTING);
  }

  /** Tries until it succeeds or the node stops. A starting node has nothing better to do. */
  void retryUntil(BooleanSupplier attempt) {
    retryUntilPresent(() -> Optional.of(attempt.getAsBoolean()).filter(done -> done));
  }

  /** The same, until there is a result. */
  <T> T retryUntilPresent(Supplier<Optional<T>> attempt) {
    do {
      try {
        Optional<T> result = attempt.get();
        if (result.isPresent()) {
          return result.get();
        }
      } catch (SqlException e) {
        if (e.state() != SqlState.UNAVAILABLE) {
          throw e;
        }
        LOG.debug("{} will try again", name(), e);
      }
    } while (pause(Duration.ofMillis(100)));
    throw stopped();
  }

  /** Runs a job again and again, with a pause before each run, until the node stops. */
  void repeat(String what, Duration pause, Runnable job) {
    // Not a virtual thread, which would hold on to its carrier while the disk hangs.
    FailStop.startService(what, () -> keepRepeating(what, pause, job));
  }

  /** The same, for a job that is too rare to keep a thread of the system between its runs. */
  void repeatRarely(String what, Duration pause, Runnable job) {
    Executor runs = Thread.ofPlatform().daemon().name(what)::start;
    Runnable aside =
        () -> {
          try {
            CompletableFuture.runAsync(job, runs).join();
          } catch (CompletionException failed) {
            Throwables.throwIfUnchecked(failed.getCause());
            throw failed;
          }
        };
    Thread.ofVirtual()
        .name(what)
        .uncaughtExceptionHandler(FailStop::stop)
        .start(() -> keepRepeating(what, pause, aside));
  }

  private void keepRepeating(String what, Duration pause, Runnable job) {
    while (closed.getCount() > 0) {
      try {
        repeatUntilClosed(what, pause, job);
      } catch (VirtualMachineError _) {
        // With a full heap even the log fails, and nobody would do the job again.
      }
    }
  }

  private void repeatUntilClosed(String what, Duration pause, Runnable job) {
    String lastFailure = null;
    while (pause(pause)) {
      try {
        job.run();
        lastFailure = null;
      } catch (SqlException e) {
        // Once, and not every second of an outage.
        if (!e.getMessage().equals(lastFailure)) {
          LOG.warn("{}: cannot {}: {}", name(), what, e.getMessage());
        }
        lastFailure = e.getMessage();
      } catch (RuntimeException | VirtualMachineError e) {
        LOG.error("{}: cannot {}", name(), what, e);
      }
    }
  }

  /** Whether the node still runs after the pause. */
  boolean pause(Duration time) {
    return !Uninterruptibles.awaitUninterruptibly(closed, time);
  }

  private IllegalStateException stopped() {
    return new IllegalStateException(name() + " was stopped");
  }

  /** Stops the node because it must not go on. */
  void fail(String reason) {
    if (closed.getCount() > 0 && failure.complete(reason)) {
      LOG.error("{} stops: {}", name(), reason);
      Thread.ofPlatform().name("stop").start(this::close);
    }
  }

  /** Waits until the node stops, and gives the reason if it stopped by itself. */
  public Optional<String> awaitStop() {
    Uninterruptibles.awaitUninterruptibly(closed);
    return Optional.ofNullable(failure.getNow(null));
  }

  /** Says how a part of this node refuses new work and waits, so long at most, for what it has. */
  void finishesBy(Consumer<Duration> finishing) {
    finishers.add(finishing);
  }

  /** Before a stop that was asked for: takes no more work, and waits for what is in progress. */
  public void finishWork(Duration grace) {
    if (closed.getCount() > 0) {
      directory.report(NodeStatus.STOPPING);
      try (ExecutorService together = Executors.newVirtualThreadPerTaskExecutor()) {
        finishers.forEach(finisher -> together.execute(() -> finisher.accept(grace)));
      }
    }
  }

  /** It stops answering first, and then lets go of everything else. */
  @Override
  public void close() {
    closed.countDown();
    server.close();
    closeOwned();
  }

  private synchronized void closeOwned() {
    for (AutoCloseable resource = owned.poll(); resource != null; resource = owned.poll()) {
      try {
        resource.close();
      } catch (Exception e) {
        LOG.warn("{}: cannot close {}", name(), resource, e);
      }
    }
  }
}
