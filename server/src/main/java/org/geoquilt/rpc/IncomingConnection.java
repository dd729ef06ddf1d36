package org.geoquilt.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The handlers' end of a connection. It pings only if the caller has failed to. */
final class IncomingConnection extends Connection {
  private static final int MAX_CALLS = 100_000;

  /**
   * A stopping server leaves it to the caller to hang up, since a reset could overtake the last
   * answer. A caller that has not done so this long after the last call is paused or cut off.
   */
  private static final Duration LINGER = Duration.ofSeconds(2);

  final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final RpcServer server;
  private final UnprovedConnections unproved;
  private final List<MethodDeclaration> methods = new ArrayList<>();
  private final AttachmentTable attachments = new AttachmentTable();
  private boolean draining;

  IncomingConnection(EventLoop loop, RpcServer server, UnprovedConnections unproved) {
    super(loop, WireFormat.PING_INTERVAL.multipliedBy(2));
    this.server = server;
    this.unproved = unproved;
  }

  /** No frame arrives before the handshake has ended. */
  @Override
  void onEstablished() {
    unproved.remove(this);
  }

  @Override
  void onConnectionFrame(Frame frame) {
    switch (frame.kind()) {
      case METHOD -> methods.add(MethodDeclaration.decode(frame.payload()));
      case OPEN -> open(frame.call(), CallHeader.decode(frame.payload(), attachments));
      default -> throw new IllegalStateException("a caller sent a frame of kind " + frame.kind());
    }
  }

  private void open(int call, CallHeader header) {
    MethodDeclaration method = methods.get(header.method());
    String refusal =
        callCount() < MAX_CALLS
            ? server.refusal(method, header.incarnations())
            : "it has " + MAX_CALLS + " calls from this node already";
    if (refusal == null) {
      server.start(method, this, call, header.attachments());
    } else {
      sendControl(Frame.Kind.ABORT, call, refusal.getBytes(UTF_8));
    }
  }

  /** Tells the caller to begin no more calls, and ends when those in progress have. */
  void drain() {
    draining = true;
    sendControl(Frame.Kind.CLOSING, 0, Frame.EMPTY);
    if (callCount() == 0) {
      onLastCallEnded();
    }
  }

  @Override
  void onLastCallEnded() {
    if (draining) {
      var _ = loop.schedule(() -> close("stopped"), LINGER.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  void onClose() {
    unproved.remove(this);
    closed.complete(null);
  }
}
