package org.geoquilt.console;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.geoquilt.cluster.query.Query;
import org.geoquilt.cluster.query.QueryStatus;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.session.Command;
import org.geoquilt.session.Failures;
import org.geoquilt.session.Result;

/** Runs what the analyst wrote, as psql's {@code -c} would, and tells the page how it goes. */
final class Run {
  /** A result ends at so many rows or bytes, which is about what a page draws without lag. */
  static final int MAX_ROWS = 20_000;

  private static final long MAX_BYTES = 32 << 20;

  /** Few, since one row can hold a giant. */
  private static final int ROWS_PER_EVENT = 64;

  private static final Duration PULSE = Duration.ofMillis(200);

  private final Visit visit;
  private final OutputStream page;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile Query current;
  private boolean truncated;

  Run(Visit visit, OutputStream page) {
    this.visit = visit;
    this.page = page;
  }

  void execute(String sql) throws IOException {
    Thread pulse = Thread.startVirtualThread(this::pulse);
    Event outcome;
    try {
      String tag = "";
      for (Command command : Command.parse(sql)) {
        Result result = visit.execute(command);
        tag = result instanceof Result.Rows rows ? show(rows) : ((Result.Done) result).tag();
      }
      outcome = new Event.Done(tag, truncated, visit.finish());
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      outcome = Event.Failure.of(Failures.explain(failure, visit.activity()));
    } finally {
      ended.countDown();
      Uninterruptibles.joinUninterruptibly(pulse);
    }
    send(progress());
    send(outcome);
  }

  /** Returns the command's tag. */
  private String show(Result.Rows rows) throws IOException {
    try (BatchSource source = rows.source()) {
      current = source instanceof Query query ? query : null;
      Cells cells = new Cells(rows.columns());
      send(new Event.Start(cells.headings(), current == null ? List.of() : current.explain()));
      truncated = false;
      int sent = 0;
      long bytes = 0;
      for (Batch batch = visit.next(rows); batch != null; batch = visit.next(rows)) {
        for (int from = 0; from < batch.size(); ) {
          if (sent == MAX_ROWS || bytes > MAX_BYTES) {
            truncated = true;
            return "";
          }
          int count = Math.min(ROWS_PER_EVENT, Math.min(batch.size() - from, MAX_ROWS - sent));
          bytes += send(new Event.Rows(cells.of(batch.slice(from, from + count))));
          from += count;
          sent += count;
        }
      }
      return rows.tag().apply(sent);
    }
  }

  /** A page that was closed is noticed here, and its work is cancelled. */
  private void pulse() {
    try {
      while (!Uninterruptibles.awaitUninterruptibly(ended, PULSE)) {
        send(progress());
      }
    } catch (IOException _) {
      visit.cancel();
    }
  }

  private Event progress() {
    Query query = current;
    if (query == null) {
      return new Event.Pulse();
    }
    QueryStatus status = query.status();
    return new Event.Work(
        query.workerCpuNanos(), status.exchangedBytes(), status.retries(), status.progress());
  }

  /** Returns how many bytes it took. */
  private synchronized int send(Event event) throws IOException {
    byte[] line = Request.JSON.writeValueAsBytes(event);
    page.write(line);
    page.write('\n');
    page.flush();
    return line.length;
  }
}
