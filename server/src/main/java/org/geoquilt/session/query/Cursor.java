package org.geoquilt.session.query;

import java.util.List;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.error.SqlException;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.statement.LazySource;

/**
 * A cursor: a position in a result that is read in steps. It reads ahead by less than one batch.
 */
public final class Cursor implements AutoCloseable {
  private final Object suspension = new Object();
  private final ReplayBuffer replay;
  private Runnable uncount = () -> {};
  private BatchSource source;
  private Batch batch;
  private int position;
  private long rowsPassed;
  private boolean exhausted;

  /** Ends with the current row. Null before the first and after the last. */
  private Batch lastRead;

  /** The last FETCH, whose client may have left some of its rows unread. */
  private Fetch lastFetch;

  /** One that only moves forwards. */
  public Cursor(BatchSource source) {
    this(source, null);
  }

  /** One that keeps its rows in this memory, unless that is null, to go back to. */
  Cursor(BatchSource source, SessionMemory memory) {
    this.source = source;
    this.replay = new ReplayBuffer(memory);
  }

  /** The next rows, at most so many. The cursor moves as they are read, and stays open. */
  public BatchSource next(long count) {
    return new BatchSource() {
      private long remaining = count;

      @Override
      public Batch next() {
        Batch rows = remaining == 0 ? null : read(remaining);
        remaining -= rows == null ? 0 : rows.size();
        return rows;
      }
    };
  }

  /**
   * Returns the rows of a FETCH. In PostgreSQL a FETCH moves the cursor all the way, however few of
   * its rows the client asks for, so this one first passes what the last has left unread.
   */
  BatchSource inTurn(BatchSource rows) {
    return new Fetch(rows);
  }

  private final class Fetch implements BatchSource {
    private final BatchSource rows;
    private boolean begun;
    private boolean isOvertaken;

    Fetch(BatchSource rows) {
      this.rows = rows;
    }

    @Override
    public Batch next() {
      if (isOvertaken) {
        throw SqlException.unsupported("reading on in a FETCH after a later one of its cursor");
      }
      if (!begun && lastFetch != null) {
        while (lastFetch.rows.next() != null) {
          lastFetch.isOvertaken = true;
          Checkpoint.poll();
        }
      }
      lastFetch = begun ? lastFetch : this;
      begun = true;
      return rows.next();
    }
  }

  /** The row of this number, if there is one. The first has 1, and 0 is before it. */
  BatchSource row(long number) {
    return new LazySource(
        () -> {
          long before = Math.max(0, number - 1);
          if (before < rowsPassed) {
            replay.rewind();
            rowsPassed = 0;
            batch = null;
            lastRead = null;
          }
          while (rowsPassed < before && read(before - rowsPassed) != null) {}
          return next(Math.min(1, number));
        },
        () -> {});
  }

  /**
   * Counts what it holds while nobody reads, until it is closed. Throws 53200 if that is too much.
   */
  public void countAsSuspended(SessionMemory memory) {
    if (!exhausted) {
      uncount = () -> memory.release(suspension);
      memory.keepSuspended(suspension, source instanceof Query query ? query.unbudgetedBytes() : 0);
    }
  }

  /** Runs its query to the end, and goes on from the rows that it keeps. */
  void materialise(SessionMemory memory, Runnable checkpoint) {
    HeldRows rest = new HeldRows(memory);
    try (BatchSource query = source) {
      source = rest;
      rest.fill(query, checkpoint);
    }
  }

  /** The row that was read last, unless the cursor has gone past the end. */
  BatchSource current() {
    return BatchSource.of(
        lastRead == null
            ? List.of()
            : List.of(lastRead.take(RowNumbers.range(lastRead.size() - 1, lastRead.size()))));
  }

  private Batch read(long most) {
    if (batch == null) {
      batch = nextBatch();
      position = 0;
    }
    if (batch == null) {
      closeSource();
      return null;
    }
    int end = position + (int) Math.min(most, batch.size() - position);
    Batch rows =
        end - position == batch.size() ? batch : batch.take(RowNumbers.range(position, end));
    position = end;
    rowsPassed += rows.size();
    batch = end == batch.size() ? null : batch;
    lastRead = rows.size() > 0 ? rows : lastRead;
    return rows;
  }

  private Batch nextBatch() {
    Batch rows = replay.next();
    if (rows == null && !exhausted) {
      rows = source.next();
      if (rows != null) {
        replay.add(rows);
      }
    }
    return rows;
  }

  @Override
  public void close() {
    lastFetch = null;
    replay.close();
    closeSource();
  }

  private void closeSource() {
    uncount.run();
    lastRead = null;
    batch = null;
    exhausted = true;
    try (BatchSource _ = source) {
      // Its plan is no longer counted, so it must not be kept.
      source = BatchSource.of(List.of());
    }
  }
}
