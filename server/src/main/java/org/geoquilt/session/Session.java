package org.geoquilt.session;

import com.google.common.base.Ascii;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.Role;
import org.geoquilt.cluster.gateway.CpuShares;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.session.activity.Backend;
import org.geoquilt.session.activity.SignalFunctions;
import org.geoquilt.session.ddl.DdlStatements;
import org.geoquilt.session.dml.ChangeExecution;
import org.geoquilt.session.dml.CommitQueries;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.query.QueryStatements;
import org.geoquilt.session.state.AsOf;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * A SQL session: runs one client's statements, and holds its settings, cursors and transaction. One
 * thread drives it; any may {@link #cancel} it.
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
  private final Procedures procedures;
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
    this.memory = new SessionMemory(access.name());
    this.cursors = new Cursors(memory);
    this.temporaryTables = new TemporaryTables(services.sweeper());
    this.settings = new Settings(startup, access);
    this.control =
        new TransactionControl(
            services, settings, cancellation, memory, cursors, client, this::commitQueries);
    this.procedures = new Procedures(services, cancellation::check, client::notice);
    String application = settings.get(Setting.APPLICATION_NAME);
    this.backend =
        services.backends().add(access.name(), settings.database(), application, peer, this);
    this.signals = new SignalFunctions(services.backends(), backend, access, cancellation::check);
    this.sequences = new SessionSequences(services.catalog());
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
      services.driver().cpuShares().begin(access.name(), cancellation::check);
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
    giveWay();
    access.check();
  }

  private void warn(String text) {
    client.notice(new Notice(Notice.Severity.WARNING, SqlState.WARNING, text));
  }

  private void giveWay() {
    CpuShares.pass(cancellation::check);
    cancellation.check();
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
    return SessionZone.during(
        settings.timeSettings(), () -> Checkpoint.during(this::giveWay, work));
  }

  public List<Command> parse(String sql) {
    try {
      List<Command> commands = interruptibly(() -> Command.parse(sql));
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
    control.lostWrites().noteSent(command.statement());
    settings.noteSent(command.statement());
  }

  /** The parameters and rows of a command; declared types that are UNKNOWN are inferred. */
  public StatementDescription describe(Command command, List<Type> declared) {
    if (command.statement() instanceof Statement.Change && writesToSystemList(command)) {
      referenceSystems().store();
    }

    try (StatementContext context = context(command, List.of())) {
      Descriptions descriptions = new Descriptions(context, settings, cursors);
      return interruptibly(() -> descriptions.of(command.statement(), declared));
    }
  }

  /** The columns of a command that has its parameters' values, and has not been run. */
  public StatementDescription describeRows(Command command, List<Type> parameters) {
    return switch (command.statement()) {
      case Statement.Explain explain ->
          new StatementDescription(parameters, QueryStatements.columns(explain));
      case Statement.Returning returning ->
          describe(new Command(returning.outputs(), command.text()), parameters);
      default -> describe(command, parameters);
    };
  }

  public StatementDescription describeCursor(String cursor) {
    return cursors.describe(cursor);
  }

  public void closeCursor(String cursor) {
    cursors.closeIfOpen(cursor);
  }

  /** Throws unless the user may run the command, or go on with it. */
  public void authorize(Command command) {
    backend.running(command.text());
    access.relax();
    access.actAs(settings.role());
    access.require(RequiredRoles.indispensableFor(command.statement(), access.role()));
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

  public StatementResult execute(Command command, List<Expr.Constant> parameters) {
    Statement statement = command.statement();
    if (!StatementKinds.tidiesUp(statement)) {
      cancellation.check();
    }
    expect(command);
    if (writesToSystemList(command)) {
      return referenceSystems().storeBefore(statement, () -> execute(command, parameters));
    }
    try (StatementContext context = context(command, parameters)) {
      control.restart().beginStatement();
      context.transaction().run(statement, control.inBlock());
      // The commit checks the statement's rights again, and the role must be one of them.
      RequiredRoles.indispensableFor(statement, access.role())
          .ifPresent(role -> context.rights().require(access.holding(role)));
      if (command.keptCharacters() > 0) {
        context.transaction().keep(command.keptCharacters());
      }

      StatementResult result =
          switch (statement) {
            case null -> new StatementResult.Done("");
            // Nothing may stop a commit halfway, or fail it once it is made.
            case Statement.Commit _ -> run(statement, context);
            case Statement step when StatementKinds.tidiesUp(step) -> run(statement, context);
            case Statement.Change _ -> change(command, parameters, context);
            case Statement.Definition _, Statement.Truncate _ ->
                define(command, parameters, context);
            // A second run of restore_table would remove the loads that made the first one fail.
            case Statement.Call call when call.procedure().equals("system.append") ->
                define(command, parameters, context);
            default -> interruptibly(() -> run(statement, context));
          };

      return context.invalidShapes().reportAfter(result, client::notice);
    }
  }

  /** Runs definitions and inserts in a transaction of their own, beside any that is open. */
  void commitAutonomously(List<Command> commands) {
    Settings own =
        new Settings(Map.of(Setting.AS_OF, "", "default_transaction_read_only", "off"), access);
    try (Transaction transaction =
        new Transaction(services, own, access, memory, commitQueries())) {
      for (Command command : commands) {
        try (StatementContext context = context(command, List.of(), transaction)) {
          transaction.run(command.statement(), true);
          interruptibly(
              () ->
                  command.statement() instanceof Statement.Insert insert
                      ? new ChangeExecution(context, insert, true, this::checkpoint).run()
                      : run(command.statement(), context));
        }
      }
      transaction.commit();
    }
  }

  private ReferenceSystemTable referenceSystems() {
    return new ReferenceSystemTable(this, control.transaction(access), control.restart());
  }

  private boolean writesToSystemList(Command command) {
    Optional<TableName> target = ReferenceSystemTable.targetOf(command.statement());
    if (target.isEmpty()) {
      return false;
    }
    try (StatementContext context = context(command, List.of())) {
      boolean isView = ReferenceSystemTable.isView(target.get(), context.names());
      access.require(Optional.of(Role.LOADER).filter(_ -> isView));
      return isView;
    }
  }

  private StatementResult run(Statement statement, StatementContext context) {
    DmlStatements writes = new DmlStatements(context, this::checkpoint);

    return switch (statement) {
      case Statement.Query query -> QueryStatements.query(query, context);
      case Statement.CopyTo copy -> QueryStatements.copy(copy, context);
      case Statement.Explain explain ->
          QueryStatements.explain(explain, context, services.driver());
      case Statement.Show show -> QueryStatements.show(show, settings);
      case Statement.Definition definition -> {
        StatementResult result = new DdlStatements(context, writes, client::notice).run(definition);
        context.transaction().checkKeys();
        yield result;
      }
      case Statement.Restoration step ->
          new DdlStatements(context, writes, client::notice).restore(step, this::checkpoint);
      case Statement.Change _, Statement.ReturningList _, Statement.OverRows _ ->
          throw new IllegalArgumentException("a change of rows is run by ChangeExecution");
      case Statement.Truncate truncate -> writes.truncate(truncate);
      case Statement.CopyFrom copy -> writes.copy(copy);
      case Statement.Declare declare -> cursors.declare(declare, context);
      case Statement.Fetch fetch -> cursors.fetch(fetch, access);
      case Statement.Close close -> done("CLOSE CURSOR", () -> cursors.close(close.cursor()));
      case Statement.Begin begin -> done("BEGIN", () -> begin(begin));
      case Statement.Commit _ -> control.commitBlock();
      case Statement.Rollback _ -> control.rollBackBlock();
      case Statement.Savepoint(String name) -> done("SAVEPOINT", () -> control.savepoint(name));
      case Statement.Release(String name) -> done("RELEASE", () -> control.release(name));
      case Statement.RollbackTo(String name) ->
          done("ROLLBACK", () -> control.rollBackTo(name, this::terminate));
      case Statement.Set set -> done(set.value() == null ? "RESET" : "SET", () -> set(set));
      case Statement.SetModes set -> done("SET", () -> set.modes().forEach(this::set));
      case Statement.ImportSnapshot snapshot ->
          done("SET", () -> importSnapshot(snapshot.name(), context.transaction()));
      case Statement.Call call ->
          done("CALL", () -> procedures.call(call, context, control.inBlock()));
      case Statement.UserManagement change -> {
        if (change instanceof Statement.SetForRole(_, Statement.Set set)) {
          Settings.checkForRole(set.name(), set.value());
        }
        yield new StatementResult.Done(context.transaction().changeUsers(change, this::warn));
      }
      case Statement.Prepare prepare -> done("PREPARE", () -> client.prepare(prepare));
      case Statement.Execute _ ->
          throw SqlException.unsupported("EXECUTE outside PostgreSQL's protocol");
      case Statement.Deallocate one -> done("DEALLOCATE", () -> client.deallocate(one.name()));
      case Statement.DiscardTemp _ ->
          new DdlStatements(context, writes, client::notice).discard(temporaryTables);
      case Statement.DiscardAll _ -> done("DISCARD ALL", () -> discardAll(context.transaction()));
      case Statement.DiscardSequences _ -> done("DISCARD SEQUENCES", sequences::discard);
      case Statement.NoOp idle ->
          done(idle.tag(), () -> idle.tables().forEach(context.names()::require));
    };
  }

  private StatementResult change(
      Command command, List<Expr.Constant> parameters, StatementContext context) {
    Statement.Change change = (Statement.Change) command.statement();
    Transaction transaction = context.transaction();
    return control
        .restart()
        .run(
            change,
            control.inBlock(),
            context,
            () -> context(command, parameters, transaction),
            each ->
                interruptibly(
                    () ->
                        new ChangeExecution(each, change, control.inBlock(), this::checkpoint)
                            .run()))
        .forClient(memory);
  }

  private StatementResult define(
      Command command, List<Expr.Constant> parameters, StatementContext context) {
    Transaction transaction = context.transaction();
    return control
        .restart()
        .runDefinition(
            control.inBlock(),
            context,
            () -> context(command, parameters, transaction),
            each -> interruptibly(() -> run(command.statement(), each)));
  }

  private static StatementResult done(String tag, Runnable effect) {
    effect.run();
    return new StatementResult.Done(tag);
  }

  private StatementContext context(Command command, List<Expr.Constant> parameters) {
    control.admit(command.statement());
    authorize(command);
    return context(command, parameters, control.transaction(access));
  }

  private StatementContext context(
      Command command, List<Expr.Constant> parameters, Transaction transaction) {
    return new StatementContext(
        services,
        settings,
        cancellation,
        transaction,
        temporaryTables,
        signals,
        sequences,
        memory,
        command.statement(),
        command.text(),
        parameters);
  }

  private void set(Statement.Set set) {
    if (set.name().equals("all") && set.value() == null) {
      settings.resetAll();
    } else {
      if (Ascii.equalsIgnoreCase(set.name(), Setting.AS_OF)
          && set.value() != null
          && !set.value().isBlank()) {
        try (SnapshotPin latest = access.pin()) {
          AsOf.parse(set.value()).resolve(latest.snapshot(), services.catalog());
        }
      }
      settings.set(set.name(), set.value(), set.local());
    }
  }

  private void importSnapshot(String name, Transaction transaction) {
    transaction.importSnapshot(
        name,
        imported -> {
          try (SnapshotPin latest = access.pin()) {
            temporaryTables.requireNotLost(latest.snapshot());
            temporaryTables.requireSameHiding(imported, latest.snapshot());
          }
        });
  }

  private void discardAll(Transaction transaction) {
    transaction.requireAlone("DISCARD ALL", control.inBlock());
    control.lostWrites().forgetLoss();
    settings.set(Setting.ROLE, null, false);
    settings.resetAll();
    cursors.close(null);
    client.deallocate(null);
    sequences.discard();
    temporaryTables.dropAll();
  }

  private void begin(Statement.Begin begin) {
    control.begin();
    begin.modes().forEach(this::set);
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
    return control.fail(error);
  }

  private CommitQueries commitQueries() {
    String application = settings.get(Setting.APPLICATION_NAME);
    var asking = new QueryRequest.Client(access.principal(), pid(), application);
    return new CommitQueries(services.driver(), cancellation, asking);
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
