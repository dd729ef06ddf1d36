package org.geoquilt.cluster.gateway;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;

/**
 * Query history: one gateway's running queries and writes, and the last that ended. It is lost on
 * restart. Thread-safe.
 */
final class QueryLog {
  /** The content of one log. */
  record Page(List<QueryStatus> queries) {}

  static final RpcMethod.Unary<EmptyMessage, Page> READ =
      new RpcMethod.Unary<>("query/ReadLog", EmptyMessage.class, Page.class);

  /** A user may stop their own queries, and an administrator all. */
  record Stop(long id, String user, boolean administrator) {}

  record Stopped(boolean found) {}

  static final RpcMethod.Unary<Stop, Stopped> STOP =
      new RpcMethod.Unary<>("query/Stop", Stop.class, Stopped.class);

  /** A query or a write that has not ended. */
  interface Entry {
    QueryStatus status();

    void cancel(SqlException reason);
  }

  private final Map<Long, Entry> running = new HashMap<>();
  private final Queue<Supplier<QueryStatus>> ended = EvictingQueue.create(QueryStatus.KEPT);
  private final Map<Integer, RunningWrite> writesBySession = new ConcurrentHashMap<>();
  private final Map<Long, RunningWrite> writesByQuery = new ConcurrentHashMap<>();

  long idForQuery(int session, Supplier<Long> fresh) {
    RunningWrite write = writesBySession.get(session);
    return write == null ? fresh.get() : write.idForQuery(fresh);
  }

  void started(long id, int session, RunningQuery query) {
    RunningWrite write = writesBySession.get(session);
    if (write == null) {
      add(id, query);
    } else {
      write.queryStarted(id, query);
      writesByQuery.put(id, write);
    }
  }

  void started(RunningWrite write) {
    writesBySession.put(write.pid(), write);
    add(write.id(), write);
  }

  private synchronized void add(long id, Entry entry) {
    running.put(id, entry);
  }

  void ended(QueryStatus status) {
    RunningWrite write = writesByQuery.remove(status.id());
    if (write == null) {
      moveToHistory(status.id(), () -> status);
    } else {
      write.queryEnded(status);
    }
  }

  /** The history asks a write for its status anew, since its transaction may end later. */
  synchronized void ended(RunningWrite write, boolean staysListed) {
    writesBySession.remove(write.pid());
    running.remove(write.id());
    if (staysListed) {
      ended.add(write::status);
    }
  }

  private synchronized void moveToHistory(long id, Supplier<QueryStatus> status) {
    running.remove(id);
    ended.add(status);
  }

  synchronized boolean isRunning(long id) {
    return running.containsKey(id) || writesByQuery.containsKey(id);
  }

  Stopped stop(Stop request) {
    Entry query;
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

  Page read() {
    List<Supplier<QueryStatus>> all;
    synchronized (this) {
      all = new ArrayList<>(ended);
      running.values().forEach(entry -> all.add(entry::status));
    }
    return new Page(all.stream().map(Supplier::get).toList());
  }

  /** All running queries of several gateways and the last that ended, in the order they began. */
  static List<QueryStatus> merge(List<Page> pages) {
    List<QueryStatus> all = pages.stream().flatMap(page -> page.queries.stream()).toList();
    Stream<QueryStatus> lastEnded =
        all.stream()
            .filter(query -> query.state().hasEnded())
            .sorted(Comparator.comparingDouble(QueryLog::endTime).reversed())
            .limit(QueryStatus.KEPT);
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
