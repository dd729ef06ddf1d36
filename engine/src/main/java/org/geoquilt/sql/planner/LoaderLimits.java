package org.geoquilt.sql.planner;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Table;

/**
 * Tells where the role loader ends. It covers all relations but those by which another owner hides
 * rows from the loader, so those need a grant or their ownership.
 */
public record LoaderLimits(StatementRights rights, Namespace namespace) {
  /** Whether a policy that binds the statement's role trusts the rows of this table. */
  boolean excludesRowsOf(Relation relation) {
    return usersOf(relation).anyMatch(rights.authority()::isSubjectToPolicies);
  }

  /** Whether it has row security, or a policy or a view of a protected table relies on it. */
  public boolean excludesDefinitionOf(Relation relation) {
    return relation.protection().has(Protection.Option.ROW_SECURITY)
        || excludesRowsOf(relation)
        || (relation.kind() == RelationKind.VIEW
            && usersOf(relation).anyMatch(this::readsHiddenRows));
  }

  /**
   * Returns what uses the relation, directly or through views and functions. What a stranger
   * defines in a schema of the stranger's own does not count, since it must not stop a table's
   * loads.
   */
  private Stream<Relation> usersOf(Relation relation) {
    return reached(
            relation, used -> namespace.dependents(used.oid()).stream().map(Relation::oid).toList())
        .filter(user -> user instanceof Table && !namespace.isTemporary(user))
        .filter(
            user ->
                rights.authorityOf(user.owningRole()).owns(relation)
                    || rights
                        .authorityOf(namespace.schemaOf(user).owningRole())
                        .holds(Role.LOADER));
  }

  private boolean readsHiddenRows(Relation view) {
    return reached(view, Relation::dependencies).anyMatch(rights.authority()::isSubjectToPolicies);
  }

  private Stream<Relation> reached(
      Relation start, Function<Relation, Collection<Long>> neighbours) {
    Traverser<Long> graph =
        Traverser.forGraph(
            oid ->
                namespace
                    .relation(oid)
                    .filter(each -> oid == start.oid() || each.kind() != RelationKind.TABLE)
                    .map(neighbours)
                    .orElse(List.of()));
    return Streams.stream(graph.breadthFirst(start.oid()))
        .skip(1)
        .flatMap(oid -> namespace.relation(oid).stream());
  }
}
