package org.geoquilt.rpc;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.Consumer;
import org.geoquilt.data.codec.RecordCodec;

/**
 * The caller's end of a call. One thread at a time sends and receives; any may close it. Its
 * methods throw the handler's {@code SqlException}, or an {@link RpcException}.
 */
public final class OutgoingCall<Q, A> implements AutoCloseable {
  private final String peer;
  private final RpcMethod<Q, A> method;
  private final ClientCall<byte[], byte[]> call;
  private final Mailbox mailbox;
  private volatile boolean ended;
  private boolean closed;

  OutgoingCall(String peer, RpcMethod<Q, A> method, ClientCall<byte[], byte[]> call) {
    this.peer = peer;
    this.method = method;
    this.call = call;
    mailbox = new Mailbox(peer);
  }

  void start(int requestBytes, Consumer<Status> onEnd, Consumer<OutgoingCall<Q, A>> onArrival) {
    Metadata headers = new Metadata();
    headers.put(WireFormat.ADDRESSEE, peer);
    headers.put(WireFormat.VERSION, WireFormat.versionOf(method));
    Runnable delivered = LargeRequests.announce(requestBytes, headers);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata answered) {
            delivered.run();
          }

          @Override
          public void onMessage(byte[] message) {
            mailbox.deliver(message);
            onArrival.accept(OutgoingCall.this);
          }

          @Override
          public void onReady() {
            mailbox.wake();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            delivered.run();
            onEnd.accept(status);
            if (!status.isOk()) {
              mailbox.fail(WireFormat.failureOf(peer, status, trailers));
            }
            ended = true;
            mailbox.endInput();
            onArrival.accept(OutgoingCall.this);
          }
        },
        headers);
    call.request(Mailbox.CAPACITY);
  }

  /** Sends the only request, without waiting for the connection. */
  synchronized void sendOnly(byte[] request) {
    mailbox.bytesSent.addAndGet(request.length);
    call.sendMessage(request);
    call.halfClose();
  }

  /** Sends the next request of a client-streaming call, once the peer has room for it. */
  public void send(Q request) {
    byte[] message = RecordCodec.of(method.request()).encode(request);
    mailbox.awaitRoom(() -> ended || call.isReady(), message);
    unlessClosed(() -> call.sendMessage(message));
  }

  /** Ends the requests of a client-streaming call, and waits for its answer. */
  public A finish() {
    unlessClosed(call::halfClose);
    return onlyAnswer();
  }

  A onlyAnswer() {
    A answer = next();
    if (answer == null || next() != null) {
      throw new RpcException(peer, "it did not give exactly one answer", null);
    }
    return answer;
  }

  /** The next answer of a server-streaming call, or null once the handler has returned. */
  public A next() {
    byte[] message = mailbox.take();
    if (message == null) {
      return null;
    }
    if (!ended) {
      call.request(1);
    }
    return RecordCodec.of(method.answer()).decode(message);
  }

  /** Whether all has arrived, so that {@link #next} will not wait again. */
  public boolean hasEnded() {
    return ended;
  }

  public long bytesSent() {
    return mailbox.bytesSent.get();
  }

  public long bytesReceived() {
    return mailbox.bytesReceived.get();
  }

  private synchronized void unlessClosed(Runnable action) {
    if (!closed) {
      action.run();
    }
  }

  /** Cancels the call, unless it has ended. */
  @Override
  public synchronized void close() {
    if (!closed && !ended) {
      mailbox.fail(new RpcException(peer, "cancelled", null));
      call.cancel("cancelled by the caller", null);
    }
    closed = true;
  }
}
