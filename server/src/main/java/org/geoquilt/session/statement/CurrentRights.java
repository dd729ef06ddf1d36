package org.geoquilt.session.statement;

import java.util.Optional;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.sql.planner.CommittedStates;
import org.geoquilt.sql.planner.StatementRights;

/**
 * Gives one statement the rights of this moment. A transaction may read an old snapshot, but that
 * must not keep a revoked privilege alive, nor escape a new policy. So each of its statements also
 * pins the latest version for a moment, which catches up with the users too.
 */
final class CurrentRights implements StatementRights.Source {
  private final Transaction transaction;
  private final AccessControl access;
  private final String sessionRole;

  /** It is null until the statement has needed it. */
  private volatile CommittedStates states;

  CurrentRights(Transaction transaction) {
    this.transaction = transaction;
    access = transaction.access();
    sessionRole = access.role();
  }

  @Override
  public Authority authorityOf(String role) {
    return authorityIn(access.roles(), role);
  }

  @Override
  public Authority authorityAt(String role, long version) {
    return authorityIn(access.roles().at(version), role);
  }

  private Authority authorityIn(RoleGraph roles, String role) {
    return role.equals(sessionRole) ? access.authorityAs(role, roles) : roles.authorityOf(role);
  }

  /** Says that the statement has moved to a later snapshot before it was planned. */
  void forgetStates() {
    states = null;
  }

  @Override
  public Optional<CommittedStates> states() {
    if (states == null && transaction.pin().isPresent()) {
      Snapshot pinned = transaction.pin().orElseThrow().snapshot();
      states = new CommittedStates(pinned, transaction.isRepeatable() ? access.latest() : pinned);
    }
    return Optional.ofNullable(states);
  }
}
