package org.geoquilt.cluster.write.load;

import java.util.Objects;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.ReferentialIntegrity;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;

/**
 * Validation against write skew among definitions. A statement checks what depends on the object
 * that it changes, but only in its own snapshot. So a commit fails if it would pair a relation with
 * a dependency or a dependent whose definition nobody has seen beside it.
 *
 * @param next what the commit would leave
 * @param own what the committing load has seen
 */
record DependencyConflicts(Namespace next, Namespace own) {
  /** Fails with 40001 if the changes to the head make such a pair. */
  void requireNoneSince(Namespace head) {
    ReferentialIntegrity.check(head, next);
    for (Namespace.Change change : next.changesSince(head)) {
      if (!(change.subject() instanceof Relation relation)
          || haveOneStructure(change.before(), change.after())) {
        continue;
      }
      // An index changes with its table, whose edit has found any conflict over it.
      next.dependents(relation.oid()).stream()
          .filter(user -> !(user instanceof Index))
          .forEach(user -> requireSeen(user.oid(), relation));
      if (change.after() != null) {
        relation.dependencies().forEach(used -> requireSeen(used, relation));
      }
    }
  }

  private void requireSeen(long oid, Relation changed) {
    if (!haveOneStructure(next.object(oid).orElse(null), own.object(oid).orElse(null))) {
      throw ReferentialIntegrity.conflict(changed);
    }
  }

  /** Whether they are the same to all that depends on them. Null stands for no object. */
  private static boolean haveOneStructure(CatalogObject one, CatalogObject other) {
    return (one instanceof Table table && other instanceof Table otherTable)
        ? table.hasStructureOf(otherTable)
        : Objects.equals(one, other);
  }
}
