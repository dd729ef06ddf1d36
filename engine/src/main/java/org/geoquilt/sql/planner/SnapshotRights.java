package org.geoquilt.sql.planner;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Checks one query of an older transaction against the rights as they were at its snapshot. {@link
 * TableAccess} checks it against today's. An owner may remove a secret and only then grant the
 * rest, so a right that came later reaches an old state only if that has nothing that today's
 * lacks.
 */
final class SnapshotRights {
  private final StatementRights rights;

  /** The role as which the query would have read then. */
  private final String role;

  /** Those of the query that names this view, or null. */
  private final SnapshotRights outer;

  /** Whether that query could read this view then. */
  private boolean wasReadable = true;

  SnapshotRights(StatementRights rights) {
    this(rights, rights.role(), null);
  }

  private SnapshotRights(StatementRights rights, String role, SnapshotRights outer) {
    this.rights = rights;
    this.role = role;
    this.outer = outer;
  }

  /** Returns nothing if there is nothing to check. */
  private Optional<CommittedStates> states() {
    return rights
        .states()
        .filter(states -> states.differ() && !rights.authority().holds(Role.ADMINISTRATOR));
  }

  SnapshotRights forView(Table view) {
    CatalogObject then = states().flatMap(states -> states.then(view)).orElse(view);
    String reader =
        then.protection().has(Protection.Option.SECURITY_INVOKER)
            ? rights.role()
            : then.owningRole();
    SnapshotRights inner = new SnapshotRights(rights, reader, this);
    inner.noteColumnsRead(view, List::of);
    return inner;
  }

  /** Says which columns the outer query reads of this view. */
  void noteColumnsRead(Table view, Supplier<List<Integer>> columns) {
    states().ifPresent(states -> wasReadable &= outer.couldRead(view, columns, states));
  }

  private boolean couldRead(Table table, Supplier<List<Integer>> columns, CommittedStates states) {
    if (!(states.then(table).orElse(null) instanceof Table then)) {
      return true;
    }
    Authority authority = rights.authorityAt(role, states.pinned().version());
    return (outer != null || authority.canUse(states.pinned().namespace().schemaOf(then)))
        && canSelect(authority, then, columns);
  }

  static boolean canSelect(Authority authority, Table table, Supplier<List<Integer>> columns) {
    return authority.has(Privilege.SELECT, table)
        || (authority.has(Privilege.SELECT, table, Authority.ANY_COLUMN)
            && columns.get().stream()
                .allMatch(column -> authority.has(Privilege.SELECT, table, column)));
  }

  private boolean wasReachable() {
    return wasReadable && (outer == null || outer.wasReachable());
  }

  /** Fails if the table's old rows may hold something that neither moment's rights would show. */
  void checkCanRead(Table table, Supplier<List<Integer>> columns, Authority today) {
    CommittedStates states = states().orElse(null);
    if (states == null
        || !(states.then(table).orElse(null) instanceof Table then)
        || !(states.now(table).orElse(null) instanceof Table now)) {
      return;
    }
    boolean hasLostValues =
        now.id() != then.id()
            || now.deletions() != then.deletions()
            || now.log().floor() != then.log().floor();
    // A view that compares rows may hide one because another has been added.
    if ((hasLostValues || (outer != null && !now.hasRowsOf(then)))
        && !(wasReachable() && couldRead(table, columns, states))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for " + Authority.describe(table) + " as this transaction sees it",
          "The right is newer than the transaction. Begin another.",
          null);
    }
    if (hasLostValues
        && !PolicyConditions.of(rights.authorityAt(role, states.pinned().version()), then)
            .passesAllOf(PolicyConditions.of(today, now))) {
      throw conflict("the policies of " + Authority.describe(table));
    }
  }

  /**
   * A policy reads other tables as they were. If those have changed, it may pass a role that
   * today's rows would not, so that role must have had the same rights for the command then.
   */
  void checkCanApplyPolicies(Table table, Policy.Command command, Authority today) {
    CommittedStates states = states().orElse(null);
    if (states == null
        || !(states.then(table).orElse(null) instanceof Table then)
        || !(states.now(table).orElse(null) instanceof Table now)
        || !trustsChangedRows(now, states)) {
      return;
    }
    Authority earlier = rights.authorityAt(role, states.pinned().version());
    Privilege privilege = Privilege.valueOf(command.name());
    boolean hadPrivilege =
        wasReachable()
            && (outer != null || earlier.canUse(states.pinned().namespace().schemaOf(then)))
            && then.columnIds().ids().stream()
                .allMatch(id -> earlier.has(privilege, then, id) || !today.has(privilege, now, id));
    if (!hadPrivilege
        || (earlier.isSubjectToPolicies(then)
            && !conditions(earlier, command, then).equals(conditions(today, command, now)))) {
      throw conflict("the rights on " + Authority.describe(table));
    }
  }

  private static List<Policy> conditions(Authority role, Policy.Command command, Table table) {
    return role.policiesFor(command, table).stream()
        .map(each -> each.forRoles(_ -> false))
        .toList();
  }

  /** Whether the table's policies read, at any depth, a table whose rows have changed since. */
  private static boolean trustsChangedRows(Table guarded, CommittedStates states) {
    Namespace today = states.latest().namespace();
    Traverser<Relation> sources =
        Traverser.forGraph(
            user ->
                user.dependencies().stream().flatMap(oid -> today.relation(oid).stream()).toList());
    return Streams.stream(sources.breadthFirst(guarded))
        .skip(1)
        .anyMatch(
            source ->
                source instanceof Table now
                    && states.then(now).orElse(null) instanceof Table then
                    && (now.id() != then.id() || !now.hasRowsOf(then)));
  }

  /** Fails unless today's policies on the table name the same columns in the old snapshot. */
  void checkPoliciesFit(Table table) {
    CommittedStates states = states().orElse(null);
    List<Policy> policies = rights.current(table).protection().policies();
    if (states != null && !policies.equals(table.protection().policies())) {
      checkUnchanged(table);
      policies.stream()
          .flatMap(policy -> policy.sources().stream())
          .flatMap(source -> states.pinned().namespace().relation(source.oid()).stream())
          .forEach(this::checkUnchanged);
    }
  }

  /** A view or a function may have been replaced in order to hide what its old text shows. */
  void checkNotRedefined(Relation relation) {
    rights.noteRelianceOn(relation);
    checkUnchanged(relation);
  }

  private void checkUnchanged(Relation relation) {
    if (states()
        .filter(states -> !states.isDropped(relation) && states.isRedefined(relation))
        .isPresent()) {
      throw conflict(Authority.describe(relation));
    }
  }

  private static SqlException conflict(String changed) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction changed " + changed,
        "Run the transaction again.",
        null);
  }
}
