package org.geoquilt.sql.planner;

import java.util.Collections;
import java.util.List;

/**
 * The column of a table or view that a result column shows unchanged. Clients look it up in the
 * catalogs, to learn its default and whether it may be NULL.
 *
 * @param table its oid
 * @param number from 1
 */
public record ColumnOrigin(long table, int number) {
  public static final ColumnOrigin NONE = new ColumnOrigin(0, 0);

  public static List<ColumnOrigin> none(int columns) {
    return Collections.nCopies(columns, NONE);
  }
}
