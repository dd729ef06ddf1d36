package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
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

  private static final Expr FALSE = new Expr.Constant(0L, Type.BOOLEAN);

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

  /** Returns a term that means the same as the condition, and that no rewrite takes apart. */
  public static Expr sealed(Expr condition) {
    return new Expr.Call("coalesce", List.of(condition, FALSE), Type.BOOLEAN);
  }

  /** Returns the condition of a {@link #sealed} term. */
  public static Optional<Expr> unsealed(Expr term) {
    return term instanceof Expr.Call(String function, List<Expr> arguments, _)
            && function.equals("coalesce")
            && arguments.size() == 2
            && arguments.getLast().equals(FALSE)
        ? Optional.of(arguments.getFirst())
        : Optional.empty();
  }

  /**
   * Returns the first term of the filter, if that is the sealed condition of a policy or a view.
   */
  public Optional<Expr> guard() {
    return name.equals(CONCEALED)
        ? filter.conjuncts().stream().findFirst().filter(term -> unsealed(term).isPresent())
        : Optional.empty();
  }

  /** Returns the terms of the filter after any {@link #guard}. */
  public List<Expr> readersTerms() {
    return filter.conjuncts().stream().skip(guard().isPresent() ? 1 : 0).toList();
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
