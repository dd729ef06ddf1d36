package org.geoquilt.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.geoquilt.runtime.FailStop;

/**
 * Multiplexing: one end of a socket that carries the {@link Frame}s of many calls.
 *
 * <p>No frame waits for a timer. The event loop writes as soon as it has run the commands that are
 * already queued, so frames share a write exactly when the node is busy. Calls take turns, and each
 * has its own window, so a large or unread one holds up no other. A connection takes only about two
 * frames' worth of network buffers; all else waits on the heap of the call that sends it.
 *
 * <p>All state belongs to the event loop. Other threads reach it through {@link #execute}.
 */
abstract class Connection extends ByteToMessageDecoder {
  private static final int FIRST_BUFFER_BYTES = 4096;

  final EventLoop loop;
  private final Duration pingInterval;
  private final Int2ObjectMap<CallStream> calls = new Int2ObjectOpenHashMap<>();
  private final Queue<Frame> control = new ArrayDeque<>();
  private final Queue<CallStream> ready = new ArrayDeque<>();
  private final Runnable flush = guarded(this::flush);

  private ChannelHandlerContext context;
  private boolean flushIsQueued;
  private boolean established;
  private long lastHeard = System.nanoTime();
  private Future<?> timer;
  private String closedBecause;

  /** A peer that is silent for the interval is pinged, and has half as long again to answer. */
  Connection(EventLoop loop, Duration pingInterval) {
    this.loop = loop;
    this.pingInterval = pingInterval;
  }

  /** Takes a {@code METHOD}, {@code OPEN} or {@code CLOSING} frame. */
  abstract void onConnectionFrame(Frame frame);

  /** Hears that the last call in progress has ended. */
  abstract void onLastCallEnded();

  /** Hears that the connection has ended, before its calls fail. */
  abstract void onClose();

  /** Hears that the peer has sent its first frame. */
  void onEstablished() {}

  /** Hears that the peer has been silent for the ping interval. */
  void onSilence() {}

  /** Runs a command on the event loop, after those that were given before it. */
  final void execute(Runnable command) {
    loop.execute(guarded(command));
  }

  /** A command that fails may have lost a message, and no later frame may hide that. */
  private Runnable guarded(Runnable command) {
    return () -> {
      try {
        command.run();
      } catch (RuntimeException | Error e) {
        close(e);
      }
    };
  }

  final boolean isEstablished() {
    return established;
  }

  /** Returns for how long the peer has sent nothing. */
  final Duration silence() {
    return Duration.ofNanos(System.nanoTime() - lastHeard);
  }

  final int callCount() {
    return calls.size();
  }

  final void add(CallStream call) {
    if (closedBecause == null) {
      calls.put(call.id, call);
    } else {
      call.abort(closedBecause);
    }
  }

  final void remove(CallStream call) {
    if (calls.remove(call.id) != null && calls.isEmpty()) {
      onLastCallEnded();
    }
  }

  /** Sends a small frame ahead of all that calls have waiting. */
  final void sendControl(Frame.Kind kind, int call, byte[] payload) {
    if (closedBecause == null) {
      control.add(new Frame(kind, call, payload));
      queueFlush();
    }
  }

  /** Gives a turn to a call that has something to write. */
  final void schedule(CallStream call) {
    ready.add(call);
    queueFlush();
  }

  private void queueFlush() {
    if (!flushIsQueued && established && hasOutput()) {
      flushIsQueued = true;
      loop.execute(flush);
    }
  }

  private boolean hasOutput() {
    return !control.isEmpty() || !ready.isEmpty();
  }

  /** Writes one buffer, and then lets the loop's other connections have their turn. */
  private void flush() {
    flushIsQueued = false;
    if (!hasOutput() || !context.channel().isWritable()) {
      return;
    }
    ByteBuf out = context.alloc().ioBuffer(FIRST_BUFFER_BYTES);
    try {
      fill(out);
      var _ = context.writeAndFlush(out.retain(), context.voidPromise());
    } finally {
      out.release();
    }
    queueFlush();
  }

  private void fill(ByteBuf out) {
    while (hasOutput() && out.writerIndex() < Frame.MAX_PAYLOAD_BYTES) {
      if (control.isEmpty()) {
        ready.remove().writeTo(out);
      } else {
        control.remove().writeTo(out);
      }
    }
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext added) {
    context = added;
    if (closedBecause == null) {
      watchSilence();
    } else {
      var _ = context.close();
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext unused) {
    queueFlush();
  }

  @Override
  protected final void decode(ChannelHandlerContext unused, ByteBuf in, List<Object> none) {
    lastHeard = System.nanoTime();
    while (in.readableBytes() >= Frame.HEADER_BYTES && closedBecause == null) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > Frame.MAX_PAYLOAD_BYTES) {
        throw new CorruptedFrameException("the peer speaks another protocol");
      } else if (in.readableBytes() < Frame.HEADER_BYTES + length) {
        return;
      }
      Frame.Kind kind = Frame.Kind.of(in.skipBytes(Integer.BYTES).readByte());
      Frame frame = new Frame(kind, in.readInt(), length == 0 ? Frame.EMPTY : new byte[length]);
      in.readBytes(frame.payload());
      receive(frame);
    }
  }

  private void receive(Frame frame) {
    if (!established) {
      established = true;
      onEstablished();
      queueFlush();
    }
    switch (frame.kind()) {
      case PING -> sendControl(Frame.Kind.PONG, 0, Frame.EMPTY);
      case PONG -> {}
      case METHOD, OPEN, CLOSING -> onConnectionFrame(frame);
      case PART, MESSAGE, END, FAILURE, ABORT, CANCEL, CREDIT, ACKNOWLEDGE -> {
        // A call that has ended here may still have frames on their way.
        CallStream call = calls.get(frame.call());
        if (call != null) {
          call.receive(frame);
        }
      }
    }
  }

  private void watchSilence() {
    long heard = lastHeard;
    long left = heard + pingInterval.toNanos() - System.nanoTime();
    if (left > 0) {
      setTimer(left, this::watchSilence);
      return;
    }
    onSilence();
    sendControl(Frame.Kind.PING, 0, Frame.EMPTY);
    setTimer(
        pingInterval.toNanos() / 2,
        () -> {
          if (lastHeard == heard) {
            close("it has stopped answering");
          } else {
            watchSilence();
          }
        });
  }

  private void setTimer(long nanos, Runnable action) {
    if (closedBecause == null) {
      timer = loop.schedule(guarded(action), nanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext inactive) throws Exception {
    super.channelInactive(inactive);
    close("the connection was closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    close(cause);
  }

  final void close(Throwable cause) {
    FailStop.ifBroken(cause);
    close(Objects.requireNonNullElseGet(cause.getMessage(), cause::toString));
  }

  /** Hangs up, and fails the calls in progress. The first reason counts. */
  final void close(String reason) {
    if (closedBecause != null) {
      return;
    }
    closedBecause = reason;
    control.clear();
    ready.clear();
    if (context != null) {
      timer.cancel(false);
      var _ = context.close();
    }
    onClose();
    List.copyOf(calls.values()).forEach(call -> call.abort(reason));
  }
}
