package org.geoquilt.session.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.Statement;

/**
 * A session's cursors. DECLARE fixes a cursor's snapshot, but nothing runs until a row is asked.
 */
public final class Cursors {
  private static final int MAX_CURSORS = 100;

  /** How long a cursor lives. */
  private enum Life {
    TRANSACTION,
    /** Declared WITH HOLD in a transaction that has yet to commit. */
    HELD_IF_COMMITTED,
    /** The same after a write, whose rows no pin keeps once the transaction has ended. */
    HELD_IF_MATERIALISED,
    HELD
  }

  private record Declared(
      Cursor cursor,
      StatementDescription rows,
      boolean binary,
      Life life,
      StatementRights rights) {}

  private final Map<String, Declared> open = new HashMap<>();

  private final SessionMemory memory;
  private final Portals portals;

  /** The cursor from which a FETCH has taken rows that its client may never get. */
  private String interrupted;

  public Cursors(SessionMemory memory, Portals portals) {
    this.memory = memory;
    this.portals = portals;
  }

  public boolean isDeclared(String name) {
    return open.containsKey(name);
  }

  public StatementResult declare(Statement.Declare declare, StatementContext context) {
    if (open.containsKey(declare.cursor()) || portals.hasPortal(declare.cursor())) {
      throw new SqlException(
          SqlState.DUPLICATE_CURSOR, "cursor \"" + declare.cursor() + "\" already exists");
    }
    if (open.size() >= MAX_CURSORS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "more than " + MAX_CURSORS + " cursors are open");
    }
    PlannedQuery query = context.plan(declare);
    Life held =
        context.transaction().hasWritten() ? Life.HELD_IF_MATERIALISED : Life.HELD_IF_COMMITTED;
    Life life = declare.withHold() ? held : Life.TRANSACTION;
    Cursor cursor =
        new Cursor(
            declare.withHold()
                ? context.queries().startHeld(query.plan())
                : context.queries().startCursor(query.plan()),
            declare.scrolls() ? memory : null);
    StatementDescription rows =
        new StatementDescription(List.of(), query.columns(), query.origins());
    open.put(
        declare.cursor(), new Declared(cursor, rows, declare.binary(), life, context.rights()));
    keep(declare, cursor);
    return new StatementResult.Done("DECLARE CURSOR");
  }

  private void keep(Statement.Declare declare, Cursor cursor) {
    try {
      memory.keep(cursor, SessionMemory.sizeOf(declare.query().tokens()));
      cursor.countAsSuspended(memory);
    } catch (SqlException refused) {
      close(declare.cursor());
      throw refused;
    }
  }

  public StatementResult fetch(Statement.Fetch fetch, AccessControl access) {
    Optional<Portals.Open> portal = portals.findPortal(fetch.cursor());
    if (portal.isPresent()) {
      portal.get().resumption().run();
      return fetch(fetch, portal.get().cursor(), portal.get().rows(), false);
    }
    Declared declared = named(fetch.cursor());
    access.checkCanResume(declared.rights());
    return fetch(fetch, declared.cursor(), declared.rows(), declared.binary());
  }

  private StatementResult fetch(
      Statement.Fetch fetch, Cursor cursor, StatementDescription shown, boolean binary) {
    BatchSource wanted = cursor.inTurn(wanted(fetch, cursor));
    BatchSource rows =
        () -> {
          interrupted = fetch.cursor();
          Batch batch = wanted.next();
          cursor.countAsSuspended(memory);
          interrupted = batch == null ? null : interrupted;
          return batch;
        };
    if (!fetch.move()) {
      return new StatementResult.Rows(
          shown.columns(), shown.origins(), rows, binary, n -> "FETCH " + n);
    }
    long moved = 0;
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      moved += batch.size();
    }
    return new StatementResult.Done("MOVE " + moved);
  }

  private static BatchSource wanted(Statement.Fetch fetch, Cursor cursor) {
    if (fetch.absolute()) {
      return cursor.row(fetch.count());
    }
    return fetch.count() == 0 ? cursor.current() : cursor.next(fetch.count());
  }

  /** Of its rows. It has no parameters any more. */
  public StatementDescription describe(String name) {
    return portals.findPortal(name).map(Portals.Open::rows).orElseGet(() -> named(name).rows());
  }

  /** Says that a FETCH has succeeded so far, though its client may never ask for its end. */
  public void noteRowsSent() {
    interrupted = null;
  }

  /** Closes one cursor or portal, or all if the name is null. */
  public void close(String name) {
    if (name == null) {
      portals.closePortals();
    } else if (portals.hasPortal(name)) {
      portals.closePortal(name);
      return;
    }
    for (String each : name == null ? List.copyOf(open.keySet()) : List.of(name)) {
      named(each).cursor().close();
      memory.release(open.remove(each).cursor());
    }
  }

  public void closeIfOpen(String name) {
    if (open.containsKey(name)) {
      close(name);
    }
  }

  /** Returns what closes the cursors that are declared from now on. Others keep their places. */
  public Runnable savepoint() {
    List<Cursor> kept = open.values().stream().map(Declared::cursor).toList();
    return () -> {
      closeIfOpen(interrupted);
      interrupted = null;
      Map.copyOf(open)
          .forEach(
              (name, each) -> {
                if (!kept.contains(each.cursor())) {
                  close(name);
                }
              });
    };
  }

  /** Before a commit, which must fail if this does. */
  public void materialise(Runnable checkpoint) {
    open.values().stream()
        .filter(each -> each.life() == Life.HELD_IF_MATERIALISED)
        .forEach(each -> each.cursor().materialise(memory, checkpoint));
  }

  /** A FETCH that has failed may have taken rows that it never sent, so its cursor ends too. */
  public void endTransaction(boolean committed) {
    if (!committed) {
      closeIfOpen(interrupted);
    }
    interrupted = null;
    Map.copyOf(open)
        .forEach(
            (name, each) -> {
              if (each.life() != Life.TRANSACTION && committed) {
                open.put(
                    name,
                    new Declared(
                        each.cursor(), each.rows(), each.binary(), Life.HELD, each.rights()));
              } else if (each.life() != Life.HELD) {
                close(name);
              }
            });
  }

  private Declared named(String name) {
    Declared declared = open.get(name);
    if (declared == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return declared;
  }
}
