package org.geoquilt.cluster.dispatch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.HasAttachments;
import org.geoquilt.rpc.HasAttachments.Attachment;
import org.geoquilt.rpc.RpcMethod;

/**
 * All that a worker needs to answer for some keys. The plan and the tables are encoded once,
 * however many tasks carry them. The tables come with the task, not from the catalog, because a
 * transaction reads parts that it has not yet committed.
 *
 * @param gateway the node that runs the query
 * @param queryAgeNanos how long the query has been running, less its wait for admission. A worker
 *     lets old tasks pass, so it would otherwise begin them all at once under load
 * @param queryCpuNanos about how much it has had of each worker so far
 * @param narrow whether the query reads only a small share of the tiles
 * @param depth 0 if a gateway sent it, and one more for each delegation
 * @param snapshot the version that the tables are from
 * @param tables each {@code Table} that the plan reads, by id
 * @param expectedMillis its likely CPU time, which it adds to its worker's backlog
 * @param acknowledge whether the worker must say when it begins, so that its death counts against
 *     the task however soon it comes
 * @param profiled whether the query is under EXPLAIN ANALYZE
 * @param options the session's
 * @param unreached the workers that the query's gateway cannot reach
 */
public record Task(
    long query,
    String gateway,
    Principal principal,
    long queryAgeNanos,
    long queryCpuNanos,
    boolean narrow,
    int depth,
    long snapshot,
    Map<Long, byte[]> tables,
    byte[] plan,
    KeyRanges ranges,
    double expectedMillis,
    boolean acknowledge,
    boolean profiled,
    RoutingOptions options,
    Set<String> unreached)
    implements HasAttachments<Task> {
  public static final RpcMethod.ServerStreaming<Task, TaskReply> RUN =
      new RpcMethod.ServerStreaming<>("query/RunTask", Task.class, TaskReply.class);

  /** The same, in a process apart from the worker's, for a task that may be what kills workers. */
  public static final RpcMethod.ServerStreaming<Task, TaskReply> RUN_IN_SANDBOX =
      new RpcMethod.ServerStreaming<>("query/RunTaskInSandbox", Task.class, TaskReply.class);

  /**
   * Returns the tables by id, and then the plan. A gateway's plans of one length, over the same
   * tables, mostly differ only in their constants. A delegated plan holds rows, and never recurs.
   */
  @Override
  public List<Attachment> attachments() {
    List<Attachment> all = new ArrayList<>();
    new TreeMap<>(tables).forEach((id, table) -> all.add(new Attachment(id.hashCode(), table)));
    int shape = depth == 0 ? (plan.length << Short.SIZE) + tables.keySet().hashCode() : 0;
    all.add(new Attachment(~shape, plan));
    return all;
  }

  @Override
  public Task withAttachments(List<byte[]> blocks) {
    Iterator<byte[]> next = blocks.iterator();
    Map<Long, byte[]> others = new TreeMap<>(tables);
    others.replaceAll((_, _) -> next.next());
    return new Task(
        query,
        gateway,
        principal,
        queryAgeNanos,
        queryCpuNanos,
        narrow,
        depth,
        snapshot,
        others,
        next.next(),
        ranges,
        expectedMillis,
        acknowledge,
        profiled,
        options,
        unreached);
  }
}
