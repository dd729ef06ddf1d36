package org.geoquilt.session.state;

import java.util.Optional;
import org.geoquilt.catalog.Role;
import org.geoquilt.session.access.RequiredRoles;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** What a transaction must know of a statement before it runs. Null is the empty query. */
public final class StatementKinds {
  private StatementKinds() {}

  public static boolean endsTransaction(Statement statement) {
    return statement instanceof Statement.Commit || statement instanceof Statement.Rollback;
  }

  /** The steps by which drivers undo a nested block. They swallow errors, so none is cancelled. */
  public static boolean tidiesUp(Statement statement) {
    return statement instanceof Statement.RollbackTo
        || statement instanceof Statement.Release
        || statement instanceof Statement.Deallocate;
  }

  /**
   * Whether a load label refuses it even before it is described. These statements may fail on a
   * missing table, or do nothing, before they ask for the transaction's load.
   */
  static boolean writes(Statement statement) {
    return !(statement instanceof Statement.Explain)
        && RequiredRoles.neededFor(statement, "").equals(Optional.of(Role.LOADER));
  }

  static boolean changesRows(Statement statement) {
    return statement instanceof Statement.Change || statement instanceof Statement.CopyFrom;
  }

  /** Whether {@code system.queries} lists it as a write, in place of the queries that it runs. */
  public static boolean isListedAsWrite(Statement statement) {
    return statement instanceof Statement.Change
        || statement instanceof Statement.CopyFrom
        || statement instanceof Statement.Truncate
        || statement instanceof Statement.Definition
        || statement instanceof Statement.Restoration
        || statement instanceof Statement.Call;
  }

  /** Whether a loader sends it to reserve tiles by a sample, which it never commits. */
  static boolean maySample(Statement statement) {
    return statement instanceof Statement.CopyFrom
        || (statement instanceof Statement.Call call
            && call.procedure().matches("system\\.(expect|reserve)"));
  }

  public static boolean storesQuery(Statement statement) {
    return switch (statement) {
      case Statement.Returning returning -> storesQuery(returning.change());
      case Statement.Delete _ -> false;
      case Statement.Change _, Statement.CreateTableAs _, Statement.Refresh _ -> true;
      case Statement.CreateView view -> view.materialised();
      case Statement.Call call -> call.procedure().equals("system.restore_table");
      case Statement.Temporary temporary -> storesQuery(temporary.creation());
      case null, default -> false;
    };
  }

  /** Whether it counts as a transaction's first query, as in PostgreSQL. */
  static boolean takesSnapshot(Statement statement) {
    return statement instanceof Statement.Plannable
        || statement instanceof Statement.Definition
        || statement instanceof Statement.Explain
        || statement instanceof Statement.CopyFrom
        || statement instanceof Statement.Restoration
        || statement instanceof Statement.Truncate
        || statement instanceof Statement.UserManagement
        || statement instanceof Statement.Call;
  }

  /** The table whose rows it may read in order to replace them. */
  public static Optional<TableName> updatedTable(Statement statement) {
    return statement instanceof Statement.Change change
            && !(change.withoutReturning() instanceof Statement.Insert)
        ? Optional.of(change.table())
        : Optional.empty();
  }
}
