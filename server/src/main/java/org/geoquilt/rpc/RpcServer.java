package org.geoquilt.rpc;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.security.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one node's methods, which may be added before or after it starts. */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  /** A method as it is served: who may call it, and what starts its handler. */
  private record Service<Q, A>(
      RpcMethod<Q, A> method,
      String version,
      Predicate<Incarnations> admitted,
      Consumer<IncomingCall<Q, A>> starter) {
    void start(Connection connection, int call, List<byte[]> attachments) {
      starter.accept(new IncomingCall<>(method, connection, call, attachments));
    }
  }

  private final Map<String, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final Set<String> complainedOf = ConcurrentHashMap.newKeySet();
  private final String name;
  private final Set<IncomingConnection> connections = ConcurrentHashMap.newKeySet();
  private final UnprovedConnections unproved = new UnprovedConnections();
  private final Channel listener;
  private final int port;
  private volatile boolean stopping;
  private volatile Predicate<Incarnations> admission = _ -> true;

  /** Listens at once, on any free port if the address has port 0. */
  public RpcServer(String name, InetSocketAddress address, Optional<Certificates> certificates) {
    this.name = name;
    Optional<SslContext> tls = certificates.filter(own -> !own.plain()).map(RpcTls::forServer);
    Optional<String> secret = certificates.filter(Certificates::plain).map(Certificates::secret);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(WireFormat.EVENT_LOOPS)
            .channelFactory(PeerHandshake.listeners(secret, name))
            .childHandler(WireFormat.pipeline(tls, this::accept))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          name + " cannot listen on " + address,
          new IOException(bound.cause().getMessage(), bound.cause()));
    }
    listener = bound.channel();
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private Connection accept(Channel channel) {
    IncomingConnection connection = new IncomingConnection(channel.eventLoop(), this, unproved);
    unproved.add(connection);
    connections.add(connection);
    var _ = connection.closed.thenRun(() -> connections.remove(connection));
    if (stopping) {
      connection.close("stopped");
    }
    return connection;
  }

  public int port() {
    return port;
  }

  /**
   * The methods that are added from now on refuse the calls that name incarnations and fail this
   * test. It runs on the event loop, so it must not wait.
   */
  public void admitOnly(Predicate<Incarnations> test) {
    admission = test;
  }

  public <Q, A> void serve(RpcMethod.Unary<Q, A> method, Function<Q, A> handler) {
    add(method, call -> call.begin(_ -> call.finish(handler.apply(call.next()))));
  }

  /** The handler gets the request, and sends its answers through the call. */
  public <Q, A> void serve(
      RpcMethod.ServerStreaming<Q, A> method, BiConsumer<Q, IncomingCall<Q, A>> handler) {
    add(method, call -> call.run(_ -> handler.accept(call.next(), call)));
  }

  /** The handler takes the requests from the call, and returns the answer. */
  public <Q, A> void serve(
      RpcMethod.ClientStreaming<Q, A> method, Function<IncomingCall<Q, A>, A> handler) {
    add(method, call -> call.begin(_ -> call.finish(handler.apply(call))));
  }

  /**
   * For a service with threads of its own. The handler runs on the event loop, so it only queues
   * the work, which must end the call with {@link IncomingCall#finish}.
   */
  public <Q, A> void serveDetached(
      RpcMethod.ServerStreaming<Q, A> method, BiConsumer<Q, IncomingCall<Q, A>> handler) {
    register(method, call -> call.beginWhenRequestsEnd(_ -> handler.accept(call.next(), call)));
  }

  /**
   * For a handler that takes microseconds and never waits. It runs on the event loop, so its caller
   * does not queue behind virtual threads that keep all the carriers busy.
   */
  public <Q, A> void serveOnEventLoop(RpcMethod.Unary<Q, A> method, Function<Q, A> handler) {
    register(
        method, call -> call.beginWhenRequestsEnd(_ -> call.finish(handler.apply(call.next()))));
  }

  private <Q, A> void add(RpcMethod<Q, A> method, Consumer<IncomingCall<Q, A>> handler) {
    register(
        method, call -> Thread.ofVirtual().name(method.name()).start(() -> handler.accept(call)));
  }

  private <Q, A> void register(RpcMethod<Q, A> method, Consumer<IncomingCall<Q, A>> starter) {
    services.put(
        method.name(), new Service<>(method, WireFormat.versionOf(method), admission, starter));
  }

  /** Starts a call for which there is no {@link #refusal}. */
  void start(MethodDeclaration method, Connection connection, int call, List<byte[]> attachments) {
    services.get(method.name()).start(connection, call, attachments);
  }

  /** Returns null if the call is meant for this node, and in a version that it speaks. */
  String refusal(MethodDeclaration method, Optional<Incarnations> between) {
    Service<?, ?> service = services.get(method.name());
    if (!name.equals(method.addressee())) {
      return "this is " + name;
    } else if (stopping) {
      return name + " is stopping";
    } else if (service == null) {
      return name + " does not serve " + method.name();
    } else if (between.isPresent() && !service.admitted.test(between.get())) {
      return name + " has just restarted, or belongs to another copy of the cluster";
    } else if (service.version.equals(method.version())) {
      return null;
    }
    String refusal =
        "%s runs another release: it speaks version %s of %s, and the caller %s"
            .formatted(name, service.version, method.name(), method.version());
    if (complainedOf.add(method.name())) {
      LOG.error(refusal);
    }
    return refusal;
  }

  /** Refuses new calls, which go to other replicas, and waits so long at most for the others. */
  public void finish(Duration limit) {
    stop(IncomingConnection::drain, limit);
  }

  /** Cancels the calls in progress, and frees the port. */
  @Override
  public void close() {
    stop(connection -> connection.close("stopped"), WireFormat.CLOSE_LIMIT);
    WireFormat.awaitClosedSockets();
  }

  private void stop(Consumer<IncomingConnection> ending, Duration limit) {
    stopping = true;
    listener.close().awaitUninterruptibly(WireFormat.CLOSE_LIMIT.toMillis());
    List<IncomingConnection> left = List.copyOf(connections);
    CountDownLatch ended = new CountDownLatch(left.size());
    for (IncomingConnection connection : left) {
      var _ = connection.closed.thenRun(ended::countDown);
      connection.execute(() -> ending.accept(connection));
    }
    try {
      var _ = ended.await(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
