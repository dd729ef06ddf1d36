package org.geoquilt.catalog;

/**
 * What every relation has, whatever its kind and wherever its contents are stored.
 *
 * @param oid see {@link CatalogObject#oid}
 * @param schema the oid of its schema
 */
public record RelationIdentity(
    long oid, long schema, String name, String owner, Protection protection) {
  /** The identity of a relation on which nothing has been granted. */
  public RelationIdentity(long oid, long schema, String name, String owner) {
    this(oid, schema, name, owner, Protection.INITIAL);
  }

  /** A relation of the schema public that has no owner. */
  public static RelationIdentity inPublic(long oid, String name) {
    return new RelationIdentity(oid, Schema.PUBLIC.oid(), name, "");
  }

  public RelationIdentity withOid(long other) {
    return new RelationIdentity(other, schema, name, owner, protection);
  }

  public RelationIdentity named(String other) {
    return new RelationIdentity(oid, schema, other, owner, protection);
  }

  public RelationIdentity inSchema(long other) {
    return new RelationIdentity(oid, other, name, owner, protection);
  }

  public RelationIdentity ownedBy(String other) {
    return new RelationIdentity(oid, schema, name, other, protection);
  }

  public RelationIdentity withProtection(Protection other) {
    return new RelationIdentity(oid, schema, name, owner, other);
  }
}
