package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;

/**
 * A term of a policy, or of a view that hides rows, in the filter of a scan. It is written as a
 * call that no SQL can make and no rewrite takes apart. A scan's guards are its first terms, and
 * never leave it.
 *
 * @param isInnermost whether no other barrier lies below it, so that its author may see every row.
 *     A view over a table with a policy is a mere reader to that policy
 */
public record Guard(Expr condition, boolean isInnermost) {
  private static final Expr FALSE = new Expr.Constant(0L, Type.BOOLEAN);

  public static Optional<Guard> of(Expr term) {
    return term instanceof Expr.Call(String function, List<Expr> arguments, _)
            && function.equals(ExpressionCompiler.GUARD)
        ? Optional.of(new Guard(arguments.getFirst(), arguments.getLast().equals(Expr.TRUE)))
        : Optional.empty();
  }

  /** Whether a term of a scan is {@link Leakproof}, be it a guard or not. */
  public static boolean isLeakproof(Expr term) {
    return Leakproof.is(of(term).map(Guard::condition).orElse(term));
  }

  /** Whether a term may run on its own table's hidden rows, as what their owner wrote may. */
  public static boolean maySeeAllRows(Expr term) {
    return isLeakproof(term) || of(term).filter(Guard::isInnermost).isPresent();
  }

  public Expr term() {
    return new Expr.Call(
        ExpressionCompiler.GUARD,
        List.of(condition, isInnermost ? Expr.TRUE : FALSE),
        Type.BOOLEAN);
  }
}
