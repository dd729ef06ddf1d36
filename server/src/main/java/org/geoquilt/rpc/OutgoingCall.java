package org.geoquilt.rpc;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Optional;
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
  private volatile boolean acknowledged;
  private boolean closed;

  private final UnreadCalls.Call backlog = this::giveUp;
  private volatile boolean hasHadLargeAnswer;

  /** A request of many chunks, until the last of them has been sent. */
  private volatile byte[] unsent;

  private int chunksSent;
  private boolean sending;
  private volatile Runnable whenSent = () -> {};

  OutgoingCall(String peer, RpcMethod<Q, A> method, ClientCall<byte[], byte[]> call) {
    this.peer = peer;
    this.method = method;
    this.call = call;
    mailbox = new Mailbox(peer);
  }

  void start(
      Optional<Incarnations> incarnations,
      int requestBytes,
      Consumer<Status> onEnd,
      Consumer<OutgoingCall<Q, A>> onArrival) {
    Metadata headers = new Metadata();
    headers.put(WireFormat.ADDRESSEE, peer);
    headers.put(WireFormat.VERSION, WireFormat.versionOf(method));
    incarnations.ifPresent(known -> headers.put(WireFormat.INCARNATIONS, known.text()));
    if (requestBytes >= Chunks.BYTES) {
      whenSent = LargeRequests.admit(requestBytes);
    }
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            acknowledged = true;
          }

          @Override
          public void onMessage(byte[] chunk) {
            int bytes = mailbox.deliver(chunk);
            if (bytes != Mailbox.UNFINISHED) {
              noteUnread(bytes);
              onArrival.accept(OutgoingCall.this);
            } else if (mailbox.hasFailed()) {
              close();
            } else {
              call.request(1);
            }
          }

          @Override
          public void onReady() {
            mailbox.wake();
            if (unsent != null) {
              sendChunks();
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            unsent = null;
            whenSent.run();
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
    if (request.length < Chunks.BYTES) {
      call.sendMessage(request);
      call.halfClose();
    } else if (!ended) {
      unsent = request;
      sendChunks();
    }
  }

  /** As many as the connection takes now. Sending one may call this again. */
  private synchronized void sendChunks() {
    if (sending) {
      return;
    }
    sending = true;
    try {
      for (byte[] request = unsent;
          request != null && !closed && call.isReady();
          request = unsent) {
        call.sendMessage(Chunks.get(request, chunksSent++));
        if (chunksSent == Chunks.count(request)) {
          unsent = null;
          call.halfClose();
          whenSent.run();
        }
      }
    } finally {
      sending = false;
    }
  }

  private void noteUnread(int bytes) {
    if (bytes >= NetworkBuffers.LARGE_BYTES) {
      // Before this one is listed, so that a single answer of any size can be read.
      NetworkBuffers.shed();
      hasHadLargeAnswer = true;
      updateBacklog(false);
    }
  }

  private synchronized void updateBacklog(boolean justRead) {
    NetworkBuffers.UNREAD.update(backlog, closed ? 0 : mailbox.heldBytes(), justRead);
  }

  private void giveUp() {
    mailbox.abandon(NetworkBuffers.full());
    close();
  }

  /** Sends the next request of a client-streaming call, once the peer has room for it. */
  public void send(Q request) {
    byte[] message = RecordCodec.of(method.request()).encode(request);
    for (int at = 0; at < Chunks.count(message); at++) {
      byte[] chunk = Chunks.get(message, at);
      mailbox.awaitRoom(() -> ended || call.isReady(), chunk);
      unlessClosed(() -> call.sendMessage(chunk));
    }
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
    if (hasHadLargeAnswer) {
      updateBacklog(true);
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

  /** Whether the handler has answered, or has said that it is at work. */
  public boolean wasAcknowledged() {
    return acknowledged;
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
    if (hasHadLargeAnswer) {
      updateBacklog(true);
    }
  }
}
