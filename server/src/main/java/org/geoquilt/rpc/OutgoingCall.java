package org.geoquilt.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.rpc.HasAttachments.Attachment;

/**
 * The caller's end of a call. One thread at a time sends and receives; any may close it. Its
 * methods throw the handler's {@code SqlException}, or an {@link RpcException}.
 */
public final class OutgoingCall<Q, A> implements AutoCloseable {
  private final OutgoingConnection connection;
  private final RpcMethod<Q, A> method;
  private final Consumer<OutgoingCall<Q, A>> onArrival;
  private final CallStream stream;
  private final Mailbox mailbox;
  private final UnreadCalls.Call backlog = this::giveUp;

  private volatile boolean ended;
  private volatile boolean acknowledged;
  private volatile boolean lostAfterSending;
  private volatile boolean hasHadBacklog;
  private volatile boolean closed;

  // These belong to the event loop once the call has started.
  private Runnable whenSent = () -> {};
  private boolean sent;
  private Future<?> deadline;

  OutgoingCall(
      OutgoingConnection connection,
      RpcMethod<Q, A> method,
      Consumer<OutgoingCall<Q, A>> onArrival) {
    this.connection = connection;
    this.method = method;
    this.onArrival = onArrival;
    stream = new CallStream(connection, connection.nextCallId(), connection.peer, new Events());
    mailbox = stream.mailbox;
  }

  /**
   * Begins the call, without waiting for the connection.
   *
   * @param request the only one, or null if the caller streams them
   * @param limit null for none
   */
  void start(Optional<Incarnations> incarnations, Q request, Duration limit) {
    RecordCodec<Q> codec = RecordCodec.of(method.request());
    if (request instanceof HasAttachments<?> whole) {
      List<Attachment> attachments = whole.attachments();
      if (AttachmentTable.fit(attachments)) {
        Object bare = whole.withAttachments(Collections.nCopies(attachments.size(), Frame.EMPTY));
        open(incarnations, codec.encode(method.request().cast(bare)), attachments, limit);
        return;
      }
    }
    open(incarnations, request == null ? null : codec.encode(request), List.of(), limit);
  }

  private void open(
      Optional<Incarnations> incarnations,
      byte[] request,
      List<Attachment> attachments,
      Duration limit) {
    if (request != null) {
      mailbox.addUnsent(request.length);
      whenSent = LargeRequests.admit(request.length);
    }
    connection.execute(
        () -> {
          if (limit != null) {
            deadline =
                connection.loop.schedule(
                    () -> cancel("no answer within " + limit.toMillis() + " ms"),
                    limit.toNanos(),
                    TimeUnit.NANOSECONDS);
          }
          connection.open(stream, method, incarnations, attachments);
          if (request != null) {
            stream.enqueue(Frame.Kind.MESSAGE, request);
            stream.enqueue(Frame.Kind.END, Frame.EMPTY);
          }
        });
  }

  private final class Events implements CallStream.Listener {
    @Override
    public void onMessage() {
      acknowledged = true;
      if (mailbox.heldBytes() >= UnreadCalls.LEAST_BYTES) {
        // This comes before the call is listed, so that a single answer of any size can be read.
        UnreadCalls.OF_PROCESS.shed();
        hasHadBacklog = true;
        updateBacklog(false);
      }
      onArrival.accept(OutgoingCall.this);
    }

    @Override
    public void onSignal(Frame frame) {
      switch (frame.kind()) {
        case ACKNOWLEDGE -> acknowledged = true;
        case END -> end(null);
        case FAILURE -> end(WireFormat.decodeFailure(frame.payload()));
        case ABORT -> end(failure(new String(frame.payload(), UTF_8)));
        default -> throw new IllegalStateException("a handler sent " + frame.kind());
      }
    }

    @Override
    public void onNoRoom() {
      cancel("cancelled");
    }

    @Override
    public void onOutputEnded() {
      sent = true;
      whenSent.run();
    }

    @Override
    public void onConnectionLost(String reason) {
      lostAfterSending = sent;
      end(failure(reason));
    }
  }

  private RpcException failure(String reason) {
    return new RpcException(connection.peer, reason, null);
  }

  private void cancel(String reason) {
    if (!ended) {
      connection.sendControl(Frame.Kind.CANCEL, stream.id, Frame.EMPTY);
      end(failure(reason));
    }
  }

  /** Ends the call on the event loop; well, if the failure is null. */
  private void end(RuntimeException failure) {
    stream.close();
    whenSent.run();
    if (deadline != null) {
      deadline.cancel(false);
    }
    if (failure != null) {
      mailbox.fail(failure);
    }
    ended = true;
    mailbox.end();
    onArrival.accept(this);
  }

  private synchronized void updateBacklog(boolean justRead) {
    UnreadCalls.OF_PROCESS.update(backlog, closed ? 0 : mailbox.heldBytes(), justRead);
  }

  private void giveUp() {
    mailbox.abandon(UnreadCalls.full());
    close();
  }

  /**
   * Sends the next request of a client-streaming call, and waits until the peer has room for it.
   */
  public void send(Q request) {
    stream.send(RecordCodec.of(method.request()).encode(request));
  }

  /** Ends the requests of a client-streaming call, and waits for its answer. */
  public A finish() {
    mailbox.throwIfFailed();
    connection.execute(() -> stream.enqueue(Frame.Kind.END, Frame.EMPTY));
    return onlyAnswer();
  }

  A onlyAnswer() {
    A answer = next();
    if (answer == null || next() != null) {
      throw failure("it did not give exactly one answer");
    }
    return answer;
  }

  /** The next answer of a server-streaming call, or null once the handler has returned. */
  public A next() {
    byte[] message = stream.take();
    if (message == null) {
      return null;
    }
    if (hasHadBacklog) {
      updateBacklog(true);
    }
    return RecordCodec.of(method.answer()).decode(message);
  }

  /** Whether all has arrived, so that {@link #next} will not wait again. */
  public boolean hasEnded() {
    return ended;
  }

  /** Whether so much is unread that no more may arrive until {@link #next} is called. */
  public boolean isFull() {
    return mailbox.isFull();
  }

  /** Whether the handler has answered, or has said that it is at work. */
  public boolean wasAcknowledged() {
    return acknowledged;
  }

  /** Whether the connection broke after the whole request had left, so the handler may have run. */
  public boolean wasLostAfterSending() {
    return lostAfterSending;
  }

  public long bytesSent() {
    return mailbox.bytesSent();
  }

  public long bytesReceived() {
    return mailbox.bytesReceived();
  }

  /** Cancels the call, unless it has ended. */
  @Override
  public void close() {
    if (!closed && !ended) {
      mailbox.fail(failure("cancelled"));
      connection.execute(() -> cancel("cancelled"));
    }
    closed = true;
    if (hasHadBacklog) {
      updateBacklog(true);
    }
  }
}
