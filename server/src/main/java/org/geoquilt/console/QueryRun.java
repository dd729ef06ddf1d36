package org.geoquilt.console;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.Command;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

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
  private final RunUsage usage = new RunUsage();

  /** The work is shown as one sum, so a single statement that must hide its own hides it all. */
  private boolean hidesWork;

  /** What may be shown of the statement at hand. */
  private Disclosure shown = Disclosure.NOTHING;

  private volatile boolean hasQueried;
  private boolean truncated;

  /** Tells which statement of a script is running; null if there is only one, or none runs. */
  private String position;

  /** The shares of the script's statements that have ended, and of the one that runs. */
  private double shareEnded;

  private double shareRunning = 1;
  private boolean hasUncommittedWrites;
  private boolean hasCommittedWrites;

  QueryRun(ConsoleSession session, OutputStream page) {
    this.session = session;
    this.page = page;
  }

  void execute(String sql) throws IOException {
    Thread pulse = Thread.startVirtualThread(this::pulse);
    Runnable stopListening = session.listen(this::started);
    RunEvent outcome;
    try {
      outcome = run(session.parse(sql));
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      outcome = report(session.fail(failure));
    } finally {
      stopListening.run();
      ended.countDown();
      Uninterruptibles.joinUninterruptibly(pulse);
    }
    send(progress());
    send(outcome);
  }

  private void started(Query query) {
    usage.add(query);
    hasQueried = true;
  }

  private RunEvent run(List<Command> commands) throws IOException {
    SubmittedSql script = new SubmittedSql(commands);
    int stoppable = script.stoppableQuery();
    String tag = "";
    for (int at = 0; at < commands.size(); at++) {
      if (commands.size() > 1) {
        position = "The error is in statement %d of %d.".formatted(at + 1, commands.size());
      }
      noteStatement(at, commands.size());
      tag = run(commands.get(at), at == stoppable);
    }
    position = null;
    boolean rollsBack = session.inBlock();
    List<String> notices = new ArrayList<>(session.finish());
    if (hasCommittedWrites && (rollsBack || tag.equals("ROLLBACK"))) {
      notices.add("what this run had committed before that transaction stays stored");
    }
    return new RunEvent.Done(
        rollsBack ? "ROLLBACK" : tag, truncated, script.isDownloadable(), notices);
  }

  private synchronized void noteStatement(int at, int count) {
    shareEnded = (double) at / count;
    shareRunning = 1.0 / count;
  }

  /** Returns the command's tag. */
  private String run(Command command, boolean canStopEarly) throws IOException {
    restrictTo(session.disclosureFor(command));
    StatementResult result = session.execute(command);
    noteWrites(command.statement());
    if (session.statementConceals()) {
      restrictTo(Disclosure.NOTHING);
    }
    if (result instanceof StatementResult.Rows rows) {
      return show(rows, canStopEarly);
    }
    List<String> plan = planOf(result);
    if (!plan.isEmpty()) {
      send(new RunEvent.Planned(plan));
    }
    return ((StatementResult.Done) result).tag();
  }

  private synchronized void restrictTo(Disclosure disclosure) {
    shown = disclosure;
    hidesWork |= shown != Disclosure.EVERYTHING;
  }

  /** A write's queries check keys among all rows, so their steps are for those who can read all. */
  private List<String> planOf(StatementResult result) {
    Optional<Query> behind = usage.takeCostliest();
    if (result instanceof StatementResult.Rows rows && rows.source() instanceof Query query) {
      return query.explain(shown);
    }
    return behind
        .filter(_ -> shown == Disclosure.EVERYTHING)
        .map(query -> query.explain(shown))
        .orElse(List.of());
  }

  private void noteWrites(Statement statement) {
    hasCommittedWrites |= hasUncommittedWrites && statement instanceof Statement.Commit;
    hasUncommittedWrites =
        !StatementKinds.endsTransaction(statement)
            && (hasUncommittedWrites || SubmittedSql.mayWrite(statement));
  }

  private RunEvent report(SqlException error) {
    String kept = "What this run had committed before the error stays stored.";
    String hint =
        Joiner.on('\n').skipNulls().join(error.hint(), position, hasCommittedWrites ? kept : null);
    return new RunEvent.Failure(
        error.state().code(), error.getMessage(), Strings.emptyToNull(hint));
  }

  /** Rows beyond those that are shown are still computed, unless nothing depends on them. */
  private String show(StatementResult.Rows rows, boolean canStopEarly) throws IOException {
    try (BatchSource _ = rows.source()) {
      JsonRows cells = new JsonRows(rows.columns(), session.reprojection());
      send(new RunEvent.Start(cells.headings(), planOf(rows)));
      truncated = false;
      long computed = 0;
      int sent = 0;
      long bytes = 0;
      for (Batch batch = session.next(rows); batch != null; batch = session.next(rows)) {
        for (int from = 0; from < batch.size() && sent < MAX_ROWS && bytes <= MAX_BYTES; ) {
          int count = Math.min(ROWS_PER_EVENT, Math.min(batch.size() - from, MAX_ROWS - sent));
          Batch part = batch.slice(from, from + count);
          bytes += send(new RunEvent.Rows(session.withSettings(() -> cells.of(part))));
          from += count;
          sent += count;
        }
        computed += batch.size();
        truncated = computed > sent;
        if (truncated && canStopEarly) {
          if (rows.source() instanceof Query query) {
            query.finishEarly();
          }
          return "";
        }
      }
      return rows.tag().apply(computed);
    } finally {
      // The plan of these rows must not pass for the next statement's.
      var _ = usage.takeCostliest();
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

  private synchronized RunEvent progress() {
    if (!hasQueried || hidesWork) {
      return new RunEvent.Pulse();
    }
    RunEvent.Work work = usage.total();
    double share = shareEnded + shareRunning * work.progress();
    return new RunEvent.Work(work.cpuNanos(), work.exchangedBytes(), work.retries(), share);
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
