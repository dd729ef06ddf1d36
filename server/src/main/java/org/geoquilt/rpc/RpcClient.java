package org.geoquilt.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Certificates;

/**
 * Calls other nodes by name. It connects to a peer on the first call, and hangs up when idle. All
 * methods but the waits of {@link OutgoingCall} and {@link #call} return without waiting for the
 * peer.
 */
public final class RpcClient implements AutoCloseable {

  private final Function<String, Optional<String>> addresses;
  private final Function<String, Optional<Incarnations>> incarnations;
  private final Optional<SslContext> tls;
  private final Optional<String> secret;

  /** For each peer, the connection that new calls take. */
  private final Map<String, OutgoingConnection> current = new ConcurrentHashMap<>();

  /** These include the connections that were replaced, and still carry their last calls. */
  private final Set<OutgoingConnection> open = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  /** The function gives a node's {@code host:port}. It is asked on every call, so it caches. */
  public RpcClient(
      Function<String, Optional<String>> addresses, Optional<Certificates> certificates) {
    this(addresses, _ -> Optional.empty(), certificates);
  }

  /** The same, for a node whose calls say which start of the peer they are meant for. */
  public RpcClient(
      Function<String, Optional<String>> addresses,
      Function<String, Optional<Incarnations>> incarnations,
      Optional<Certificates> certificates) {
    this.addresses = addresses;
    this.incarnations = incarnations;
    tls = certificates.filter(own -> !own.plain()).map(RpcTls::forClient);
    secret = certificates.filter(Certificates::plain).map(Certificates::secret);
  }

  /** Waits for the answer, at most for the time limit. */
  public <Q, A> A call(String peer, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    try (OutgoingCall<Q, A> call = start(peer, method, request, limit, _ -> {})) {
      return call.onlyAnswer();
    }
  }

  /**
   * Waits for the answer too, but asks after each pause whether it is still wanted. If not, it
   * cancels the call and returns nothing.
   */
  public <Q, A> Optional<A> callUnless(
      String peer,
      RpcMethod.Unary<Q, A> method,
      Q request,
      Duration limit,
      Duration pause,
      BooleanSupplier givesUp) {
    CountDownLatch arrived = new CountDownLatch(1);
    try (OutgoingCall<Q, A> call =
        start(peer, method, request, limit, each -> noteEnd(each, arrived))) {
      while (!Uninterruptibles.awaitUninterruptibly(arrived, pause)) {
        if (givesUp.getAsBoolean() && !call.hasEnded()) {
          return Optional.empty();
        }
      }
      return Optional.of(call.onlyAnswer());
    }
  }

  private static void noteEnd(OutgoingCall<?, ?> call, CountDownLatch arrived) {
    if (call.hasEnded() || call.isFull()) {
      arrived.countDown();
    }
  }

  /**
   * Asks all the peers at once, and returns the answers of those that could be reached in time. If
   * one refuses for lack of a right, so does this.
   */
  public <Q, A> Map<String, A> callAll(
      Set<String> peers, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    Map<String, A> answers = new ConcurrentHashMap<>();
    AtomicReference<SqlException> refusal = new AtomicReference<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String peer : peers) {
        threads.execute(
            () -> {
              try {
                answers.put(peer, call(peer, method, request, limit));
              } catch (RpcException _) {
                // It is left out.
              } catch (SqlException e) {
                if (e.state() == SqlState.INSUFFICIENT_PRIVILEGE) {
                  refusal.set(e);
                }
              }
            });
      }
    }
    if (refusal.get() != null) {
      throw refusal.get();
    }
    return answers;
  }

  /** Starts a call whose answers are read with {@link OutgoingCall#next}. */
  public <Q, A> OutgoingCall<Q, A> open(
      String peer, RpcMethod.ServerStreaming<Q, A> method, Q request) {
    return open(peer, method, request, _ -> {});
  }

  /**
   * The same, for one thread that reads many calls. {@code onArrival} runs once for each answer and
   * once for the end, and each time one more {@link OutgoingCall#next} will not wait. It runs on
   * the event loop, possibly before this returns, so it should do no more than add to a queue.
   */
  public <Q, A> OutgoingCall<Q, A> open(
      String peer,
      RpcMethod.ServerStreaming<Q, A> method,
      Q request,
      Consumer<OutgoingCall<Q, A>> onArrival) {
    return start(peer, method, request, null, onArrival);
  }

  /** Starts a call that goes on with {@link OutgoingCall#send} and {@link OutgoingCall#finish}. */
  public <Q, A> OutgoingCall<Q, A> open(String peer, RpcMethod.ClientStreaming<Q, A> method) {
    return start(peer, method, null, null, _ -> {});
  }

  private <Q, A> OutgoingCall<Q, A> start(
      String peer,
      RpcMethod<Q, A> method,
      Q request,
      Duration limit,
      Consumer<OutgoingCall<Q, A>> onArrival) {
    OutgoingCall<Q, A> call = new OutgoingCall<>(connectionTo(peer), method, onArrival);
    // After the address, so that a peer that has just moved is not called as its former self.
    call.start(incarnations.apply(peer), request, limit);
    return call;
  }

  private OutgoingConnection connectionTo(String peer) {
    String address =
        addresses.apply(peer).orElseThrow(() -> new RpcException(peer, "no known address", null));
    while (true) {
      OutgoingConnection known = current.get(peer);
      if (known != null && known.address.equals(address) && known.tryUse()) {
        return known;
      }
      OutgoingConnection fresh = new OutgoingConnection(peer, address, this::forget);
      if (known == null
          ? current.putIfAbsent(peer, fresh) == null
          : current.replace(peer, known, fresh)) {
        connect(fresh);
        return fresh;
      }
    }
  }

  private void connect(OutgoingConnection connection) {
    open.add(connection);
    if (closed) {
      hangUp(connection);
    } else {
      connection.connect(tls, secret);
    }
  }

  private void forget(OutgoingConnection ended) {
    open.remove(ended);
    Optional<OutgoingConnection> successor = closed ? Optional.empty() : ended.successor();
    if (successor.isEmpty()) {
      current.remove(ended.peer, ended);
    } else if (current.replace(ended.peer, ended, successor.get())) {
      Thread.startVirtualThread(() -> connect(successor.get()));
    }
  }

  /**
   * Gives later calls a new connection to each peer that has sent nothing for so long. TCP doubles
   * its pauses, so after a cut an old connection may stay silent for as long again. The calls in
   * progress keep theirs.
   */
  public void replaceConnectionsSilentFor(Duration silence) {
    current.values().forEach(each -> each.execute(() -> each.retireIfSilentFor(silence)));
  }

  private static void hangUp(OutgoingConnection connection) {
    connection.execute(() -> connection.close("this node is stopping"));
  }

  /** Cancels the calls in progress. */
  @Override
  public void close() {
    closed = true;
    open.forEach(RpcClient::hangUp);
  }
}
