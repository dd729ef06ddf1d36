package org.geoquilt.operator.hashjoin;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Join;

/**
 * A join's condition, as equalities that can be hashed and the rest.
 *
 * @param left over the left columns
 * @param right over the right columns, numbered from 0
 * @param strict the positions of the keys at which NULL matches nothing
 */
public record JoinKeys(List<Expr> left, List<Expr> right, List<Integer> strict, Expr residual) {
  public static JoinKeys of(Join join) {
    int width = join.left().types().size();
    List<Expr> left = new ArrayList<>();
    List<Expr> right = new ArrayList<>();
    List<Integer> strict = new ArrayList<>();
    List<Expr> rest = new ArrayList<>();
    for (Expr term : join.condition().conjuncts()) {
      List<Expr> sides = sides(term, width);
      if (sides.isEmpty()) {
        rest.add(term);
        continue;
      }
      if (((Expr.Call) term).function().equals("=")) {
        strict.add(left.size());
      }
      left.add(sides.get(0));
      right.add(sides.get(1).renumber(column -> column - width));
    }
    return new JoinKeys(left, right, strict, Expr.and(rest));
  }

  /** The left and the right side of an equality that can be hashed, or else nothing. */
  private static List<Expr> sides(Expr term, int width) {
    if (!(term instanceof Expr.Call(String function, List<Expr> arguments, Type _))
        || !(function.equals("=") || function.equals("is_not_distinct_from"))
        || !Determinism.canMove(term)
        || !codedAlike(arguments.get(0).type(), arguments.get(1).type())) {
      return List.of();
    }
    for (List<Expr> sides : List.of(arguments, arguments.reversed())) {
      BitSet first = sides.get(0).inputs();
      if (!first.isEmpty()
          && first.length() <= width
          && sides.get(1).inputs().nextSetBit(0) >= width) {
        return sides;
      }
    }
    return List.of();
  }

  private static boolean codedAlike(Type a, Type b) {
    return a == b
        || (a.isInteger() && b.isInteger())
        || (a.isString() && b.isString())
        || (a.storage() == Type.Storage.DOUBLE && b.storage() == Type.Storage.DOUBLE);
  }

  /** The positions of the right keys that are no plain column, and so take memory of their own. */
  List<Integer> computedOnTheRight() {
    return IntStream.range(0, right.size())
        .filter(key -> !(right.get(key) instanceof Expr.Input))
        .boxed()
        .toList();
  }

  List<Type> types() {
    return left.stream().map(Expr::type).toList();
  }
}
