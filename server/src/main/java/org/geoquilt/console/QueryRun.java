package org.geoquilt.console;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.session.ClientErrors;
import org.geoquilt.session.Command;
import org.geoquilt.session.statement.StatementResult;

/** Runs what the analyst wrote, as psql's {@code -c} would, and tells the page how it goes. */
final class QueryRun {
  /** A result ends at so many rows or bytes, which is about what a page draws without lag. */
  static final int MAX_ROWS = 20_000;

  private static final long MAX_BYTES = 32 << 20;

  /** Few, since one row can hold a giant. */
  private static final int ROWS_PER_EVENT = 64;

  private static final Duration PULSE = Duration.ofMillis(200);

  private static final ObjectWriter EVENTS =
      ConsoleRequest.JSON
          .writer()
          .withoutFeatures(
              JsonGenerator.Feature.AUTO_CLOSE_TARGET,
              JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);

  private final ConsoleSession session;
  private final OutputStream page;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile Query current;
  private boolean truncated;

  QueryRun(ConsoleSession session, OutputStream page) {
    this.session = session;
    this.page = page;
  }

  void execute(String sql) throws IOException {
    Thread pulse = Thread.startVirtualThread(this::pulse);
    RunEvent outcome;
    try {
      String tag = "";
      for (Command command : session.parse(sql)) {
        StatementResult result = session.execute(command);
        tag =
            result instanceof StatementResult.Rows rows
                ? show(rows)
                : ((StatementResult.Done) result).tag();
      }
      outcome = new RunEvent.Done(tag, truncated, session.finish());
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      outcome = RunEvent.Failure.of(ClientErrors.explain(failure, session.activity()));
    } finally {
      ended.countDown();
      Uninterruptibles.joinUninterruptibly(pulse);
    }
    send(progress());
    send(outcome);
  }

  /** Returns the command's tag. */
  private String show(StatementResult.Rows rows) throws IOException {
    try (BatchSource source = rows.source()) {
      current = source instanceof Query query ? query : null;
      JsonRows cells = new JsonRows(rows.columns());
      send(new RunEvent.Start(cells.headings(), current == null ? List.of() : current.explain()));
      truncated = false;
      int sent = 0;
      long bytes = 0;
      for (Batch batch = session.next(rows); batch != null; batch = session.next(rows)) {
        for (int from = 0; from < batch.size(); ) {
          if (sent == MAX_ROWS || bytes > MAX_BYTES) {
            truncated = true;
            return "";
          }
          int count = Math.min(ROWS_PER_EVENT, Math.min(batch.size() - from, MAX_ROWS - sent));
          bytes += send(new RunEvent.Rows(cells.of(batch.slice(from, from + count))));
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
      session.cancel();
    }
  }

  private RunEvent progress() {
    Query query = current;
    if (query == null) {
      return new RunEvent.Pulse();
    }
    QueryStatus status = query.status();
    return new RunEvent.Work(
        query.workerCpuNanos(), status.exchangedBytes(), status.retries(), status.progress());
  }

  /**
   * Returns how many bytes it took. It is not built first: escapes can make it six times larger.
   */
  private synchronized long send(RunEvent event) throws IOException {
    CountingOutputStream line = new CountingOutputStream(page);
    EVENTS.writeValue(line, event);
    page.write('\n');
    page.flush();
    return line.getCount();
  }
}
