package org.geoquilt.session;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.session.ddl.DdlStatements;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.state.StatementKinds;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.StatementDescription;
import org.geoquilt.sql.statement.Statement;

/**
 * Runs a command as part of what may be a retry. A retry meets its first attempt's effects: the
 * table that it creates is there, the one that it drops is gone. So under a committed label a write
 * that fails is answered as if it had changed no rows, and the commit decides by the signature.
 */
record RetriedStatements(Transaction transaction, Command command) {
  private static final Set<SqlState> CONFLICTS =
      Set.of(SqlState.SERIALIZATION_FAILURE, SqlState.DUPLICATE_TABLE);

  StatementResult run(Supplier<StatementResult> work, DmlStatements writes) {
    Statement statement = command.statement();
    transaction.noteSources(command.possibleSources());
    if (command.wording() != null) {
      transaction.keep(command.wording().characters());
      transaction
          .label()
          .sign(signed -> signed.scripted(script -> withDefinition(script, statement)));
    }
    if (statement instanceof Statement.DropTable drop) {
      transaction.label().noteDrop(drop.tables());
    } else if (statement instanceof Statement.AlterTable alter && command.wording().dropsColumn()) {
      transaction.label().noteDrop(List.of(alter.table()));
    }
    transaction.label().noteRewrites(statement);
    Optional<StatementResult> idle =
        statement instanceof Statement.CopyFrom copy
            ? Optional.of(writes.skip(copy))
            : withoutEffect(statement);
    StatementResult result;
    try {
      result = idle.isEmpty() ? despiteConflicts(work) : work.get();
    } catch (SqlException failure) {
      if (idle.isEmpty()) {
        throw explained(failure);
      }
      transaction.excuse(failure, statement);
      return idle.get();
    }
    if (idle.isPresent()) {
      transaction.label().noteSuccess(statement);
    }
    return result;
  }

  /** A write needs no tables to be described, if the client has given its parameters' types. */
  StatementDescription describe(Supplier<StatementDescription> work, List<Type> declared) {
    Optional<Statement.Plannable> write =
        command.statement() instanceof Statement.Plannable plannable
            ? withoutEffect(plannable).map(_ -> plannable)
            : Optional.empty();
    StatementDescription description;
    try {
      description = despiteConflicts(work);
    } catch (SqlException failure) {
      write.ifPresent(failed -> transaction.label().noteNoDescription(failed, failure));
      if (write.filter(typed -> typed.query().parameterCount() <= declared.size()).isPresent()
          && !declared.contains(Type.UNKNOWN)
          && transaction.label().mayBeRetry(failure)) {
        return new StatementDescription(declared, List.of());
      }
      throw explained(failure);
    }
    write.ifPresent(transaction.label()::noteDescription);
    return description;
  }

  /** A retry stores nothing, so a query gives up the changes that conflict, and is answered. */
  private <T> T despiteConflicts(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlException failure) {
      if (!CONFLICTS.contains(failure.state())
          || command.isLoad()
          || StatementKinds.endsTransaction(command.statement())
          || !transaction.hasWritten()
          || !transaction.label().mayBeRetry(failure)) {
        throw failure;
      }
      transaction.excuse(failure, null);
      return work.get();
    }
  }

  /** For a step of a load that has to give an answer, and so cannot be passed over. */
  private SqlException explained(SqlException failure) {
    boolean isStep =
        transaction.hasWritten() && !StatementKinds.endsTransaction(command.statement());
    return command.isLoad() || isStep ? transaction.label().explain(failure) : failure;
  }

  private LoadScript withDefinition(LoadScript script, Statement statement) {
    List<String> words = List.of(command.wording().digest());
    return switch (statement) {
      case Statement.Temporary temporary -> withDefinition(script, temporary.creation());
      case Statement.CreateTable create -> script.creating(words).naming(List.of(create.table()));
      case Statement.CreateTableLike like -> script.creating(words).naming(List.of(like.table()));
      case Statement.AlterTable alter ->
          script.then(words).naming(List.of(alter.table())).naming(command.wording().newNames());
      // A new table of such a name makes this another load only if it has rows to be moved.
      case Statement.DropTable drop ->
          script
              .then(words)
              .naming(drop.tables().stream().filter(transaction::mayHaveRead).toList());
      default -> script.then(words);
    };
  }

  private static Optional<StatementResult> withoutEffect(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert when insert.returning().isEmpty() -> done("INSERT 0 0");
      case Statement.Update _ -> done("UPDATE 0");
      case Statement.Delete _ -> done("DELETE 0");
      case Statement.Truncate _ -> done("TRUNCATE TABLE");
      case Statement.CreateTable _, Statement.CreateTableLike _ -> done("CREATE TABLE");
      case Statement.CreateTableAs _ -> done("SELECT 0");
      case Statement.CreateView view -> done(view.materialised() ? "SELECT 0" : "CREATE VIEW");
      case Statement.Refresh _ -> done("REFRESH MATERIALIZED VIEW");
      case Statement.AlterTable alter -> Optional.of(DdlStatements.answer(alter));
      case Statement.DropTable drop -> done("DROP " + drop.kind());
      case Statement.DropIndex _ -> done("DROP INDEX");
      case Statement.Comment _ -> done("COMMENT");
      case Statement.Temporary temporary -> withoutEffect(temporary.creation());
      case Statement.SequenceChange change -> done(change.tag());
      case Statement.NoOp idle -> done(idle.tag());
      default -> Optional.empty();
    };
  }

  private static Optional<StatementResult> done(String tag) {
    return Optional.of(new StatementResult.Done(tag));
  }
}
