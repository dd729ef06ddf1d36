package org.geoquilt.rpc;

/**
 * A method that a node may serve, with requests of type Q and answers of type A. Both are types
 * that {@code RecordCodec} can carry. Names look like {@code query/RunTask}.
 */
public sealed interface RpcMethod<Q, A> {
  String name();

  Class<Q> request();

  Class<A> answer();

  /** One request, one answer. */
  record Unary<Q, A>(String name, Class<Q> request, Class<A> answer) implements RpcMethod<Q, A> {}

  /** One request, any number of answers. */
  record ServerStreaming<Q, A>(String name, Class<Q> request, Class<A> answer)
      implements RpcMethod<Q, A> {}

  /** Any number of requests, one answer. */
  record ClientStreaming<Q, A>(String name, Class<Q> request, Class<A> answer)
      implements RpcMethod<Q, A> {}
}
