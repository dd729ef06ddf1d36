package org.geoquilt.rpc;

import org.geoquilt.data.codec.RecordCodec;

/**
 * A proxy: passes on a call between two nodes that have no link, and its answers back. One hop
 * only.
 */
public final class Relay {
  record Order(String peer, byte[] request) {}

  private Relay() {}

  /** Lets others call a method with one request through this node. */
  public static <Q, A> void offer(RpcServer server, RpcClient client, RpcMethod<Q, A> method) {
    // On the wire, one answer is a stream of one.
    var onward = new RpcMethod.ServerStreaming<>(method.name(), method.request(), method.answer());
    server.serve(
        streaming(method),
        (order, caller) -> {
          Q request = RecordCodec.of(method.request()).decode(order.request);
          try (OutgoingCall<Q, A> call = client.open(order.peer, onward, request)) {
            caller.onCancel(call::close);
            for (A answer = call.next(); answer != null; answer = call.next()) {
              caller.send(answer);
            }
          }
        });
  }

  /** Returns the method by which a relay is asked to make this call. */
  static <A> RpcMethod.Unary<Order, A> unary(RpcMethod.Unary<?, A> method) {
    return new RpcMethod.Unary<>(name(method), Order.class, method.answer());
  }

  static <Q, A> OutgoingCall<?, A> open(
      RpcClient client,
      String relay,
      String peer,
      RpcMethod.ServerStreaming<Q, A> method,
      Q request) {
    return client.open(relay, streaming(method), order(peer, method, request));
  }

  static <Q> Order order(String peer, RpcMethod<Q, ?> method, Q request) {
    return new Order(peer, RecordCodec.of(method.request()).encode(request));
  }

  private static <A> RpcMethod.ServerStreaming<Order, A> streaming(RpcMethod<?, A> method) {
    return new RpcMethod.ServerStreaming<>(name(method), Order.class, method.answer());
  }

  /** With the version, since an order hides the shape of its request. */
  private static String name(RpcMethod<?, ?> method) {
    return "relay." + WireFormat.versionOf(method) + "." + method.name();
  }
}
