package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.Column;
import org.geoquilt.expression.Expr;
import org.geoquilt.pgwire.Outbox.Signal;
import org.geoquilt.session.Command;
import org.geoquilt.session.Cursor;
import org.geoquilt.session.Result;
import org.geoquilt.session.Session;

/** A command with its parameters. It runs once, and its rows may be fetched in several steps. */
final class Portal implements AutoCloseable {
  private final Session session;
  private final Command command;
  private final List<Expr.Constant> parameters;
  private final Consumer<List<Column>> check;
  private Formats formats;
  private Result result;
  private Cursor cursor;

  /** For the simple protocol, which leaves the format to the command. */
  Portal(Session session, Command command) {
    this(session, command, List.of(), null, _ -> {});
  }

  /** The check is shown the columns before any row is sent, and may throw. */
  Portal(
      Session session,
      Command command,
      List<Expr.Constant> parameters,
      Formats formats,
      Consumer<List<Column>> check) {
    this.check = check;
    this.session = session;
    this.command = command;
    this.parameters = List.copyOf(parameters);
    this.formats = formats;
  }

  /** Describes the rows, and says whether there are any. Nothing is computed or changed yet. */
  boolean describe(Outbox outbox) {
    if (command.returnsRows() && start() instanceof Result.Rows rows) {
      outbox.describeRows(rows.columns(), formats);
      return true;
    }
    return false;
  }

  /**
   * Runs the command, or goes on with it, for at most so many rows.
   *
   * @return the tag that reports its completion, or null if the limit was reached
   */
  String execute(long maxRows, DataInputStream input, Outbox outbox) throws IOException {
    session.authorize(command);
    return switch (start()) {
      case Result.Done done -> done.tag();
      case Result.Rows rows -> sendRows(rows, maxRows, outbox);
      case Result.CopyIn copy -> finish("COPY " + receive(copy, input, outbox));
      case Result.CopyOut copy -> finish("COPY " + send(copy, outbox));
    };
  }

  private Result start() {
    if (result == null) {
      result = session.execute(command, parameters);
      if (result instanceof Result.Rows rows) {
        cursor = new Cursor(rows.source());
        check.accept(rows.columns());
        Formats preferred = rows.binary() ? Formats.BINARY : Formats.TEXT;
        formats = formats == null ? preferred : formats.requireFor(rows.columns().size());
      }
    }
    return result;
  }

  private String finish(String tag) {
    result = new Result.Done(tag);
    return tag;
  }

  private String sendRows(Result.Rows rows, long maxRows, Outbox outbox) throws IOException {
    long count = 0;
    BatchSource source = cursor.next(maxRows);
    for (Batch batch = source.next(); batch != null; batch = source.next()) {
      outbox.rows(batch, rows.columns(), formats);
      count += batch.size();
      session.checkpoint();
    }
    return count == maxRows ? null : rows.tag().apply(count);
  }

  private static long receive(Result.CopyIn copy, DataInputStream input, Outbox outbox)
      throws IOException {
    outbox.beginCopyIn(copy.columnCount());
    try (CopyInput data = new CopyInput(input)) {
      return copy.receiver().applyAsLong(data);
    }
  }

  private long send(Result.CopyOut copy, Outbox outbox) throws IOException {
    long count = 0;
    try (BatchSource source = copy.source()) {
      outbox.beginCopyOut(copy.writer());
      for (Batch batch = source.next(); batch != null; batch = source.next()) {
        outbox.copyRows(batch, copy.writer());
        count += batch.size();
        session.checkpoint();
      }
    }
    outbox.send(Signal.COPY_DONE);
    return count;
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
    }
  }
}
