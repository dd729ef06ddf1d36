package org.geoquilt.plan;

import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.Functions;
import org.geoquilt.expression.ir.Expr;

/**
 * The law for rewrites that move, copy or merge expressions. One that is not deterministic, such as
 * {@code random()}, is evaluated exactly once for each row or pair of the operator in which it was
 * written. So it is not pushed down, inlined, hashed or searched by, and the operator runs once.
 */
public final class Determinism {
  private Determinism() {}

  /** Whether the expression may be evaluated for other rows than its own, or more than once. */
  public static boolean canMove(Expr expression) {
    return !Functions.isVolatile(expression);
  }

  /** Whether the expression may be evaluated where there are only these columns. */
  public static boolean canPushTo(BitSet columns, Expr expression) {
    BitSet others = expression.inputs();
    others.andNot(columns);
    return others.isEmpty() && canMove(expression);
  }

  /** Whether a logical operator may be merged with its neighbours. */
  public static boolean canMerge(Plan operator) {
    return expressions(operator).stream().allMatch(Determinism::canMove);
  }

  /** Whether all the expressions of a logical plan allow it to run twice. */
  public static boolean isDeterministic(Plan plan) {
    return canMerge(plan) && plan.inputs().stream().allMatch(Determinism::isDeterministic);
  }

  /** Those of one logical operator, and not of its inputs. */
  public static List<Expr> expressions(Plan operator) {
    return switch (operator) {
      case Filter filter -> List.of(filter.condition());
      case Project project -> project.expressions();
      case Join join -> List.of(join.condition());
      case NearestJoin join -> join.expressions();
      default -> List.of();
    };
  }
}
