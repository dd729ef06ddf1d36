package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.translator.Placeholders;

/**
 * Parameter binding and type inference: the values of $1, $2... When a statement is described there
 * are placeholders in their stead. One of unknown type gets the type to which it is first
 * converted, as a quoted literal would.
 */
final class Parameters {

  private final List<? extends Expr> values;
  private final List<Type> types = new ArrayList<>();

  /** Of the use from which each type was inferred. */
  private final Map<Integer, Long> ranks = new HashMap<>();

  /** The ranks as they were when this pass began. */
  private Map<Integer, Long> typedAfter = Map.of();

  private final boolean infers;
  private long queries;

  Parameters(List<? extends Expr> values) {
    this.values = values;
    values.forEach(value -> types.add(value.type()));
    infers = values.stream().anyMatch(value -> value.type() == Type.UNKNOWN && indexOf(value) >= 0);
  }

  static Parameters placeholders(int count, List<Type> declared) {
    List<Expr> placeholders = new ArrayList<>();
    for (int i = 0; i < Math.max(count, declared.size()); i++) {
      Type type = i < declared.size() ? declared.get(i) : Type.UNKNOWN;
      placeholders.add(new Expr.Call(Placeholders.FUNCTION, List.of(PlanBuilder.bigint(i)), type));
    }
    return new Parameters(placeholders);
  }

  /** A placeholder says the rank of its use in the {@code ParameterOrder}. */
  Expr get(int number, int rank) {
    if (number > values.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    Expr value = values.get(number - 1);
    if (indexOf(value) < 0) {
      return value;
    }
    long place = (queries << Integer.SIZE) + rank;
    return new Expr.Call(
        Placeholders.FUNCTION,
        List.of(PlanBuilder.bigint(number - 1L), PlanBuilder.bigint(place)),
        place > typedAfter.getOrDefault(number - 1, Long.MAX_VALUE)
            ? types.get(number - 1)
            : value.type());
  }

  /** The parts of a recursive statement are parsed one by one, each with ranks of its own. */
  void beginQuery() {
    queries++;
  }

  void inferFrom(Expr expression) {
    if (!infers) {
      return;
    }
    for (Expr part : ExpressionExtractor.parts(expression).toList()) {
      if (part instanceof Expr.Call cast && cast.function().equals("cast")) {
        Expr use = cast.arguments().getFirst();
        int index = indexOf(use);
        if (index >= 0
            && use.type() == Type.UNKNOWN
            && argument(use, 1) < ranks.getOrDefault(index, Long.MAX_VALUE)) {
          types.set(index, cast.type());
          ranks.put(index, argument(use, 1));
        }
      }
    }
  }

  boolean infers() {
    return infers;
  }

  boolean hasInferred() {
    return !ranks.isEmpty();
  }

  /**
   * For another pass, in which the uses after the one that gave a type have that type. An earlier
   * use that has not been met yet may still change it. False if this pass has learnt nothing.
   */
  boolean typeLaterUses() {
    if (ranks.equals(typedAfter)) {
      return false;
    }
    typedAfter = new HashMap<>(ranks);
    queries = 0;
    return true;
  }

  List<Type> types() {
    return types.stream().map(type -> type == Type.UNKNOWN ? Type.TEXT : type).toList();
  }

  private static int indexOf(Expr expression) {
    return expression instanceof Expr.Call call && call.function().equals(Placeholders.FUNCTION)
        ? (int) argument(call, 0)
        : -1;
  }

  private static long argument(Expr placeholder, int position) {
    Expr number = ((Expr.Call) placeholder).arguments().get(position);
    return (Long) ((Expr.Constant) number).value();
  }
}
