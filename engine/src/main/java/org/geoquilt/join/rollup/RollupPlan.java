package org.geoquilt.join.rollup;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.operator.aggregate.Accumulators;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinSide.IndexedSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.StarJoin;

/**
 * One way to divide an aggregation of a {@link JoinChain} into <em>cells</em>, which can be kept,
 * and a rest that each task computes from them. The cells leave out the filters that are likely to
 * differ between queries, and are grouped by what those filters read:
 *
 * <ul>
 *   <li>the scan's filter, whose columns become <em>dimensions</em>;
 *   <li>the filter and the subjoin of one inner join's side, the <em>pivot</em>, each of whose
 *       shapes gets cells of its own.
 * </ul>
 *
 * <p>The pivot may lie behind another side, the <em>bridge</em>, as burns lie behind the parcels of
 * sightings. What reads only the pivot's outputs is <em>outer</em>, and is left to the task.
 */
final class RollupPlan {
  static final int NONE = -1;

  private static final RecordCodec<Plan> PLANS = RecordCodec.of(Plan.class);

  final PartialAggregate grouping;
  final JoinChain original;

  /** The original, or its flattening if there is a bridge. */
  final JoinChain chain;

  /** These are positions among the edges of {@link #chain}, or {@link #NONE}. */
  final int pivot;

  final int bridge;

  /** The terms of the scan's filter that the cells leave out, and the columns that they read. */
  final Expr liftedFilter;

  final List<Integer> dimensions;

  /** Whether the cells have some other terms of that filter than a policy. */
  boolean keepsFilter;

  /** The positions of the grouping's keys and calls that the cells have. */
  final List<Integer> innerKeys = new ArrayList<>();

  final List<Integer> innerCalls = new ArrayList<>();

  /** These read the pivot's outputs. The columns are by their position in the grouping's input. */
  final List<Expr> outerConditions = new ArrayList<>();

  final Map<Integer, Expr> outerColumns = new HashMap<>();

  /**
   * The rows that the cells are made of. Their first columns are the cells' keys: the dimensions,
   * then the id of the pivot's row if there is a pivot, then the inner keys.
   */
  JoinChain cellRows;

  /** The first counts all rows. The inner calls follow it, and then a count for each sum. */
  final List<AggregateCall> cellCalls = new ArrayList<>();

  /** By the position of each sum of integers among those, that of the count of its values. */
  final Map<Integer, Integer> countOfSum = new HashMap<>();

  /** Equal for two plans only if their cells are the same on the same segments. */
  HashCode digest;

  private final BitSet ofPivot = new BitSet();

  private RollupPlan(
      PartialAggregate grouping,
      JoinChain original,
      List<Expr> lifted,
      int edge,
      boolean isBridge) {
    this.grouping = grouping;
    this.original = original;
    chain = isBridge ? original.flattened(edge) : original;
    bridge = isBridge ? edge : NONE;
    pivot = isBridge ? edge + 1 : edge;
    liftedFilter = Expr.and(lifted);
    dimensions = liftedFilter.inputs().stream().boxed().toList();
    if (pivot != NONE) {
      ofPivot.set(chain.firstColumnOf(pivot), chain.firstColumnOf(pivot + 1));
    }
  }

  /**
   * Returns the possible plans, each made only when it is asked for. Those with fewer cells come
   * first.
   *
   * @param geometry the scan's tiled column
   * @param liftable terms of the scan's filter whose columns have few enough values
   */
  static Iterator<RollupPlan> candidates(
      PartialAggregate grouping, JoinChain chain, int geometry, List<Expr> liftable) {
    record Choice(boolean lifts, int edge, boolean isBridge) {}
    List<Choice> choices = new ArrayList<>();
    for (int edge = 0; edge < chain.edges().size(); edge++) {
      JoinEdge each = chain.edges().get(edge);
      if (!each.probesWith(geometry)) {
        return Collections.emptyIterator();
      } else if (isBridge(each)) {
        choices.add(new Choice(false, edge, true));
      }
      if (isPivot(each)) {
        choices.add(new Choice(false, edge, false));
      }
    }
    if (unguardedFilter(chain.scan()).equals(Expr.TRUE)) {
      choices.add(new Choice(false, NONE, false));
    } else if (!liftable.isEmpty()) {
      List.copyOf(choices).forEach(each -> choices.add(new Choice(true, each.edge, each.isBridge)));
      choices.addFirst(new Choice(true, NONE, false));
    }
    return Iterators.filter(
        Iterators.transform(
            choices.iterator(),
            each ->
                new RollupPlan(
                    grouping, chain, each.lifts ? liftable : List.of(), each.edge, each.isBridge)),
        RollupPlan::divide);
  }

  /** A policy is the same in all of a user's queries, so the cells keep it. */
  static Expr unguardedFilter(Scan scan) {
    return Expr.and(scan.readersTerms());
  }

  private static boolean isPivot(JoinEdge edge) {
    IndexedSide side = JoinChain.sideOf(edge);
    return edge.kind() == JoinKind.INNER
        && !(side.edges().isEmpty() && unguardedFilter(side.scan()).equals(Expr.TRUE));
  }

  private static boolean isBridge(JoinEdge edge) {
    List<JoinEdge> nested = JoinChain.sideOf(edge).edges();
    return edge.kind() == JoinKind.INNER
        && edge.strategy() == JoinStrategy.COLOCATED
        && nested.size() == 1
        && nested.getFirst().probesWith(0)
        && JoinChain.joinsStoredShapes(nested.getFirst())
        && isPivot(nested.getFirst());
  }

  /** Returns the pivot's edge as the query has it. */
  JoinEdge pivotEdge() {
    return bridge == NONE
        ? original.edges().get(pivot)
        : JoinChain.sideOf(original.edges().get(bridge)).edges().getFirst();
  }

  /** Whether a task needs more of the pivot than which of its rows are live. */
  boolean expandsPivot() {
    return pivot != NONE
        && !(JoinChain.sideOf(pivotEdge()).edges().isEmpty()
            && outerConditions.isEmpty()
            && outerColumns.isEmpty());
  }

  /** Sorts the expressions into inner and outer. Returns false if some can be neither. */
  private boolean divide() {
    List<Expr> columns = new ArrayList<>();
    dimensions.forEach(column -> columns.add(PlanBuilder.columns(chain.scan()).get(column)));
    int idColumn = columns.size();
    for (int key : grouping.keys()) {
      if (isOuter(List.of(key))) {
        addOuter(key);
      } else {
        innerKeys.add(key);
        columns.add(chain.columns().get(key));
      }
    }
    if (!divideCalls(columns) || columns.stream().anyMatch(RollupPlan::isLarge)) {
      return false;
    }
    List<JoinEdge> edges = new ArrayList<>(chain.edges());
    List<Expr> conditions = new ArrayList<>();
    if (pivot != NONE) {
      conditions.addAll(edges.get(pivot).residual().conjuncts());
      edges.set(pivot, edges.get(pivot).withResidual(Expr.TRUE));
    }
    conditions.addAll(chain.condition().conjuncts());
    PlanBuilder.extract(conditions, term -> readsOnlyPivot(term.inputs()))
        .forEach(term -> outerConditions.add(overPivot(term)));
    Scan scan = chain.scan();
    List<Expr> terms = new ArrayList<>(unguardedFilter(scan).conjuncts());
    liftedFilter.conjuncts().forEach(terms::remove);
    keepsFilter = !terms.isEmpty();
    Expr kept = Expr.and(PlanBuilder.concat(scan.guards(), terms));
    cellRows =
        new JoinChain(
            new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), kept),
            edges,
            Expr.and(conditions),
            columns);
    cellRows = pivot == NONE ? cellRows : withBarePivot(cellRows, idColumn);
    if (cellRows == null
        || !cellRows.edges().stream().allMatch(edge -> JoinChain.sideOf(edge).edges().isEmpty())) {
      return false;
    }
    digest = digest();
    return true;
  }

  private boolean divideCalls(List<Expr> columns) {
    // The id of the pivot's row will be inserted before the calls' columns.
    int shift = pivot == NONE ? 0 : 1;
    cellCalls.add(PlanBuilder.call("count", Type.BIGINT));
    for (int position = 0; position < grouping.calls().size(); position++) {
      AggregateCall call = grouping.calls().get(position);
      if (isOuter(call.columns()) && Accumulators.takesWeights(call)) {
        call.columns().forEach(this::addOuter);
      } else if (!hasKeptState(call)) {
        return false;
      } else if (!call.equals(cellCalls.getFirst())) {
        int first = columns.size() + shift;
        call.columns().forEach(column -> columns.add(chain.columns().get(column)));
        innerCalls.add(position);
        cellCalls.add(call.renumber(column -> first + call.columns().indexOf(column)));
      }
    }
    for (int call = 1; call <= innerCalls.size(); call++) {
      AggregateCall sum = cellCalls.get(call);
      if (sum.function().equals("sum") && sumsIntegers(innerCalls.get(call - 1))) {
        countOfSum.put(call, cellCalls.size());
        cellCalls.add(
            new AggregateCall(
                "count", sum.arguments(), false, sum.filter(), List.of(), Type.BIGINT));
      }
    }
    return true;
  }

  private boolean sumsIntegers(int position) {
    AggregateCall call = grouping.calls().get(position);
    return (call.function().equals("sum") || call.function().equals("avg"))
        && chain.columns().get(call.arguments().getFirst()).type().isInteger();
  }

  /** Whether cells can forget a row. Equal keys must be the same, or its spelling might stay. */
  boolean canSubtract() {
    return innerKeys.stream().noneMatch(key -> Spelling.varies(chain.columns().get(key).type()))
        && innerCalls.stream()
            .allMatch(
                position -> {
                  AggregateCall call = grouping.calls().get(position);
                  return !call.distinct()
                      && (call.function().equals("count") || sumsIntegers(position));
                });
  }

  private static boolean hasKeptState(AggregateCall call) {
    return call.distinct()
        ? call.function().equals("count") || call.function().equals(AggregateCall.COUNT_OF_KEYS)
        : Accumulators.hasSmallState(call);
  }

  private static boolean isLarge(Expr column) {
    return column.type().hasPlace() || StarJoin.mayBeLarge(column);
  }

  private boolean isOuter(List<Integer> columns) {
    return readsOnlyPivot(PlanBuilder.inputs(columns.stream().map(chain.columns()::get).toList()))
        && columns.stream().map(chain.columns()::get).noneMatch(StarJoin::mayBeLarge);
  }

  private boolean readsOnlyPivot(BitSet read) {
    return !read.isEmpty() && PlanBuilder.union(read, ofPivot).equals(ofPivot);
  }

  private void addOuter(int column) {
    outerColumns.put(column, overPivot(chain.columns().get(column)));
  }

  private Expr overPivot(Expr expression) {
    return expression.renumber(column -> column - ofPivot.nextSetBit(0));
  }

  /**
   * Takes the filter and the subjoin from the pivot, and adds the id of its row to the columns. A
   * policy stays, since no expression may see a hidden row. Returns null if the cells would read
   * what the subjoin gives.
   */
  private JoinChain withBarePivot(JoinChain rows, int idColumn) {
    BitSet read = PlanBuilder.inputs(rows.columns());
    read.or(rows.condition().inputs());
    rows.edges().stream().skip(pivot).forEach(edge -> read.or(edge.residual().inputs()));
    IndexedSide side = JoinChain.sideOf(rows.edges().get(pivot));
    int first = rows.firstColumnOf(pivot);
    int width = side.scan().types().size();
    List<Expr> outputs = new ArrayList<>();
    for (Expr output : side.outputs()) {
      boolean isRead = read.get(first + outputs.size());
      if (isRead && output.inputs().length() > width) {
        return null;
      }
      outputs.add(isRead ? output : new Expr.Constant(null, output.type()));
    }
    int end = first + outputs.size();
    outputs.add(new Expr.Input(width, Type.BIGINT));
    IntUnaryOperator moved = column -> column < end ? column : column + 1;
    List<JoinEdge> edges = new ArrayList<>(rows.edges());
    Scan bare = JoinChain.withRowId(side.scan(), Expr.and(side.scan().guards()));
    edges.set(pivot, edges.get(pivot).withSide(JoinChain.leaf(side, bare, outputs)));
    for (int later = pivot + 1; later < edges.size(); later++) {
      edges.set(later, edges.get(later).renumber(moved));
    }
    List<Expr> columns = new ArrayList<>(rows.columns());
    columns.replaceAll(column -> column.renumber(moved));
    columns.add(idColumn, new Expr.Input(end, Type.BIGINT));
    return new JoinChain(rows.scan(), edges, rows.condition().renumber(moved), columns);
  }

  /** Returns the position of the pivot's shapes among the cells' keys, or {@link #NONE}. */
  int pivotColumn() {
    return pivot == NONE ? NONE : dimensions.size();
  }

  /** Returns the number of the cells' keys. */
  int keyCount() {
    return dimensions.size() + (pivot == NONE ? 0 : 1) + innerKeys.size();
  }

  GroupingSpec cellGrouping() {
    return groupingFrom(0);
  }

  /** Returns the grouping of cells by their inner keys, and perhaps by the pivot's shapes. */
  GroupingSpec mergedGrouping(boolean byShapes) {
    return groupingFrom(keyCount() - innerKeys.size() - (byShapes ? 1 : 0));
  }

  private GroupingSpec groupingFrom(int firstKey) {
    List<Type> types = cellRows.columns().stream().map(Expr::type).toList();
    return new GroupingSpec(types, types.subList(firstKey, keyCount()), cellCalls);
  }

  /**
   * Plans are compared by their bytes, since equal constants may differ in an SRID or a scale. The
   * tables' ids and statistics are left out: a rollup's key names the rows.
   */
  private HashCode digest() {
    List<JoinEdge> edges = new ArrayList<>();
    for (JoinEdge edge : cellRows.edges()) {
      IndexedSide side = JoinChain.sideOf(edge);
      edges.add(
          edge.withSide(
              new IndexedSide(
                  anonymous(side.scan()),
                  GeometrySummary.NONE,
                  List.of(),
                  side.filter(),
                  side.outputs(),
                  JoinSide.MaterializedSubjoin.NONE,
                  JoinSide.LongEdgedRows.UNKNOWN)));
    }
    Plan rows =
        new JoinChain(anonymous(cellRows.scan()), edges, cellRows.condition(), cellRows.columns())
            .plan();
    List<Integer> keys = PlanBuilder.positions(0, keyCount());
    return Hashing.sha256()
        .newHasher()
        .putInt(pivot)
        .putInt(dimensions.size())
        .putBytes(PLANS.encode(new PartialAggregate(rows, keys, cellCalls, List.of())))
        .hash();
  }

  private static Scan anonymous(Scan scan) {
    return new Scan(0, "", scan.columns(), scan.types(), scan.filter());
  }
}
