package org.geoquilt.cluster.warmup;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.sql.planner.CommittedStates;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.StatementRights;
import org.geoquilt.sql.planner.VirtualTable;

/**
 * What the names in a replayed query mean. It has no session, and only the rights of the user who
 * sent the query, since anybody can see in {@code system.queries} whether a replay has failed.
 */
record ReplayEnvironment(Snapshot snapshot, StatementRights rights) implements NameEnvironment {
  private record Roles(RoleGraph graph) implements StatementRights.Source {
    @Override
    public Authority authorityOf(String role) {
      return graph.authorityOf(role);
    }

    @Override
    public Authority authorityAt(String role, long version) {
      return graph.at(version).authorityOf(role);
    }

    @Override
    public Optional<CommittedStates> states() {
      return Optional.empty();
    }
  }

  ReplayEnvironment(Snapshot snapshot, String user, RoleGraph roles) {
    this(snapshot, new StatementRights(user, new Roles(roles)));
  }

  @Override
  public Optional<VirtualTable> virtualTable(String schema, String name) {
    return Optional.empty();
  }

  @Override
  public Optional<Expr> call(String function, List<Expr> arguments) {
    return Optional.empty();
  }
}
