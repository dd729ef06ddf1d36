package org.geoquilt.rpc;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.ConnectTimeoutException;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.security.Certificates;

/**
 * Calls other nodes by name. It connects to a peer on the first call, and hangs up when idle. All
 * methods but the waits of {@link OutgoingCall} and {@link #call} return without waiting for the
 * peer.
 */
public final class RpcClient implements AutoCloseable {
  /** By then an idle link's pings have cost about as much as connecting again would. */
  private static final int IDLE_MINUTES = 1;

  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  private final Function<String, Optional<String>> addresses;
  private final Function<String, Optional<Incarnations>> incarnations;
  private final Optional<SslContext> tls;
  private final Optional<String> secret;
  private final Map<String, PeerChannel> connections = new ConcurrentHashMap<>();

  private record PeerChannel(String address, InetSocketAddress resolved, ManagedChannel channel) {}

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
    byte[] message = RecordCodec.of(method.request()).encode(request);
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(limit.toNanos(), NANOSECONDS);
    try (OutgoingCall<Q, A> call = start(peer, method, options, message.length, _ -> {})) {
      call.sendOnly(message);
      return call.onlyAnswer();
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
    byte[] message = RecordCodec.of(method.request()).encode(request);
    OutgoingCall<Q, A> call = start(peer, method, CallOptions.DEFAULT, message.length, onArrival);
    call.sendOnly(message);
    return call;
  }

  /** Starts a call that goes on with {@link OutgoingCall#send} and {@link OutgoingCall#finish}. */
  public <Q, A> OutgoingCall<Q, A> open(String peer, RpcMethod.ClientStreaming<Q, A> method) {
    return start(peer, method, CallOptions.DEFAULT, 0, _ -> {});
  }

  private <Q, A> OutgoingCall<Q, A> start(
      String peer,
      RpcMethod<Q, A> method,
      CallOptions options,
      int requestBytes,
      Consumer<OutgoingCall<Q, A>> onArrival) {
    NetworkBuffers.awaitRoom(requestBytes);
    PeerChannel connection = connectionTo(peer);
    // After the address, so that a peer that has just moved is not called as its former self.
    Optional<Incarnations> between = incarnations.apply(peer);
    OutgoingCall<Q, A> call =
        new OutgoingCall<>(
            peer,
            method,
            connection.channel.newCall(WireFormat.describe(method, requestBytes), options));
    call.start(between, requestBytes, status -> reconsider(peer, connection, status), onArrival);
    return call;
  }

  private PeerChannel connectionTo(String peer) {
    String address =
        addresses.apply(peer).orElseThrow(() -> new RpcException(peer, "no known address", null));
    PeerChannel known = connections.get(peer);
    if (known != null && known.address.equals(address)) {
      return known;
    } else if (known != null) {
      drop(peer, known);
    }
    return connections.computeIfAbsent(
        peer,
        _ -> {
          InetSocketAddress resolved = resolve(address);
          return new PeerChannel(address, resolved, connect(peer, resolved));
        });
  }

  /**
   * gRPC fails calls at once while it backs off, for up to two minutes. A refusal is quick to
   * repeat, so the next call tries afresh and reaches a peer that has just restarted. A silent peer
   * would make every such call wait, so there the calls keep failing while the channel tries again.
   */
  private void reconsider(String peer, PeerChannel connection, Status status) {
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      return;
    }
    if (isRefusal(status.getCause())) {
      drop(peer, connection);
    } else {
      connection.channel.resetConnectBackoff();
      Thread.startVirtualThread(() -> dropIfMoved(peer, connection));
    }
  }

  /** A port that is closing resets a connection that it would refuse a moment later. */
  private static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        ? !(cause instanceof ConnectTimeoutException)
        : cause instanceof SocketException
            && String.valueOf(cause.getMessage()).startsWith("Connection reset");
  }

  /** A machine that is replaced may pass on its name, and leave its old address silent. */
  private void dropIfMoved(String peer, PeerChannel connection) {
    InetSocketAddress now = resolve(connection.address);
    if (!now.isUnresolved() && !now.equals(connection.resolved)) {
      drop(peer, connection);
    }
  }

  private static InetSocketAddress resolve(String address) {
    HostAndPort target = HostAndPort.fromString(address);
    return new InetSocketAddress(target.getHost(), target.getPort());
  }

  private void drop(String peer, PeerChannel connection) {
    if (connections.remove(peer, connection)) {
      connection.channel.shutdown();
    }
  }

  private ManagedChannel connect(String peer, InetSocketAddress address) {
    NettyChannelBuilder builder = NettyChannelBuilder.forAddress(address);
    tls.ifPresentOrElse(
        context -> builder.sslContext(context).overrideAuthority(Certificates.MEMBER_NAME),
        builder::usePlaintext);
    return builder
        .channelFactory(PeerHandshake.connections(secret, peer))
        .eventLoopGroup(WireFormat.EVENT_LOOPS)
        .directExecutor()
        .disableRetry()
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .flowControlWindow(WireFormat.WINDOW_BYTES)
        .maxInboundMessageSize(Chunks.BYTES)
        .withOption(ChannelOption.ALLOCATOR, NetworkBuffers.ALLOCATOR)
        .idleTimeout(IDLE_MINUTES, MINUTES)
        .keepAliveTime(WireFormat.PING_INTERVAL.toSeconds(), SECONDS)
        .keepAliveTimeout(WireFormat.PING_TIMEOUT.toSeconds(), SECONDS)
        // A paused peer's kernel still accepts connections; only a ping ends that handshake.
        .keepAliveWithoutCalls(true)
        .build();
  }

  /** Cancels the calls in progress. */
  @Override
  public void close() {
    connections.values().forEach(connection -> connection.channel.shutdownNow());
  }
}
