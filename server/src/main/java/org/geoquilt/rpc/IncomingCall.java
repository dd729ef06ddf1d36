package org.geoquilt.rpc;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.FailStop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handler's end of a call, for one thread at a time. Once the caller has cancelled, passed its
 * deadline or gone, sending and receiving throw an {@link RpcException}.
 */
public final class IncomingCall<Q, A> {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingCall.class);
  private static final String CALLER = "the caller";

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and cannot be changed.
  private static final RpcException ENDED = new RpcException(CALLER, "it has ended");

  private final RpcMethod<Q, A> method;
  private final Connection connection;
  private final CallStream stream;
  private final List<byte[]> attachments;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  /** It belongs to the event loop, and runs once. */
  private Runnable whenRequestsEnd = () -> {};

  /** Joins the connection. It is called on the event loop. */
  IncomingCall(RpcMethod<Q, A> method, Connection connection, int id, List<byte[]> attachments) {
    this.attachments = attachments;
    this.method = method;
    this.connection = connection;
    stream = new CallStream(connection, id, CALLER, new Events());
    connection.add(stream);
  }

  /** Runs the handler on the event loop, as soon as {@link #next} will not wait. */
  void beginWhenRequestsEnd(Consumer<IncomingCall<Q, A>> handler) {
    whenRequestsEnd = () -> begin(handler);
  }

  private final class Events implements CallStream.Listener {
    @Override
    public void onMessage() {}

    @Override
    public void onSignal(Frame frame) {
      switch (frame.kind()) {
        case END -> endRequests();
        case CANCEL -> stream.abort("cancelled");
        default -> throw new IllegalStateException("a caller sent " + frame.kind());
      }
    }

    @Override
    public void onNoRoom() {
      endRequests();
    }

    private void endRequests() {
      stream.mailbox.endInput();
      Runnable waiting = whenRequestsEnd;
      whenRequestsEnd = () -> {};
      waiting.run();
    }

    @Override
    public void onOutputEnded() {
      stream.close();
      // A thread that the handler gave up waiting for may still want to send.
      stream.mailbox.fail(ENDED);
    }

    @Override
    public void onConnectionLost(String reason) {
      stream.mailbox.fail(new RpcException(CALLER, reason, null));
      cancellation.complete(null);
    }
  }

  /** The next request of a client-streaming call, or null once the caller has finished. */
  public Q next() {
    byte[] message = stream.take();
    Q request = message == null ? null : RecordCodec.of(method.request()).decode(message);
    return request instanceof HasAttachments<?> bare && !attachments.isEmpty()
        ? method.request().cast(bare.withAttachments(attachments))
        : request;
  }

  /** Sends the next answer of a server-streaming call, and waits until the caller has room. */
  public void send(A answer) {
    stream.send(RecordCodec.of(method.answer()).encode(answer));
  }

  /**
   * Sends the last answer of a call that is {@linkplain RpcServer#serveDetached detached}, and ends
   * it, in one write. It does not wait, so the answer stays on the heap until the caller has room.
   */
  public void finish(A answer) {
    byte[] message = RecordCodec.of(method.answer()).encode(answer);
    connection.execute(
        () -> {
          stream.enqueue(Frame.Kind.MESSAGE, message);
          stream.enqueue(Frame.Kind.END, Frame.EMPTY);
        });
  }

  /** Tells the caller that the handler is at work, as its first answer would. It does not wait. */
  public void acknowledge() {
    signal(Frame.Kind.ACKNOWLEDGE, Frame.EMPTY);
  }

  /** Runs the action on a thread of its own when the call is cancelled, or now if it was. */
  public void onCancel(Runnable action) {
    var _ = cancellation.thenRunAsync(action, Thread::startVirtualThread);
  }

  public long bytesSent() {
    return stream.mailbox.bytesSent();
  }

  public long bytesReceived() {
    return stream.mailbox.bytesReceived();
  }

  /** Runs the handler, and tells the caller how it ended. */
  void run(Consumer<IncomingCall<Q, A>> handler) {
    begin(
        _ -> {
          handler.accept(this);
          signal(Frame.Kind.END, Frame.EMPTY);
        });
  }

  /** Runs the handler, and ends the call only if it fails. */
  void begin(Consumer<IncomingCall<Q, A>> handler) {
    try {
      handler.accept(this);
    } catch (RpcException e) {
      signal(Frame.Kind.ABORT, WireFormat.cut(e.getMessage()).getBytes(StandardCharsets.UTF_8));
    } catch (RuntimeException | Error e) {
      signal(Frame.Kind.FAILURE, WireFormat.encodeFailure(explain(e)));
    }
  }

  private void signal(Frame.Kind kind, byte[] payload) {
    connection.execute(() -> stream.enqueue(kind, payload));
  }

  private SqlException explain(Throwable failure) {
    if (failure instanceof SqlException known) {
      return known;
    }
    FailStop.ifBroken(failure);
    LOG.error("{} failed", method.name(), failure);
    SqlState state =
        switch (failure) {
          case OutOfMemoryError _ -> SqlState.OUT_OF_MEMORY;
          case UncheckedIOException _ -> SqlState.IO_ERROR;
          default -> SqlState.INTERNAL_ERROR;
        };
    return new SqlException(state, method.name() + " failed: " + failure);
  }
}
