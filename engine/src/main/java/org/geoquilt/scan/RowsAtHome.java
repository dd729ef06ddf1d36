package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Scan;

/** Some stored rows by name, as a task that reads them where their homes are. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RowsAtHome(long[] homes, long[] ids) {
  public static final int SHAPE = 0;
  public static final int ROW_ID = 1;

  public KeyRanges ranges() {
    return KeyRanges.of(
        Arrays.stream(homes).mapToObj(home -> Cell.around(home, Grid.LEVELS)).toList());
  }

  /** Returns the plan for the {@link #ranges}. The column is the table's tiled one. */
  public Scan shapes(long table, int column) {
    List<Expr> operands = new ArrayList<>(List.of(new Expr.Input(ROW_ID, Type.BIGINT)));
    Arrays.stream(ids).forEach(id -> operands.add(new Expr.Constant(id, Type.BIGINT)));
    return new Scan(
        table,
        "",
        List.of(column, Scan.ROW_ID),
        List.of(Type.GEOMETRY, Type.BIGINT),
        Expressions.call("in", operands));
  }
}
