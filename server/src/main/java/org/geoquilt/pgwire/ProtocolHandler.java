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
  private final TransactionGate gate;
  private final StatementObserver activity;
  private final ExtendedQueries extended;

  /** After an error in the extended protocol, everything up to the next Sync is dropped. */
  private boolean skipping;

  /** Whether it waits for the client with no statement begun and no transaction open. */
  private boolean idle;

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
    this.gate = new TransactionGate(whyLeave);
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
      if (!gate.isTidying()) {
        throw fatal;
      }
      // A driver would report an error as the failure of its commit, but raises no warning.
      noticeAtOnce(new Notice(Notice.Severity.WARNING, fatal.state(), fatal.getMessage()));
    }
  }

  private void converse() throws IOException {
    try {
      answerAll();
      session.throwIfTerminated();
      if (idle) {
        gate.throwIfDismissed();
      }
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
        answer(type, length);
      } else {
        input.skipNBytes(length);
      }
    }
  }

  /** Refuses further transactions, and ends the conversation if it rests. For any thread. */
  synchronized void dismiss() {
    if (gate.dismiss() && idle) {
      reader.end();
    }
  }

  private void answer(int type, int length) throws IOException {
    boolean endsCycle = type == 'Q' || type == 'S' || type == 'F';
    synchronized (this) {
      idle = false;
    }
    WriteTimeline.resume();
    skipping = false;
    unsent = unsent.filter(_ -> type == 'S');
    try (HeapGuard guard = new HeapGuard()) {
      FrontendMessage message = receive(length);
      if (gate.isWorking() || length > Housekeeping.MAX_BYTES || holdsWork(type, message.copy())) {
        gate.admitWork();
      } else {
        gate.beginTidying();
      }
      session.throwIfTerminated();
      if (gate.isWorking() && runsAnything(type)) {
        session.beginWork();
      }
      bePatient();
      guard.expect(COPIES * message.size());
      dispatch(type, message);
    } catch (UncheckedIOException broken) {
      throw broken.getCause();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      report(failure);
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

  /** Tells the client of a failure, or throws it if the connection must end. */
  private void report(Throwable failure) {
    SqlException error = ClientErrors.explain(failure, activity);
    if (error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      // Any other error in its place, or after it, would say that nothing is stored.
      gate.beginTidying();
    } else {
      session.throwIfTerminated();
      if (gate.isFatal(error)) {
        throw error;
      }
    }
    writer.error(session.fail(error));
  }

  /** Whether a message names any statement but {@link Housekeeping}. A malformed one does. */
  private boolean holdsWork(int type, FrontendMessage message) {
    try {
      return switch (type) {
        case 'S', 'H', 'C' -> false;
        case 'Q' -> !Housekeeping.coversAll(message.string());
        case 'P' -> {
          String _ = message.string();
          yield !Housekeeping.coversAll(message.string());
        }
        default -> extended.commandOf(type, message).filter(Housekeeping::covers).isEmpty();
      };
    } catch (SqlException _) {
      return true;
    }
  }

  /** The other messages, like all that is no work, wait for no turn and cannot be cancelled. */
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
      gate.admitWork();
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
      case 'E' -> extended.execute(message, result -> unsent = Optional.of(result));
      case 'C' -> extended.close(message);
      case 'H' -> writer.flush();
      case 'S' -> session.endImplicitTransaction();
      case 'F' -> throw SqlException.unsupported("the function call message");
      default -> throw new ProtocolException("invalid frontend message type " + type);
    }
  }

  private void simpleQuery(String text) throws IOException {
    extended.forgetUnnamed();
    boolean holdsWork = gate.isWorking();
    List<Command> commands = session.parse(text);
    for (int i = 0; i < commands.size(); i++) {
      if (i > 0 && holdsWork && (gate.isWorking() || !Housekeeping.covers(commands.get(i)))) {
        gate.admitWork();
        session.beginWork();
        bePatient();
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

  private void bePatient() {
    Duration limit = session.clientTimeout(idle);
    reader.setPatience(limit);
    writer.setPatience(limit);
  }

  private void ready() throws IOException {
    synchronized (this) {
      idle = session.status() == TransactionStatus.IDLE;
      if (idle) {
        gate.noteIdle();
      }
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
  public void closePortals() {
    extended.closePortals();
  }

  @Override
  public void changesStored() {
    gate.beginTidying();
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
