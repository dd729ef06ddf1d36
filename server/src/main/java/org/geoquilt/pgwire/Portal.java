package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.format.copy.CopyData;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.session.query.Cursor;
import org.geoquilt.session.query.Portals;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.statement.Statement;

/** A command with its parameters. It runs once, and its rows may be fetched in several steps. */
final class Portal implements AutoCloseable {
  private final Session session;
  private final Command command;
  private final List<Expr.Constant> parameters;

  /** Null in the simple protocol. */
  private final PreparedCommand origin;

  private FormatCodes formats;
  private StatementResult result;
  private Cursor cursor;
  private boolean completed;
  private boolean executed;
  private UnsentResult unsent;

  /** It checks the rights of a query again, if its client may have heard of a change meanwhile. */
  private Runnable resumption = () -> {};

  /** For the simple protocol, which leaves the format to the command. */
  Portal(Session session, Command command) {
    this(session, command, List.of(), null, null);
  }

  /** The origin is shown the columns before any row is sent, and may refuse them. */
  Portal(
      Session session,
      Command command,
      List<Expr.Constant> parameters,
      FormatCodes formats,
      PreparedCommand origin) {
    this.origin = origin;
    this.session = session;
    this.command = command;
    this.parameters = new ArrayList<>(parameters);
    this.formats = formats;
  }

  Command command() {
    return command;
  }

  /** Counts it against its user until it is closed, and its decoded values until it starts. */
  void count(long messageBytes) {
    SessionMemory memory = session.memory();
    memory.keep(this, messageBytes);
    long decoded = parameters.stream().mapToLong(SessionMemory::partBytes).sum();
    // The message itself is not kept, so its bytes stand for as many of the values'.
    memory.keepInPassing(parameters, Math.max(0, decoded - messageBytes));
  }

  /** As in PostgreSQL, a query reads the snapshot of its Bind. It computes no row yet. */
  void takeSnapshot() {
    if (command.plansWithoutEffect()) {
      start();
    }
  }

  /** Describes the rows, and says whether there are any. It computes and changes nothing. */
  boolean describe(MessageWriter writer) {
    if (!command.returnsRows()) {
      return false;
    }
    StatementDescription shown;
    if (result instanceof StatementResult.Rows rows) {
      shown = new StatementDescription(List.of(), rows.columns(), rows.origins());
    } else {
      shown = session.describeRows(command, parameters.stream().map(Expr::type).toList());
      check(shown.columns());
    }
    writer.describeRows(shown, formats.requireFor(shown.columns().size()));
    return true;
  }

  /**
   * Runs the command, or goes on with it, for at most so many rows.
   *
   * @return the tag that reports its completion, or null if the limit was reached
   */
  String execute(long maxRows, DataInputStream input, MessageWriter writer) {
    if (completed) {
      throw new SqlException(SqlState.NOT_IN_PREREQUISITE_STATE, "the portal has been run");
    }
    // What has had its effect, as a commit may have, is reported whatever has become of its user.
    if (!(result instanceof StatementResult.Done)) {
      session.authorize(command);
      resumption.run();
    }
    // Apart from the rest, which can be cancelled: this may be a commit.
    StatementResult started = start();
    if (!executed && command.statement() instanceof Statement.Change) {
      List<Column> columns =
          started instanceof StatementResult.Rows rows ? rows.columns() : List.of();
      unsent = new UnsentResult(writer, columns, formats, maxRows, origin != null);
    }
    executed = true;
    if (started instanceof StatementResult.Done done) {
      completed = command.statement() != null;
      return done.tag();
    }
    return session.interruptibly(
        () -> {
          try {
            return transfer(maxRows, input, writer);
          } catch (IOException broken) {
            throw new UncheckedIOException(broken);
          }
        });
  }

  /** Lets FETCH and MOVE read on from where Execute has stopped. */
  Portals.Open asCursor() {
    if (!(command.statement() instanceof Statement.Query
        && result instanceof StatementResult.Rows rows)) {
      throw SqlException.unsupported(
          "FETCH or MOVE in a portal whose query has effects and has not begun, or that has no query");
    }
    return new Portals.Open(
        cursor,
        new StatementDescription(List.of(), rows.columns(), rows.origins()),
        () -> {
          resumption.run();
          executed = true;
        });
  }

  /** Returns what the last {@link #execute} wrote, if that was the start of a change's result. */
  Optional<UnsentResult> takeUnsentResult() {
    Optional<UnsentResult> taken = Optional.ofNullable(unsent);
    unsent = null;
    return taken;
  }

  private String transfer(long maxRows, DataInputStream input, MessageWriter writer)
      throws IOException {
    return switch (result) {
      case StatementResult.Done done -> done.tag();
      case StatementResult.Rows rows -> sendRows(rows, maxRows, writer);
      case StatementResult.CopyIn copy -> finish("COPY " + receive(copy, input, writer));
      case StatementResult.CopyOut copy -> finish("COPY " + send(copy, writer));
    };
  }

  /** Runs the command, but for computing its rows or exchanging those of a COPY. */
  StatementResult start() {
    if (result == null) {
      // From here on they are the plan's, and count with that.
      List<Expr.Constant> given = List.copyOf(parameters);
      parameters.clear();
      session.memory().release(parameters);
      result = session.execute(command, given);
      if (result instanceof StatementResult.Rows rows) {
        cursor = new Cursor(rows.source());
        if (command.statement() instanceof Statement.Query) {
          resumption = session.resumption(() -> executed);
        }
        // The cursor alone keeps the query, and lets go of it after the last row.
        result =
            new StatementResult.Rows(
                rows.columns(),
                rows.origins(),
                BatchSource.of(List.of()),
                rows.binary(),
                rows.tag());
        check(rows.columns());
        FormatCodes preferred = rows.binary() ? FormatCodes.BINARY : FormatCodes.TEXT;
        formats = formats == null ? preferred : formats.requireFor(rows.columns().size());
      }
    }
    return result;
  }

  private void check(List<Column> columns) {
    if (origin != null) {
      origin.requireSameColumns(columns);
    }
  }

  private String finish(String tag) {
    completed = true;
    result = null;
    return tag;
  }

  private String sendRows(StatementResult.Rows rows, long maxRows, MessageWriter writer)
      throws IOException {
    long count = 0;
    BatchSource source = cursor.next(maxRows);
    for (Batch batch = source.next(); batch != null; batch = source.next()) {
      writer.rows(batch, rows.columns(), formats);
      count += batch.size();
      session.checkpoint();
    }
    cursor.countAsSuspended(session.memory());
    session.noteRowsSent();
    return count == maxRows ? null : rows.tag().apply(count);
  }

  private static long receive(
      StatementResult.CopyIn copy, DataInputStream input, MessageWriter writer) throws IOException {
    writer.beginCopyIn(copy.columnCount(), copy.binary());
    try (CopyInput data = new CopyInput(input)) {
      return copy.receiver().applyAsLong(data);
    }
  }

  private long send(StatementResult.CopyOut copy, MessageWriter writer) throws IOException {
    long count = 0;
    try (BatchSource source = copy.source()) {
      writer.beginCopyOut(copy.writer());
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        for (int row = 0; row < batch.size(); row++) {
          CopyData data = CopyData.of(batch, row);
          writer.copyData(data, copy.writer(), count);
          count += data.rows();
        }
        session.checkpoint();
      }
    }
    writer.endCopyOut(copy.writer(), count);
    return count;
  }

  @Override
  public void close() {
    session.memory().release(this);
    session.memory().release(parameters);
    if (origin != null) {
      origin.release();
    }
    if (cursor != null) {
      cursor.close();
    }
  }
}
