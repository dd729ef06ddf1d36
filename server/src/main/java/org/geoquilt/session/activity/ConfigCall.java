package org.geoquilt.session.activity;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/**
 * One call of {@code set_config} or {@code current_setting} in a logical plan, and when nested
 * loops would make it.
 *
 * @param rows those for which it is made
 * @param witnesses it is made if each of these has a row too, as the left side of a join must
 * @param certain false if that is not enough, as in a branch of a CASE under a LIMIT
 * @param inBranch whether it is made for some of its operator's rows only
 */
record ConfigCall(
    Expr.Call call, Plan rows, List<Plan> witnesses, boolean certain, boolean inBranch) {
  static final int NAME = 2;
  private static final Set<String> CONDITIONALS = Set.of("case", "coalesce", "and", "or");

  /** What lies above an operator. */
  private record Above(List<Plan> witnesses, boolean filter, boolean limit, boolean certain) {
    Above given(Plan witness) {
      return new Above(PlanBuilder.concat(witnesses, List.of(witness)), filter, limit, certain);
    }
  }

  static List<ConfigCall> allIn(Plan plan) {
    List<ConfigCall> calls = new ArrayList<>();
    collect(plan, new Above(List.of(), false, false, true), calls);
    return calls;
  }

  private static void collect(Plan plan, Above above, List<ConfigCall> calls) {
    List<Plan> inputs = plan.inputs();
    if (plan instanceof Filter(Plan input, Expr condition)) {
      List<Expr> terms = condition.conjuncts();
      for (int i = 0; i < terms.size(); i++) {
        if (Determinism.canMove(terms.get(i))) {
          continue;
        }
        Plan passed = PlanBuilder.filter(input, terms.subList(0, i));
        collect(terms.get(i), passed, above, above.certain, calls);
      }
    } else {
      // PostgreSQL may push a filter below a projection.
      boolean certain =
          above.certain
              && plan instanceof Project project
              && (!above.filter || hasOneRowAtMost(project.input()));
      for (Expr value : Determinism.expressions(plan)) {
        collect(value, plan instanceof Project ? inputs.getFirst() : plan, above, certain, calls);
      }
    }
    for (int i = 0; i < inputs.size(); i++) {
      collect(inputs.get(i), above(plan, i, above), calls);
    }
  }

  private static Above above(Plan plan, int input, Above above) {
    return switch (plan) {
      case Limit limit when limit.count() == 0 -> above.given(limit);
      case Limit _ -> new Above(above.witnesses, above.filter, true, above.certain);
      case Aggregate _ -> new Above(above.witnesses, above.filter, false, above.certain);
      case Filter(Plan _, Expr.Constant truth) ->
          above.given(new Filter(Values.ONE_EMPTY_ROW, truth));
      case Filter _ -> new Above(above.witnesses, true, above.limit, above.certain);
      case Join join
          when input == 1 && join.kind() != JoinKind.RIGHT && join.kind() != JoinKind.FULL ->
          // A test for a partner ends at the first.
          new Above(
                  above.witnesses,
                  above.filter,
                  above.limit || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT),
                  above.certain)
              .given(join.left());
      case Union _ when input > 0 && above.limit ->
          new Above(above.witnesses, above.filter, true, false);
      default -> above;
    };
  }

  private static void collect(
      Expr value, Plan rows, Above above, boolean certain, List<ConfigCall> calls) {
    if (value instanceof Expr.Call call) {
      if (SessionCallback.isCallOf("set_config", call)
          || SessionCallback.isCallOf("current_setting", call)) {
        calls.add(new ConfigCall(call, rows, above.witnesses, certain, false));
      }
      for (int i = 0; i < call.arguments().size(); i++) {
        Expr argument = call.arguments().get(i);
        if (i == 0 || !CONDITIONALS.contains(call.function())) {
          collect(argument, rows, above, certain, calls);
        } else if (!Determinism.canMove(argument)) {
          // The rows that take this branch may all lie beyond those that are read.
          boolean allAreRead = !above.limit || hasOneRowAtMost(rows);
          List<ConfigCall> inBranch = new ArrayList<>();
          collect(
              argument, new Filter(rows, guard(call, i)), above, certain && allAreRead, inBranch);
          inBranch.forEach(
              each ->
                  calls.add(
                      new ConfigCall(each.call, each.rows, each.witnesses, each.certain, true)));
        }
      }
    }
  }

  /** True for the rows for which a conditional computes one of its later arguments. */
  private static Expr guard(Expr.Call conditional, int argument) {
    List<Expr> before = conditional.arguments().subList(0, argument);
    List<Expr> decisions = new ArrayList<>();
    boolean isResult = conditional.function().equals("case") && argument % 2 == 1;
    for (int i = 0;
        i < argument - (isResult ? 1 : 0);
        i += conditional.function().equals("case") ? 2 : 1) {
      decisions.add(
          switch (conditional.function()) {
            case "coalesce" -> Expressions.call("is_not_null", before.get(i));
            case "and" -> Expressions.call("not", before.get(i));
            default -> before.get(i);
          });
      decisions.add(new Expr.Constant(0L, Type.BOOLEAN));
    }
    // A CASE, so that no test is computed for a row that an earlier one has decided.
    decisions.add(isResult ? before.getLast() : Expr.TRUE);
    return decisions.size() == 1 ? decisions.getFirst() : Expressions.call("case", decisions);
  }

  boolean sets() {
    return SessionCallback.isCallOf("set_config", call);
  }

  /** Its place in the order in which the statement's calls were translated. */
  long ordinal() {
    return (Long) ((Expr.Constant) call.arguments().getLast()).value();
  }

  /** False only if the two surely name different parameters. */
  boolean mayShareParameter(ConfigCall other) {
    return !(call.arguments().get(NAME) instanceof Expr.Constant(String own, Type _)
            && other.call.arguments().get(NAME) instanceof Expr.Constant(String its, Type _))
        || own.equalsIgnoreCase(its);
  }

  /** Whether all rows give it the same arguments. */
  boolean isInvariant() {
    return call.inputs().isEmpty() && call.arguments().stream().allMatch(Determinism::canMove);
  }

  boolean repeats() {
    return !hasOneRowAtMost(rows);
  }

  boolean mayRunOnWorkers() {
    return repeats() && scans(rows);
  }

  private static boolean scans(Plan plan) {
    return plan instanceof Scan || plan.inputs().stream().anyMatch(ConfigCall::scans);
  }

  /** Plans that all have a row exactly if it is made. None of them computes what it need not. */
  List<Plan> conditions() {
    return PlanBuilder.concat(witnesses, List.of(rows)).stream()
        .map(ConfigCall::existence)
        .toList();
  }

  private static Plan existence(Plan plan) {
    return switch (plan) {
      case Project _, Sort _, Window _, Fence _ -> existence(plan.inputs().getFirst());
      case Limit limit when limit.count() == 0 -> new Limit(Values.ONE_EMPTY_ROW, 0, 0);
      case Aggregate groups ->
          groups.keys().isEmpty() ? Values.ONE_EMPTY_ROW : existence(groups.input());
      case Join join
          when join.kind() == JoinKind.LEFT
              || (join.kind() == JoinKind.INNER
                  && join.condition().equals(Expr.TRUE)
                  && existence(join.right()) instanceof Values right
                  && right.rows().size() > 0) ->
          existence(join.left());
      default -> plan;
    };
  }

  static boolean hasOneRowAtMost(Plan plan) {
    return switch (plan) {
      case Values values -> values.rows().size() <= 1;
      case Aggregate groups -> groups.keys().isEmpty();
      case Limit limit when limit.count() <= 1 -> true;
      case Project _, Fence _, Filter _, Sort _, Window _, Limit _, Join _ ->
          !(plan instanceof Join join && join.kind() == JoinKind.FULL)
              && plan.inputs().stream().allMatch(ConfigCall::hasOneRowAtMost);
      default -> false;
    };
  }
}
