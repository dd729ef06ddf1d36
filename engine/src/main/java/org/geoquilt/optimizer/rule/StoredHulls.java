package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.raster.RasterAccessors;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;

/**
 * Reads the outline of a raster that places its table's rows from {@link Scan#HULL}, in place of
 * computing it. From then on the table is one of polygons to every rule and every join.
 */
public record StoredHulls(CardinalityEstimator estimates) {
  /**
   * A plan with some outlines after its own columns.
   *
   * @param hulls for each column of rasters that has one, the column of its outlines
   */
  private record Extended(Plan plan, Map<Integer, Integer> hulls) {
    Expr rewrite(Expr expression) {
      if (!(expression instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
        return expression;
      }
      Expr hull = function.equals(RasterAccessors.HULL) ? hullOf(arguments.getFirst()) : null;
      return hull != null
          ? hull
          : new Expr.Call(function, arguments.stream().map(this::rewrite).toList(), type);
    }

    Expr hullOf(Expr raster) {
      return raster instanceof Expr.Input(int column, _) && hulls.containsKey(column)
          ? new Expr.Input(hulls.get(column), Type.GEOMETRY)
          : null;
    }

    Extended project(List<Expr> expressions) {
      List<Expr> all = new ArrayList<>(expressions.stream().map(this::rewrite).toList());
      Map<Integer, Integer> kept = new LinkedHashMap<>();
      for (int column = 0; column < expressions.size(); column++) {
        Expr hull = hullOf(expressions.get(column));
        if (hull != null) {
          kept.put(column, all.size());
          all.add(hull);
        }
      }
      return new Extended(new Project(plan, all), kept);
    }
  }

  public Plan rewrite(Plan plan) {
    return PlanBuilder.project(extend(plan).plan, PlanBuilder.columns(plan));
  }

  private Extended extend(Plan plan) {
    if (Scan.allIn(plan).noneMatch(scan -> scan.types().contains(Type.RASTER))) {
      return new Extended(plan, Map.of());
    }
    return switch (plan) {
      case Scan scan -> extendScan(scan);
      case Filter(Plan input, Expr condition) -> {
        Extended rows = extend(input);
        yield new Extended(new Filter(rows.plan, rows.rewrite(condition)), rows.hulls);
      }
      case Project(Plan input, List<Expr> expressions) -> extend(input).project(expressions);
      case Join join -> extendJoin(join);
      default -> new Extended(plan.mapInputs(this::rewrite), Map.of());
    };
  }

  private Extended extendScan(Scan scan) {
    int tiled = Column.tiledAmong(estimates.table(scan).columns());
    int column = tiled < 0 ? -1 : scan.columns().indexOf(tiled);
    if (column < 0 || scan.types().get(column) != Type.RASTER) {
      return new Extended(scan, Map.of());
    }
    Map<Integer, Integer> hulls = Map.of(column, scan.columns().size());
    return new Extended(
        new Scan(
            scan.table(),
            scan.name(),
            PlanBuilder.concat(scan.columns(), List.of(Scan.HULL)),
            PlanBuilder.concat(scan.types(), List.of(Type.GEOMETRY)),
            new Extended(scan, hulls).rewrite(scan.filter())),
        hulls);
  }

  private Extended extendJoin(Join join) {
    Extended left = extend(join.left());
    Extended right = extend(join.right());
    int own = PlanBuilder.width(join.left());
    int width = PlanBuilder.width(left.plan);
    Map<Integer, Integer> hulls = new LinkedHashMap<>(left.hulls);
    right.hulls.forEach((raster, hull) -> hulls.put(width + raster, width + hull));
    Expr condition = join.condition().renumber(at -> at < own ? at : at - own + width);
    Plan joined =
        new Join(join.kind(), left.plan, right.plan, new Extended(join, hulls).rewrite(condition));
    return new Extended(joined, hulls)
        .project(
            PlanBuilder.columns(join).stream()
                .map(column -> column.renumber(at -> at < own ? at : at - own + width))
                .toList());
  }
}
