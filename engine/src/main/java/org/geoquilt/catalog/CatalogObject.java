package org.geoquilt.catalog;

import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Anything that has a name and an owner in the catalog. */
public sealed interface CatalogObject permits Schema, Relation {
  /** Its lasting id. No rename, ALTER or TRUNCATE changes it, and no other object ever gets it. */
  long oid();

  String name();

  /** The role that owns it. It is empty if the release that made it recorded no owners. */
  String owner();

  /** Returns the role that owns it. What has no recorded owner belongs to all loaders. */
  default String owningRole() {
    return owner().isEmpty() ? Role.LOADER.sqlName() : owner();
  }

  Protection protection();

  /** Returns the roles that own it, or that its grants, policies and defaults name. */
  default Set<String> namedRoles() {
    return Stream.concat(Stream.of(owningRole()), protection().roles()).collect(Collectors.toSet());
  }

  /** Returns it with another owner and protection. An index has those of its table. */
  default CatalogObject withRights(String owner, Protection protection) {
    UnaryOperator<RelationIdentity> changed =
        identity -> identity.ownedBy(owner).withProtection(protection);
    return switch (this) {
      case Schema schema -> new Schema(oid(), name(), owner, schema.gateway(), protection);
      case Table table -> table.withIdentity(changed.apply(table.identity()));
      case Sequence sequence -> sequence.withIdentity(changed.apply(sequence.identity()));
      case UserFunction function -> function.withIdentity(changed.apply(function.identity()));
      case Index index -> new Index(changed.apply(index.identity()), index.table(), index.rule());
    };
  }
}
