package org.geoquilt.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Exactly-once delivery by replay and duplicate suppression: the rows that a dispatch hands on.
 * They come from accepted attempts, and from <em>followed</em> ones, which still run. No two of
 * those may share a key.
 *
 * <p>When a followed attempt is given up, what was taken from it has been delivered in advance. The
 * attempts that answer for its keys instead have those rows among theirs, in whatever order and
 * however the keys are divided, so each cancels one equal row that comes later. Only the attempts
 * of a {@linkplain org.geoquilt.plan.Determinism#isRowWise row-wise} plan may be followed.
 */
final class ResultStream implements AutoCloseable {
  private final QueryScope scope;
  private final Queue<AttemptBuffer> accepted = new ArrayDeque<>();
  private final List<AttemptBuffer> followed = new ArrayList<>();
  private final List<RowMultiset> inAdvance = new ArrayList<>();

  ResultStream(QueryScope scope) {
    this.scope = scope;
  }

  void accept(AttemptBuffer rows) {
    followed.remove(rows);
    accepted.add(rows);
  }

  /** Returns whether it was not followed already. */
  boolean follow(AttemptBuffer rows) {
    return !followed.contains(rows) && followed.add(rows);
  }

  /** Before an attempt that will not be accepted is closed. */
  void giveUp(AttemptBuffer rows) {
    if (followed.remove(rows)) {
      inAdvance.add(new RowMultiset(scope));
      inAdvance.getLast().fill(rows.taken());
    }
  }

  /** Some rows, perhaps none, or null if none have arrived. */
  Batch poll() {
    byte[] encoded = take();
    if (encoded == null) {
      return null;
    }
    Batch batch = RecordCodec.of(Batch.class).decode(encoded);
    scope.received(batch.size(), encoded.length);
    for (RowMultiset delivered : List.copyOf(inAdvance)) {
      batch = delivered.cancel(batch);
      if (delivered.isEmpty()) {
        inAdvance.remove(delivered);
        delivered.close();
      }
    }
    return batch;
  }

  /** The attempt that was followed first is read by choice, so few logs grow at a time. */
  private byte[] take() {
    for (; !accepted.isEmpty(); accepted.remove().close()) {
      byte[] encoded = accepted.element().take();
      if (encoded != null) {
        return encoded;
      }
    }
    for (AttemptBuffer rows : followed) {
      byte[] encoded = rows.take();
      if (encoded != null) {
        return encoded;
      }
    }
    return null;
  }

  /** Once all keys are answered and read: fails unless all that was delivered was in the answer. */
  void requireAllReplayed() {
    if (!inAdvance.stream().allMatch(RowMultiset::isEmpty)) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR,
          "a task that was run again gave other rows than it had already sent",
          "This is a bug. Discard the rows, and run the query again.",
          null);
    }
  }

  @Override
  public void close() {
    accepted.forEach(AttemptBuffer::close);
    accepted.clear();
    followed.clear();
    inAdvance.forEach(RowMultiset::close);
    inAdvance.clear();
  }
}
