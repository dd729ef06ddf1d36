package org.geoquilt.cluster.write.quorum;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A bounded broadcast queue: one merge gives the chunks of a segment to all the replicas that hold
 * the same keys. A replica that holds the others up is dropped, and then needs a merge of its own.
 * So a slow or paused worker costs its mirrors a moment, and never the quorum. Thread-safe.
 */
final class MirrorFanOut<T> {
  private static final int MAX_QUEUED = 32;

  /** The merge has gone on without this reader. */
  static final class DroppedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** One replica's end of the queue. */
  final class Reader implements AutoCloseable {
    private final Queue<T> queued = new ArrayDeque<>();
    private long delayNanos;
    private boolean hasAsked;

    /** Returns the next chunk, or null after the last. It throws if the merge has failed. */
    T next() {
      synchronized (MirrorFanOut.this) {
        if (!hasAsked || queued.size() == MAX_QUEUED / 2) {
          MirrorFanOut.this.notifyAll();
        }
        hasAsked = true;
        while (queued.isEmpty() && !ended && readers.contains(this)) {
          pause(Long.MAX_VALUE);
        }
        if (!readers.contains(this)) {
          throw new DroppedException();
        } else if (failure != null) {
          throw failure;
        }
        return queued.poll();
      }
    }

    @Override
    public void close() {
      synchronized (MirrorFanOut.this) {
        readers.remove(this);
        queued.clear();
        MirrorFanOut.this.notifyAll();
      }
    }
  }

  private final List<Reader> readers = new ArrayList<>();
  private final Duration patience;
  private long began;
  private boolean ended;
  private RuntimeException failure;

  /** A reader may delay the merge for so long, and for a quarter of the merge's time more. */
  MirrorFanOut(Duration patience) {
    this.patience = patience;
  }

  /** All readers must be added before the merge begins. */
  synchronized Reader addReader() {
    readers.add(new Reader());
    return readers.getLast();
  }

  /** Waits until a reader asks for a chunk, and returns false if all have closed instead. */
  synchronized boolean awaitDemand() {
    while (!readers.isEmpty() && readers.stream().noneMatch(reader -> reader.hasAsked)) {
      pause(Long.MAX_VALUE);
    }
    began = System.nanoTime();
    return !readers.isEmpty();
  }

  /** Gives a chunk to every reader. It throws if none is left. */
  synchronized void put(T chunk) {
    for (Reader reader : List.copyOf(readers)) {
      if (reader.queued.size() == MAX_QUEUED) {
        awaitRoom(reader);
      }
    }
    if (readers.isEmpty()) {
      throw new SqlException(SqlState.UNAVAILABLE, "no replica takes the segment");
    }
    readers.forEach(reader -> reader.queued.add(chunk));
    notifyAll();
  }

  private void awaitRoom(Reader reader) {
    while (reader.queued.size() >= MAX_QUEUED / 2) {
      long now = System.nanoTime();
      long left = patience.toNanos() + (now - began) / 4 - reader.delayNanos;
      if (left <= 0 && readers.size() > 1) {
        reader.close();
      } else {
        pause(left <= 0 ? Long.MAX_VALUE : left);
        reader.delayNanos += System.nanoTime() - now;
      }
    }
  }

  synchronized void finish() {
    ended = true;
    notifyAll();
  }

  synchronized void fail(RuntimeException cause) {
    failure = cause;
    finish();
  }

  private void pause(long nanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the load was cancelled", null, e);
    }
  }
}
