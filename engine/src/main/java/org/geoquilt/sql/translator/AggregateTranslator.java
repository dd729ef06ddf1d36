package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil.InputFinder;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.sql.analyzer.GroupingSets;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.OpaqueOperator;

/** Translates GROUP BY and DISTINCT, and types the calls of aggregates. */
record AggregateTranslator(RowScope row) {
  static OrderedPlan translate(RelationTranslator relations, GroupingSets node, boolean ordered) {
    var written =
        node.getAggCallList().stream()
            .filter(c -> c.getAggregation() instanceof OpaqueOperator)
            .toList();
    // Each grouping set reads the input for itself.
    boolean readsTwice = node.written().size() > 1;
    boolean discreet = ordered && relations.discreet() && node.getGroupCount() > 0;
    // Rows that come in a promised order are united in it, as they are in PostGIS.
    boolean unitesInOrder =
        written.stream().map(AggregateTranslator::meaning).anyMatch(AggregateTranslator::unites)
            && relations.promise(node.getInput()) != OrderPromise.NONE;
    OrderedPlan input =
        input(relations.repeatableIf(readsTwice), node, written, discreet || unitesInOrder);
    if (readsTwice && !Determinism.isDeterministic(input.plan())) {
      throw SqlException.unsupported("grouping sets over a function like random()");
    }
    RowScope row =
        new RowScope(input.typed().plan(), arguments(input.plan()), List.of(), List.of());
    List<AggregateCall> calls = new ArrayList<>();
    for (var call : written) {
      if (meaning(call).takesFraction()) {
        requireGrouped(call.getArgList().get(1), node);
      }
      List<Expr> operands = call.getArgList().stream().map(row::input).toList();
      boolean inOrder = seesOrder(meaning(call)) || (unitesInOrder && unites(meaning(call)));
      AggregateCall typed =
          new AggregateTranslator(row)
              .call(meaning(call), operands, inOrder ? input.order() : List.of());
      calls.add(relations.repeatable() ? repeatable(typed) : typed);
    }
    GroupOrder groupOrder = new GroupOrder(input, node.getGroupSet().asList());
    List<AggregateCall> firstRows =
        discreet && groupOrder.needsFirstRows() ? groupOrder.firstRows() : List.of();
    calls.addAll(firstRows);
    List<Plan> sets = new ArrayList<>();
    for (ImmutableBitSet set : node.written()) {
      ImmutableBitSet keys =
          withIdleCasts(set, node, input.plan(), new ColumnModifiers(relations.bindings()));
      Plan groups = groupedBy(keys, node, new Aggregate(row.plan(), keys.asList(), calls));
      sets.add(
          ordered && readsTwice
              ? PlanBuilder.append(groups, List.of(PlanBuilder.bigint(sets.size())))
              : groups);
    }
    int width = node.getRowType().getFieldCount();
    int end = width + firstRows.size();
    List<Integer> order =
        PlanBuilder.concat(
            groupOrder.columns(PlanBuilder.positions(width, end)),
            readsTwice ? List.of(end) : List.of());
    return new OrderedPlan(
        readsTwice ? new Union(sets) : sets.getFirst(),
        width,
        SortKey.ascending(ordered ? order : List.of()));
  }

  /** A fraction is read from the rows here, where no key is NULL for being outside a set. */
  private static void requireGrouped(int fraction, GroupingSets node) {
    IntFunction<ImmutableBitSet> reads =
        column ->
            node.getInput() instanceof LogicalProject project
                ? InputFinder.bits(project.getProjects().get(column))
                : ImmutableBitSet.of(column);
    if (!ImmutableBitSet.union(node.getGroupSet().asList().stream().map(reads::apply).toList())
        .contains(reads.apply(fraction))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "the fraction of a percentile must use only grouped columns");
    }
    IntFunction<RexNode> value =
        column ->
            node.getInput() instanceof LogicalProject project
                ? project.getProjects().get(column)
                : RexInputRef.of(column, node.getInput().getRowType());
    Map<RexNode, Boolean> rolledUp = new HashMap<>();
    for (int key : node.getGroupSet()) {
      boolean lacking = !node.written().stream().allMatch(set -> set.get(key));
      rolledUp.merge(value.apply(key), lacking, Boolean::logicalOr);
    }
    // A cast may be idle, and so stand for its operand.
    for (RexNode key : List.copyOf(rolledUp.keySet())) {
      RexNode rest = key;
      while (rolledUp.get(key) && OpaqueCalls.meaning(rest) instanceof CallMeaning.Cast) {
        rest = OpaqueCalls.operands(rest).getFirst();
        rolledUp.putIfAbsent(rest, true);
      }
    }
    if (isRolledUp(value.apply(fraction), rolledUp)) {
      throw SqlException.unsupported("a percentile by a key that some grouping set lacks");
    }
  }

  private static boolean isRolledUp(RexNode value, Map<RexNode, Boolean> keys) {
    return keys.containsKey(value)
        ? keys.get(value)
        : OpaqueCalls.operands(value).stream().anyMatch(operand -> isRolledUp(operand, keys));
  }

  /** any_value takes the row that arrives first. The mode is one that every run agrees on. */
  private static AggregateCall repeatable(AggregateCall call) {
    return call.function().equals("any_value")
        ? new AggregateCall(
            "mode",
            call.arguments(),
            false,
            call.filter(),
            SortKey.ascending(call.arguments()),
            call.type())
        : call;
  }

  /**
   * A cast that changes nothing is the same key as its operand, so a set with one has the other.
   */
  private static ImmutableBitSet withIdleCasts(
      ImmutableBitSet set, GroupingSets node, Plan input, ColumnModifiers modifiers) {
    if (!(node.computesKeys()
        && node.getInput() instanceof LogicalProject written
        && input instanceof Project project)) {
      return set;
    }
    ImmutableBitSet.Builder keys = set.rebuild();
    for (int key : node.getGroupSet()) {
      for (int present : set) {
        RexNode one = written.getProjects().get(key);
        RexNode other = written.getProjects().get(present);
        // Only the typed expressions tell whether a cast without modifiers is idle.
        boolean typedAlike =
            project.expressions().get(key).equals(project.expressions().get(present));
        if (uncast(written, one, modifiers, typedAlike)
            .equals(uncast(written, other, modifiers, typedAlike))) {
          keys.set(key);
        }
      }
    }
    return keys.build();
  }

  /**
   * A value's casts that are not idle, and then their operand. To drop a modifier is a change,
   * though no value shows it.
   */
  private static List<Object> uncast(
      LogicalProject list, RexNode value, ColumnModifiers modifiers, boolean typedAlike) {
    List<Object> parts = new ArrayList<>();
    RexNode rest = value;
    while (OpaqueCalls.meaning(rest) instanceof CallMeaning.Cast cast && !cast.ownKey()) {
      if (!modifiers.keptBy(list, rest) || (cast.modifiers().isEmpty() && !typedAlike)) {
        parts.add(cast);
      }
      rest = OpaqueCalls.operands(rest).getFirst();
    }
    parts.add(rest);
    return parts;
  }

  /** Calcite has put the keys and all the operands into one projection. */
  private static OrderedPlan input(
      RelationTranslator relations,
      GroupingSets node,
      List<org.apache.calcite.rel.core.AggregateCall> calls,
      boolean needsOrder) {
    boolean ordered =
        needsOrder
            || calls.stream()
                .map(AggregateTranslator::meaning)
                .anyMatch(AggregateTranslator::seesOrder);
    if (!(node.getInput() instanceof LogicalProject project) || ValuesTranslator.isOne(project)) {
      return relations.translate(node.getInput(), ordered);
    }
    return SelectList.over(relations, project, ordered).translate(guards(node, calls));
  }

  /** For each column that is read only behind a FILTER, the columns of those filters. */
  private static Map<Integer, Set<Integer>> guards(
      GroupingSets node, List<org.apache.calcite.rel.core.AggregateCall> calls) {
    Map<Integer, Set<Integer>> guards = new HashMap<>();
    Set<Integer> unguarded = new HashSet<>(node.getGroupSet().asList());
    for (var call : calls) {
      List<Integer> operands = call.getArgList();
      if (meaning(call).filtered()) {
        int filter = operands.get(meaning(call).argumentCount());
        operands.forEach(
            column -> guards.computeIfAbsent(column, _ -> new HashSet<>()).add(filter));
        unguarded.add(filter);
      } else {
        unguarded.addAll(operands);
      }
    }
    guards.keySet().removeAll(unguarded);
    return guards;
  }

  /** DISTINCT sorts by value, as it does in PostgreSQL. */
  private static boolean seesOrder(CallMeaning.Aggregation how) {
    return AggregateSignature.isOrderSensitive(how.name()) && !how.distinct();
  }

  private static boolean unites(CallMeaning.Aggregation how) {
    return how.name().equals("st_union") && !how.distinct();
  }

  private static CallMeaning.Aggregation meaning(org.apache.calcite.rel.core.AggregateCall call) {
    return ((OpaqueOperator.Aggregator) call.getAggregation()).meaning();
  }

  /** The input's columns; but a literal as itself, so that the aggregate decides its type. */
  private static List<Expr> arguments(Plan input) {
    return PlanBuilder.columns(input).stream()
        .map(
            column ->
                column.type() == Type.UNKNOWN
                    ? ((Project) input).expressions().get(((Expr.Input) column).index())
                    : column)
        .toList();
  }

  /**
   * The columns of one grouping set. The keys that it lacks are NULL, and GROUPING() says which.
   */
  private static Plan groupedBy(ImmutableBitSet keys, GroupingSets node, Aggregate groups) {
    Iterator<Expr> present = PlanBuilder.columns(groups).iterator();
    List<Expr> columns = new ArrayList<>();
    for (int key : node.getGroupSet()) {
      columns.add(
          keys.get(key)
              ? present.next()
              : new Expr.Constant(null, groups.input().types().get(key)));
    }
    for (var call : node.getAggCallList()) {
      columns.add(
          call.getAggregation() instanceof OpaqueOperator
              ? present.next()
              : absent(call.getArgList(), keys));
    }
    present.forEachRemaining(columns::add);
    return PlanBuilder.project(groups, columns);
  }

  private static Expr absent(List<Integer> asked, ImmutableBitSet keys) {
    long bits = 0;
    for (int key : asked) {
      bits = 2 * bits + (keys.get(key) ? 0 : 1);
    }
    return new Expr.Constant(bits, Type.INTEGER);
  }

  AggregateCall call(CallMeaning.Aggregation how, List<Expr> operands, List<SortKey> inputOrder) {
    List<Expr> given = operands.subList(0, how.argumentCount());
    AggregateSignature signature =
        AggregateSignature.resolve(how.name(), given.stream().map(Expr::type).toList());
    List<Integer> arguments =
        IntStream.range(0, given.size())
            .mapToObj(
                i -> row.column(Expressions.cast(given.get(i), signature.parameters().get(i))))
            .toList();
    int filter =
        how.filtered()
            ? row.column(ExpressionTranslator.asCondition(operands.get(given.size()), "FILTER"))
            : -1;
    List<SortKey> order = PlanBuilder.concat(order(how.order(), operands), inputOrder);
    return new AggregateCall(
        how.name(), arguments, how.distinct(), filter, order, signature.result());
  }

  /** The keys are the last of the operands. */
  List<SortKey> order(List<CallMeaning.Direction> directions, List<Expr> operands) {
    int first = operands.size() - directions.size();
    return IntStream.range(0, directions.size())
        .mapToObj(i -> directions.get(i).on(row.column(operands.get(first + i))))
        .toList();
  }
}
