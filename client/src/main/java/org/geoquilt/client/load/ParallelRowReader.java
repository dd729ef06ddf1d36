package org.geoquilt.client.load;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import com.google.common.base.Throwables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.ParsedRows;
import org.geoquilt.client.read.RowBlock;
import org.geoquilt.client.read.RowVisitor;

/**
 * An ordered pipeline: reads a file on the caller's thread, has batches of its rows processed on
 * all cores, and hands their results back in the file's order. Failures come in that order too.
 */
final class ParallelRowReader<R> implements RowVisitor {
  private static final int BATCH_ROWS = 2048;
  private static final int BATCH_CHARACTERS = 1 << 17;
  private static final int MOST_PENDING_BATCHES = 2 * Runtime.getRuntime().availableProcessors();

  /** Parsed, a shape takes several times as much of the heap as its text. */
  private static final long MOST_PENDING_CHARACTERS = Runtime.getRuntime().maxMemory() / 64;

  /**
   * Slow start: one more batch may be pending for each such time that this process has waited for
   * results. Until their code is compiled, threads count into the same profiles and only slow each
   * other down. After that, few are needed to keep a gateway busy with plain rows.
   */
  private static final Duration WAIT_FOR_EACH_BATCH = Duration.ofMillis(150);

  private static final AtomicLong WAITED_NANOS = new AtomicLong();

  /** What is done with a file's rows. All its methods are called on the reading thread. */
  interface Stages<R> {
    /** It is called when the results of all earlier rows have been accepted. */
    void heading(Heading heading);

    /** Returns the work for some batches, which one thread, any one, does in their order. */
    Function<ParsedRows, R> task();

    void accept(R result);
  }

  private record Pending<R>(CompletableFuture<List<R>> results, long characters) {}

  private final Stages<R> stages;
  private final Queue<Pending<R>> pending = new ArrayDeque<>();
  private long pendingCharacters;
  private List<InputRow> batch = new ArrayList<>();
  private long batchCharacters;
  private boolean parallel;

  private ParallelRowReader(Stages<R> stages) {
    this.stages = stages;
  }

  static <R> void read(InputFile file, Stages<R> stages) {
    ParallelRowReader<R> reader = new ParallelRowReader<>(stages);
    try {
      file.read(reader);
    } finally {
      // If the file is damaged, a failure in the rows before the damage takes its place.
      file.blame(reader::finishAll);
    }
  }

  @Override
  public void heading(Heading heading) {
    finishAll();
    // A feature's shape has no known size, and only the thread that has read it can decode it.
    parallel = !heading.located() || !heading.geometryFields().isEmpty();
    stages.heading(heading);
  }

  @Override
  public void row(InputRow row) {
    if (!parallel) {
      stages.accept(stages.task().apply(ParsedRows.byRow(List.of(row))));
      return;
    }
    batch.add(row);
    for (String value : row.values()) {
      batchCharacters += value == null ? 1 : 1 + value.length();
    }
    // A malformed row has no values, and so does not show how long it is.
    if (batch.size() == BATCH_ROWS
        || batchCharacters >= BATCH_CHARACTERS
        || row.values().isEmpty()) {
      startBatch();
    }
  }

  @Override
  public void block(RowBlock block) {
    if (!batch.isEmpty()) {
      // What the first rows show spares the first blocks much work.
      finishAll();
    }
    var task = stages.task();
    start(
        () -> {
          List<R> results = new ArrayList<>();
          block.parse(rows -> results.add(task.apply(rows)));
          return results;
        },
        block.bytes());
  }

  private void startBatch() {
    List<InputRow> rows = batch;
    long characters = batchCharacters;
    batch = new ArrayList<>(rows.size());
    batchCharacters = 0;
    var task = stages.task();
    start(() -> List.of(task.apply(ParsedRows.byRow(rows))), characters);
  }

  private void start(Supplier<List<R>> work, long characters) {
    pending.add(new Pending<>(CompletableFuture.supplyAsync(work), characters));
    pendingCharacters += characters;
    while (pending.size() > window()
        || pendingCharacters > MOST_PENDING_CHARACTERS
        || (!pending.isEmpty() && pending.element().results.isDone())) {
      finishOldest();
    }
  }

  private static long window() {
    return Math.min(MOST_PENDING_BATCHES, 1 + WAITED_NANOS.get() / WAIT_FOR_EACH_BATCH.toNanos());
  }

  private void finishAll() {
    if (!batch.isEmpty()) {
      startBatch();
    }
    while (!pending.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    Pending<R> oldest = pending.remove();
    pendingCharacters -= oldest.characters;
    try {
      long began = System.nanoTime();
      List<R> results = oldest.results.join();
      WAITED_NANOS.addAndGet(System.nanoTime() - began);
      results.forEach(stages::accept);
    } catch (RuntimeException failure) {
      pending.clear();
      if (failure instanceof CompletionException) {
        Throwables.throwIfUnchecked(failure.getCause());
      }
      throw failure;
    }
  }
}
