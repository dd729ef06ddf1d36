package org.geoquilt.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.RowValue;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.expression.eval.AdaptiveBatchSize;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.CommonSubexpression;
import org.geoquilt.expression.eval.Conditional;
import org.geoquilt.expression.eval.Connective;
import org.geoquilt.expression.eval.ConstantValue;
import org.geoquilt.expression.eval.DictionaryEvaluator;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.eval.InList;
import org.geoquilt.expression.eval.Let;
import org.geoquilt.expression.eval.NullCheck;
import org.geoquilt.expression.eval.PacedCondition;
import org.geoquilt.expression.eval.RangeCheck;
import org.geoquilt.expression.eval.Try;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.CastKernels;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.spatial.DistanceCall;
import org.geoquilt.expression.ir.Expr;

/**
 * Compilation to a vectorised interpreter: turns an expression into a tree of evaluators. A costly
 * subtree over one column is evaluated once for each entry of that column's dictionary.
 */
public final class ExpressionCompiler {
  /** A call of this name gives its first argument. It marks a term for plans, and SQL lacks it. */
  public static final String GUARD = "guard";

  private static final Set<String> QUICK =
      Set.of(
          "and", "not", "is_null", "is_not_null", "+", "-", "*", "=", "<>", "<", "<=", ">", ">=");

  /** Their kernels answer for stored shapes unread, whereas a dictionary would decode them. */
  private static final Set<String> UNREAD = Set.of("st_srid", "srid_unless_empty");

  /** What a subtree is evaluated for. */
  private enum Level {
    ROWS,
    /** The entries of a dictionary of timestamps, whose own subtrees may still have buckets. */
    TIMESTAMPS,
    /** Any other entries, or buckets. */
    ENTRIES
  }

  private final Level level;

  /** The costly calls that occur more than once, and their evaluators once they are compiled. */
  private final Map<Expr, CommonSubexpression> repeated = new HashMap<>();

  private ExpressionCompiler(Level level) {
    this.level = level;
  }

  public static Evaluator compile(Expr expr) {
    Evaluator evaluator = new ExpressionCompiler(Level.ROWS).whole(expr);
    boolean paced = expr.type() == Type.BOOLEAN && AdaptiveBatchSize.isNeededFor(expr);
    return paced ? new PacedCondition(evaluator) : evaluator;
  }

  private Evaluator whole(Expr expr) {
    findRepeats(expr, new HashSet<>());
    Evaluator evaluator = any(expr);
    List<CommonSubexpression> shared = new ArrayList<>(repeated.values());
    shared.removeIf(Objects::isNull);
    return shared.isEmpty() ? evaluator : CommonSubexpression.scope(evaluator, shared);
  }

  /** Looks only at the outermost calls that measure shapes, which keeps compiling linear. */
  private void findRepeats(Expr expr, Set<Expr> seen) {
    if (!(expr instanceof Expr.Call call)) {
      return;
    }
    if (!isMeasure(call)) {
      call.arguments().forEach(argument -> findRepeats(argument, seen));
    } else if (!seen.add(call) && !BuiltinFunctions.REGISTRY.isVolatile(call)) {
      repeated.put(call, null);
    }
  }

  /** Whether it is a function from shapes to a number. */
  private static boolean isMeasure(Expr expr) {
    return expr instanceof Expr.Call(_, List<Expr> arguments, Type type)
        && type == Type.DOUBLE
        && !arguments.isEmpty()
        && arguments.getFirst().type().isSpatial();
  }

  private Evaluator any(Expr expr) {
    if (repeated.isEmpty() || !isMeasure(expr) || !repeated.containsKey(expr)) {
      return unshared(expr);
    } else if (repeated.get(expr) == null) {
      repeated.put(expr, new CommonSubexpression(unshared(expr)));
    }
    return repeated.get(expr);
  }

  private Evaluator unshared(Expr expr) {
    return switch (expr) {
      case Expr.Input input -> new ColumnValue(input.index());
      case Expr.Constant constant -> new ConstantValue(constant);
      case Expr.Call call when isRelabelling(call) || call.function().equals(GUARD) ->
          any(call.arguments().getFirst());
      case Expr.Call call ->
          KeptFunction.suits(call) ? new KeptFunction(call, computed(call)) : computed(call);
    };
  }

  private Evaluator computed(Expr.Call call) {
    BitSet inputs = call.inputs();
    if (level == Level.ENTRIES
        || inputs.cardinality() != 1
        || isQuick(call)
        || UNREAD.contains(call.function())
        || BuiltinFunctions.REGISTRY.isVolatile(call)) {
      return call(call);
    }
    TimeBuckets buckets = TimeBuckets.of(call);
    if (buckets == null && level == Level.TIMESTAMPS) {
      return call(call);
    }
    Level inner = buckets == null && readsTimestamp(call) ? Level.TIMESTAMPS : Level.ENTRIES;
    Evaluator ofEntry = new ExpressionCompiler(inner).whole(call.renumber(_ -> 0));
    Evaluator column = new ColumnValue(inputs.nextSetBit(0));
    return buckets == null
        ? new DictionaryEvaluator(column, ofEntry, call.type())
        : buckets.evaluator(column, ofEntry, call.type());
  }

  private static boolean readsTimestamp(Expr expr) {
    return expr instanceof Expr.Call call
        ? call.arguments().stream().anyMatch(ExpressionCompiler::readsTimestamp)
        : expr instanceof Expr.Input(_, Type type)
            && (type == Type.TIMESTAMP || type == Type.TIMESTAMPTZ);
  }

  /** A plan's time settings are its own, whatever those of the thread which runs it. */
  private Evaluator call(Expr.Call call) {
    if (call.function().equals(InZone.NAME)) {
      return new InZone(InZone.settingsOf(call), plain(InZone.callOf(call)));
    }
    return InZone.dependsOnSettings(call)
        ? new InZone(TimeSettings.DEFAULT, plain(call))
        : plain(call);
  }

  private Evaluator plain(Expr.Call call) {
    if (call.function().equals(Let.NAME)) {
      return new Let(call, ExpressionCompiler::compile);
    } else if (call.function().equals("in")) {
      return new InList(call, any(call.arguments().getFirst()));
    }
    List<Evaluator> arguments = call.arguments().stream().map(this::any).toList();
    Type type = call.type();
    return switch (call.function()) {
      case "and" -> new Connective(false, RangeCheck.merge(arguments));
      case "or" -> new Connective(true, arguments);
      case "case" -> Conditional.ofCase(type, arguments);
      case "coalesce" -> Conditional.ofCoalesce(type, arguments);
      case "is_null" -> new NullCheck(arguments.getFirst(), true);
      case "is_not_null" -> new NullCheck(arguments.getFirst(), false);
      case "is_not_distinct_from" ->
          BoxedCall.total(call, arguments, ExpressionCompiler::notDistinct);
      case "greatest" -> BoxedCall.total(call, arguments, row -> extreme(row, 1));
      case "least" -> BoxedCall.total(call, arguments, row -> extreme(row, -1));
      case "array" -> BoxedCall.total(call, arguments, row -> Arrays.asList(row.values().clone()));
      case "cast" ->
          BoxedCall.strict(
              call,
              arguments,
              row -> Casts.convert(row.get(0), row.types().getFirst(), type),
              CastKernels.of(call));
      case Try.VALUE, Try.ERROR -> new Try(call, arguments.getFirst());
      case "record" -> record(call, arguments);
      case "fit" -> fit(call, arguments);
      default ->
          DistanceCall.around(
              call,
              BuiltinFunctions.REGISTRY
                  .resolve(call.function(), call.argumentTypes())
                  .implementation()
                  .compile(call, arguments));
    };
  }

  private static Evaluator fit(Expr.Call call, List<Evaluator> arguments) {
    List<?> words = (List<?>) ((Expr.Constant) call.arguments().getLast()).value();
    TypeModifiers modifiers =
        TypeModifierText.parse(call.type(), words.stream().map(String.class::cast).toList());
    return BoxedCall.strict(call, arguments, row -> modifiers.fit(row.get(0)));
  }

  private static Evaluator record(Expr.Call call, List<Evaluator> arguments) {
    List<?> names = (List<?>) ((Expr.Constant) call.arguments().getFirst()).value();
    List<Type> types = call.argumentTypes().subList(1, arguments.size());
    Function<List<?>, Object> boxing =
        RowValue.boxing(names.stream().map(String.class::cast).toList(), types);
    return BoxedCall.total(
        call,
        arguments,
        row -> boxing.apply(Arrays.asList(Arrays.copyOfRange(row.values(), 1, row.size()))));
  }

  private static boolean notDistinct(Arguments row) {
    return (row.get(0) == null || row.get(1) == null)
        ? (row.get(0) == null && row.get(1) == null)
        : ValueOrder.equal(row.types().getFirst(), row.get(0), row.get(1));
  }

  private static Object extreme(Arguments row, int direction) {
    Object best = null;
    for (Object value : row.values()) {
      if (best == null
          || (value != null
              && direction * ValueOrder.compare(row.types().getFirst(), value, best) > 0)) {
        best = value;
      }
    }
    return best;
  }

  private static boolean isRelabelling(Expr.Call call) {
    return call.function().equals("cast")
        && Casts.changesNothing(call.arguments().getFirst().type(), call.type());
  }

  /** Simple loops over primitives are cheaper than remembering their results. */
  private static boolean isQuick(Expr expr) {
    return expr.type().storage() != Type.Storage.OBJECT
        && (!(expr instanceof Expr.Call call)
            || ((QUICK.contains(call.function()) || isRelabelling(call))
                && call.arguments().stream()
                    .allMatch(each -> isQuick(each) || isKeptNumber(each))));
  }

  private static boolean isKeptNumber(Expr expr) {
    return expr instanceof Expr.Call call && !call.type().isSpatial() && KeptFunction.suits(call);
  }
}
