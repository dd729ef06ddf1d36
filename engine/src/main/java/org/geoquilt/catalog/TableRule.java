package org.geoquilt.catalog;

import java.util.List;

/** What a table's definition says beyond the names and types of its columns. */
public sealed interface TableRule {
  /** No two rows agree in all these columns, unless one of the values is NULL. */
  record Key(String name, List<String> columns, boolean primary) implements TableRule {
    public Key {
      columns = List.copyOf(columns);
    }
  }

  /** No row makes this SQL condition false. */
  record Check(String name, String condition) implements TableRule {}

  /** The SQL for a column's value where none is given. */
  record Default(String column, String value) implements TableRule {}

  /** The SQL that computes a column from the row's others. */
  record Generated(String column, String value) implements TableRule {}

  /**
   * This serial column was declared as an identity.
   *
   * @param always whether INSERT and UPDATE may give it no value. If they may, the rule binds no
   *     row
   */
  record Identity(String column, boolean always) implements TableRule {}

  /**
   * What PostgreSQL would call the sequence of the serial column. Without this rule it is named
   * after the table and the column, and owned.
   *
   * @param owned whether it goes when the table does
   */
  record Sequence(String name, boolean owned) implements TableRule {
    /** The name that PostgreSQL gives it at first. */
    public static String usualName(String table, String column) {
      return table + "_" + column + "_seq";
    }
  }

  /** What COMMENT has said of a column, or with an empty name of the whole. It binds no row. */
  record Comment(String column, String text) implements TableRule {}

  /**
   * The rows are those of a query. A materialised view stores them, and any other has none.
   *
   * @param uses the stored names of the tables and views that the query reads
   * @param readable false for a materialised view that has yet to be filled
   */
  record View(String query, List<String> uses, boolean materialised, boolean readable)
      implements TableRule {
    public View {
      uses = List.copyOf(uses);
    }

    public View filled() {
      return new View(query, uses, materialised, true);
    }
  }
}
