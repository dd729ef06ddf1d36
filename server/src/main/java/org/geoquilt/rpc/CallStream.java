package org.geoquilt.rpc;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * One end of one call on a {@link Connection}, with credit-based flow control: it sends no more
 * than {@link WireFormat#WINDOW_BYTES} beyond what the other end has made room for.
 *
 * <p>{@link #send} and {@link #take} are for the thread that uses the call. All else belongs to the
 * event loop.
 */
final class CallStream {
  /** What differs between the caller's end and the handler's. It is called on the event loop. */
  interface Listener {
    /** A whole message is in the mailbox. */
    void onMessage();

    /** An {@code END}, {@code FAILURE}, {@code ABORT}, {@code CANCEL} or {@code ACKNOWLEDGE}. */
    void onSignal(Frame frame);

    /** This node has no room for a message, and the mailbox has failed. */
    void onNoRoom();

    /** The last frame from this end has been written. */
    void onOutputEnded();

    /** The connection has ended. */
    void onConnectionLost(String reason);
  }

  final int id;
  final Mailbox mailbox;
  private final Connection connection;
  private final Listener listener;
  private final Queue<Frame> outbox = new ArrayDeque<>(4);

  /** How much of the first message in the outbox has been written. */
  private int offset;

  private int credit = WireFormat.WINDOW_BYTES;
  private Supplier<byte[]> header;
  private boolean scheduled;
  private boolean closed;

  CallStream(Connection connection, int id, String peer, Listener listener) {
    this.connection = connection;
    this.id = id;
    this.listener = listener;
    mailbox = new Mailbox(peer);
  }

  /** Sends a message, and waits until little of it is left on this node. */
  void send(byte[] message) {
    mailbox.addUnsent(message.length);
    connection.execute(() -> enqueue(Frame.Kind.MESSAGE, message));
    mailbox.awaitSent();
  }

  /** Returns the next message, or null after the last. */
  byte[] take() {
    byte[] message = mailbox.take();
    int freed = mailbox.takeCredit();
    if (freed > 0) {
      connection.execute(() -> grant(freed));
    }
    return message;
  }

  private void grant(int bytes) {
    if (bytes > 0 && !closed) {
      connection.sendControl(Frame.Kind.CREDIT, id, Ints.toByteArray(bytes));
    }
  }

  /** Begins the call. The header is made only if it is written, and at that moment. */
  void enqueueOpen(Supplier<byte[]> header) {
    this.header = header;
    enqueue(Frame.Kind.OPEN, Frame.EMPTY);
  }

  void enqueue(Frame.Kind kind, byte[] payload) {
    if (!closed) {
      outbox.add(new Frame(kind, id, payload));
      scheduleIfReady();
    }
  }

  private void scheduleIfReady() {
    if (!scheduled && canWrite()) {
      scheduled = true;
      connection.schedule(this);
    }
  }

  private boolean canWrite() {
    return !outbox.isEmpty() && (credit > 0 || outbox.element().kind() != Frame.Kind.MESSAGE);
  }

  /** Takes its turn: writes frames until the buffer is full or the credit is used up. */
  void writeTo(ByteBuf out) {
    while (canWrite() && out.writerIndex() < Frame.MAX_PAYLOAD_BYTES) {
      Frame frame = outbox.element();
      if (frame.kind() == Frame.Kind.MESSAGE) {
        writePiece(frame, out);
      } else if (frame.kind() == Frame.Kind.OPEN) {
        Frame open = new Frame(outbox.remove().kind(), id, header.get());
        open.writeTo(out);
        mailbox.addSent(open.payload().length);
      } else {
        outbox.remove().writeTo(out);
      }
      if (frame.kind().endsOutput()) {
        listener.onOutputEnded();
      }
    }
    scheduled = false;
    scheduleIfReady();
  }

  private void writePiece(Frame message, ByteBuf out) {
    int left = message.payload().length - offset;
    int length = Math.min(left, Math.min(credit, Frame.MAX_PAYLOAD_BYTES - out.writerIndex()));
    message.writeTo(out, length == left ? Frame.Kind.MESSAGE : Frame.Kind.PART, offset, length);
    credit -= length;
    offset += length;
    mailbox.removeUnsent(length);
    if (length == left) {
      outbox.remove();
      offset = 0;
    }
  }

  void receive(Frame frame) {
    switch (frame.kind()) {
      case PART, MESSAGE -> deliver(frame.payload(), frame.kind() == Frame.Kind.MESSAGE);
      case CREDIT -> {
        credit += Ints.fromByteArray(frame.payload());
        scheduleIfReady();
      }
      default -> listener.onSignal(frame);
    }
  }

  private void deliver(byte[] piece, boolean last) {
    if (!mailbox.deliver(piece, last)) {
      listener.onNoRoom();
      return;
    }
    grant(mailbox.takeCredit());
    if (last) {
      listener.onMessage();
    }
  }

  void abort(String reason) {
    close();
    listener.onConnectionLost(reason);
  }

  /** Leaves the connection, and drops what has not been written. */
  void close() {
    closed = true;
    outbox.clear();
    mailbox.dropUnfinished();
    connection.remove(this);
  }
}
