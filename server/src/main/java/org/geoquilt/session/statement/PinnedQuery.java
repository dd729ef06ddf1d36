package org.geoquilt.session.statement;

import java.util.List;
import java.util.Map;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.SessionMemory;

/**
 * A running query that keeps its snapshot pinned. The pin is null if the query needs none of its
 * own, and the memory unless the rows are for the client. {@code whileRead} is null unless it
 * listens to that only while it is read. {@code beforeRows} may hold back or refuse each batch.
 */
final class PinnedQuery implements Query {
  private final Query query;
  private final Runnable stopListening;
  private final SessionMemory unread;
  private final Cancellation whileRead;
  private final Runnable beforeRows;
  private SnapshotPin pin;

  PinnedQuery(
      Query query,
      SnapshotPin pin,
      SessionMemory unread,
      Runnable stopListening,
      Cancellation whileRead,
      Runnable beforeRows) {
    this.beforeRows = beforeRows;
    this.whileRead = whileRead;
    this.query = query;
    this.pin = pin;
    this.unread = unread;
    this.stopListening = stopListening;
  }

  @Override
  public Batch next() {
    Runnable endOfRead = whileRead == null ? () -> {} : whileRead.listen(query::cancel);
    Batch rows;
    try {
      rows = query.next();
    } finally {
      endOfRead.run();
    }
    try {
      if (rows != null) {
        beforeRows.run();
      }
      if (unread != null) {
        unread.keepUnread(this, rows);
      }
    } catch (SqlException refused) {
      query.cancel(refused);
      throw refused;
    }
    return rows;
  }

  @Override
  public void cancel(SqlException reason) {
    query.cancel(reason);
  }

  @Override
  public void finishEarly() {
    query.finishEarly();
  }

  /** Less the rows that are counted already, which are often those very results. */
  @Override
  public long unbudgetedBytes() {
    return Math.max(0, query.unbudgetedBytes() - (unread == null ? 0 : unread.bytesOf(this)));
  }

  @Override
  public void profile() {
    query.profile();
  }

  @Override
  public List<String> explain(Disclosure shown) {
    return query.explain(shown);
  }

  @Override
  public boolean comparesAllPairs() {
    return query.comparesAllPairs();
  }

  @Override
  public QueryStatus status() {
    return query.status();
  }

  @Override
  public Map<String, Long> workerCpuNanos() {
    return query.workerCpuNanos();
  }

  @Override
  public void close() {
    try (SnapshotPin _ = pin) {
      pin = null;
      stopListening.run();
      if (unread != null) {
        unread.release(this);
        unread.release(query);
      }
      query.close();
    }
  }
}
