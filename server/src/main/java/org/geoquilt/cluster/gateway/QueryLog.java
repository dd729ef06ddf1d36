package org.geoquilt.cluster.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;

/**
 * Query history: one gateway's running queries, and the last that ended. It is lost on restart.
 * Thread-safe.
 */
final class QueryLog {
  static final int KEPT = 1000;

  /** The content of one log. */
  record Page(List<QueryStatus> queries) {}

  static final RpcMethod.Unary<EmptyMessage, Page> READ =
      new RpcMethod.Unary<>("query/ReadLog", EmptyMessage.class, Page.class);

  private final Map<Long, Query> running = new HashMap<>();
  private final Queue<QueryStatus> ended = new ArrayDeque<>();

  synchronized void started(long id, Query query) {
    running.put(id, query);
  }

  synchronized void ended(QueryStatus status) {
    running.remove(status.id());
    ended.add(status);
    if (ended.size() > KEPT) {
      ended.remove();
    }
  }

  synchronized Page read() {
    List<QueryStatus> all = new ArrayList<>(ended);
    running.values().forEach(query -> all.add(query.status()));
    return new Page(all);
  }

  /** All running queries of several gateways and the last that ended, in the order they began. */
  static List<QueryStatus> merge(List<Page> pages) {
    List<QueryStatus> all = pages.stream().flatMap(page -> page.queries.stream()).toList();
    Stream<QueryStatus> lastEnded =
        all.stream()
            .filter(query -> query.state() != QueryStatus.State.RUNNING)
            .sorted(Comparator.comparingDouble(QueryLog::endTime).reversed())
            .limit(KEPT);
    return Stream.concat(
            lastEnded, all.stream().filter(query -> query.state() == QueryStatus.State.RUNNING))
        .sorted(
            Comparator.comparingLong(QueryStatus::startedEpochMillis)
                .thenComparingLong(QueryStatus::id))
        .toList();
  }

  private static double endTime(QueryStatus query) {
    return query.startedEpochMillis() + query.elapsedMillis();
  }
}
