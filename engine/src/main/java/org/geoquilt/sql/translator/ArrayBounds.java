package org.geoquilt.sql.translator;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ZeroBasedArrays;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Use;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * Static derivation of lower bounds, which no array's value has. An {@code int2vector} starts at 0,
 * and so does a cast of it. Whatever would need that bound in a value is refused, so where each
 * array starts is always known. It is shown each expression as that is typed, as {@link
 * NameCollation} is.
 *
 * @param captured the values that a subquery reads from the query around it
 */
record ArrayBounds(Bindings bindings, Known known, List<Kind> captured) {
  /** Those that give the same for any bounds, and no array but one that starts at 1. */
  private static final Set<String> IGNORE_BOUNDS =
      Set.of(
          "cardinality",
          "oidvectortypes",
          "array_length",
          "array_to_string",
          "unnest",
          "generate_subscripts",
          "information_schema._pg_expandarray",
          "&&",
          "@>",
          "<@",
          "is_null",
          "is_not_null",
          "pg_typeof",
          "json_build_object",
          "jsonb_build_object",
          "to_json",
          "to_jsonb",
          "array_to_json");

  private static final Set<String> CHOOSE_A_VALUE =
      Set.of("min", "max", "mode", "any_value", "percentile_disc");

  /** What a value is. A later one overrules an earlier one. */
  enum Kind {
    NO_ARRAY,
    FROM_ONE,
    /** Its text shows no bounds. */
    VECTOR,
    FROM_ZERO;

    boolean startsAtZero() {
      return this == VECTOR || this == FROM_ZERO;
    }
  }

  /** What has been derived of the arrays in a statement and its views. */
  static final class Known {
    private final IdentityHashMap<RelNode, Map<RexNode, Kind>> byOperator = new IdentityHashMap<>();
    private boolean hasVector;
  }

  ArrayBounds(Bindings bindings) {
    this(bindings, new Known(), List.of());
  }

  /** For a subquery that reads these values of this operator. */
  ArrayBounds capturing(RelNode operator, List<RexNode> values) {
    return new ArrayBounds(
        bindings, known, values.stream().map(value -> of(operator, value)).toList());
  }

  ArrayBounds inView(Bindings view) {
    return new ArrayBounds(view, known, List.of());
  }

  void derive(RelNode operator, RexNode node, Type type) {
    known.hasVector |= type.isVector();
    Kind inherited = known.hasVector ? inherited(operator, node, type) : Kind.NO_ARRAY;
    if (type.element() != null) {
      Kind own = inherited.startsAtZero() ? inherited : Kind.FROM_ONE;
      known
          .byOperator
          .computeIfAbsent(operator, _ -> new HashMap<>())
          .put(node, type.isVector() ? Kind.VECTOR : own);
    }
  }

  /** For one of this operator's expressions that has been typed. */
  Kind of(RelNode operator, RexNode node) {
    return known.byOperator.getOrDefault(operator, Map.of()).getOrDefault(node, Kind.NO_ARRAY);
  }

  /** For a column of a relation that has been translated. */
  Kind of(RelNode relation, int column) {
    return known.hasVector ? strongest(sources(relation, column)) : Kind.NO_ARRAY;
  }

  /** The rows of a set operation or of VALUES must all start alike. */
  void checkRows(RelNode relation, OrderedPlan rows) {
    if (!known.hasVector || !(relation instanceof SetOp || ValuesTranslator.isOne(relation))) {
      return;
    }
    List<Type> types = rows.plan().types();
    for (int column = 0; column < rows.width(); column++) {
      if (types.get(column).element() != null && !types.get(column).isVector()) {
        refuseIf(sources(relation, column).map(Kind::startsAtZero).distinct().count() > 1);
      }
    }
  }

  /** For a column that goes to a client, who would be shown its bounds. */
  void checkPrinted(RelNode relation, int column) {
    refuseIf(of(relation, column) == Kind.FROM_ZERO);
  }

  /** For a column that is assigned to one of this type. */
  void checkStored(RelNode relation, int column, Type type) {
    checkPrinted(relation, column);
    refuseIf(of(relation, column).startsAtZero() && type.element() != null && !type.isVector());
  }

  /** One for each relation or row of VALUES that the column has values from. */
  private Stream<Kind> sources(RelNode relation, int column) {
    return switch (relation) {
      case TableScan scan -> Stream.of(of(RelationTranslator.nameOf(scan), column));
      case Project project -> {
        RexNode item = project.getProjects().get(column);
        List<RexNode> values =
            ValuesTranslator.isOne(project) ? OpaqueCalls.operands(item) : List.of(item);
        yield values.stream().map(value -> of(project, value));
      }
      case Aggregate groups -> Stream.of(ofGroups(groups, column));
      case SetOp sets -> sets.getInputs().stream().map(input -> of(input, column));
      default -> Stream.of(among(relation.getInputs(), column));
    };
  }

  private Kind among(List<RelNode> sides, int column) {
    if (sides.isEmpty()) {
      return Kind.NO_ARRAY;
    }
    int width = sides.getFirst().getRowType().getFieldCount();
    return column < width ? of(sides.getFirst(), column) : of(sides.getLast(), column - width);
  }

  private Kind ofGroups(Aggregate groups, int column) {
    if (column < groups.getGroupCount()) {
      return of(groups.getInput(), groups.getGroupSet().nth(column));
    }
    var call = groups.getAggCallList().get(column - groups.getGroupCount());
    return call.getAggregation() instanceof OpaqueOperator.Aggregator function
            && CHOOSE_A_VALUE.contains(function.meaning().name())
        ? of(groups.getInput(), call.getArgList().getFirst())
        : Kind.NO_ARRAY;
  }

  private Kind of(TableName table, int column) {
    ViewQuery view = bindings.view(table).orElse(null);
    if (view == null) {
      return bindings.columns(table).get(column).type().isVector() ? Kind.VECTOR : Kind.NO_ARRAY;
    }
    return column < view.columns().size()
        ? inView(view.bindings()).of(view.root(), view.positions().get(column))
        : Kind.NO_ARRAY;
  }

  private Kind inherited(RelNode operator, RexNode node, Type type) {
    if (node instanceof RexInputRef input) {
      return type.element() == null ? Kind.NO_ARRAY : among(operator.getInputs(), input.getIndex());
    }
    List<RexNode> operands = OpaqueCalls.operands(node);
    return switch (OpaqueCalls.meaning(node)) {
      case CallMeaning.Captured(int index) -> captured.get(index);
      case CallMeaning.Cast _ when type.element() != null ->
          of(operator, operands.getFirst()).startsAtZero() ? Kind.FROM_ZERO : Kind.FROM_ONE;
      case CallMeaning.Merged _, CallMeaning.DistinctOn _ -> of(operator, operands.getFirst());
      case CallMeaning.Subquery(Use use, _, _) when use == Use.SCALAR ->
          strongest(fields(operator, operands.getLast()));
      case CallMeaning.Subquery(Use use, _, _) when use == Use.EXISTS -> Kind.NO_ARRAY;
      case CallMeaning.ArrayComparison _ -> Kind.NO_ARRAY;
      case CallMeaning.Function(String name)
          when IGNORE_BOUNDS.contains(name) || ZeroBasedArrays.usesPositions(name) ->
          Kind.FROM_ONE;
      case CallMeaning.Windowed window ->
          made(operator, node, operands.subList(0, window.function().argumentCount()), type);
      case null, default -> made(operator, node, operands, type);
    };
  }

  /** Any other call may print, compare or pass on the bounds of its operands. */
  private Kind made(RelNode operator, RexNode call, List<RexNode> operands, Type type) {
    List<Kind> given = operands.stream().flatMap(operand -> fields(operator, operand)).toList();
    if (given.contains(Kind.FROM_ZERO)) {
      refuseIf(type != Type.BOOLEAN || !given.stream().allMatch(Kind::startsAtZero));
    } else if (given.contains(Kind.VECTOR)) {
      boolean compares =
          type == Type.BOOLEAN || OpaqueCalls.meaning(call) instanceof CallMeaning.SimpleCase;
      refuseIf(
          type.element() == null
              ? compares && given.contains(Kind.FROM_ONE)
              : !type.isVector() || given.contains(Kind.FROM_ONE));
    }
    return Kind.FROM_ONE;
  }

  /** Those of a subquery's columns or of a row's fields; or else that of the value itself. */
  private Stream<Kind> fields(RelNode operator, RexNode node) {
    return switch (OpaqueCalls.meaning(node)) {
      case CallMeaning.Closure(RelNode query) ->
          IntStream.range(0, query.getRowType().getFieldCount()).mapToObj(i -> of(query, i));
      case CallMeaning.Row row when row.constructed() ->
          OpaqueCalls.operands(node).stream().map(field -> of(operator, field));
      case null, default -> Stream.of(of(operator, node));
    };
  }

  private static Kind strongest(Stream<Kind> all) {
    return all.max(Kind::compareTo).orElse(Kind.NO_ARRAY);
  }

  private static void refuseIf(boolean losesBounds) {
    if (losesBounds) {
      throw ZeroBasedArrays.refusal();
    }
  }
}
