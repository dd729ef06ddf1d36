package org.geoquilt.metadata.zookeeper;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.util.ServiceUtils;
import org.geoquilt.security.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server in this process. It votes at once, so start it only when {@link RejoinRule}
 * allows.
 */
public final class EmbeddedZooKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedZooKeeper.class);

  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration START_POLL = Duration.ofMillis(10);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(5);

  /**
   * A leader waits 4 s for a follower. That includes its sync, so less would punish a busy disk.
   */
  private static final int TICKS_FOR_A_FOLLOWER = 40;

  /** A follower waits 1.5 s for its leader, unless its {@link LeaderWatch} leaves sooner. */
  private static final int TICKS_FOR_THE_LEADER = 15;

  /**
   * A leader that has lost its followers stays out of the next election for this long, in which the
   * others can finish one. It has the longest log, so it would win again even though it crawls.
   */
  private static final Duration ABSTENTION = Duration.ofMillis(500);

  /**
   * A follower stays away from a term that it has left for this long. It would otherwise be back in
   * milliseconds, before the other follower has left or the crawling leader has missed them both.
   */
  private static final Duration ABSENCE = Duration.ofSeconds(3);

  /** How soon an absent follower looks for another leader again. */
  private static final Duration ABSENCE_POLL = Duration.ofMillis(100);

  /** A follower's leaving of the term that this vote began, at a time of the monotonic clock. */
  private record Departure(Vote term, long nanos) {
    boolean forbids(Vote elected) {
      return term.equals(elected) && System.nanoTime() - nanos < ABSENCE.toNanos();
    }
  }

  /** What ZooKeeper only takes from system properties. */
  private static final Map<String, String> PROCESS_SETTINGS =
      Map.of(
          "jute.maxbuffer", Integer.toString(ZooKeeperStore.MAX_TRANSACTION_BYTES),
          "zookeeper.admin.enableServer", "false",
          "zookeeper.jmx.log4j.disable", "true",
          // The log is cut at this size, so that purging bounds the disk. Both are in KiB.
          "zookeeper.snapSizeLimitInKb", "32768",
          "zookeeper.preAllocSize", "4096",
          // Logs before the last snapshot are not checked, so no follower catches up from them.
          "zookeeper.snapshotSizeFactor", "-1",
          // A server that was alone for long would otherwise call for votes once a minute.
          "zookeeper.fastleader.maxNotificationInterval", "1000",
          "zookeeper.nio.numSelectorThreads", "1",
          "zookeeper.nio.numWorkerThreads", "4",
          "zookeeper.commitProcessor.numWorkerThreads", "4");

  /**
   * Whose thread this is. ZooKeeper has one way to ask for an exit, for all servers in a process.
   */
  private static final ThreadLocal<EmbeddedZooKeeper> OWNER = new InheritableThreadLocal<>();

  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final QuorumPeerMain server = new Server();
  private final LeaderWatch leaderWatch = new LeaderWatch();
  private final Consumer<Throwable> onFatalError;
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private final IntPredicate mayFollow;
  private final TransactionClock.Dating dating;
  private final Thread thread;
  private volatile FailStopPeer peer;
  private volatile Leadership leadership;
  private volatile Follower following;
  private volatile Departure departure;
  private volatile boolean closed;

  /** Call it before ZooKeeper's classes are first used, since they read these settings once. */
  static void configureProcess() {
    PROCESS_SETTINGS.forEach(System.getProperties()::putIfAbsent);
  }

  /** One that follows whichever server is elected. */
  public EmbeddedZooKeeper(
      ZooKeeperDirectory disk,
      Ensemble ensemble,
      int number,
      InetSocketAddress bind,
      Optional<Certificates> certificates,
      Runnable onFatalError) {
    this(
        disk,
        ensemble,
        number,
        bind,
        certificates,
        _ -> true,
        TransactionClock.Dating.LOCAL,
        _ -> onFatalError.run());
  }

  /**
   * Starts the server, and does not wait for a quorum.
   *
   * @param bind its coordinator's listening address, which the server's ports follow
   * @param mayFollow asked, with its number, before an elected server may change this copy
   * @param onFatalError told once why it cannot go on, as on a full disk
   */
  public EmbeddedZooKeeper(
      ZooKeeperDirectory disk,
      Ensemble ensemble,
      int number,
      InetSocketAddress bind,
      Optional<Certificates> certificates,
      IntPredicate mayFollow,
      TransactionClock.Dating dating,
      Consumer<Throwable> onFatalError) {
    this.dating = dating;
    this.mayFollow = mayFollow;
    this.onFatalError = onFatalError;
    ServiceUtils.setSystemExitProcedure(
        code -> OWNER.get().fail(new IllegalStateException("ZooKeeper asks to exit: " + code)));
    try {
      Files.createDirectories(disk.directory());
      Files.writeString(disk.directory().resolve("myid"), Integer.toString(number));
      disk.prepare();
      QuorumPeerConfig configuration = new QuorumPeerConfig();
      Properties settings = configuration(disk, ensemble, number, bind);
      certificates.ifPresent(own -> ZooKeeperTls.secure(settings, own));
      configuration.parseProperties(settings);
      thread = Thread.ofPlatform().name("zookeeper").start(() -> run(configuration));
      awaitStart();
    } catch (IOException | ConfigException | ExecutionException | TimeoutException e) {
      throw new IllegalStateException("ZooKeeper cannot start in " + disk.directory(), e);
    }
  }

  /** Polls, since a start whose thread uses no processor time is taken for stuck. */
  private void awaitStart() throws ExecutionException, TimeoutException {
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    while (!started.isDone() && System.nanoTime() - deadline < 0) {
      Uninterruptibles.sleepUninterruptibly(START_POLL);
    }
    Uninterruptibles.getUninterruptibly(started, Duration.ZERO);
  }

  private void run(QuorumPeerConfig configuration) {
    OWNER.set(this);
    try {
      server.runFromConfig(configuration);
      fail(new IllegalStateException("ZooKeeper has stopped by itself"));
    } catch (IOException | AdminServerException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void fail(Throwable cause) {
    if (!started.completeExceptionally(cause) && !closed && !hasFailed.getAndSet(true)) {
      onFatalError.accept(cause);
      LOG.error("ZooKeeper cannot go on", cause);
    }
  }

  /** Reads this server's own copy. Nothing if that is being replaced by the leader's. */
  public <T> Optional<T> read(Function<StoreImage, T> reader) {
    ZKDatabase database = peer.database();
    DataTree tree = database.getDataTree();
    try {
      long epoch = peer.getCurrentEpoch();
      return Optional.of(tree)
          .filter(_ -> database.isInitialized())
          .map(_ -> reader.apply(new StoreImage(tree, epoch)))
          .filter(_ -> database.isInitialized() && database.getDataTree().equals(tree));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether it leads, or has caught up with a leader. */
  public boolean isInQuorum() {
    return peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
  }

  /** Its term, while it leads a quorum. */
  public Optional<Leadership> leadership() {
    return Optional.ofNullable(leadership).filter(_ -> isInQuorum());
  }

  /** Whether it has synced this transaction since it started, or joined the epoch that it opens. */
  public boolean hasSynced(long transaction) {
    return peer.lastSynced() >= transaction || ZxidUtils.getCounterFromZxid(transaction) == 0;
  }

  /** Ends when the follower does. Catching up with a new leader may take long, and is not timed. */
  private void watch(Follower follower) {
    leaderWatch.begin();
    long due = System.nanoTime();
    while (follower.equals(following) && !closed) {
      if (isInQuorum() && leaderWatch.tick()) {
        LOG.warn("this server leaves ZooKeeper's leader, which is silent or keeps stopping");
        departure = new Departure(peer.getCurrentVote(), System.nanoTime());
        try {
          follower.getSocket().close();
        } catch (IOException e) {
          LOG.debug("the connection to the leader is broken already", e);
        }
        return;
      }
      // A late waking does not stretch the ticks, but those of a longer pause are never made up.
      long now = System.nanoTime();
      due = now + Math.max(0, due + LeaderWatch.TICK.toNanos() - now);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(due - now));
    }
  }

  /** ZooKeeper takes an exception for a leader that was lost, and holds another election. */
  private void checkMayFollow(Vote elected) {
    if (departure != null && departure.forbids(elected)) {
      Uninterruptibles.sleepUninterruptibly(ABSENCE_POLL);
      throw new IllegalStateException("this server has just left the elected one");
    }
    if (!mayFollow.test((int) elected.getId())) {
      throw new IllegalStateException(
          "the elected server is not known to have all that this copy has");
    }
  }

  private final class Server extends QuorumPeerMain {
    @Override
    protected QuorumPeer getQuorumPeer() throws SaslException {
      peer =
          new FailStopPeer(EmbeddedZooKeeper.this::fail) {
            @Override
            public synchronized void start() {
              super.start();
              started.complete(null);
            }

            @Override
            protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
              // ZooKeeper has one setting for both limits, so it changes with the role.
              setSyncLimit(TICKS_FOR_A_FOLLOWER);
              leadership = new Leadership(this, new DatingServer(files, this, database(), dating));
              return leadership;
            }

            @Override
            protected Election makeLEStrategy() {
              if (leadership != null) {
                Uninterruptibles.sleepUninterruptibly(ABSTENTION);
              }
              return super.makeLEStrategy();
            }

            @Override
            protected Follower makeFollower(FileTxnSnapLog files) throws IOException {
              leadership = null;
              setSyncLimit(TICKS_FOR_THE_LEADER);
              return super.makeFollower(files);
            }

            // A follower's own thread asks this after each packet, and offers no other hook.
            @Override
            public boolean isRunning() {
              if (equals(Thread.currentThread())) {
                leaderWatch.hear();
              }
              return super.isRunning();
            }

            // The question takes time, and the peer's other threads need its lock meanwhile.
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized")
            protected void setFollower(Follower follower) {
              super.setFollower(follower);
              following = follower;
              if (follower != null) {
                checkMayFollow(getCurrentVote());
                Thread.ofPlatform().daemon().name("watch the leader").start(() -> watch(follower));
              }
            }
          };
      return peer;
    }
  }

  private static Properties configuration(
      ZooKeeperDirectory disk, Ensemble ensemble, int number, InetSocketAddress bind) {
    boolean everywhere = bind.getAddress().isAnyLocalAddress();
    String host = everywhere ? ensemble.address(number).getHost() : bind.getHostString();
    Ensemble seen = ensemble.with(number, HostAndPort.fromParts(host, bind.getPort()));
    Properties settings = new Properties();
    for (int peer = 1; peer <= seen.size(); peer++) {
      settings.put("server." + peer, seen.peer(peer));
    }
    settings.put("dataDir", disk.directory().toString());
    settings.put("clientPortAddress", bind.getHostString());
    settings.put("clientPort", Integer.toString(bind.getPort() + 1));
    settings.put("quorumListenOnAllIPs", Boolean.toString(everywhere));
    settings.put("standaloneEnabled", "false");
    // A peer has 20 s to catch up.
    settings.put("tickTime", "100");
    settings.put("syncLimit", Integer.toString(TICKS_FOR_A_FOLLOWER));
    settings.put("initLimit", "200");
    settings.put("maxSessionTimeout", Long.toString(ZooKeeperStore.SESSION_TIMEOUT.toMillis()));
    // A thousand workers may connect from one host, all at once.
    settings.put("maxClientCnxns", "0");
    settings.put("clientPortListenBacklog", "1024");
    settings.put("metricsProvider.className", NullMetricsProvider.class.getName());
    return settings;
  }

  @Override
  public void close() {
    closed = true;
    server.close();
    Uninterruptibles.joinUninterruptibly(thread, STOP_LIMIT);
  }
}
