package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Each row of a stored table that passes the filter, once, in the task that holds its home key.
 * Columns are positions in the table, {@link #ROW_ID} or {@link #HULL}. The filter reads the scan's
 * output.
 */
public record Scan(long table, String name, List<Integer> columns, List<Type> types, Expr filter)
    implements Plan {
  /** The hidden bigint column that identifies a row for as long as it exists. */
  public static final int ROW_ID = -1;

  /** The hidden geometry column with the outline of the raster that places a row. */
  public static final int HULL = -2;

  /** The name of a scan whose reader must learn nothing of the table but the rows that pass. */
  public static final String CONCEALED = "\0concealed";

  /** It precedes the name of a table whose reader may see all its rows but the removed ones. */
  private static final String HIDDEN_PAST = "\0\0";

  /** Returns the column that a scan reads the shapes from that place a table's rows, or -1. */
  public static int placing(List<Column> columns) {
    int tiled = Column.tiledAmong(columns);
    return tiled >= 0 && columns.get(tiled).type() == Type.RASTER ? HULL : tiled;
  }

  /** Returns the scans of a logical plan. */
  public static Stream<Scan> allIn(Plan plan) {
    return plan instanceof Scan scan
        ? Stream.of(scan)
        : plan.inputs().stream().flatMap(Scan::allIn);
  }

  /** Returns the name of a scan whose reader must learn nothing of the table's removed rows. */
  public static String hidingPastOf(String table) {
    return HIDDEN_PAST + table;
  }

  public String shownName() {
    return name.replace(HIDDEN_PAST, "");
  }

  /** Whether the table's files and summaries may hold anything that is hidden from the reader. */
  public boolean hidesRows() {
    return name.equals(CONCEALED) || name.startsWith(HIDDEN_PAST);
  }

  /** Returns the terms of the filter that are {@link Guard}s. */
  public List<Expr> guards() {
    return filter.conjuncts().stream().filter(term -> Guard.of(term).isPresent()).toList();
  }

  /** Returns the other terms, which follow those. */
  public List<Expr> readersTerms() {
    return filter.conjuncts().stream().filter(term -> Guard.of(term).isEmpty()).toList();
  }

  public Scan withFilter(List<Expr> terms) {
    return new Scan(table, name, columns, types, Expr.and(terms));
  }

  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
