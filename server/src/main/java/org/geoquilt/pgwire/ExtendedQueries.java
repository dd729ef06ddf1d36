package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.pgwire.MessageWriter.Signal;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.sql.statement.Statement;

/** The extended protocol: one connection's prepared statements and portals, by name. */
final class ExtendedQueries {
  /** Of statements, and of portals. Drivers cache a few hundred; more than this is a leak. */
  private static final int MAX_NAMES = 10_000;

  private final Session session;
  private final DataInputStream input;
  private final MessageWriter writer;
  private final Map<String, PreparedCommand> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  ExtendedQueries(Session session, DataInputStream input, MessageWriter writer) {
    this.session = session;
    this.input = input;
    this.writer = writer;
  }

  void parse(FrontendMessage message) {
    String name = message.string();
    requireFree(statements, name, "prepared statement", SqlState.DUPLICATE_PREPARED_STATEMENT);
    String sql = message.string();
    List<Command> commands = session.parse(sql);
    if (commands.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    List<Integer> oids = new ArrayList<>();
    for (int count = message.unsignedShort(); count > 0; count--) {
      oids.add(message.integer());
    }
    message.requireEnd();
    PreparedCommand statement =
        commands.getFirst().statement() instanceof Statement.Execute execute
            ? statement(execute.name()).calledWith(execute.arguments())
            : new PreparedCommand(
                session, commands.getFirst().prepared(session.timeSettings()), oids);
    session
        .memory()
        .keep(
            statement,
            Math.max(message.size(), SessionMemory.sizeOf(sql, session.hasConformingStrings())));
    statements.put(name, statement);
    writer.send(Signal.PARSE_COMPLETE);
  }

  /** Runs PREPARE, which checks the statement at once. */
  void prepare(Statement.Prepare prepare) {
    requireFree(
        statements, prepare.name(), "prepared statement", SqlState.DUPLICATE_PREPARED_STATEMENT);
    PreparedCommand statement =
        new PreparedCommand(
            session,
            new Command(prepare.body(), prepare.text()).prepared(session.timeSettings()),
            prepare.types().stream().map(Type::oid).toList());
    try {
      session.memory().keep(statement, SessionMemory.sizeOf(prepare.text(), true));
      statement.description();
    } catch (SqlException refused) {
      statement.release();
      throw refused;
    }
    statements.put(prepare.name(), statement);
  }

  /** Returns the portal for a command of the simple protocol, which may be an EXECUTE. */
  Portal portalOf(Command command) {
    return command.statement() instanceof Statement.Execute execute
        ? statement(execute.name()).execute(execute.arguments(), FormatCodes.TEXT)
        : new Portal(session, command);
  }

  void bind(FrontendMessage message) {
    String name = message.string();
    requireFree(portals, name, "portal", SqlState.DUPLICATE_CURSOR);
    if (session.hasCursor(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    Portal portal = statement(message.string()).bind(message);
    portals.put(name, portal);
    // If it is refused, it ends with the other portals.
    portal.count(message.size());
    portal.takeSnapshot();
    writer.send(Signal.BIND_COMPLETE);
  }

  void describe(FrontendMessage message) {
    boolean isStatement = isOfStatement(message);
    String name = message.lastString();
    if (isStatement) {
      statement(name).describe(writer);
    } else if (!portals.containsKey(name)) {
      writer.describeRows(session.describeCursor(name), FormatCodes.TEXT);
    } else if (!portal(name).describe(writer)) {
      writer.send(Signal.NO_DATA);
    }
  }

  /** Returns the command that a Bind, Describe or Execute names, unless that is a cursor. */
  Optional<Command> commandOf(int type, FrontendMessage message) {
    boolean isStatement = type == 'B' || (type == 'D' && isOfStatement(message));
    if (type == 'B') {
      String _ = message.string();
    }
    String name = message.string();
    return isStatement
        ? Optional.ofNullable(statements.get(name)).map(PreparedCommand::command)
        : findPortal(name).map(Portal::command);
  }

  void execute(FrontendMessage message, Consumer<UnsentResult> unsent) throws IOException {
    String name = message.string();
    int maxRows = message.integer();
    message.requireEnd();
    long limit = maxRows > 0 ? maxRows : Long.MAX_VALUE;
    if (session.hasCursor(name)) {
      fetch(name, limit);
      return;
    }
    Portal portal = portal(name);
    String tag = portal.execute(limit, input, writer);
    writer.endExecution(tag);
    portal.takeUnsentResult().ifPresent(unsent);
  }

  /** Serves an Execute that names a declared cursor. As in PostgreSQL, it ignores BINARY. */
  private void fetch(String cursor, long limit) {
    Statement.Fetch fetch = new Statement.Fetch(cursor, limit, false, false);
    try (Portal portal =
        new Portal(session, new Command(fetch, "FETCH"), List.of(), FormatCodes.TEXT, null)) {
      String tag = portal.execute(limit, input, writer);
      writer.endExecution(tag == null ? null : tag.replace("FETCH", "SELECT"));
    }
  }

  Optional<Portal> findPortal(String name) {
    return Optional.ofNullable(portals.get(name));
  }

  void closePortal(String name) {
    forget(portals, name);
  }

  void close(FrontendMessage message) {
    boolean isStatement = isOfStatement(message);
    String name = message.lastString();
    if (isStatement) {
      forget(statements, name);
    } else if (!forget(portals, name)) {
      session.closeCursor(name);
    }
    writer.send(Signal.CLOSE_COMPLETE);
  }

  private static boolean isOfStatement(FrontendMessage message) {
    char kind = message.character();
    if (kind != 'S' && kind != 'P') {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message subtype " + (int) kind);
    }
    return kind == 'S';
  }

  /** A simple query takes the place of the unnamed statement and portal. */
  void forgetUnnamed() {
    forget(statements, "");
    forget(portals, "");
  }

  /** DEALLOCATE: forgets one prepared statement, or all of them if the name is null. */
  void deallocate(String name) {
    if (name == null) {
      forgetAll(statements);
    } else if (!forget(statements, name)) {
      throw noStatement(name);
    }
  }

  /** Portals do not outlive their transaction. */
  void closePortals() {
    forgetAll(portals);
  }

  private void forgetAll(Map<String, ?> named) {
    List.copyOf(named.keySet()).forEach(name -> forget(named, name));
  }

  /** Whether there was one of that name. */
  private boolean forget(Map<String, ?> named, String name) {
    Object forgotten = named.remove(name);
    if (forgotten instanceof Portal portal) {
      portal.close();
    } else if (forgotten instanceof PreparedCommand statement) {
      statement.deallocate();
    }
    return forgotten != null;
  }

  private void requireFree(Map<String, ?> named, String name, String kind, SqlState taken) {
    if (name.isEmpty()) {
      forget(named, name);
    } else if (named.containsKey(name)) {
      throw new SqlException(taken, kind + " \"" + name + "\" already exists");
    } else if (named.size() >= MAX_NAMES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "more than " + MAX_NAMES + " " + kind + "s are open");
    }
  }

  private PreparedCommand statement(String name) {
    PreparedCommand statement = statements.get(name);
    if (statement == null) {
      throw noStatement(name);
    }
    return statement;
  }

  private static SqlException noStatement(String name) {
    return new SqlException(
        SqlState.INVALID_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
  }

  private Portal portal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }
}
