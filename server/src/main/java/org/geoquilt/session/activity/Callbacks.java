package org.geoquilt.session.activity;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.security.Secrets;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;

/**
 * Calls with an effect on one session. They act when a query computes them, and never while it is
 * planned, described or explained.
 */
public final class Callbacks implements AutoCloseable {
  private final Map<String, BoxedCall.Body> bodies = new ConcurrentHashMap<>();
  private String handle;
  private Runnable takeBack = () -> {};

  /** The body gets the arguments from its third on. It replaces any other of that function. */
  public Expr call(String function, BoxedCall.Body body, Expr... arguments) {
    if (handle == null) {
      handle = Secrets.random();
      takeBack = SessionCallback.lend(handle, row -> bodies.get((String) row.get(1)).apply(row));
    }
    bodies.put(function, body);
    List<Expr> all = new ArrayList<>();
    all.add(new Expr.Constant(handle, Type.TEXT));
    all.add(new Expr.Constant(function, Type.TEXT));
    all.addAll(List.of(arguments));
    return Expressions.call(SessionCallback.NAME, all.toArray(Expr[]::new));
  }

  /**
   * Throws unless the plan makes exactly the calls that PostgreSQL would. This engine computes
   * values ahead of a LIMIT or a neighbouring condition, and none that nothing reads.
   */
  public void requireExact(Plan plan) {
    if (handle != null && !isExact(plan)) {
      throw misplaced();
    }
  }

  /** For what runs before anybody has asked for a row. */
  public void requireNone(Plan plan) {
    if (handle != null && sites(plan) > 0) {
      throw misplaced();
    }
  }

  private static long sites(Plan plan) {
    return ExpressionExtractor.expressions(plan).mapToLong(Callbacks::sites).sum();
  }

  static boolean isExact(Plan plan) {
    long written = sites(plan, true);
    return written == 0 || (written > 0 && written == sites(ColumnPruning.apply(plan), true));
  }

  /** Negative if one of them is misplaced. */
  private static long sites(Plan plan, boolean allowed) {
    long here = Determinism.expressions(plan).stream().mapToLong(Callbacks::sites).sum();
    if (here > 0 && !(allowed && plan instanceof Project)) {
      return Integer.MIN_VALUE;
    }
    boolean readsAll =
        switch (plan) {
          case Project _, Aggregate _, Sort _, Fence _, Union _ -> true;
          case Limit limit -> limit.count() > 0 && hasOneRowAtMost(limit.input());
          default -> false;
        };
    return here
        + plan.inputs().stream().mapToLong(input -> sites(input, allowed && readsAll)).sum();
  }

  private static long sites(Expr expression) {
    return expression instanceof Expr.Call call
        ? (call.function().equals(SessionCallback.NAME) ? 1 : 0)
            + call.arguments().stream().mapToLong(Callbacks::sites).sum()
        : 0;
  }

  private static boolean hasOneRowAtMost(Plan plan) {
    return switch (plan) {
      case Values values -> values.rows().size() <= 1;
      case Project _, Fence _ -> hasOneRowAtMost(plan.inputs().getFirst());
      default -> false;
    };
  }

  static SqlException misplaced() {
    return SqlException.unsupported(
        "set_config, or signalling a session, in this part of a query",
        "Choose the rows in a subquery, with any LIMIT, and make the call in the outermost select list.");
  }

  @Override
  public void close() {
    takeBack.run();
  }
}
