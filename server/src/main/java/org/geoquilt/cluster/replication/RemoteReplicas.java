package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.storage.store.Inventory;

/** The workers' disks, reached by calls to their {@link SegmentService}. */
public final class RemoteReplicas implements Replicas {
  private static final Duration LIST_LIMIT = Duration.ofSeconds(10);

  /** For calls that rewrite a worker's whole share. Pings end one with a dead worker far sooner. */
  private static final Duration REWRITE_LIMIT = Duration.ofMinutes(30);

  private final PeerRoutes routes;

  public RemoteReplicas(PeerRoutes routes) {
    this.routes = routes;
  }

  @Override
  public Inventory inventory(String worker, long version) {
    SegmentProtocol.AsOf request = new SegmentProtocol.AsOf(version);
    return explained(worker, () -> routes.ask(worker, SegmentProtocol.LIST, request, LIST_LIMIT));
  }

  @Override
  public void copy(String worker, List<Copy> copies, long bytesPerSecond) {
    copy(worker, copies, bytesPerSecond, Copy.keysOf(copies), () -> {});
  }

  @Override
  public void copy(
      String worker,
      List<Copy> copies,
      long bytesPerSecond,
      KeyRanges keysAfter,
      Runnable fetched) {
    SegmentProtocol.Fetch order = new SegmentProtocol.Fetch(copies, bytesPerSecond, keysAfter);
    explained(
        worker,
        () -> {
          try (var call = routes.open(worker, SegmentProtocol.COPY, order)) {
            while (call.next() != null) {
              fetched.run();
            }
            return null;
          }
        });
  }

  @Override
  public void checkpoint(String worker, Checkpoints order) {
    Duration limit = order.awaitsMerges() ? WHILE_IT_PROGRESSES : REWRITE_LIMIT;
    explained(worker, () -> routes.call(worker, SegmentProtocol.CHECKPOINT, order, limit));
  }

  @Override
  public void warmUpForPublished(String worker) {
    call(worker, SegmentProtocol.PUBLISHED, new EmptyMessage());
  }

  @Override
  public void discard(String worker, Discard discard) {
    call(worker, SegmentProtocol.DISCARD, discard);
  }

  private <Q, A> A call(String worker, RpcMethod.Unary<Q, A> method, Q request) {
    return explained(worker, () -> routes.call(worker, method, request, REWRITE_LIMIT));
  }

  private static <A> A explained(String worker, Supplier<A> call) {
    try {
      return call.get();
    } catch (RpcException | SqlException e) {
      throw SegmentProtocol.explain(worker, e);
    }
  }
}
