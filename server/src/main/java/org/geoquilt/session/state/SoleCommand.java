package org.geoquilt.session.state;

import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.sql.statement.Statement;

/** Keeps a command that must be its transaction's only write apart from all other statements. */
public final class SoleCommand {
  private final Transaction transaction;

  /** The command that no other statement may follow, or null. */
  private String reserved;

  private Optional<Consumer<LoadRequest>> commit = Optional.empty();

  SoleCommand(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Fails unless the command can be the only write of its transaction. */
  public void requireUnused(String command, boolean inBlock) {
    transaction.requireWritable(command);
    requireAlone(command, inBlock);
  }

  /** Returns the load of a command that may follow nothing but the creation of empty tables. */
  public Load loadAfterCreations(String command, boolean inBlock) {
    if (inBlock
        || transaction.begunLoad().filter(load -> load.ddl().onlyCreatesEmptyTables()).isEmpty()) {
      requireUnused(command, inBlock);
    }
    return transaction.load(command);
  }

  public void requireAlone(String command, boolean inBlock) {
    if (inBlock || transaction.changesTablesOrUsers()) {
      throw notAlone(command);
    }
  }

  /** Lets no other statement follow this command before the transaction ends. */
  public void reserveFor(String command) {
    reserved = command;
  }

  /** Gives the commit of a command that has no load. It is made when the transaction ends well. */
  public void commitBy(String command, Consumer<LoadRequest> step) {
    reserveFor(command);
    commit = Optional.of(step);
  }

  Optional<Consumer<LoadRequest>> commit() {
    return commit;
  }

  void admit(Statement statement) {
    if (reserved != null && !StatementKinds.endsTransaction(statement)) {
      throw notAlone(reserved);
    }
  }

  Runnable savepoint() {
    String reservedThen = reserved;
    return () -> reserved = reservedThen;
  }

  private static SqlException notAlone(String command) {
    return new SqlException(
        SqlState.ACTIVE_TRANSACTION, command + " cannot run inside a transaction block");
  }
}
