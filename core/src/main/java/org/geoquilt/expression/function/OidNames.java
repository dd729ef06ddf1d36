package org.geoquilt.expression.function;

import java.util.List;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Type;

/** The cast from an OID to one of its alias types, for which the session supplies the names. */
public final class OidNames {
  /** Its arguments are the OID, and a sorted array of all the values that have a name. */
  public static final String NAME = "named_oid";

  private OidNames() {}

  @SuppressWarnings("unchecked")
  public static void defineIn(FunctionRegistry registry) {
    for (Type type : Type.values()) {
      if (type.isNamedOid()) {
        registry
            .define(NAME, Type.OID, type.array())
            .returns(type, row -> NamedOid.among((List<String>) row.get(1), (Long) row.get(0)));
      }
    }
  }
}
