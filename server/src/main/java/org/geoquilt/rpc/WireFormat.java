package org.geoquilt.rpc;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.FailStop;

/** What clients and servers agree on besides {@link Frame}s, and the threads that they share. */
final class WireFormat {
  /** A caller gives a silent peer up after one and a half of these. */
  static final Duration PING_INTERVAL = Duration.ofSeconds(10);

  /** How long closing waits for an event loop that does not respond. */
  static final Duration CLOSE_LIMIT = Duration.ofSeconds(5);

  /** Bytes in flight in one call. It is fixed, so that memory does not grow with latency. */
  static final int WINDOW_BYTES = 1 << 19;

  /**
   * Raise it when two releases must not work together though their records have the same shape:
   * when a key, a hash or a function's result changes.
   */
  private static final int PROTOCOL = 6;

  /**
   * Shared by all the process's connections: one daemon thread for every two processors, and at
   * most eight. A loop writes to its peers one after another, and a gateway calls hundreds at once.
   */
  static final EventLoopGroup EVENT_LOOPS =
      new NioEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8), eventLoopThreads());

  private static final int PAGE_BYTES = 8192;

  /** The pool grows by 2 MiB at a time, which is half of Netty's usual step. */
  private static final int CHUNK_ORDER = 8;

  private static final int ARENAS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

  private static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          true,
          ARENAS,
          ARENAS,
          PAGE_BYTES,
          CHUNK_ORDER,
          PooledByteBufAllocator.defaultSmallCacheSize(),
          PooledByteBufAllocator.defaultNormalCacheSize(),
          false);

  /** Once the kernel's buffer is full, frames wait where their calls can still take turns. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(16 << 10, 32 << 10);

  /** A failure travels in one frame. */
  private static final int MAX_FAILURE_CHARACTERS = 800;

  private record Failure(SqlState state, String message, String hint) {}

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

  /** Sets up a new socket, at either end. */
  static ChannelHandler pipeline(Optional<SslContext> tls, Function<Channel, Connection> end) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(ALLOCATOR).setWriteBufferWaterMark(WATER_MARK);
        tls.ifPresent(context -> channel.pipeline().addLast(RpcTls.newHandler(context, channel)));
        channel.pipeline().addLast(end.apply(channel));
      }
    };
  }

  static byte[] encodeFailure(SqlException error) {
    return RecordCodec.of(Failure.class)
        .encode(new Failure(error.state(), cut(error.getMessage()), cut(error.hint())));
  }

  static SqlException decodeFailure(byte[] payload) {
    Failure failure = RecordCodec.of(Failure.class).decode(payload);
    return new SqlException(failure.state(), failure.message(), failure.hint(), null);
  }

  static String cut(String text) {
    return text == null || text.length() <= MAX_FAILURE_CHARACTERS
        ? text
        : text.substring(0, MAX_FAILURE_CHARACTERS) + "...";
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
            .awaitUninterruptibly(CLOSE_LIMIT.toMillis());
      }
    }
  }
}
