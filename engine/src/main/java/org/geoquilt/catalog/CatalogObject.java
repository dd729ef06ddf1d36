package org.geoquilt.catalog;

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
}
