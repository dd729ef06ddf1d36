package org.geoquilt.expression.function;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;

/** One signature of a function or operator, and how to evaluate a call of it. */
public record Overload(
    List<Type> parameters, Type result, Nature nature, Implementation implementation) {
  public enum Nature {
    /** NULL if any argument is NULL. */
    STRICT,
    /** Sees NULL arguments. */
    TOTAL,
    /** May give another value each time. */
    VOLATILE
  }

  /** Makes an evaluator of a call from those of its arguments. */
  public interface Implementation {
    Evaluator compile(Expr.Call call, List<Evaluator> arguments);
  }
}
