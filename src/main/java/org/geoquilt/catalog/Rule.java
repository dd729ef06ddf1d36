package org.geoquilt.catalog;

import java.util.List;

/** What a table's definition says beyond the names and types of its columns. */
public sealed interface Rule {
  /** No two rows agree in all these columns, unless one of the values is NULL. */
  record Key(String name, List<String> columns, boolean primary) implements Rule {
    public Key {
      columns = List.copyOf(columns);
    }
  }
}
