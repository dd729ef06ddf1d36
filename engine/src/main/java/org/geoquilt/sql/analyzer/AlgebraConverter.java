package org.geoquilt.sql.analyzer;

import com.google.common.collect.ImmutableList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.prepare.Prepare;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.SqlQualified;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.Litmus;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.LateralJoin;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Conversion of a validated tree to relational algebra: Calcite's converter, with closures in place
 * of its correlation variables.
 */
final class AlgebraConverter extends SqlToRelConverter {
  /** A query in WITH is expanded at each use, so a short text could otherwise be a vast plan. */
  private static final int MAX_RELATIONS = 2000;

  private static final Config CONFIG =
      SqlToRelConverter.config()
          .withExpand(false)
          .withRemoveSortInSubQuery(false)
          .withRelBuilderConfigTransform(
              builder -> builder.withSimplify(false).withSimplifyValues(false).withBloat(-1));

  private final Deque<Enclosing> enclosing = new ArrayDeque<>();
  private final IdentityHashMap<SqlNode, LateralJoin> lateralSides = new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, RelNode> converted = new IdentityHashMap<>();
  private final IdentityHashMap<RelNode, RexNode> lateralClosures = new IdentityHashMap<>();
  private final IdentityHashMap<SqlWithItem, Integer> uses = new IdentityHashMap<>();

  /** How many subqueries lie around the definition of each WITH query. */
  private final IdentityHashMap<SqlNode, Integer> depths = new IdentityHashMap<>();

  private final Map<Integer, Hoisted> hoisted = new HashMap<>();
  private final IdentityHashMap<Blackboard, List<Shared>> drawnKeys = new IdentityHashMap<>();

  /**
   * These are the subqueries of queries that group, by the relation over which they are computed.
   */
  private final IdentityHashMap<RelNode, List<Shared>> subqueries = new IdentityHashMap<>();

  private int relations;
  private int closures;
  private int volatileCalls;

  /** A query around the one being converted, and those of its values that the inner one reads. */
  private static final class Enclosing {
    final Blackboard query;
    final List<RexNode> captures = new ArrayList<>();
    int reads;

    Enclosing(Blackboard query) {
      this.query = query;
    }
  }

  /** An expression whose repetitions share one conversion. */
  private record Shared(SqlNode written, RexNode value) {}

  /** An aggregate that a subquery reads, and the query that it belongs to. */
  private record Hoisted(Blackboard query, RexNode value) {}

  AlgebraConverter(Validator validator, Prepare.CatalogReader catalog, RelOptCluster cluster) {
    super(null, validator, catalog, cluster, StandardConvertletTable.INSTANCE, CONFIG);
  }

  RelNode convert(SqlNode query) {
    return convertQueryRecursive(query, false, null).rel;
  }

  @Override
  protected RexNode convertExtendedExpression(SqlNode node, Blackboard query) {
    Checkpoint.pass();
    if (node instanceof SqlIdentifier column) {
      return outerColumn(column, query);
    }
    if (node instanceof SqlCall call && call.getOperator() instanceof OuterColumn column) {
      return column.isAmong(query.scope)
          ? query.convertExpression(column.column())
          : captured(node);
    }
    if (node.getKind() == SqlKind.EXISTS) {
      return closure(query, () -> convert(((SqlCall) node).operand(0)));
    }
    if (OpaqueOperator.meaningOf(node) == null) {
      return null;
    }
    SqlCall call = (SqlCall) node;
    if (OpaqueOperator.meaningOf(node) instanceof CallMeaning.HoistedAggregate(int number)) {
      hoisted.put(number, new Hoisted(query, query.convertExpression(call.operand(0))));
      return query.convertExpression(call.operand(1));
    }
    if (OpaqueOperator.meaningOf(node) instanceof CallMeaning.OuterAggregate(int number)) {
      return hoisted.get(number).query.equals(query) ? hoisted.get(number).value : captured(node);
    }
    return OpaqueOperator.meaningOf(node) instanceof CallMeaning.Subquery
            && query.scope.getNode() instanceof SqlSelect select
            && select.getGroup() != null
        ? sharedSubquery(call, query)
        : opaqueCall(call, query);
  }

  /** GROUPING finds its key by the converted expression, so equal subqueries must give the same. */
  private RexNode sharedSubquery(SqlCall subquery, Blackboard query) {
    List<Shared> known = subqueries.computeIfAbsent(query.root, _ -> new ArrayList<>());
    return once(known, subquery, false, () -> opaqueCall(subquery, query));
  }

  private RexNode opaqueCall(SqlCall call, Blackboard query) {
    SqlOperator operator = call.getOperator();
    if (OpaqueOperator.meaningOf(call) instanceof CallMeaning.Function function
        && function.isVolatile()) {
      // Calcite would compute equal calls once.
      operator = new OpaqueOperator.Scalar("volatile" + volatileCalls++, function);
    }
    int firstKey =
        OpaqueOperator.meaningOf(call) instanceof CallMeaning.Windowed window
            ? window.function().operandCount()
            : call.operandCount();
    List<RexNode> operands = new ArrayList<>();
    for (SqlNode operand : call.getOperandList()) {
      operands.add(
          operands.size() < firstKey
              ? query.convertExpression(operand)
              : windowKey(operand, query));
    }
    return call(operator, operands);
  }

  /** The windows of one query share a key that they have in common, even if it calls random(). */
  private RexNode windowKey(SqlNode key, Blackboard query) {
    List<Shared> drawn = drawnKeys.computeIfAbsent(query, _ -> new ArrayList<>());
    return once(drawn, key, true, () -> query.convertExpression(key));
  }

  /**
   * Converts a node unless an equal one is known. It becomes known if it is as volatile as asked.
   */
  private RexNode once(
      List<Shared> known, SqlNode node, boolean ifVolatile, Supplier<RexNode> conversion) {
    for (Shared earlier : known) {
      if (earlier.written.equalsDeep(node, Litmus.IGNORE)) {
        return earlier.value;
      }
    }
    int volatileBefore = volatileCalls;
    RexNode value = conversion.get();
    if ((volatileCalls > volatileBefore) == ifVolatile) {
      known.add(new Shared(node, value));
    }
    return value;
  }

  /** Null for a column of the query itself, which Calcite converts. */
  private RexNode outerColumn(SqlIdentifier column, Blackboard query) {
    SqlQualified qualified = query.scope.fullyQualify(column);
    SqlValidatorScope.ResolvedImpl resolved = new SqlValidatorScope.ResolvedImpl();
    query.scope.resolve(qualified.prefix(), catalogReader.nameMatcher(), false, resolved);
    if (!resolved.only().scope.equals(query.scope)) {
      return captured(qualified.identifier);
    }
    // The validator does not look for ungrouped columns inside subqueries.
    if (query.root instanceof Aggregate && !leaves.containsKey(query.root)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, ValidationErrors.UNGROUPED.replace("$1", column.toString()));
    }
    return null;
  }

  private RexNode captured(SqlNode column) {
    if (enclosing.isEmpty()) {
      throw SqlException.unsupported("this reference to " + column);
    }
    Enclosing nearest = enclosing.pop();
    RexNode value = nearest.query.convertExpression(column);
    enclosing.push(nearest);
    nearest.reads++;
    if (!nearest.captures.contains(value)) {
      nearest.captures.add(value);
    }
    int index = nearest.captures.indexOf(value);
    return call(
        new OpaqueOperator.Scalar("captured" + index, new CallMeaning.Captured(index)), List.of());
  }

  private RexNode closure(Blackboard query, Supplier<RelNode> conversion) {
    enclosing.push(new Enclosing(query));
    CallMeaning closure = new CallMeaning.Closure(conversion.get());
    return call(
        new OpaqueOperator.Scalar("closure" + closures++, closure), enclosing.pop().captures);
  }

  private RexCall call(SqlOperator operator, List<RexNode> operands) {
    return (RexCall) rexBuilder.makeCall(OpaqueOperator.valueType(typeFactory), operator, operands);
  }

  @Override
  protected void convertFrom(Blackboard query, SqlNode from, List<String> names) {
    if (++relations > MAX_RELATIONS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the query expands to too many relations");
    }
    if (from instanceof LateralJoin join) {
      lateralSides.put(join.getRight(), join);
    }
    if (from instanceof SqlWith with) {
      noteDepth(with);
    }
    int volatileBefore = volatileCalls;
    int readsBefore = outerReads();
    LateralJoin join = lateralSides.get(from);
    if (join == null) {
      super.convertFrom(query, from, names);
    } else {
      convertLateralSide(query, join, names);
    }
    if (from instanceof SqlWithItem item) {
      markUse(query, item, volatileCalls > volatileBefore, outerReads() > readsBefore);
    }
    converted.put(from, query.root);
  }

  @Override
  public RelRoot convertWith(SqlWith with, boolean top) {
    noteDepth(with);
    return super.convertWith(with, top);
  }

  private void noteDepth(SqlWith with) {
    with.withList.forEach(item -> depths.put(item, enclosing.size()));
  }

  /** The queries of WITH that have been met, and that nothing has read. */
  List<SqlNode> unread() {
    return depths.keySet().stream()
        .filter(item -> !uses.containsKey(item))
        .map(item -> ((SqlWithItem) item).query)
        .toList();
  }

  private int outerReads() {
    return enclosing.isEmpty() ? 0 : enclosing.peek().reads;
  }

  private void markUse(Blackboard query, SqlWithItem item, boolean isVolatile, boolean correlated) {
    if (isVolatile && correlated && enclosing.size() > depths.get(item)) {
      throw SqlException.unsupported(
          "reading from a subquery a correlated WITH query that calls a function like random()");
    }
    uses.merge(item, 1, Integer::sum);
    CallMeaning use = new CallMeaning.WithUse(() -> uses.get(item) > 1, isVolatile && !correlated);
    RexNode mark = call(new OpaqueOperator.Scalar("with" + relations, use), List.of());
    query.setRoot(LogicalFilter.create(query.root, mark), true);
  }

  private void convertLateralSide(Blackboard right, LateralJoin join, List<String> names) {
    Blackboard left = createBlackboard(validator.getJoinScope(join), null, false);
    left.setRoot(converted.get(join.getLeft()), false);
    RexNode closure =
        closure(
            left,
            () -> {
              super.convertFrom(right, join.getRight(), names);
              return right.root;
            });
    lateralClosures.put(right.root, closure);
  }

  /**
   * The grouping as written. Calcite would drop one whose input it believes to be unique, and it
   * takes VALUES and set-returning functions, which are opaque to it, for a single row.
   */
  @Override
  protected RelNode createAggregate(
      Blackboard query,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> sets,
      List<AggregateCall> calls) {
    boolean computesKeys =
        query.scope.getNode() instanceof SqlSelect select && computes(select.getGroup());
    return new GroupingSets(query.root, keys, sets, calls, computesKeys);
  }

  private static boolean computes(SqlNode keys) {
    return switch (keys) {
      case SqlNodeList list -> list.stream().anyMatch(AlgebraConverter::computes);
      case SqlCall call ->
          call.getOperator() instanceof OpaqueOperator
              || call.getOperandList().stream().anyMatch(AlgebraConverter::computes);
      case null, default -> false;
    };
  }

  /** The join as written: Calcite would move parts of the condition into its inputs. */
  @Override
  protected RelNode createJoin(
      Blackboard query, RelNode left, RelNode right, RexNode on, JoinRelType type) {
    RexNode closure = lateralClosures.get(right);
    RexNode condition =
        closure == null
            ? on
            : call(
                new OpaqueOperator.Scalar("lateral", new CallMeaning.Lateral()),
                List.of(on, closure));
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), type);
  }
}
