package org.geoquilt.data.format.copy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.runtime.SpareCores;

/**
 * An ordered pipeline for one COPY FROM. The caller's thread cuts the input into pieces, and an
 * executor parses them. Batches and errors come back in the order of the input.
 */
public final class CopyPipeline implements BatchSource {
  /** Parsed, a line of geometry takes a few times its length. */
  static final long MAX_PENDING_BYTES = Math.min(1 << 24, Runtime.getRuntime().maxMemory() / 256);

  /** Cuts the input of one format into pieces. */
  interface Cutter {
    /** Hands the next pieces to {@link #parse}, and returns false if the input has ended. */
    boolean cut(CopyPipeline pipeline);
  }

  private record Pending(CompletableFuture<List<Batch>> rows, int bytes) {}

  private final Cutter cutter;
  private final Executor parsers;
  private final TimeSettings times = SessionZone.settings();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Queue<Batch> ready = new ArrayDeque<>();
  private long pendingBytes;
  private boolean ended;

  CopyPipeline(Cutter cutter, Executor parsers) {
    this.cutter = cutter;
    this.parsers = parsers;
  }

  /** Returns the length of the input that has been read, and whose rows have not been taken. */
  public long pendingBytes() {
    return pendingBytes;
  }

  @Override
  public Batch next() {
    return next(() -> true);
  }

  /** Reads beyond the next batch only while the caller has room for that. */
  public Batch next(BooleanSupplier hasRoom) {
    while (ready.isEmpty()) {
      readAhead(hasRoom);
      if (pending.isEmpty()) {
        return null;
      }
      pendingBytes -= pending.element().bytes;
      ready.addAll(SpareCores.await(pending.remove().rows));
    }
    return ready.remove();
  }

  private void readAhead(BooleanSupplier hasRoom) {
    while (!ended
        && (pending.isEmpty()
            || (!pending.element().rows.isDone()
                && pendingBytes < MAX_PENDING_BYTES
                && hasRoom.getAsBoolean()))) {
      try {
        ended = !cutter.cut(this);
      } catch (SqlException failure) {
        pending.add(new Pending(CompletableFuture.failedFuture(failure), 0));
        ended = true;
      }
    }
  }

  /** Parses a piece of so many bytes, at once if {@code here}, and otherwise on any thread. */
  void parse(Supplier<List<Batch>> piece, int bytes, boolean here) {
    pending.add(
        new Pending(
            CompletableFuture.supplyAsync(
                () -> SessionZone.during(times, piece), here ? Runnable::run : parsers),
            bytes));
    pendingBytes += bytes;
  }
}
