package org.geoquilt.optimizer.rule;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.runtime.Checkpoint;

/**
 * Boolean simplification: takes off whatever only asks for the truth of a condition, so that later
 * rules can search by the condition itself. Frameworks write {@code f = true}, {@code f IS TRUE},
 * {@code f::int = 1} or {@code CASE WHEN f THEN 1 ELSE 0 END = 1}. No spelling is listed here: a
 * wrapper is recognised by its truth table.
 */
public final class TruthTests {
  private static final Long YES = 1L;
  private static final Long NO = 0L;

  /** Longer chains of wrappers are left as they are, which keeps this linear. */
  private static final int MOST_WRAPPERS = 8;

  private static final Map<String, String> OPPOSITES =
      Map.of("<>", "=", ">", "<=", ">=", "<", "<", ">=", "<=", ">", "st_disjoint", "st_intersects");

  private TruthTests() {}

  /** Rewrites a logical plan whose predicates have not been pushed down yet. */
  public static Plan apply(Plan plan) {
    Plan step = plan.mapInputs(TruthTests::apply);
    return switch (step) {
      case Filter(Plan input, Expr condition) -> new Filter(input, whenTrue(condition));
      case Join(JoinKind kind, Plan left, Plan right, Expr on) ->
          new Join(kind, left, right, whenTrue(on));
      default -> step;
    };
  }

  /** Returns a condition that is true of the same rows. It may be false where this one is NULL. */
  private static Expr whenTrue(Expr condition) {
    if (!(condition instanceof Expr.Call call)) {
      return condition;
    } else if (isConnective(call)) {
      List<Expr> terms = call.arguments().stream().map(TruthTests::whenTrue).toList();
      return terms.equals(call.arguments()) ? call : Expressions.call(call.function(), terms);
    } else if (call.function().equals("not") && isConnective(call.arguments().getFirst())) {
      return whenFalse(call.arguments().getFirst()).orElse(call);
    }
    Expr tested = testedBy(call);
    if (tested == null || !Determinism.canMove(call)) {
      return call;
    }
    Object ifTrue = valueOf(call, tested, YES);
    Object ifFalse = valueOf(call, tested, NO);
    Object ifNull = valueOf(call, tested, null);
    // As in PostgreSQL, terms keep their order inside any wrapper but a comparison or a negation.
    boolean isStrict = ifNull == null && ifTrue != null && ifFalse != null;
    if (!isStrict && (isConnective(tested) || !isRefusal(ifNull))) {
      return call;
    } else if (YES.equals(ifTrue) && isRefusal(ifFalse)) {
      return whenTrue(tested);
    }
    return isRefusal(ifTrue) && YES.equals(ifFalse) ? whenFalse(tested).orElse(call) : call;
  }

  /** Returns a condition that is true where this one is false, if that can be searched by. */
  private static Optional<Expr> whenFalse(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, Type type))) {
      return Optional.empty();
    } else if (function.equals("not")) {
      return Optional.of(whenTrue(arguments.getFirst()));
    } else if (function.equals("or")) {
      List<Expr> negated = arguments.stream().map(term -> Expressions.call("not", term)).toList();
      List<Expr> terms = negated.stream().map(TruthTests::whenTrue).toList();
      return Optional.of(Expr.and(terms)).filter(_ -> !terms.equals(negated));
    }
    return Optional.ofNullable(OPPOSITES.get(function))
        .<Expr>map(opposite -> new Expr.Call(opposite, arguments, type))
        .filter(opposite -> !SpatialCondition.of(opposite).isEmpty() || equatesColumns(opposite));
  }

  private static boolean equatesColumns(Expr condition) {
    return condition instanceof Expr.Call(String function, List<Expr> sides, _)
        && function.equals("=")
        && sides.stream().allMatch(side -> side instanceof Expr.Input && side.type().isInteger());
  }

  /** Returns the innermost condition that alone decides the call; null if there is none. */
  private static Expr testedBy(Expr.Call call) {
    Expr tested = null;
    Expr part = call;
    for (int depth = 0; depth < MOST_WRAPPERS && part instanceof Expr.Call wrapper; depth++) {
      List<Expr> varying =
          wrapper.arguments().stream().filter(each -> !(each instanceof Expr.Constant)).toList();
      if (varying.size() != 1) {
        break;
      }
      part = varying.getFirst();
      tested = part.type() == Type.BOOLEAN ? part : tested;
    }
    return tested;
  }

  /** Returns the wrapper's value for one value of the tested condition, or else its error. */
  private static Object valueOf(Expr wrapper, Expr tested, Long truth) {
    try {
      Expr filled = filled(wrapper, tested, new Expr.Constant(truth, Type.BOOLEAN));
      return ExpressionCompiler.compile(filled).evaluate(new Batch(1, List.of())).get(0);
    } catch (SqlException error) {
      Checkpoint.pass();
      return error;
    }
  }

  private static Expr filled(Expr part, Expr tested, Expr value) {
    if (part.equals(tested)) {
      return value;
    }
    return part instanceof Expr.Call(String function, List<Expr> arguments, Type type)
        ? new Expr.Call(
            function, arguments.stream().map(each -> filled(each, tested, value)).toList(), type)
        : part;
  }

  private static boolean isRefusal(Object value) {
    return value == null || NO.equals(value);
  }

  private static boolean isConnective(Expr condition) {
    return condition instanceof Expr.Call(String function, _, _)
        && (function.equals("and") || function.equals("or"));
  }
}
