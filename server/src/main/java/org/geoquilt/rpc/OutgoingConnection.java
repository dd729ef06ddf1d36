package org.geoquilt.rpc;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.geoquilt.rpc.HasAttachments.Attachment;

/**
 * The caller's end of a connection. It sends a ping, and nothing else until the peer has answered.
 * So a call that is given up before then never reaches a peer that was only paused.
 */
final class OutgoingConnection extends Connection {
  /** By then an idle connection's pings have cost about as much as connecting again would. */
  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A peer that refuses a connection does so sooner than this. */
  private static final long SILENT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  /** A peer that expects a {@link PeerHandshake} reads fewer bytes than these before it refuses. */
  private static final int FIRST_PING_BYTES = 64;

  final String peer;
  final String address;
  private final Consumer<OutgoingConnection> whenClosed;
  private final long created = System.nanoTime();
  private final AtomicInteger lastCall = new AtomicInteger();
  private final Map<RpcMethod<?, ?>, Integer> methods = new HashMap<>();
  private final AttachmentTable sentAttachments = new AttachmentTable();

  /** Whether calls fail at once, since the last connection waited in vain for this peer. */
  private boolean failsFast;

  // Guarded by this.
  private long lastUsed = created;
  private boolean retired;

  /** The listener runs on the event loop, before the connection's calls fail. */
  OutgoingConnection(String peer, String address, Consumer<OutgoingConnection> whenClosed) {
    super(WireFormat.EVENT_LOOPS.next(), WireFormat.PING_INTERVAL);
    this.peer = peer;
    this.address = address;
    this.whenClosed = whenClosed;
  }

  /**
   * Returns what should replace this closed connection at once, if anything should. A refusal is
   * quick to repeat, so the next call connects afresh and reaches a peer that has just restarted. A
   * silent peer would make every such call wait, so calls to it fail while a successor tries again.
   */
  synchronized Optional<OutgoingConnection> successor() {
    long now = System.nanoTime();
    if (isEstablished() || now - created < SILENT_NANOS || now - lastUsed > IDLE_NANOS) {
      return Optional.empty();
    }
    OutgoingConnection next = new OutgoingConnection(peer, address, whenClosed);
    next.failsFast = true;
    next.lastUsed = lastUsed;
    return Optional.of(next);
  }

  /**
   * Begins to connect. It looks the host up, since a machine that is replaced may pass on its name,
   * and so it is not for the event loop.
   */
  void connect(Optional<SslContext> tls, Optional<String> secret) {
    try {
      HostAndPort target = HostAndPort.fromString(address);
      var _ =
          new Bootstrap()
              .group(loop)
              .channelFactory(PeerHandshake.connections(secret, peer))
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
              .handler(WireFormat.pipeline(tls, _ -> this))
              .connect(
                  new InetSocketAddress(InetAddress.getByName(target.getHost()), target.getPort()))
              .addListener(
                  attempt -> {
                    if (!attempt.isSuccess()) {
                      execute(() -> close(attempt.cause()));
                    }
                  });
    } catch (UnknownHostException | RuntimeException e) {
      execute(() -> close(e));
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf out = context.alloc().ioBuffer();
    new Frame(Frame.Kind.PING, 0, new byte[FIRST_PING_BYTES]).writeTo(out);
    var _ = context.writeAndFlush(out);
  }

  /** Returns whether a new call may use it. Any thread may ask. */
  synchronized boolean tryUse() {
    lastUsed = System.nanoTime();
    return !retired;
  }

  /** Any thread may ask. */
  int nextCallId() {
    return lastCall.incrementAndGet();
  }

  void open(
      CallStream call,
      RpcMethod<?, ?> method,
      Optional<Incarnations> incarnations,
      List<Attachment> attachments) {
    if (failsFast) {
      call.abort("it cannot be reached");
      return;
    }
    add(call);
    int number = numberOf(method);
    call.enqueueOpen(() -> CallHeader.encode(number, incarnations, attachments, sentAttachments));
  }

  private int numberOf(RpcMethod<?, ?> method) {
    Integer number = methods.get(method);
    if (number == null) {
      number = methods.size();
      methods.put(method, number);
      var declaration = new MethodDeclaration(method.name(), WireFormat.versionOf(method), peer);
      sendControl(Frame.Kind.METHOD, 0, declaration.encode());
    }
    return number;
  }

  /** One that is not established yet is still connecting, and keeps its place. */
  void retireIfSilentFor(Duration silence) {
    if (isEstablished() && silence().compareTo(silence) >= 0) {
      retire();
    }
  }

  /** Takes no more calls, and hangs up when those in progress have ended. */
  private synchronized void retire() {
    retired = true;
    if (callCount() == 0) {
      onLastCallEnded();
    }
  }

  @Override
  void onConnectionFrame(Frame frame) {
    if (frame.kind() != Frame.Kind.CLOSING) {
      throw new IllegalStateException(peer + " sent a frame of kind " + frame.kind());
    }
    retire();
  }

  @Override
  void onEstablished() {
    failsFast = false;
  }

  @Override
  synchronized void onSilence() {
    if (callCount() == 0 && System.nanoTime() - lastUsed > IDLE_NANOS) {
      retire();
    }
  }

  @Override
  synchronized void onLastCallEnded() {
    if (retired) {
      execute(() -> close("it is stopping"));
    }
  }

  @Override
  void onClose() {
    whenClosed.accept(this);
  }
}
