package org.geoquilt.rpc;

import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.FailStop;

/** What clients and servers agree on. To gRPC, every method streams {@link Chunks}. */
final class WireFormat {
  /** The least that gRPC allows. */
  static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  /** Bytes in flight on one stream. It is fixed, so that memory does not grow with latency. */
  static final int WINDOW_BYTES = 1 << 19;

  /** The node that the caller means, since an address may have passed to another. */
  static final Metadata.Key<String> ADDRESSEE =
      Metadata.Key.of("addressee", Metadata.ASCII_STRING_MARSHALLER);

  /** See {@link #versionOf}. */
  static final Metadata.Key<String> VERSION =
      Metadata.Key.of("version", Metadata.ASCII_STRING_MARSHALLER);

  /** {@link Incarnations}, from a caller that has a catalog. */
  static final Metadata.Key<String> INCARNATIONS =
      Metadata.Key.of("incarnations", Metadata.ASCII_STRING_MARSHALLER);

  /**
   * Raise it when two releases must not work together though their records have the same shape:
   * when a key, a hash or a function's result changes.
   */
  private static final int PROTOCOL = 4;

  /** Shared by all the process's connections: one daemon thread for every eight processors. */
  static final EventLoopGroup EVENT_LOOPS =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8),
          eventLoopThreads(),
          NioIoHandler.newFactory());

  private static final Metadata.Key<byte[]> FAILURE =
      Metadata.Key.of("failure-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** Trailers are limited to 8 KiB, and a character takes up to four bytes in them. */
  private static final int MAX_FAILURE_CHARACTERS = 800;

  private record Failure(SqlState state, String message, String hint) {}

  private static final class Message extends ByteArrayInputStream implements KnownLength {
    Message(byte[] bytes) {
      super(bytes);
    }
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new Message(message);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        byte[] message = new byte[stream.available()];
        stream.readNBytes(message, 0, message.length);
        return message;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private WireFormat() {}

  /**
   * The protocol, and the shapes of the request and the answer. Both ends must agree before a
   * handler runs, so a node of another release is like one that is down, and never half understood.
   */
  static String versionOf(RpcMethod<?, ?> method) {
    return PROTOCOL
        + "."
        + Integer.toHexString(RecordCodec.of(method.request()).fingerprint())
        + "."
        + Integer.toHexString(RecordCodec.of(method.answer()).fingerprint());
  }

  /** For requests of up to so many bytes. */
  static MethodDescriptor<byte[], byte[]> describe(RpcMethod<?, ?> method, int requestBytes) {
    // Told that there is one request, gRPC sends it with the headers and the end, in one write.
    MethodDescriptor.MethodType type =
        method instanceof RpcMethod.ClientStreaming || requestBytes >= Chunks.BYTES
            ? MethodDescriptor.MethodType.BIDI_STREAMING
            : MethodDescriptor.MethodType.SERVER_STREAMING;
    return MethodDescriptor.newBuilder(new Bytes(), new Bytes())
        .setFullMethodName(method.name())
        .setType(type)
        .build();
  }

  static Metadata trailersOf(SqlException error) {
    Failure failure = new Failure(error.state(), cut(error.getMessage()), cut(error.hint()));
    Metadata trailers = new Metadata();
    trailers.put(FAILURE, RecordCodec.of(Failure.class).encode(failure));
    return trailers;
  }

  private static String cut(String text) {
    return text == null || text.length() <= MAX_FAILURE_CHARACTERS
        ? text
        : text.substring(0, MAX_FAILURE_CHARACTERS) + "...";
  }

  /** What a call that did not end well throws at its caller. */
  static RuntimeException failureOf(String peer, Status status, Metadata trailers) {
    byte[] sent = trailers.get(FAILURE);
    if (sent != null) {
      Failure failure = RecordCodec.of(Failure.class).decode(sent);
      return new SqlException(failure.state(), failure.message(), failure.hint(), null);
    }
    String detail =
        status.getCause() == null ? status.getDescription() : status.getCause().getMessage();
    return new RpcException(peer, status.getCode() + ", " + detail, status.getCause());
  }

  /** Netty logs whatever ends a loop, and goes on without it. These are never shut down. */
  private static ThreadFactory eventLoopThreads() {
    ThreadFactory threads =
        Thread.ofPlatform()
            .name("rpc-", 0)
            .daemon()
            .uncaughtExceptionHandler(FailStop::stop)
            .factory();
    return loop ->
        threads.newThread(
            () -> {
              loop.run();
              FailStop.stop(Thread.currentThread(), null);
            });
  }

  /** The JDK keeps a closed channel's socket, and so its port, until its loop selects again. */
  static void awaitClosedSockets() {
    for (EventExecutor loop : EVENT_LOOPS) {
      for (int turn = 0; turn < 2 && !loop.inEventLoop(); turn++) {
        loop.schedule(() -> {}, 1, TimeUnit.MILLISECONDS)
            .awaitUninterruptibly(PING_TIMEOUT.toMillis());
      }
    }
  }
}
