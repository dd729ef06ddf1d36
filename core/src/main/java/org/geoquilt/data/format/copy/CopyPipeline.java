package org.geoquilt.data.format.copy;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.runtime.SpareCores;

/**
 * An ordered pipeline for one COPY FROM. The caller's thread cuts the input into batches of lines,
 * and an executor parses them. Batches and errors come back in the order of the input.
 */
public final class CopyPipeline implements BatchSource {
  /** Parsed, a line of geometry takes a few times its length. */
  private static final long MAX_PENDING_BYTES =
      Math.min(1 << 24, Runtime.getRuntime().maxMemory() / 256);

  private record Pending(CompletableFuture<Batch> rows, int bytes) {}

  private final CopyReader reader;
  private final LineReader lines;
  private final Executor parsers;
  private final TimeSettings times = SessionZone.settings();
  private final Queue<Pending> pending = new ArrayDeque<>();
  private long pendingBytes;
  private int expectedBytes;
  private boolean ended;

  CopyPipeline(CopyReader reader, LineReader lines, Executor parsers) {
    this.reader = reader;
    this.lines = lines;
    this.parsers = parsers;
  }

  /** Returns the length of the lines that have been read, and whose rows have not been taken. */
  public long pendingBytes() {
    return pendingBytes;
  }

  @Override
  public Batch next() {
    return next(() -> true);
  }

  /** Reads beyond the next batch only while the caller has room for that. */
  public Batch next(BooleanSupplier hasRoom) {
    while (!ended
        && (pending.isEmpty()
            || (!pending.element().rows.isDone()
                && pendingBytes < MAX_PENDING_BYTES
                && hasRoom.getAsBoolean()))) {
      readBatch();
    }
    if (pending.isEmpty()) {
      return null;
    }
    pendingBytes -= pending.element().bytes;
    return SpareCores.await(pending.remove().rows);
  }

  /** The last batch is parsed on this thread, and so is all of a small COPY. */
  private void readBatch() {
    LineBatch batch = new LineBatch(expectedBytes);
    try {
      while (reader.advance(lines)) {
        if (lines.length() >= MAX_PENDING_BYTES) {
          parse(batch, parsers);
          parse(LineBatch.viewOf(lines), Runnable::run);
          return;
        }
        batch.add(lines);
        if (batch.isFull()) {
          expectedBytes = batch.length() + batch.length() / 16;
          parse(batch, parsers);
          return;
        }
      }
      parse(batch, Runnable::run);
    } catch (SqlException failure) {
      parse(batch, Runnable::run);
      pending.add(new Pending(CompletableFuture.failedFuture(failure), 0));
    }
    ended = true;
  }

  private void parse(LineBatch batch, Executor executor) {
    if (batch.size() > 0) {
      // Each line counts as a few bytes more, so that a run of empty ones is bounded too.
      int bytes = batch.length() + Long.BYTES * batch.size();
      pending.add(
          new Pending(
              CompletableFuture.supplyAsync(
                  () -> SessionZone.during(times, () -> reader.parse(batch)), executor),
              bytes));
      pendingBytes += bytes;
    }
  }
}
