package org.geoquilt.session;

import com.google.common.base.Ascii;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.ddl.DdlStatements;
import org.geoquilt.session.ddl.DefinitionLocks;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.query.Cursors;
import org.geoquilt.session.query.QueryStatements;
import org.geoquilt.session.state.AsOf;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.SessionSequences;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

/** Hands a statement that {@link StatementRunner} has authorized to the code for its kind. */
final class StatementDispatch {
  private final GatewayServices services;
  private final AccessControl access;
  private final SessionListener client;
  private final Settings settings;
  private final Cursors cursors;
  private final TemporaryTables temporaryTables;
  private final TransactionControl control;
  private final SessionSequences sequences;
  private final Procedures procedures;
  private final Runnable checkpoint;
  private final Consumer<SqlException> endSession;

  StatementDispatch(SessionState session, Runnable checkpoint, Consumer<SqlException> endSession) {
    this.checkpoint = checkpoint;
    this.endSession = endSession;
    services = session.services();
    access = session.access();
    client = session.client();
    settings = session.settings();
    cursors = session.cursors();
    temporaryTables = session.temporaryTables();
    control = session.control();
    sequences = session.sequences();
    procedures = new Procedures(services, session.cancellation()::check, client::notice);
  }

  StatementResult run(Statement statement, StatementContext context) {
    DmlStatements writes = new DmlStatements(context, checkpoint);

    return switch (statement) {
      case Statement.Query query -> QueryStatements.query(query, context);
      case Statement.CopyTo copy -> QueryStatements.copy(copy, context);
      case Statement.Explain explain ->
          QueryStatements.explain(explain, context, services.driver());
      case Statement.Show show -> QueryStatements.show(show, settings);
      case Statement.Definition definition -> {
        new DefinitionLocks(context, writes.tableLocks()).take(definition);
        StatementResult result = new DdlStatements(context, writes, client::notice).run(definition);
        context.transaction().checkKeys();
        yield result;
      }
      case Statement.Restoration step ->
          new DdlStatements(context, writes, client::notice).restore(step, checkpoint);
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
          done("ROLLBACK", () -> control.rollBackTo(name, endSession));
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
          done(
              idle.tag(),
              () ->
                  context
                      .transaction()
                      .withoutKeepingSnapshot(
                          () -> idle.tables().forEach(context.names()::require)));
    };
  }

  private static StatementResult done(String tag, Runnable effect) {
    effect.run();
    return new StatementResult.Done(tag);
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
    transaction
        .sharing()
        .importSnapshot(
            name,
            imported -> {
              try (SnapshotPin latest = access.pin()) {
                temporaryTables.requireNotLost(latest.snapshot());
                temporaryTables.requireSameHiding(imported, latest.snapshot());
              }
            });
  }

  private void discardAll(Transaction transaction) {
    transaction.soleCommand().requireAlone("DISCARD ALL", control.inBlock());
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

  private void warn(String text) {
    client.notice(new Notice(Notice.Severity.WARNING, SqlState.WARNING, text));
  }
}
