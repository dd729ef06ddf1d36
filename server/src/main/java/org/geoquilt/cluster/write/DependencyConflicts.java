package org.geoquilt.cluster.write;

import java.util.Optional;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Validation against write skew among definitions. A statement checks what depends on the object
 * that it changes, but only in its own snapshot. So a commit fails if it would pair a relation with
 * a schema that is gone, or with a definition that nobody has seen beside it.
 *
 * @param next what the commit would leave
 * @param own what the committing load has seen
 */
record DependencyConflicts(Namespace next, Namespace own) {
  /** Fails with 40001 if the changes to the head make such a pair. */
  void requireNoneSince(Namespace head) {
    for (Namespace.Change change : next.changesSince(head)) {
      if (change.after() == null) {
        requireUnused(change.before());
      } else if (change.after() instanceof Relation relation
          && !isSame(relation, change.before())) {
        requireWhatItUses(relation);
        next.dependents(relation.oid()).forEach(user -> requireSeen(user.oid(), relation));
      }
    }
  }

  private void requireUnused(CatalogObject dropped) {
    boolean isUsed =
        dropped instanceof Schema
            ? !next.relationsIn(dropped.oid()).isEmpty()
            : !next.dependents(dropped.oid()).isEmpty();
    if (isUsed) {
      throw conflict(dropped);
    }
  }

  private void requireWhatItUses(Relation relation) {
    if (next.schema(relation.schema()).isEmpty()) {
      throw conflict(relation);
    }
    relation.dependencies().forEach(used -> requireSeen(used, relation));
  }

  /** An index changes with its table, whose edit has found any conflict over it. */
  private void requireSeen(long oid, Relation changed) {
    Optional<Relation> other = next.relation(oid);
    if (other.isEmpty()
        || !(other.get() instanceof Index || isSame(other.get(), own.relation(oid).orElse(null)))) {
      throw conflict(changed);
    }
  }

  /** Whether they are the same to all that depends on them. The other may be null. */
  private static boolean isSame(Relation relation, CatalogObject other) {
    if (relation instanceof Table table && other instanceof Table earlier) {
      return table.id() == earlier.id() && table.isDefinedAs(earlier);
    }
    return relation.equals(other);
  }

  private static SqlException conflict(CatalogObject changed) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction changed what \"%s\" needs, or what needs it"
            .formatted(changed.name()),
        "Nothing was changed. Run the transaction again.",
        null);
  }
}
