package org.geoquilt.optimizer.rule;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Union;

/**
 * For a join that never compares shapes with different SRIDs: a relation with its columns and no
 * rows, which fails if two rows that pass the join's equalities have such shapes.
 *
 * <p>So an equality of the two sides, such as {@code a.zone = b.zone}, keeps shapes with different
 * SRIDs apart, as a filter of one side does. No other condition on both sides does.
 */
final class SridGuard {
  private static final String FAILS = "fail_on_mixed_srids";

  private final Join join;
  private final BitSet left = new BitSet();
  private final BitSet right = new BitSet();

  /** Each with its operand of the left side first. */
  private final List<Expr.Call> equalities = new ArrayList<>();

  private SridGuard(Join join) {
    this.join = join;
    int width = join.left().types().size();
    left.set(0, width);
    right.set(width, width + join.right().types().size());
    for (Expr condition : join.condition().conjuncts()) {
      if (asEquality(condition) instanceof Expr.Call call
          && isEquality(call)
          && bySide(call.arguments()) != null) {
        equalities.add(new Expr.Call(call.function(), bySide(call.arguments()), call.type()));
      }
    }
  }

  static boolean isEquality(Expr.Call call) {
    return call.function().equals("=") || call.function().equals("is_not_distinct_from");
  }

  /** Returns the equality that a condition spells with NOT or OR, or else the condition itself. */
  static Expr asEquality(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> terms, _))) {
      return condition;
    }
    for (Expr.Call term : Iterables.filter(terms, Expr.Call.class)) {
      List<Expr> operands = term.arguments();
      if (function.equals("not") && term.function().equals("not")) {
        return asEquality(operands.getFirst());
      }
      if (function.equals("not") && term.function().equals("<>")) {
        return Expressions.call("=", operands);
      }
      if (function.equals("or")
          && term.function().equals("=")
          && terms.size() == 2
          && (terms.contains(areNull(operands)) || terms.contains(areNull(operands.reversed())))) {
        return Expressions.call("is_not_distinct_from", operands);
      }
    }
    return condition;
  }

  private static Expr areNull(List<Expr> values) {
    return Expr.and(values.stream().map(value -> Expressions.call("is_null", value)).toList());
  }

  /** Whether there is one for these shapes, and an equality that narrows it. */
  static boolean hasKeys(Join join, List<Expr> shapes) {
    SridGuard guard = new SridGuard(join);
    return !guard.equalities.isEmpty() && guard.bySide(shapes) != null;
  }

  /**
   * A term of the join's condition, asked only of pairs that pass its equalities if it compares
   * shapes of both sides.
   */
  static Expr afterKeys(Join join, Expr term) {
    SridGuard guard = new SridGuard(join);
    boolean compares =
        term.inputs().intersects(guard.left)
            && term.inputs().intersects(guard.right)
            && term.inputs().stream().anyMatch(column -> join.types().get(column).isSpatial());
    List<Expr> keys = List.copyOf(guard.equalities);
    return compares && !(term instanceof Expr.Call call && isEquality(call))
        ? Expressions.call("case", Expr.and(keys), term)
        : term;
  }

  /** None unless each side gives one of the shapes. */
  static List<Plan> of(Join join, List<Expr> shapes) {
    SridGuard guard = new SridGuard(join);
    return guard.bySide(shapes) == null ? List.of() : List.of(guard.plan(guard.bySide(shapes)));
  }

  /** The left one first; null unless each side gives one of the two. */
  private List<Expr> bySide(List<Expr> two) {
    for (List<Expr> order : List.of(two, two.reversed())) {
      if (isOver(left, order.getFirst()) && isOver(right, order.getLast())) {
        return order;
      }
    }
    return null;
  }

  private static boolean isOver(BitSet side, Expr expression) {
    return !expression.inputs().isEmpty() && Determinism.canPushTo(side, expression);
  }

  private Plan plan(List<Expr> shapes) {
    Plan one = srids(unguarded(join.left()), left, shapes, 0);
    Plan other = srids(unguarded(join.right()), right, shapes, 1);
    List<Expr> mine = PlanBuilder.columns(one.types(), 0);
    List<Expr> theirs = PlanBuilder.columns(other.types(), mine.size());
    List<Expr> conditions = new ArrayList<>();
    for (int key = 1; key < mine.size(); key++) {
      conditions.add(
          Expressions.call(equalities.get(key - 1).function(), mine.get(key), theirs.get(key)));
    }
    Expr fails = Expressions.call(FAILS, mine.getFirst(), theirs.getFirst());
    conditions.add(
        conditions.isEmpty() ? fails : Expressions.call("case", Expr.and(conditions), fails));
    return new Project(
        new Join(JoinKind.INNER, one, other, Expr.and(conditions)),
        join.types().stream().<Expr>map(type -> new Expr.Constant(null, type)).toList());
  }

  /** The join's own inputs have their guards. Repeating them would double a chain at each link. */
  private static Plan unguarded(Plan plan) {
    return plan instanceof Union union && isGuard(union.inputs().getFirst())
        ? unguarded(union.inputs().getLast())
        : plan.mapInputs(SridGuard::unguarded);
  }

  private static boolean isGuard(Plan plan) {
    return plan instanceof Project(Join join, _) && fails(join.condition());
  }

  private static boolean fails(Expr condition) {
    return condition instanceof Expr.Call call
        && (call.function().equals(FAILS) || call.arguments().stream().anyMatch(SridGuard::fails));
  }

  /** An outer join keeps the rows that fail a condition of their own, but compares none. */
  private Plan srids(Plan rows, BitSet columns, List<Expr> shapes, int side) {
    int first = columns.nextSetBit(0);
    List<Expr> own =
        join.condition().conjuncts().stream()
            .filter(condition -> isOver(columns, condition))
            .map(condition -> condition.renumber(column -> column - first))
            .toList();
    return PlanBuilder.distinctSrids(
        own.isEmpty() ? rows : new Filter(rows, Expr.and(own)),
        shapes.get(side).renumber(column -> column - first),
        equalities.stream()
            .map(equality -> equality.arguments().get(side).renumber(column -> column - first))
            .toList());
  }
}
