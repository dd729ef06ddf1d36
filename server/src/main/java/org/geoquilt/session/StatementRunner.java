package org.geoquilt.session;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Role;
import org.geoquilt.cluster.gateway.CpuShares;
import org.geoquilt.cluster.timing.WriteTimeline;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.session.dml.ChangeExecution;
import org.geoquilt.session.dml.TableLocks;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The steps that every statement of a session passes: it is admitted to its transaction,
 * authorized, given a context, and run again after a conflict if its kind allows that.
 */
final class StatementRunner {
  private final SessionState session;
  private final GatewayServices services;
  private final AccessControl access;
  private final SessionListener client;
  private final Settings settings;
  private final Cancellation cancellation;
  private final SessionMemory memory;
  private final TransactionControl control;
  private final Runnable checkpoint;
  private final StatementDispatch dispatch;
  private boolean isWriter;

  StatementRunner(SessionState session, Runnable checkpoint, Consumer<SqlException> endSession) {
    this.session = session;
    this.checkpoint = checkpoint;
    services = session.services();
    access = session.access();
    client = session.client();
    settings = session.settings();
    cancellation = session.cancellation();
    memory = session.memory();
    control = session.control();
    dispatch = new StatementDispatch(session, checkpoint, endSession);
  }

  void giveWay() {
    CpuShares.pass(cancellation::check);
    cancellation.check();
  }

  <T> T interruptibly(Supplier<T> work) {
    return SessionZone.during(
        settings.timeSettings(), () -> Checkpoint.during(this::giveWay, work));
  }

  private <T> T interruptibly(Command command, Supplier<T> work) {
    TimeSettings ofLiterals = command.preparedWith().orElseGet(settings::timeSettings);
    return interruptibly(() -> SessionZone.withLiterals(ofLiterals, work));
  }

  void expect(Command command) {
    control.lostWrites().noteSent(command.statement());
    settings.noteSent(command.statement());
  }

  /** A change's rows are described only once an open ALTER TABLE has settled their types. */
  void awaitTypes(Command command) {
    if (command.statement() instanceof Statement.Returning change) {
      try (StatementContext context = context(command, List.of())) {
        control
            .listedWrites()
            .whileDescribing(
                command.text(),
                () -> new TableLocks(context, checkpoint).awaitDefinition(change.table()));
      }
    }
  }

  StatementDescription describe(Command command, List<Type> declared) {
    awaitTypes(command);
    if (command.statement() instanceof Statement.Change && writesToSystemList(command)) {
      referenceSystems().store();
    }

    try (StatementContext context = context(command, List.of())) {
      Descriptions descriptions = new Descriptions(context, settings, session.cursors());
      return interruptibly(command, () -> descriptions.of(command.statement(), declared));
    }
  }

  void authorize(Command command) {
    session.backend().running(command.text());
    access.relax();
    access.actAs(settings.role());
    access.require(RequiredRoles.indispensableFor(command.statement(), access.role()));
  }

  /** Whether it has changed rows since its last query. Its next statement then probably will. */
  boolean isWriter() {
    return isWriter;
  }

  StatementResult execute(Command command, List<Expr.Constant> parameters) {
    isWriter =
        switch (command.statement()) {
          case Statement.Change _, Statement.CopyFrom _ -> true;
          case Statement.Plannable _ -> false;
          case null, default -> isWriter;
        };
    if (!StatementKinds.isListedAsWrite(command.statement())) {
      control.listedWrites().leaveUncommitted();
      if (command.statement() instanceof Statement.Set set
          && set.name().equals(Setting.LOAD_LABEL)) {
        WriteTimeline.noteWrite(command.text());
      }
      return run(command, parameters);
    }
    WriteTimeline.noteWrite(command.text());
    control.listedWrites().begin(command.text());
    StatementResult result = run(command, parameters);
    if (result instanceof StatementResult.CopyIn copy) {
      return copy.andThen(control::endWrite);
    }
    control.endWrite();
    return result;
  }

  /** Runs a command, or a part of one, without a row of its own in {@code system.queries}. */
  StatementResult run(Command command, List<Expr.Constant> parameters) {
    Statement statement = command.statement();
    if (!StatementKinds.tidiesUp(statement)) {
      cancellation.check();
    }
    expect(command);
    if (writesToSystemList(command)) {
      return referenceSystems().storeBefore(statement, () -> run(command, parameters));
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
            case Statement.Commit _ -> dispatch.run(statement, context);
            case Statement step when StatementKinds.tidiesUp(step) ->
                dispatch.run(statement, context);
            case Statement.Change _ -> change(command, parameters, context);
            case Statement.Definition _, Statement.Truncate _ ->
                define(command, parameters, context);
            // A second run of restore_table would remove the loads that made the first one fail.
            case Statement.Call call when call.procedure().equals("system.append") ->
                define(command, parameters, context);
            default -> interruptibly(command, () -> dispatch.run(statement, context));
          };

      return context.invalidShapes().reportAfter(result, client::notice);
    }
  }

  /** Runs definitions and inserts in a transaction of their own, beside any that is open. */
  void commitAutonomously(List<Command> commands) {
    Settings own =
        new Settings(Map.of(Setting.AS_OF, "", "default_transaction_read_only", "off"), access);
    try (Transaction transaction = control.newTransaction(own, access)) {
      for (Command command : commands) {
        try (StatementContext context = context(command, List.of(), transaction)) {
          transaction.run(command.statement(), true);
          interruptibly(
              () ->
                  command.statement() instanceof Statement.Insert insert
                      ? new ChangeExecution(context, insert, true, checkpoint).run()
                      : dispatch.run(command.statement(), context));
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
                    command,
                    () -> new ChangeExecution(each, change, control.inBlock(), checkpoint).run()))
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
            each -> interruptibly(command, () -> dispatch.run(command.statement(), each)));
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
        session.temporaryTables(),
        session.signals(),
        session.sequences(),
        memory,
        command.statement(),
        command.text(),
        parameters,
        client::noticeAtOnce);
  }
}
