package org.geoquilt.metadata.zookeeper;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.MultiResponse;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.zookeeper.MetadataStore.Outcome;
import org.geoquilt.runtime.FailStop;
import org.geoquilt.security.Certificates;

/** The metadata store in a ZooKeeper ensemble. When a session expires, it starts another. */
public final class ZooKeeperStore implements MetadataStore {
  /** How long a node may be silent before it counts as down. */
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  /** Long enough for a paused server to be given up and another leader to be elected. */
  public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(20);

  /** Room to replace a layout of several times production size in one transaction. */
  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  /** The longest reply lists 10,000 producers, whose escaped names take up to 2,400 bytes each. */
  private static final int MAX_REPLY_BYTES = 32 << 20;

  private static final int READS_PER_REQUEST = 256;
  private static final String PROBE = "/geoquilt-probe";
  private static final Duration LEAST_WAIT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(10);

  static {
    EmbeddedZooKeeper.configureProcess();
  }

  private final String servers;
  private final LocalFirstHostProvider choice;
  private final ServerWatchdog watchdog;
  private final RefusedSessionCheck refusals;
  private final Duration timeout;
  private final Optional<Certificates> certificates;
  private final List<Watch> watches = new CopyOnWriteArrayList<>();
  private final AtomicReference<Long> offlineSince = new AtomicReference<>();

  /**
   * Whether a write went unanswered, and none has been answered since. Servers that cannot commit,
   * as when one of the last two has a disk that hangs, still take connections. So until a probe has
   * been committed this counts as being offline, and all requests share that one time limit.
   */
  private volatile boolean stalled;

  private final AtomicBoolean probing = new AtomicBoolean();
  private final LatestReads latestReads = new LatestReads();
  private volatile Supplier<OptionalLong> readIndex = OptionalLong::empty;
  private ZooKeeperHandle handle;
  private boolean closed;

  private record Watch(String path, Consumer<String> changed, Runnable missed) {}

  private interface Request<T> {
    T send(ZooKeeper handle) throws KeeperException, InterruptedException;
  }

  /** Starts to connect to any of the servers, given as {@code host:port,host:port}. */
  public ZooKeeperStore(String servers, Duration timeout, Optional<Certificates> certificates) {
    this(servers, false, timeout, certificates);
  }

  /** Starts to connect, and prefers the first server if that runs in this process. */
  public ZooKeeperStore(
      String servers, boolean firstIsOwn, Duration timeout, Optional<Certificates> certificates) {
    this.certificates = certificates;
    choice = new LocalFirstHostProvider(servers, firstIsOwn);
    watchdog = new ServerWatchdog(choice, this::disconnect);
    refusals = new RefusedSessionCheck(servers, this::config);
    this.servers = servers;
    this.timeout = timeout;
    handle();
  }

  /** For a node whose clients wait for the catalog. Hundreds of workers should not all hurry. */
  public void reconnectPromptly() {
    choice.bePrompt();
    watchdog.bePrompt();
  }

  private synchronized ZooKeeperHandle handle() {
    if (closed) {
      throw new SqlException(SqlState.UNAVAILABLE, "this node is stopping");
    }
    if (handle == null || !handle.getState().isAlive()) {
      choice.beginSession();
      try {
        handle =
            new ZooKeeperHandle(
                servers, (int) SESSION_TIMEOUT.toMillis(), this::observe, choice, config());
        superviseThreads();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    refusals.observe(handle);
    return handle;
  }

  private ZKClientConfig config() {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    certificates.ifPresent(own -> ZooKeeperTls.secure(config, own));
    return config;
  }

  private void observe(WatchedEvent event) {
    if (event.getState() == Watcher.Event.KeeperState.SyncConnected
        && event.getType() == Watcher.Event.EventType.None) {
      if (!stalled) {
        offlineSince.set(null);
      }
      watches.forEach(this::register);
    }
    for (Watch watch : watches) {
      if (event.getPath() != null && event.getPath().startsWith(watch.path + "/")) {
        watch.changed.accept(event.getPath().substring(watch.path.length() + 1));
      }
    }
  }

  private synchronized void register(Watch watch) {
    handle.addWatch(
        watch.path, AddWatchMode.PERSISTENT_RECURSIVE, (_, _, _) -> watch.missed.run(), null);
  }

  @Override
  public void watch(String path, Consumer<String> changed, Runnable missed) {
    Watch watch = new Watch(path, changed, missed);
    watches.add(watch);
    register(watch);
  }

  @Override
  public long session() {
    ZooKeeper current = handle();
    return isOnline(current) ? current.getSessionId() : 0;
  }

  /** Gives {@link #tryCatchUp} a way to learn a transaction that no commit so far has passed. */
  public void useReadIndex(Supplier<OptionalLong> source) {
    readIndex = source;
  }

  @Override
  public boolean tryCatchUp() {
    Reading seen = new Reading(position(), List.of());
    return tryReadLatest(List.of("/"), Optional.of(seen)).isPresent();
  }

  @Override
  public Optional<Reading> tryReadLatest(List<String> paths, Optional<Reading> earlier) {
    ZooKeeperHandle current = handle();
    return isOnline(current)
        ? latestReads.read(readIndex, position(current), earlier, () -> tryRead(current, paths))
        : Optional.empty();
  }

  private Optional<Reading> tryRead(ZooKeeperHandle current, List<String> paths) {
    return watchdog.during(
        () -> {
          try {
            MultiResponse results = new MultiResponse();
            long transaction = current.read(paths, results);
            return Optional.of(
                new Reading(
                    Optional.of(new Position(current.getSessionId(), transaction)),
                    ZooKeeperOperations.entriesOf(results.getResultList())));
          } catch (KeeperException _) {
            return Optional.empty();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
          }
        });
  }

  private static Position position(ZooKeeperHandle current) {
    return new Position(current.getSessionId(), current.lastSeen());
  }

  @Override
  public Optional<Position> position() {
    ZooKeeperHandle current = handle();
    return Optional.of(position(current)).filter(_ -> isOnline(current));
  }

  /** It does not wait. */
  private boolean isOnline(ZooKeeper current) {
    boolean connected = current.getState().isConnected();
    if (connected && stalled && probing.compareAndSet(false, true)) {
      current.multi(List.of(Op.check("/", -1)), (code, _, _, _) -> endProbe(code), null);
    }
    return connected && !stalled;
  }

  private void endProbe(int code) {
    if (code == KeeperException.Code.OK.intValue()) {
      offlineSince.set(null);
      stalled = false;
    }
    probing.set(false);
  }

  /** Whether the servers could commit a write just now. It changes nothing. */
  public boolean canCommit() {
    try {
      return apply(
              List.of(
                  new StoreOperation.Create(PROBE, new byte[0], true),
                  new StoreOperation.Delete(PROBE, 0)))
          == Outcome.APPLIED;
    } catch (SqlException e) {
      return false;
    }
  }

  @Override
  public Optional<Entry> read(String path) {
    return send(
        zooKeeper -> {
          try {
            Stat stat = new Stat();
            byte[] data = zooKeeper.getData(path, false, stat);
            return Optional.of(ZooKeeperOperations.entryOf(data, stat));
          } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
          }
        });
  }

  @Override
  public List<Optional<Entry>> readAll(List<String> paths) {
    List<Optional<Entry>> entries = new ArrayList<>();
    for (List<String> some : Lists.partition(paths, READS_PER_REQUEST)) {
      entries.addAll(
          send(
              zooKeeper ->
                  ZooKeeperOperations.entriesOf(
                      zooKeeper.multi(Lists.transform(some, Op::getData)))));
    }
    return entries;
  }

  @Override
  public List<Optional<Entry>> readEach(List<String> paths) {
    return send(zooKeeper -> ZooKeeperOperations.entriesOf(PipelinedReads.of(zooKeeper, paths)));
  }

  @Override
  public List<String> list(String path) {
    return send(zooKeeper -> zooKeeper.getChildren(path, false));
  }

  @Override
  public Outcome apply(List<StoreOperation> operations) {
    List<Op> multi = ZooKeeperOperations.multiOf(operations);
    return send(
        zooKeeper -> {
          try {
            zooKeeper.multi(multi);
            return Outcome.APPLIED;
          } catch (KeeperException.NoNodeException
              | KeeperException.NodeExistsException
              | KeeperException.BadVersionException e) {
            return Outcome.REFUSED;
          } catch (KeeperException e) {
            stalled = true;
            offlineSince.compareAndSet(null, System.nanoTime());
            return Outcome.UNKNOWN;
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Outcome.UNKNOWN;
          }
        });
  }

  /** Sends the request once there is a connection, and again for as long as it throws. */
  private <T> T send(Request<T> request) {
    return watchdog.during(() -> sendUntilAnswered(request));
  }

  /** This keeps the session. The client offers no other way to leave a server. */
  private void disconnect() {
    try {
      ZooKeeper current = handle();
      current.getTestable().closeSocket();
      // Without TLS, its thread sleeps on until it has something to send.
      current.exists("/", false, (_, _, _, _) -> {}, null);
    } catch (IOException | SqlException _) {
      // The socket or the store is closed already.
    }
  }

  private <T> T sendUntilAnswered(Request<T> request) {
    long start = System.nanoTime();
    Exception failure = null;
    while (isWorthWaiting(start) && !Thread.currentThread().isInterrupted()) {
      ZooKeeper current = handle();
      try {
        if (isOnline(current)) {
          offlineSince.set(null);
          return request.send(current);
        }
        offlineSince.compareAndSet(null, System.nanoTime());
      } catch (KeeperException e) {
        failure = e;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    throw new SqlException(
        SqlState.UNAVAILABLE,
        "the catalog cannot be reached at " + servers,
        "A majority of the coordinators must be running and reachable. Try another gateway.",
        failure);
  }

  /** A node that has long been cut off fails quickly, so that its clients can go elsewhere. */
  private boolean isWorthWaiting(long start) {
    long now = System.nanoTime();
    Long since = offlineSince.get();
    long from = since == null || since - start > 0 ? start : since;
    return now - from < timeout.toNanos() || now - start < LEAST_WAIT.toNanos();
  }

  @Override
  public void close() {
    ZooKeeper last;
    synchronized (this) {
      closed = true;
      last = handle;
    }
    try {
      last.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The client only logs the death of its two threads, and then waits for them for ever. */
  private static void superviseThreads() {
    ThreadGroup group = Thread.currentThread().getThreadGroup();
    Thread[] threads = new Thread[2 * group.activeCount() + 16];
    group.enumerate(threads);
    for (Thread thread : threads) {
      if (thread != null && thread.getClass().getEnclosingClass() == ClientCnxn.class) {
        thread.setUncaughtExceptionHandler(FailStop::stop);
      }
    }
  }
}
