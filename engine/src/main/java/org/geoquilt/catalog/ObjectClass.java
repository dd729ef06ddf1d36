package org.geoquilt.catalog;

import java.util.EnumSet;
import java.util.List;

/** The classes of objects that GRANT tells apart. Views count as tables. */
public enum ObjectClass {
  TABLE,
  SEQUENCE,
  SCHEMA,
  FUNCTION;

  public static ObjectClass of(CatalogObject object) {
    return switch (object) {
      case Schema _ -> SCHEMA;
      case Sequence _ -> SEQUENCE;
      case UserFunction _ -> FUNCTION;
      case Table _, Index _ -> TABLE;
    };
  }

  /** Returns what ALL PRIVILEGES means for such an object. */
  public List<Privilege> privileges() {
    return switch (this) {
      case TABLE -> List.copyOf(EnumSet.range(Privilege.INSERT, Privilege.TRIGGER));
      case SEQUENCE -> List.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE);
      case FUNCTION -> List.of(Privilege.EXECUTE);
      case SCHEMA -> List.of(Privilege.USAGE, Privilege.CREATE);
    };
  }
}
