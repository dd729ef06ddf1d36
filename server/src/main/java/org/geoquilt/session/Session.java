package org.geoquilt.session;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.cluster.gateway.CpuShares;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.session.dml.CommitQueries;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.query.QueryStatements;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.Statement;

/**
 * A SQL session: the life of one client's connection, with its settings, cursors and transaction.
 * {@link StatementRunner} runs its statements. One thread drives it; any may {@link #cancel} it.
 *
 * <p>The caller brackets each piece of work with {@link #beginWork} and {@link #endWork}, calls
 * {@link #fail} after any error, and {@link #endImplicitTransaction} after the statements that
 * arrived together.
 */
public final class Session implements Backend.Target, AutoCloseable {
  private final GatewayServices services;
  private final AccessControl access;
  private final Runnable stopListening;
  private final SessionListener client;
  private final Settings settings;
  private final StatementRunner runner;
  private final Cancellation cancellation = new Cancellation();
  private final SessionMemory memory;
  private final Cursors cursors;
  private final TemporaryTables temporaryTables;
  private final TransactionControl control;
  private final Backend backend;
  private final SignalFunctions signals;
  private final SessionSequences sequences;
  private volatile boolean admitted;

  /** How often the statements that arrived together have come to their end. */
  private long rounds;

  /** Why it was ended from outside, or null. */
  private volatile SqlException termination;

  /** The startup parameters are {@code database} and any settings. */
  public Session(
      GatewayServices services,
      AccessControl access,
      Map<String, String> startup,
      InetSocketAddress peer,
      SessionListener client) {
    this.services = services;
    this.client = client;
    this.access = access;
    this.memory = new SessionMemory(access.name(), services.catalog().users().known().loginCount());
    this.cursors = new Cursors(memory, client);
    this.temporaryTables = new TemporaryTables(services.sweeper());
    this.settings = new Settings(startup, access);
    String application = settings.get(Setting.APPLICATION_NAME);
    this.backend =
        services.backends().add(access.name(), settings.database(), application, peer, this);
    ListedWrites writes =
        new ListedWrites(services.driver(), backend, cancellation, this::asClient);
    this.control =
        new TransactionControl(
            services, settings, cancellation, memory, cursors, client, this::commitQueries, writes);
    this.signals = new SignalFunctions(services.backends(), backend, access, cancellation::check);
    this.sequences = new SessionSequences(services.catalog());
    this.runner =
        new StatementRunner(
            new SessionState(
                services,
                access,
                client,
                settings,
                cancellation,
                memory,
                cursors,
                temporaryTables,
                control,
                backend,
                signals,
                sequences),
            this::checkpoint,
            this::terminate);
    this.stopListening = services.catalog().users().listen(this::reviewAccess);
  }

  /** Counts it as one of its user's connections, or throws 53300. Its listener must be ready. */
  public void admit() {
    admitted = true;
    services.backends().admit(backend, access.connectionLimit());
    reviewAccess();
    if (termination != null) {
      client.terminated();
    }
  }

  /** Tells the client of each stored default that could not be applied. */
  public void warnOfIgnoredDefaults() {
    for (SqlException refused : settings.ignoredDefaults()) {
      client.notice(new Notice(Notice.Severity.WARNING, refused.state(), refused.getMessage()));
    }
  }

  public int pid() {
    return backend.pid();
  }

  public int cancelSecret() {
    return backend.secret();
  }

  @Override
  public void terminate() {
    terminate(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
  }

  private void terminate(SqlException why) {
    termination = why;
    cancellation.disconnect(why);
    if (admitted) {
      client.terminated();
    }
  }

  public void throwIfTerminated() {
    if (termination != null) {
      throw termination;
    }
  }

  /** Ends the session with its login, and stops the work whose right is taken away. */
  private void reviewAccess() {
    try {
      access.review();
    } catch (SqlException lost) {
      if (lost.state() == SqlState.INVALID_AUTHORIZATION) {
        terminate(lost);
      } else {
        cancellation.cancel(lost);
      }
    }
  }

  public TimeSettings timeSettings() {
    return settings.timeSettings();
  }

  public boolean hasConformingStrings() {
    return settings.hasConformingStrings();
  }

  public SessionMemory memory() {
    return memory;
  }

  public TransactionStatus status() {
    return control.status();
  }

  /** The reported settings that have changed since the last call; at first, all. */
  public Map<String, String> takeChangedSettings() {
    return settings.takeChanges();
  }

  /** Starts the clock of {@code statement_timeout}, again if it is running, and waits its turn. */
  public void beginWork() {
    access.relax();
    cancellation.begin(settings.duration(Setting.STATEMENT_TIMEOUT), access.timeLimit());
    try {
      services.driver().cpuShares().begin(access.name(), runner.isWriter(), cancellation::check);
    } catch (SqlException cancelled) {
      CpuShares.end();
      // The work may be to go back to one. Any other statement finds the cancellation itself.
      if (!control.hasSavepoint()) {
        throw cancelled;
      }
    }
  }

  /** How long to wait for a client that is idle, or else in a statement or transaction. */
  public Duration clientTimeout(boolean idle) {
    return settings.duration(idle ? Setting.IDLE_TIMEOUT : Setting.BUSY_TIMEOUT);
  }

  public void endWork() {
    CpuShares.end();
    cancellation.end();
    backend.waiting(status().activity(), control.isOpen(), settings.get(Setting.APPLICATION_NAME));
  }

  /** Called after each batch. It throws if the work was cancelled, or is no longer allowed. */
  public void checkpoint() {
    signals.takeWarnings(this::warn);
    runner.giveWay();
    access.check();
  }

  private void warn(String text) {
    client.notice(new Notice(Notice.Severity.WARNING, SqlState.WARNING, text));
  }

  /** Cancels the work in progress, if there is any. */
  @Override
  public void cancel() {
    cancellation.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  /** Cancels the work in progress and all that follows. */
  public void disconnect() {
    cancellation.disconnect(new SqlException(SqlState.QUERY_CANCELED, "connection to client lost"));
  }

  /**
   * Does work with the session's time settings. It gives way, and can be cancelled, wherever it
   * computes.
   */
  public <T> T interruptibly(Supplier<T> work) {
    return runner.interruptibly(work);
  }

  public List<Command> parse(String sql) {
    try {
      List<Command> commands =
          interruptibly(() -> Command.parse(sql, settings.hasConformingStrings()));
      commands.forEach(this::expect);
      return commands;
    } catch (SqlException refused) {
      control.lostWrites().noteUnparsed();
      settings.noteUnparsed(sql);
      throw refused;
    }
  }

  /** Says that the client means to run the command, which an error may yet prevent. */
  public void expect(Command command) {
    runner.expect(command);
  }

  /** Returns a command's parameters and rows. Declared types that are UNKNOWN are inferred. */
  public StatementDescription describe(Command command, List<Type> declared) {
    return runner.describe(command, declared);
  }

  /** Throws unless the user may run the command, or go on with it. */
  public void authorize(Command command) {
    runner.authorize(command);
  }

  public StatementResult execute(Command command, List<Expr.Constant> parameters) {
    return runner.execute(command, parameters);
  }

  /** Runs a query for all of its rows, whatever shard of results the client has asked for. */
  public StatementResult executeUndivided(Command query) {
    if (settings.get(Setting.RESULT_SHARD).isEmpty()) {
      return execute(query, List.of());
    }
    Runnable restore = settings.savepoint();
    settings.set(Setting.RESULT_SHARD, "", true);
    try {
      return execute(query, List.of());
    } finally {
      restore.run();
    }
  }

  /** The columns of a command that has its parameters' values, and has not been run. */
  public StatementDescription describeRows(Command command, List<Type> parameters) {
    return switch (command.statement()) {
      case Statement.Explain explain ->
          new StatementDescription(parameters, QueryStatements.columns(explain));
      case Statement.Returning returning -> {
        runner.awaitTypes(command);
        yield describe(command.part(returning.outputs()), parameters);
      }
      default -> describe(command, parameters);
    };
  }

  public StatementDescription describeCursor(String cursor) {
    return cursors.describe(cursor);
  }

  public boolean hasCursor(String cursor) {
    return cursors.isDeclared(cursor);
  }

  /** Says that a result has sent all the rows that its client has asked for so far. */
  public void noteRowsSent() {
    cursors.noteRowsSent();
  }

  public void closeCursor(String cursor) {
    cursors.closeIfOpen(cursor);
  }

  /**
   * Returns what to call before the query that was just started gives rows. It checks that query's
   * rights again, unless it is read for the first time and in the round of messages that began it.
   */
  public Runnable resumption(BooleanSupplier wasRead) {
    StatementRights rights = access.privileges();
    long round = rounds;
    return () -> {
      if (wasRead.getAsBoolean() || rounds != round) {
        access.checkCanResume(rights);
      }
    };
  }

  /** Whether {@link #endImplicitTransaction} would store anything. */
  public boolean hasImplicitChanges() {
    return control.hasImplicitChanges();
  }

  /** Commits, unless a block is open. */
  public void endImplicitTransaction() {
    rounds++;
    control.endImplicitTransaction();
  }

  /**
   * Aborts the transaction after an error, unless it has a savepoint. A block stays open, and
   * failed.
   *
   * @return the error to report, which is 23G01 if a retry has met its first attempt's effects
   */
  public SqlException fail(SqlException error) {
    // Clients tell by 58000 that another try, or another gateway, may succeed.
    SqlException reported =
        error.state() == SqlState.IO_ERROR
            ? new SqlException(SqlState.UNAVAILABLE, error.getMessage(), error.hint(), error)
            : error;
    return Disclosure.censor(
        control.fail(reported), access.authority(), services.catalog()::latest);
  }

  private QueryRequest.Client asClient() {
    return new QueryRequest.Client(
        access.principal(), pid(), settings.get(Setting.APPLICATION_NAME));
  }

  private CommitQueries commitQueries() {
    return new CommitQueries(services.driver(), cancellation, asClient());
  }

  @Override
  public void close() {
    try (memory;
        signals;
        sequences) {
      services.backends().remove(backend);
      stopListening.run();
      cursors.close(null);
      control.abort();
      temporaryTables.close();
    }
  }
}
