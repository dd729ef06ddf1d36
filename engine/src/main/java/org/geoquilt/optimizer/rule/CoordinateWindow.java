package org.geoquilt.optimizer.rule;

import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.locationtech.jts.geom.Geometry;

/**
 * Predicate inference: comparisons of {@code ST_X} and {@code ST_Y} with constants imply that a
 * point lies in a rectangle, by which tiles and blocks can be skipped.
 */
public record CoordinateWindow(CardinalityEstimator estimates) {
  /** A window that leaves out less of the table's extent is not worth testing. */
  private static final double GREATEST_SHARE = 0.9;

  /** For a plan whose predicates have been pushed down. */
  public Plan rewrite(Plan plan) {
    return plan instanceof Scan scan ? rewrite(scan) : plan.mapInputs(this::rewrite);
  }

  private Plan rewrite(Scan scan) {
    Table table = estimates.table(scan);
    int tiled = scan.columns().indexOf(Scan.placing(table.columns()));
    if (tiled < 0) {
      return scan;
    }
    Box window = Box.EVERYWHERE;
    for (Expr condition : scan.filter().conjuncts()) {
      window = window.intersection(allowedBy(condition, tiled));
    }
    if (window.equals(Box.EVERYWHERE)) {
      return scan;
    }
    GeometrySummary points = table.geometry();
    Box extent = points.extent();
    // The coordinates of any other shape are an error, which must not be skipped.
    if (points.shapes() > 0
        || points.srids().size() != 1
        || window.intersection(extent).area() > GREATEST_SHARE * extent.area()) {
      return scan;
    }
    // If no point lies in the window, any rectangle will do.
    Box box =
        window.intersects(extent) && !window.isEmpty()
            ? window.intersection(extent)
            : new Box(extent.minX(), extent.minY(), extent.minX(), extent.minY());
    double margin = 0x1p-30 * (1 + box.magnitude());
    Geometry rectangle =
        Geometries.rectangle(box.widen(margin, margin), points.srids().iterator().next());
    Expr inside =
        Expressions.call(
            "st_intersects",
            new Expr.Input(tiled, Type.GEOMETRY),
            new Expr.Constant(rectangle, Type.GEOMETRY));
    return box.magnitude() < 1e100
        ? new Scan(
            scan.table(),
            scan.name(),
            scan.columns(),
            scan.types(),
            Expr.and(List.of(scan.filter(), inside)))
        : scan;
  }

  private static Box allowedBy(Expr condition, int tiled) {
    if (!(condition instanceof Expr.Call(String symbol, List<Expr> operands, _))
        || !List.of("=", "<", "<=", ">", ">=").contains(symbol)) {
      return Box.EVERYWHERE;
    }
    int constant = operands.getFirst() instanceof Expr.Constant ? 0 : 1;
    if (!(operands.get(constant) instanceof Expr.Constant(Double bound, _))
        || bound.isNaN()
        || !(operands.get(1 - constant) instanceof Expr.Call(String function, List<Expr> point, _))
        || !point.equals(List.of(new Expr.Input(tiled, Type.GEOMETRY)))) {
      return Box.EVERYWHERE;
    }
    double far = Double.POSITIVE_INFINITY;
    double least = symbol.startsWith(constant == 1 ? "<" : ">") ? -far : bound;
    double greatest = symbol.startsWith(constant == 1 ? ">" : "<") ? far : bound;
    return switch (function) {
      case "st_x" -> new Box(least, -far, greatest, far);
      case "st_y" -> new Box(-far, least, far, greatest);
      default -> Box.EVERYWHERE;
    };
  }
}
