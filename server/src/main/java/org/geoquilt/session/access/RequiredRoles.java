package org.geoquilt.session.access;

import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Role;
import org.geoquilt.security.Ceiling;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;

/** Which role each statement needs, whatever protocol it came by. */
public final class RequiredRoles {
  /** A table's owner may call it, as that role may alter the table. */
  private static final String RESTORE_TABLE = "system.restore_table";

  private static final Set<String> PROCEDURES_OF_LOADS =
      Set.of(RESTORE_TABLE, "system.expect", "system.reserve", "system.append");

  private RequiredRoles() {}

  /** Returns the role without which no privilege on any object allows the statement. */
  public static Optional<Role> indispensableFor(Statement statement, String user) {
    return neededFor(statement, user)
        .filter(
            role ->
                role == Role.ADMINISTRATOR
                    || (statement instanceof Statement.Call call
                        && !call.procedure().equals(RESTORE_TABLE))
                    || statement instanceof Statement.CreateSchema);
  }

  /**
   * Returns the role that a user without any privileges needs. There is none if the statement
   * concerns only the user's own session or password.
   */
  public static Optional<Role> neededFor(Statement statement, String user) {
    return Optional.ofNullable(
        switch (statement) {
          case Statement.Query _, Statement.CopyTo _, Statement.Declare _, Statement.Fetch _ ->
              Role.READER;
          case Statement.Definition _,
              Statement.Change _,
              Statement.ReturningList _,
              Statement.OverRows _,
              Statement.Truncate _,
              Statement.CopyFrom _ ->
              Role.LOADER;
          case Statement.Explain explain -> neededFor(explain.statement(), user).orElseThrow();
          case Statement.NoOp idle when idle.tag().equals(Statement.NoOp.LOCK) -> Role.READER;
          case Statement.NoOp idle -> idle.tables().isEmpty() ? null : Role.LOADER;
          case Statement.Call call ->
              PROCEDURES_OF_LOADS.contains(call.procedure()) ? Role.LOADER : Role.ADMINISTRATOR;
          case Statement.DefineUser define when setsOnlyOwnPassword(define, user) -> null;
          case Statement.SetForRole set when setsOwnDefault(set, user) -> null;
          case Statement.UserManagement _, Statement.Restoration _ -> Role.ADMINISTRATOR;
          case Statement.Begin _,
              Statement.Commit _,
              Statement.Rollback _,
              Statement.Savepoint _,
              Statement.Release _,
              Statement.RollbackTo _,
              Statement.Set _,
              Statement.SetModes _,
              Statement.ImportSnapshot _,
              Statement.Show _,
              Statement.Close _,
              Statement.Deallocate _,
              Statement.OfProtocol _,
              Statement.DiscardTemp _,
              Statement.DiscardAll _,
              Statement.DiscardSequences _ ->
              null;
          case null -> null;
        });
  }

  private static boolean setsOnlyOwnPassword(Statement.DefineUser define, String user) {
    return !define.isNew()
        && define.login() == null
        && !define.noSuperuser()
        && define.connectionLimit() == null
        && define.inherit() == null
        && define.bypassRowSecurity() == null
        && isSelf(define.name(), user);
  }

  private static boolean setsOwnDefault(Statement.SetForRole set, String user) {
    return isSelf(set.role(), user) && Ceiling.named(set.change().name()).isEmpty();
  }

  private static boolean isSelf(String written, String user) {
    return RightsChange.CURRENT_USER.equals(written)
        || RightsChange.SESSION_USER.equals(written)
        || user.equals(written);
  }
}
