package org.geoquilt.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.UncheckedIOException;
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
  private final ServerCall<byte[], byte[]> call;
  private final Mailbox mailbox = new Mailbox(CALLER);
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  private boolean answering;

  IncomingCall(RpcMethod<Q, A> method, ServerCall<byte[], byte[]> call) {
    this.method = method;
    this.call = call;
  }

  ServerCall.Listener<byte[]> listen(Runnable whenRequestsEnd) {
    call.request(Mailbox.CAPACITY);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(byte[] chunk) {
        if (mailbox.deliver(chunk) == Mailbox.UNFINISHED) {
          call.request(1);
        }
      }

      @Override
      public void onComplete() {
        // A thread that the handler gave up waiting for may still want to send.
        mailbox.fail(ENDED);
      }

      @Override
      public void onHalfClose() {
        mailbox.endInput();
        whenRequestsEnd.run();
      }

      @Override
      public void onReady() {
        mailbox.wake();
      }

      @Override
      public void onCancel() {
        mailbox.fail(new RpcException(CALLER, "cancelled", null));
        cancellation.complete(null);
      }
    };
  }

  /** The next request of a client-streaming call, or null once the caller has finished. */
  public Q next() {
    byte[] message = mailbox.take();
    if (message == null) {
      return null;
    }
    call.request(1);
    return RecordCodec.of(method.request()).decode(message);
  }

  /** Sends the next answer of a server-streaming call, once the caller has room for it. */
  public void send(A answer) {
    byte[] message = RecordCodec.of(method.answer()).encode(answer);
    acknowledge();
    for (int at = 0; at < Chunks.count(message); at++) {
      byte[] chunk = Chunks.get(message, at);
      mailbox.awaitRoom(call::isReady, chunk);
      if (at == 0) {
        NetworkBuffers.awaitRoom(chunk.length);
      }
      synchronized (this) {
        call.sendMessage(chunk);
      }
    }
  }

  /**
   * Sends the last answer of a call that is {@linkplain RpcServer#serveDetached detached}, and ends
   * it. It does not wait, so the answer should be small. The event loop does the sending, and so
   * needs only one write.
   */
  public void finish(A answer) {
    byte[] message = RecordCodec.of(method.answer()).encode(answer);
    WireFormat.EVENT_LOOPS.execute(
        () ->
            run(
                _ -> {
                  acknowledge();
                  mailbox.awaitRoom(() -> true, message);
                  for (int at = 0; at < Chunks.count(message); at++) {
                    call.sendMessage(Chunks.get(message, at));
                  }
                }));
  }

  /** Tells the caller that the handler is at work, as its first answer would. It does not wait. */
  public synchronized void acknowledge() {
    if (!answering) {
      answering = true;
      call.sendHeaders(new Metadata());
    }
  }

  /** Runs the action on a thread of its own when the call is cancelled, or now if it was. */
  public void onCancel(Runnable action) {
    var _ = cancellation.thenRunAsync(action, Thread::startVirtualThread);
  }

  public long bytesSent() {
    return mailbox.bytesSent.get();
  }

  public long bytesReceived() {
    return mailbox.bytesReceived.get();
  }

  /** Runs the handler, and tells the caller how it ended. */
  void run(Consumer<IncomingCall<Q, A>> handler) {
    begin(
        _ -> {
          handler.accept(this);
          close(Status.OK, new Metadata());
        });
  }

  /** Runs the handler, and ends the call only if it fails. */
  void begin(Consumer<IncomingCall<Q, A>> handler) {
    try {
      handler.accept(this);
    } catch (RpcException e) {
      close(Status.ABORTED.withDescription(e.getMessage()), new Metadata());
    } catch (RuntimeException | Error e) {
      close(Status.ABORTED, WireFormat.trailersOf(explain(e)));
    }
  }

  /** A thread that the handler gave up waiting for may be sending just now. */
  private synchronized void close(Status status, Metadata trailers) {
    call.close(status, trailers);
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
