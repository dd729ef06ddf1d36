package org.geoquilt.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Serves small pages over plain HTTP, one for each connection. It shares the event loop of the
 * calls between nodes, so it costs no thread, and it answers only while that loop turns.
 */
public final class PlainHttpServer implements AutoCloseable {
  /** A further one pushes out the oldest that has asked nothing, or is closed unread. */
  private static final int MAX_CONNECTIONS = 64;

  /** From connecting to the end of the answer. */
  private static final Duration CONNECTION_LIMIT = Duration.ofSeconds(15);

  /** An HTTP status, and a body of a media type. */
  public record Page(int status, String type, String body) {
    public static Page line(int status, String text) {
      return new Page(status, "text/plain; charset=utf-8", text + "\n");
    }
  }

  private final Function<String, Page> pages;
  private final Set<Channel> open = new HashSet<>();
  private final SequencedSet<Channel> silent = new LinkedHashSet<>();
  private final Channel listener;

  /** The function is given a path, on a thread of its own. */
  public PlainHttpServer(InetSocketAddress address, Function<String, Page> pages)
      throws IOException {
    this.pages = pages;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(WireFormat.EVENT_LOOPS)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException("cannot listen on " + address, bound.cause());
    }
    listener = bound.channel();
  }

  private void admit(Channel channel) {
    if (!enter(channel)) {
      var _ = channel.close();
      return;
    }
    Future<?> limit =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                CONNECTION_LIMIT.toSeconds(),
                TimeUnit.SECONDS);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  limit.cancel(false);
                  leave(channel);
                });
    channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
  }

  private synchronized boolean enter(Channel channel) {
    if (open.size() >= MAX_CONNECTIONS) {
      if (silent.isEmpty()) {
        return false;
      }
      Channel oldest = silent.removeFirst();
      open.remove(oldest);
      var _ = oldest.close();
    }
    open.add(channel);
    silent.add(channel);
    return true;
  }

  private synchronized void heardFrom(Channel channel) {
    silent.remove(channel);
  }

  private synchronized void leave(Channel channel) {
    open.remove(channel);
    silent.remove(channel);
  }

  private final class Exchange extends SimpleChannelInboundHandler<HttpRequest> {
    private boolean asked;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
      if (!asked) {
        asked = true;
        heardFrom(context.channel());
        String path = new QueryStringDecoder(request.uri()).rawPath();
        Thread.startVirtualThread(() -> answer(context.channel(), pages.apply(path)));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }

  private static void answer(Channel channel, Page page) {
    byte[] body = page.body.getBytes(UTF_8);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(page.status),
            Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, page.type)
        .set(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void close() {
    var _ = listener.close().awaitUninterruptibly();
    WireFormat.awaitClosedSockets();
  }
}
