package org.geoquilt.cluster.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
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

  /** A user may stop their own queries, and an administrator all. */
  record Stop(long id, String user, boolean administrator) {}

  record Stopped(boolean found) {}

  static final RpcMethod.Unary<Stop, Stopped> STOP =
      new RpcMethod.Unary<>("query/Stop", Stop.class, Stopped.class);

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

  Stopped stop(Stop request) {
    Query query;
    synchronized (this) {
      query = running.get(request.id);
    }
    if (query == null) {
      return new Stopped(false);
    } else if (!request.administrator && !query.status().user().equals(request.user)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "only an administrator may stop another user's query");
    }
    query.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    return new Stopped(true);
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
            .filter(query -> query.state().hasEnded())
            .sorted(Comparator.comparingDouble(QueryLog::endTime).reversed())
            .limit(KEPT);
    return Stream.concat(lastEnded, all.stream().filter(query -> !query.state().hasEnded()))
        .sorted(
            Comparator.comparingLong(QueryStatus::startedEpochMillis)
                .thenComparingLong(QueryStatus::id))
        .toList();
  }

  private static double endTime(QueryStatus query) {
    return query.startedEpochMillis() + query.elapsedMillis();
  }
}
