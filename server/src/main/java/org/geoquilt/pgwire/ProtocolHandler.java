package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.cluster.timing.WriteTimeline;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.session.ClientErrors;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.session.SessionListener;
import org.geoquilt.session.TransactionStatus;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.dml.ChangeResult;
import org.geoquilt.session.query.Portals;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.StatementObserver;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.sql.statement.Statement;

/**
 * The protocol's message loop: one client's messages and their answers, from the end of startup
 * until it leaves.
 */
final class ProtocolHandler implements SessionListener, AutoCloseable {

  /** Of a long literal: as text, as a token, in the syntax tree, and as a value. */
  private static final long COPIES = 5;

  private static final int SMALL_MESSAGE_BYTES = 16 << 10;

  private final MessageReader reader;
  private final DataInputStream input;
  private final MessageWriter writer;
  private final Session session;
  private final Runnable hangUpSoon;
  private final Supplier<Optional<String>> whyLeave;
  private final StatementObserver activity;
  private final ExtendedQueries extended;

  /** After an error in the extended protocol, everything up to the next Sync is dropped. */
  private boolean skipping;

  /** Whether it waits for the client with no statement begun and no transaction open. */
  private boolean idle;

  private boolean dismissed;

  /**
   * Why a transaction was refused, after which the next one ends the connection. The first error is
   * not fatal, because psycopg loses the code of an error that the end of the stream follows.
   */
  private Optional<String> sentAway = Optional.empty();

  /** Whether the client has not yet been told that it may go on after its COMMIT. */
  private boolean justCommitted;

  /** The result of the last statement, if it changed rows and only its commit has followed. */
  private Optional<UnsentResult> unsent = Optional.empty();

  ProtocolHandler(
      GatewayServices services,
      AccessControl access,
      Map<String, String> parameters,
      InetSocketAddress peer,
      InputStream socket,
      MessageWriter writer,
      Runnable hangUpSoon,
      Supplier<Optional<String>> whyLeave) {
    this.writer = writer;
    this.hangUpSoon = hangUpSoon;
    this.whyLeave = whyLeave;
    this.activity = services.activity();
    this.session = new Session(services, access, parameters, peer, this);
    this.reader = new MessageReader(socket, writer::probe, session::disconnect);
    this.input = new DataInputStream(reader);
    this.extended = new ExtendedQueries(session, input, writer);
  }

  Session session() {
    return session;
  }

  void run() throws IOException {
    try {
      converse();
    } catch (SqlException fatal) {
      // A driver would report it as the failure of the COMMIT. A lost connection leaves that open.
      if (!justCommitted) {
        throw fatal;
      }
    }
  }

  private void converse() throws IOException {
    try {
      answerAll();
      leaveIdleness();
    } catch (EOFException cutShort) {
      session.throwIfTerminated();
      throw cutShort;
    } catch (SocketTimeoutException _) {
      throw new SqlException(
          idle ? SqlState.IDLE_SESSION_TIMEOUT : SqlState.IDLE_IN_TRANSACTION_TIMEOUT,
          "terminating connection due to "
              + (idle ? "idle-session" : "idle-in-transaction")
              + " timeout");
    }
  }

  private void answerAll() throws IOException {
    ready();
    for (int type = input.read(); type >= 0 && type != 'X'; type = input.read()) {
      if (type == 'd' || type == 'c' || type == 'f') {
        // The rest of a COPY that has already failed.
        input.skipNBytes(FrontendMessage.readLength(input, Integer.MAX_VALUE));
        continue;
      }
      int length = FrontendMessage.readLength(input, FrontendMessage.MAX_BYTES);
      if (type == 'H' && length == 0 && writer.isFlushed()) {
        // It has no answer, whose failure would tell that the client has gone.
        continue;
      }
      if (type == 'S' || !skipping) {
        boolean wasIdle = leaveIdleness();
        sentAway = wasIdle ? whyLeave.get() : sentAway;
        answer(type, length, sentAway.filter(_ -> wasIdle));
      } else {
        input.skipNBytes(length);
      }
    }
  }

  /** Ends the conversation if it is idle, and otherwise when it next is. For any thread. */
  synchronized void dismiss() {
    dismissed = true;
    if (idle) {
      reader.end();
    }
  }

  /** Returns whether it was idle. */
  private synchronized boolean leaveIdleness() {
    session.throwIfTerminated();
    Optional<String> unfit = dismissed ? Optional.of("stopping") : sentAway;
    if (idle && unfit.isPresent()) {
      throw new SqlException(
          dismissed ? SqlState.ADMIN_SHUTDOWN : SqlState.UNAVAILABLE,
          "terminating connection because the gateway is " + unfit.get(),
          "Connect to another. Nothing that is still unanswered has been run.",
          null);
    }
    boolean wasIdle = idle;
    idle = false;
    return wasIdle;
  }

  private void answer(int type, int length, Optional<String> refusal) throws IOException {
    boolean endsCycle = type == 'Q' || type == 'S' || type == 'F';
    WriteTimeline.resume();
    skipping = false;
    unsent = unsent.filter(_ -> type == 'S');
    try (HeapGuard guard = new HeapGuard()) {
      FrontendMessage message = receive(length);
      if (refusal.isPresent()) {
        throw new SqlException(
            SqlState.UNAVAILABLE, "this gateway is " + refusal.get(), "Connect to another.", null);
      }
      if (runsAnything(type)) {
        beginWork();
      } else {
        bePatient();
      }
      guard.expect(COPIES * message.size());
      dispatch(type, message);
    } catch (UncheckedIOException broken) {
      throw broken.getCause();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      if (failure instanceof SqlException unknown
          && unknown.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        // Any other error in its place, or after it, would say that nothing is stored.
        justCommitted = true;
      } else {
        session.throwIfTerminated();
      }
      SqlException error = ClientErrors.explain(failure, activity);
      if (error.state() == SqlState.INVALID_AUTHORIZATION) {
        throw error;
      }
      writer.error(session.fail(error));
      skipping = !endsCycle;
      writer.flush();
    } finally {
      session.endWork();
      session.memory().release(this);
    }
    if (endsCycle) {
      ready();
    } else {
      writer.flushIfFull();
    }
    WriteTimeline.suspend(endsCycle && session.status() == TransactionStatus.IDLE);
  }

  /**
   * The other messages wait for no turn, and cannot be cancelled: a driver would take their failure
   * for that of the COMMIT before them.
   */
  private boolean runsAnything(int type) {
    return type == 'S' ? session.hasImplicitChanges() : type != 'H' && type != 'C';
  }

  /** A small one is always taken, so that a user who has run out can still free something. */
  private FrontendMessage receive(int length) throws IOException {
    try {
      if (length > SMALL_MESSAGE_BYTES) {
        session.memory().keep(this, length);
      }
    } catch (SqlException refused) {
      input.skipNBytes(length);
      throw refused;
    }
    return FrontendMessage.readBody(input, length);
  }

  private void dispatch(int type, FrontendMessage message) throws IOException {
    switch (type) {
      case 'Q' -> simpleQuery(message.lastString());
      case 'P' -> extended.parse(message);
      case 'B' -> extended.bind(message);
      case 'D' -> extended.describe(message);
      case 'E' -> justCommitted = extended.execute(message, result -> unsent = Optional.of(result));
      case 'C' -> extended.close(message);
      case 'H' -> writer.flush();
      case 'S' -> session.endImplicitTransaction();
      case 'F' -> throw SqlException.unsupported("the function call message");
      default -> throw new ProtocolException("invalid frontend message type " + type);
    }
  }

  private void simpleQuery(String text) throws IOException {
    extended.forgetUnnamed();
    List<Command> commands = session.parse(text);
    for (int i = 0; i < commands.size(); i++) {
      if (i > 0) {
        beginWork();
      }
      unsent = Optional.empty();
      String tag;
      try (Portal portal = extended.portalOf(commands.get(i))) {
        portal.start();
        portal.describe(writer);
        tag = portal.execute(Long.MAX_VALUE, input, writer);
        unsent = portal.takeUnsentResult();
      }
      if (i == commands.size() - 1) {
        session.endImplicitTransaction();
      }
      writer.commandComplete(unsent.flatMap(UnsentResult::newTag).orElse(tag));
    }
  }

  private void beginWork() {
    justCommitted = false;
    session.beginWork();
    bePatient();
  }

  private void bePatient() {
    Duration limit = session.clientTimeout(idle);
    reader.setPatience(limit);
    writer.setPatience(limit);
  }

  private void ready() throws IOException {
    justCommitted = false;
    synchronized (this) {
      idle = session.status() == TransactionStatus.IDLE;
    }
    bePatient();
    writer.ready(session.takeChangedSettings(), session.status());
  }

  /** A client that does not read would keep the session's thread in a write. */
  @Override
  public void terminated() {
    hangUpSoon.run();
    reader.end();
  }

  @Override
  public void notice(Notice notice) {
    writer.notice(notice);
  }

  @Override
  public void noticeAtOnce(Notice notice) {
    writer.notice(notice);
    try {
      writer.flush();
    } catch (IOException _) {
      // The connection is broken, and the statement's next message will fail in the same way.
    }
  }

  @Override
  public void prepare(Statement.Prepare statement) {
    extended.prepare(statement);
  }

  @Override
  public void deallocate(String name) {
    extended.deallocate(name);
  }

  @Override
  public boolean replaceLastResult(ChangeResult result) {
    return session.interruptibly(() -> unsent.isPresent() && unsent.get().replace(result));
  }

  @Override
  public boolean hasPortal(String name) {
    return extended.findPortal(name).isPresent();
  }

  @Override
  public Optional<Portals.Open> findPortal(String name) {
    return extended.findPortal(name).map(Portal::asCursor);
  }

  @Override
  public void closePortal(String name) {
    extended.closePortal(name);
  }

  @Override
  public void transactionEnded() {
    extended.closePortals();
  }

  @Override
  public void close() {
    reader.close();
    session.close();
  }
}
