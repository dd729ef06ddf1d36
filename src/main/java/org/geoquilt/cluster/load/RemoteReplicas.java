package org.geoquilt.cluster.load;

import java.time.Duration;
import org.geoquilt.cluster.rpc.RpcClient;
import org.geoquilt.cluster.rpc.RpcException;
import org.geoquilt.cluster.rpc.RpcMethod;
import org.geoquilt.data.SqlException;
import org.geoquilt.storage.Inventory;

/** The workers' disks, reached by calls to their {@link SegmentService}. */
public final class RemoteReplicas implements Replicas {
  private static final Duration LIST_LIMIT = Duration.ofSeconds(10);

  /** For calls that rewrite a worker's whole share. Pings end one with a dead worker far sooner. */
  private static final Duration REWRITE_LIMIT = Duration.ofMinutes(30);

  private final RpcClient client;

  public RemoteReplicas(RpcClient client) {
    this.client = client;
  }

  @Override
  public Inventory inventory(String worker, long version) {
    return call(worker, SegmentProtocol.LIST, new SegmentProtocol.AsOf(version), LIST_LIMIT);
  }

  @Override
  public Inventory copy(String worker, Copy copy, long bytesPerSecond) {
    return call(
        worker,
        SegmentProtocol.COPY,
        new SegmentProtocol.Fetch(copy, bytesPerSecond),
        REWRITE_LIMIT);
  }

  @Override
  public Inventory merge(String worker, Merge merge) {
    return call(worker, SegmentProtocol.MERGE, merge, REWRITE_LIMIT);
  }

  @Override
  public void discard(String worker, Discard discard) {
    call(worker, SegmentProtocol.DISCARD, discard, REWRITE_LIMIT);
  }

  private <Q, A> A call(String worker, RpcMethod.Unary<Q, A> method, Q request, Duration limit) {
    try {
      return client.call(worker, method, request, limit);
    } catch (RpcException | SqlException e) {
      throw SegmentProtocol.explain(worker, e);
    }
  }
}
