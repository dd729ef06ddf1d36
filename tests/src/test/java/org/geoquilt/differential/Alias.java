package org.geoquilt.differential;

import java.util.function.Function;
import org.locationtech.jts.geom.Geometry;

/** One mention of a table in a query, and its place in the query's tuples. */
record Alias(GeneratedTable table, int slot) {
  /** The most tables that one query mentions. */
  static final int SLOTS = 6;

  String name() {
    return String.valueOf((char) ('a' + slot));
  }

  Term<Long> serial() {
    return column("serial", OracleRow::serial);
  }

  Term<Long> id() {
    return column("id", OracleRow::id);
  }

  Term<Long> n() {
    return column("n", OracleRow::n);
  }

  Term<Geometry> geom() {
    return column("geom", OracleRow::geom);
  }

  Term<Geometry> spare() {
    return column("spare", OracleRow::spare);
  }

  private <T> Term<T> column(String column, Function<OracleRow, T> value) {
    return new Term<>(
        name() + "." + column, tuple -> tuple[slot] == null ? null : value.apply(tuple[slot]));
  }
}
