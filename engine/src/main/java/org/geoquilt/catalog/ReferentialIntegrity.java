package org.geoquilt.catalog;

import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The foreign keys of the catalog: the schema of each relation exists, and so do the relations that
 * it depends on and the column that owns it. Only a change is checked, so a reference that an
 * earlier release has broken stops no commit, and can be removed.
 */
public final class ReferentialIntegrity {
  /** A reference to a schema or a relation, or to one column of a table. */
  private record Reference(long oid, Optional<Integer> column) {
    boolean holdsIn(Namespace namespace) {
      return column.isEmpty()
          ? namespace.object(oid).isPresent()
          : namespace.table(oid).flatMap(table -> table.column(column.get())).isPresent();
    }
  }

  private ReferentialIntegrity() {}

  /**
   * Fails with 40001 if the change adds a reference to nothing, or takes away what one refers to.
   * Each statement rules that out in its own snapshot, so only a concurrent commit can cause it.
   */
  public static void check(Namespace before, Namespace after) {
    for (Namespace.Change change : after.changesSince(before)) {
      if (change.after() instanceof Relation relation) {
        check(relation, before, after);
      }
      long oid = change.subject().oid();
      after.dependents(oid).forEach(user -> check(user, before, after));
      if (change.after() == null) {
        after.relationsIn(oid).forEach(member -> check(member, before, after));
      }
    }
  }

  private static void check(Relation relation, Namespace before, Namespace after) {
    if (referencesOf(relation)
        .anyMatch(each -> !each.holdsIn(after) && !wasBroken(relation, each, before))) {
      throw conflict(relation);
    }
  }

  private static boolean wasBroken(Relation relation, Reference reference, Namespace before) {
    return !reference.holdsIn(before)
        && before.relation(relation.oid()).stream()
            .flatMap(ReferentialIntegrity::referencesOf)
            .anyMatch(reference::equals);
  }

  private static Stream<Reference> referencesOf(Relation relation) {
    Stream<Reference> objects =
        Stream.concat(Stream.of(relation.schema()), relation.dependencies().stream())
            .map(oid -> new Reference(oid, Optional.empty()));
    return relation instanceof Sequence sequence
        ? Stream.concat(
            objects,
            sequence.ownedBy().stream()
                .map(owner -> new Reference(owner.table(), Optional.of(owner.column()))))
        : objects;
  }

  /** Returns the error for a relation whose dependencies or dependents another commit changed. */
  public static SqlException conflict(Relation relation) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: another transaction changed what \"%s\" needs, or what needs it"
            .formatted(relation.name()),
        "Nothing was changed. Run the transaction again.",
        null);
  }
}
