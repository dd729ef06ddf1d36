package org.geoquilt.cluster.controller;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;

/** The workers tell how many bytes the segments of some tables take on their disks. */
public final class SizeSurvey {
  /** The logs are not abridged. */
  record Request(List<ChangeLog> tables) {}

  /** One worker's bytes, in the order of the request's tables. */
  record Sizes(long[] bytes) {}

  static final RpcMethod.Unary<Request, Sizes> METHOD =
      new RpcMethod.Unary<>("control/TableSizes", Request.class, Sizes.class);

  private SizeSurvey() {}

  /** Lets the gateways ask this worker. */
  public static void serve(RpcServer server, SegmentStore store) {
    server.serve(
        METHOD,
        request ->
            store
                .layers()
                .consistently(
                    () ->
                        new Sizes(
                            request.tables.stream()
                                .mapToLong(log -> store.bytesOf(partsOf(log, store)::contains))
                                .toArray())));
  }

  /** Returns the parts that hold a table's present rows here, without those of its history. */
  static Set<Long> partsOf(ChangeLog log, SegmentStore store) {
    return Stream.of(
            log.pending().stream(),
            log.listedParts(),
            log.withAttached().flatMap(store.layers()::presentPartsOf))
        .flatMap(parts -> parts)
        .map(PartRef::id)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the size of one copy of each table: the workers' sum, over the mean number of a row's
   * replicas that answered. So a worker that is down hardly changes it.
   */
  static long[] ofOneCopy(int tables, Map<String, Sizes> answers, Layout layout) {
    double copies = answeredCopies(layout, answers.keySet());
    if (copies == 0) {
      throw new SqlException(SqlState.UNAVAILABLE, "no worker told the size of its tables");
    }
    Collection<Sizes> all = answers.values();
    return IntStream.range(0, tables)
        .mapToLong(at -> Math.round(all.stream().mapToLong(one -> one.bytes[at]).sum() / copies))
        .toArray();
  }

  private static double answeredCopies(Layout layout, Set<String> answered) {
    double copies = 0;
    double weight = 0;
    for (ReplicaSet set : layout.replicaSets()) {
      // The tiles of a small cluster may have no recorded weight yet.
      double own = Math.max(1, set.weight());
      copies += own * (double) set.replicas().stream().filter(answered::contains).count();
      weight += own;
    }
    return copies / weight;
  }
}
