package org.geoquilt.operator.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.geoquilt.data.format.copy.StoredValueCheck;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.plan.RowConstraints;
import org.geoquilt.runtime.SpareCores;
import org.locationtech.jts.geom.Geometry;

/** Completes a table's new rows, and refuses those that it cannot take. For one thread. */
public final class ConstraintChecker {
  private final RowConstraints constraints;
  private final Map<Integer, Evaluator> generated = new TreeMap<>();
  private final List<Evaluator> violations;

  public ConstraintChecker(RowConstraints constraints) {
    this.constraints = constraints;
    constraints
        .generated()
        .forEach((i, value) -> generated.put(i, ExpressionCompiler.compile(value)));
    violations =
        constraints.checks().stream()
            .map(check -> ExpressionCompiler.compile(check.violated()))
            .toList();
  }

  /** Those of the table's columns. */
  public List<Type> types() {
    return constraints.columns().stream().map(Column::type).toList();
  }

  /** The rows with their generated columns, unless one fails a check. */
  public Batch finish(Batch rows) {
    return finish(rows, () -> Long.MAX_VALUE);
  }

  /** Does the same for rows that must also fit another node's heap, of so many bytes. */
  public Batch finish(Batch rows, LongSupplier otherHeap) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    generated.forEach((i, value) -> columns.set(i, value.evaluate(rows)));
    Batch finished = new Batch(rows.size(), columns);
    RowSizeLimit.check(constraints, finished, otherHeap);
    for (int check = 0; check < violations.size(); check++) {
      if (violations.get(check).select(finished).length > 0) {
        throw new SqlException(
            SqlState.CHECK_VIOLATION,
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(constraints.table(), constraints.checks().get(check).name()));
      }
    }
    return finished;
  }

  /**
   * Counts the geometries that have an invalid polygon. A geography's edges are geodesics, about
   * which the planar test says nothing.
   */
  public long countInvalidShapes(Batch rows) {
    AtomicLong count = new AtomicLong();
    for (int column = 0; column < constraints.columns().size(); column++) {
      if (constraints.columns().get(column).type() == Type.GEOMETRY
          && PointColumn.of(rows.column(column)) == null) {
        Vector values = rows.column(column).flat();
        SpareCores.forEach(
            rows.size(),
            row -> {
              if (values.get(row) instanceof Geometry shape
                  && StoredValueCheck.hasInvalidPolygon(shape)) {
                count.incrementAndGet();
              }
            });
      }
    }
    return count.get();
  }

  /** Fails unless each value of the column passes {@link StoredValueCheck}. */
  public void requireStorable(Batch rows, int position) {
    Column column = constraints.columns().get(position);
    Type element = column.type().element();
    boolean spatial = (element == null ? column.type() : element).isSpatial();
    // Stored points have passed before.
    if (spatial ? PointColumn.of(rows.column(position)) == null : column.notNull()) {
      Vector values = rows.column(position).flat();
      for (int row = 0; row < rows.size(); row++) {
        if (spatial || values.isNull(row)) {
          Object value = values.get(row);
          StoredValueCheck.checkNesting(value);
          StoredValueCheck.check(column, value);
        }
      }
    }
  }
}
