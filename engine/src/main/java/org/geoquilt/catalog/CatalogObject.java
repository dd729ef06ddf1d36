package org.geoquilt.catalog;

/** Anything that has a name and an owner in the catalog. */
public sealed interface CatalogObject permits Schema, Relation {
  /** Its lasting id. No rename, ALTER or TRUNCATE changes it, and no other object ever gets it. */
  long oid();

  String name();

  /** The user who made it. It is empty if the release that made it recorded no owners. */
  String owner();
}
