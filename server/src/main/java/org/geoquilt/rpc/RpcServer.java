package org.geoquilt.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.geoquilt.security.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one node's methods, which may be added before or after it starts. */
public final class RpcServer implements AutoCloseable {
  /** It would print a stack trace for each call that is cancelled while its answer waits. */
  private static final java.util.logging.Logger STREAMS =
      java.util.logging.Logger.getLogger("io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler");

  static {
    STREAMS.setFilter(entry -> !"Stream Error".equals(entry.getMessage()));
  }

  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final int MAX_CALLS_PER_CONNECTION = 10_000;

  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private final Set<String> complainedOf = ConcurrentHashMap.newKeySet();
  private final String name;
  private final Server server;
  private volatile Predicate<Incarnations> admission = _ -> true;

  /** Listens at once, on any free port if the address has port 0. */
  public RpcServer(String name, InetSocketAddress address, Optional<Certificates> certificates) {
    this.name = name;
    HandlerRegistry registry =
        new HandlerRegistry() {
          @Override
          public ServerMethodDefinition<?, ?> lookupMethod(String method, String authority) {
            return methods.get(method);
          }
        };
    server =
        NettyServerBuilder.forAddress(address)
            .sslContext(
                certificates.filter(own -> !own.plain()).map(RpcTls::forServer).orElse(null))
            .channelFactory(
                PeerHandshake.listeners(
                    certificates.filter(Certificates::plain).map(Certificates::secret), name))
            .bossEventLoopGroup(WireFormat.EVENT_LOOPS)
            .workerEventLoopGroup(WireFormat.EVENT_LOOPS)
            .directExecutor()
            .fallbackHandlerRegistry(registry)
            .flowControlWindow(WireFormat.WINDOW_BYTES)
            .maxInboundMessageSize(Chunks.BYTES)
            .withChildOption(ChannelOption.ALLOCATOR, NetworkBuffers.ALLOCATOR)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(2 * WireFormat.PING_INTERVAL.toSeconds(), SECONDS)
            .keepAliveTimeout(2 * WireFormat.PING_TIMEOUT.toSeconds(), SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .build();
    try {
      server.start();
    } catch (IOException e) {
      throw new UncheckedIOException(name + " cannot listen on " + address, e);
    }
  }

  public int port() {
    return server.getPort();
  }

  /**
   * The methods that are added from now on refuse the calls that name incarnations and fail this
   * test. It runs on the event loop, so it must not wait.
   */
  public void admitOnly(Predicate<Incarnations> test) {
    admission = test;
  }

  public <Q, A> void serve(RpcMethod.Unary<Q, A> method, Function<Q, A> handler) {
    add(method, call -> call.send(handler.apply(call.next())));
  }

  /** The handler gets the request, and sends its answers through the call. */
  public <Q, A> void serve(
      RpcMethod.ServerStreaming<Q, A> method, BiConsumer<Q, IncomingCall<Q, A>> handler) {
    add(method, call -> handler.accept(call.next(), call));
  }

  /** The handler takes the requests from the call, and returns the answer. */
  public <Q, A> void serve(
      RpcMethod.ClientStreaming<Q, A> method, Function<IncomingCall<Q, A>, A> handler) {
    add(method, call -> call.send(handler.apply(call)));
  }

  /**
   * For a service with threads of its own. The handler runs on the event loop, so it only queues
   * the work, which must end the call with {@link IncomingCall#finish}.
   */
  public <Q, A> void serveDetached(
      RpcMethod.ServerStreaming<Q, A> method, BiConsumer<Q, IncomingCall<Q, A>> handler) {
    register(method, call -> call.listen(() -> call.begin(_ -> handler.accept(call.next(), call))));
  }

  private <Q, A> void add(RpcMethod<Q, A> method, Consumer<IncomingCall<Q, A>> handler) {
    register(
        method,
        call -> {
          ServerCall.Listener<byte[]> listener = call.listen(() -> {});
          Thread.ofVirtual().name(method.name()).start(() -> call.run(handler));
          return listener;
        });
  }

  private <Q, A> void register(
      RpcMethod<Q, A> method, Function<IncomingCall<Q, A>, ServerCall.Listener<byte[]>> start) {
    Predicate<Incarnations> admitted = admission;
    ServerCallHandler<byte[], byte[]> starter =
        (call, headers) -> {
          String refusal = refusal(method, headers, admitted);
          if (refusal != null) {
            call.close(Status.UNAVAILABLE.withDescription(refusal), new Metadata());
            return new ServerCall.Listener<>() {};
          }
          return start.apply(new IncomingCall<>(method, call));
        };
    methods.put(
        method.name(),
        ServerMethodDefinition.create(WireFormat.describe(method, Integer.MAX_VALUE), starter));
  }

  /** Null if the call is meant for this node, and in a version that it speaks. */
  private String refusal(
      RpcMethod<?, ?> method, Metadata headers, Predicate<Incarnations> admitted) {
    String between = headers.get(WireFormat.INCARNATIONS);
    String theirs = headers.get(WireFormat.VERSION);
    String ours = WireFormat.versionOf(method);
    if (!name.equals(headers.get(WireFormat.ADDRESSEE))) {
      return "this is " + name;
    } else if (between != null && !admitted.test(Incarnations.parse(between))) {
      return name + " has just restarted, or belongs to another copy of the cluster";
    } else if (ours.equals(theirs)) {
      return null;
    }
    String refusal =
        "%s runs another release: it speaks version %s of %s, and the caller %s"
            .formatted(name, ours, method.name(), theirs);
    if (complainedOf.add(method.name())) {
      LOG.error(refusal);
    }
    return refusal;
  }

  /** Refuses new calls, which go to other replicas, and waits so long at most for the others. */
  public void finish(Duration limit) {
    try {
      server.shutdown().awaitTermination(limit.toSeconds(), SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Cancels the calls in progress, and frees the port. */
  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(WireFormat.PING_TIMEOUT.toSeconds(), SECONDS);
      WireFormat.awaitClosedSockets();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
