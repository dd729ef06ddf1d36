package org.geoquilt.metadata.zookeeper;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A failure detector for a client's server. ZooKeeper's client waits two thirds of its session for
 * a server that is paused, and a third for each attempt to connect to it. So when requests stall,
 * this knocks at every server: it connects, and says nothing. A live server hangs up at once, even
 * during an election or a slow commit. Of a paused one only the kernel answers. Thread-safe.
 */
final class ServerWatchdog {
  /** How long no request must have ended before it knocks, and how long it then waits. */
  private record Patience(Duration stall, int knockMillis) {}

  private static final Patience USUAL = new Patience(Duration.ofMillis(300), 1000);

  /** This leaves a paused server before that server's followers do. */
  private static final Patience PROMPT = new Patience(Duration.ofMillis(125), 300);

  /** A thousand clients of a catalog that is merely slow must not add much to its load. */
  private static final Duration FIRST_REST = Duration.ofSeconds(1);

  private static final int MOST_RESTS = 8;

  private final LocalFirstHostProvider choice;
  private final Runnable disconnect;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicLong ended = new AtomicLong();
  private final AtomicBoolean watching = new AtomicBoolean();
  private volatile Patience patience = USUAL;

  /** The action makes the client give up its server, and try the next. */
  ServerWatchdog(LocalFirstHostProvider choice, Runnable disconnect) {
    this.choice = choice;
    this.disconnect = disconnect;
  }

  /** From now on it has less patience, since clients wait for its node. */
  void bePrompt() {
    patience = PROMPT;
  }

  /** Runs a request, and watches over it. */
  <T> T during(Supplier<T> request) {
    waiting.incrementAndGet();
    try {
      beginWatching();
      return request.get();
    } finally {
      ended.incrementAndGet();
      waiting.decrementAndGet();
    }
  }

  private void beginWatching() {
    if (choice.size() > 1 && waiting.get() > 0 && watching.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::watch);
    }
  }

  private void watch() {
    try {
      for (int rests = 1; waiting.get() > 0; ) {
        long before = ended.get();
        Uninterruptibles.sleepUninterruptibly(patience.stall);
        if (ended.get() != before) {
          rests = 1;
        } else if (waiting.get() > 0) {
          leaveSilentServer(before);
          Uninterruptibles.sleepUninterruptibly(FIRST_REST.multipliedBy(rests));
          rests = Math.min(2 * rests, MOST_RESTS);
        }
      }
    } finally {
      watching.set(false);
    }
    beginWatching();
  }

  /** If all seem silent, it is more likely this node that was paused or cut off. */
  private void leaveSilentServer(long endedBefore) {
    Set<InetSocketAddress> silent = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (InetSocketAddress server : choice.servers()) {
        threads.execute(
            () -> {
              if (isSilent(server, patience.knockMillis)) {
                silent.add(server);
              }
            });
      }
    }
    if (silent.size() < choice.size() && choice.avoid(silent) && ended.get() == endedBefore) {
      disconnect.run();
    }
  }

  /** Knocks at a server, and says whether it gave no sign of life in time. */
  static boolean isSilent(InetSocketAddress server, int millis) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(server.getHostString(), server.getPort()), millis);
      socket.setSoTimeout(millis);
      socket.shutdownOutput();
      var _ = socket.getInputStream().read();
      return false;
    } catch (IOException e) {
      // The client notices a refusal or a reset by itself.
      return e instanceof SocketTimeoutException;
    }
  }
}
