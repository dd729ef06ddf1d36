package org.geoquilt.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.geoquilt.security.Secrets;

/**
 * Mutual challenge and response with a shared secret (as SKID3), before the first frame in either
 * direction. The secret never crosses the wire, and afterwards the connection costs nothing more.
 *
 * <pre>
 * caller: nonce
 * called: nonce, HMAC(secret, "called", its name, both nonces)
 * caller: HMAC(secret, "caller", the name that it calls, both nonces)
 * </pre>
 *
 * The name is in both proofs, so a stranger on the port of a node that is down cannot pass a
 * handshake on to another node. It does not stop one who can change packets on their way; TLS does.
 */
final class PeerHandshake extends ChannelDuplexHandler {
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;

  /** As long as a silent peer gets once it is connected. */
  private static final Duration LIMIT = WireFormat.PING_INTERVAL.multipliedBy(3).dividedBy(2);

  private final String secret;
  private final String called;
  private final boolean calling;
  private final byte[] nonce = HexFormat.of().parseHex(Secrets.random());
  private final ByteBuffer heard = ByteBuffer.allocate(NONCE_BYTES + PROOF_BYTES);
  private PendingWriteQueue held;
  private Future<?> deadline;

  private PeerHandshake(String secret, String called, boolean calling) {
    this.secret = secret;
    this.called = called;
    this.calling = calling;
  }

  /** Sockets to the node of this name. Without a secret they are ordinary ones. */
  static ChannelFactory<Channel> connections(Optional<String> secret, String peer) {
    return () -> {
      Channel channel = new NioSocketChannel();
      secret.ifPresent(key -> channel.pipeline().addFirst(new PeerHandshake(key, peer, true)));
      return channel;
    };
  }

  /** Likewise, the sockets on which that node listens. */
  static ChannelFactory<ServerChannel> listeners(Optional<String> secret, String name) {
    return () -> {
      ServerChannel listener = new NioServerSocketChannel();
      secret.ifPresent(key -> listener.pipeline().addFirst(new Acceptor(key, name)));
      return listener;
    };
  }

  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final String secret;
    private final String name;

    Acceptor(String secret, String name) {
      this.secret = secret;
      this.name = name;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      ((Channel) accepted).pipeline().addFirst(new PeerHandshake(secret, name, false));
      context.fireChannelRead(accepted);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    held = new PendingWriteQueue(context);
    deadline =
        context
            .executor()
            .schedule(() -> refuse(context, "did not answer"), LIMIT.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (calling) {
      say(context, nonce);
    }
    context.fireChannelActive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    held.add(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    while (bytes.isReadable() && heard.hasRemaining()) {
      heard.put(bytes.readByte());
      if (!calling && heard.position() == NONCE_BYTES) {
        say(context, nonce, proof(false));
      }
    }
    if (heard.hasRemaining()) {
      bytes.release();
    } else if (MessageDigest.isEqual(
        proof(!calling), Arrays.copyOfRange(heard.array(), NONCE_BYTES, heard.limit()))) {
      admit(context, bytes);
    } else {
      bytes.release();
      refuse(context, "does not know this cluster's secret, or is another node");
    }
  }

  private byte[] proof(boolean ofCaller) {
    String own = HexFormat.of().formatHex(nonce);
    String other = HexFormat.of().formatHex(heard.array(), 0, NONCE_BYTES);
    return Secrets.sign(
        secret, (ofCaller ? "caller" : "called") + (calling ? own + other : other + own) + called);
  }

  private static void say(ChannelHandlerContext context, byte[]... words) {
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(words));
  }

  private void admit(ChannelHandlerContext context, ByteBuf rest) {
    if (calling) {
      var _ = context.write(Unpooled.wrappedBuffer(proof(true)));
    }
    var _ = held.removeAndWriteAll();
    context.pipeline().remove(this);
    context.flush();
    context.fireChannelRead(rest);
  }

  private void refuse(ChannelHandlerContext context, String why) {
    if (calling) {
      context.fireExceptionCaught(new IOException(called + " " + why));
    }
    var _ = context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    deadline.cancel(false);
    if (!held.isEmpty()) {
      held.removeAndFailAll(new IOException("the connection ended before its handshake"));
    }
  }
}
