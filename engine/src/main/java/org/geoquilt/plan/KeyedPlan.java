package org.geoquilt.plan;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Derivation of a unique key: a plan, with columns appended if need be, and those of its columns
 * that tell its rows apart. Row ids are used where they can be: numbering the rows brings them all
 * to one place.
 */
public record KeyedPlan(Plan plan, List<Integer> key) {
  public static KeyedPlan of(Plan plan) {
    return switch (plan) {
      case Scan scan -> byLastColumn(withRowId(scan));
      case Fence _, Filter _, Sort _, Limit _ -> {
        KeyedPlan input = of(plan.inputs().getFirst());
        yield new KeyedPlan(plan.mapInputs(_ -> input.plan), input.key);
      }
      case Project project -> of(project.input()).project(project.expressions());
      case Join join -> ofJoin(join);
      case Aggregate groups when !groups.keys().isEmpty() ->
          new KeyedPlan(plan, PlanBuilder.positions(0, groups.keys().size()));
      default -> byLastColumn(PlanBuilder.numbered(plan, List.of(), List.of()));
    };
  }

  /** The plan with a last column that is never NULL, by which an outer join shows a match. */
  public static Plan marked(Plan plan) {
    return switch (plan) {
      case Scan scan -> withRowId(scan);
      case Filter _ -> plan.mapInputs(KeyedPlan::marked);
      case Join join when join.kind() == JoinKind.INNER ->
          new Join(JoinKind.INNER, join.left(), marked(join.right()), join.condition());
      default -> PlanBuilder.append(plan, List.of(Expr.TRUE));
    };
  }

  private static KeyedPlan ofJoin(Join join) {
    int width = PlanBuilder.width(join.left());
    KeyedPlan left = of(join.left());
    int added = PlanBuilder.width(left.plan) - width;
    Expr condition = join.condition().renumber(index -> index < width ? index : index + added);
    if (!join.kind().outputsRight()) {
      return new KeyedPlan(new Join(join.kind(), left.plan, join.right(), condition), left.key);
    }
    KeyedPlan right = of(join.right());
    List<Integer> rightKey = right.key.stream().map(index -> index + width + added).toList();
    List<Expr> columns =
        PlanBuilder.columns(join).stream()
            .map(column -> column.renumber(index -> index < width ? index : index + added))
            .toList();
    Plan both = new Join(join.kind(), left.plan, right.plan, condition);
    return new KeyedPlan(both, PlanBuilder.concat(left.key, rightKey)).project(columns);
  }

  private KeyedPlan project(List<Expr> expressions) {
    List<Expr> keyColumns = key.stream().map(PlanBuilder.columns(plan)::get).toList();
    return new KeyedPlan(
        new Project(plan, PlanBuilder.concat(expressions, keyColumns)),
        PlanBuilder.positions(expressions.size(), expressions.size() + key.size()));
  }

  private static KeyedPlan byLastColumn(Plan plan) {
    return new KeyedPlan(plan, List.of(PlanBuilder.width(plan) - 1));
  }

  /** A scan that ends with its id stays the same object, by which a recheck of rows knows it. */
  private static Plan withRowId(Scan scan) {
    if (!scan.columns().isEmpty() && scan.columns().getLast() == Scan.ROW_ID) {
      return scan;
    }
    return new Scan(
        scan.table(),
        scan.name(),
        PlanBuilder.concat(scan.columns(), List.of(Scan.ROW_ID)),
        PlanBuilder.concat(scan.types(), List.of(Type.BIGINT)),
        scan.filter());
  }
}
