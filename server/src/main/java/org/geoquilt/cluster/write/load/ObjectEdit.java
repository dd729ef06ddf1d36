package org.geoquilt.cluster.write.load;

import java.util.Objects;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.UserFunction;

/**
 * What a load does to a schema, a sequence or a function.
 *
 * @param before as the load found it; null if the load creates it
 * @param after null if the load drops it
 */
record ObjectEdit(long oid, CatalogObject before, CatalogObject after) {
  /** The schema, sequence or function with this oid, or null. */
  static CatalogObject find(long oid, Namespace namespace) {
    return namespace
        .schema(oid)
        .map(CatalogObject.class::cast)
        .or(() -> namespace.sequence(oid))
        .or(() -> namespace.relation(oid).filter(UserFunction.class::isInstance))
        .orElse(null);
  }

  /** Fails with 40001 if another load has changed the object. */
  void requireUnchangedIn(Namespace namespace) {
    if (!Objects.equals(find(oid, namespace), before)) {
      throw TableEdit.conflict("altered", before == null ? after : before);
    }
  }
}
