package org.geoquilt.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;

/**
 * The rows of an aggregation, seen as a scan of points with joins that treat two points alike if
 * they lie in the same shapes, and agree in the columns that the edges read. Conditions of inner
 * joins that read the points are lifted above the joins where that is safe. This is a view of a
 * plan, and not a step in one.
 *
 * <p>The joined rows have the scan's columns, then one integer for the caller's own use, and then
 * the columns that the edges add.
 *
 * @param source the scan, or for a {@linkplain #ofChain chain} any joins that begin with one
 * @param geometry the scan's column with the points
 * @param conditions of the joined rows, to be tested in this order
 * @param columns of the joined rows
 */
public record StarJoin(
    Plan source, int geometry, List<JoinEdge> edges, List<Expr> conditions, List<Expr> columns) {
  /** Returns plans whose rows together are those of this one. An outer join may be a union. */
  public static List<Plan> branchesOf(Plan rows) {
    return switch (rows) {
      case Union union -> union.inputs();
      case Project project when Determinism.canMerge(project) ->
          branchesOf(project.input()).stream()
              .<Plan>map(branch -> new Project(branch, project.expressions()))
              .toList();
      default -> List.of(rows);
    };
  }

  /** Returns nothing unless the plan is a projection of a filter of such joins. */
  public static Optional<StarJoin> of(Plan rows) {
    Filter top = filterOfJoins(rows);
    if (top == null) {
      return Optional.empty();
    }
    Plan below = top.input();
    List<JoinEdge> edges = new ArrayList<>();
    while (below instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.addFirst(edge);
      below = input;
    }
    return below instanceof Scan scan
            && edges.getFirst().probe().geometry() instanceof Expr.Input(int geometry, _)
            && edges.stream().allMatch(edge -> treatsPointsAlike(edge, geometry))
        ? lifting(scan, geometry, edges, top.condition(), ProjectionChain.of(rows).columns())
            .filter(
                star ->
                    star.columnsOfEdges().stream()
                        .noneMatch(column -> scan.types().get(column).isSpatial()))
        : Optional.empty();
  }

  /**
   * Returns a star of one edge, if the last join is an inner one whose side has a subjoin that can
   * multiply its rows. Its "points" are the rows of that join's input, whatever their shapes are.
   */
  public static Optional<StarJoin> ofChain(Plan rows) {
    Filter top = filterOfJoins(rows);
    return top != null
            && top.input() instanceof SpatialJoin(Plan input, JoinEdge edge)
            && edge.kind() == JoinKind.INNER
            && edge.side() instanceof JoinSide.IndexedSide side
            && side.edges().stream().anyMatch(nested -> nested.kind().outputsRight())
            && Determinism.isRepeatable(top)
            && edge.probe().geometry() instanceof Expr.Input(int geometry, _)
        ? lifting(
            input, geometry, List.of(edge), top.condition(), ProjectionChain.of(rows).columns())
        : Optional.empty();
  }

  /** Returns what lies below a plan's projections as a filter of ready joins, or else null. */
  private static Filter filterOfJoins(Plan rows) {
    Plan below = rows;
    while (below instanceof Project project && Determinism.canMerge(project)) {
      below = project.input();
    }
    Filter top = below instanceof Filter filter ? filter : new Filter(below, Expr.TRUE);
    return top.input() instanceof SpatialJoin last
            && isReady(last)
            && Determinism.canMove(top.condition())
        ? top
        : null;
  }

  /** Returns the source of a star that is no {@linkplain #ofChain chain}. */
  public Scan scan() {
    return (Scan) source;
  }

  /** A quick test of whether any branch of a plan may be a star. */
  public static boolean mayOccurIn(Plan rows) {
    return switch (rows) {
      case Project _, Filter _, Union _ -> rows.inputs().stream().anyMatch(StarJoin::mayOccurIn);
      case SpatialJoin join -> isReady(join);
      default -> false;
    };
  }

  /** Whether a chain of joins begins with a scan, and waits for no stage to give it a side. */
  private static boolean isReady(SpatialJoin join) {
    for (Plan input : join.inputs()) {
      if (input instanceof Broadcast || input instanceof SpatialShuffle) {
        return false;
      }
    }
    return join.input() instanceof SpatialJoin below
        ? isReady(below)
        : join.input() instanceof Scan;
  }

  private static boolean treatsPointsAlike(JoinEdge edge, int geometry) {
    return !edge.atReferencePoint()
        && Determinism.isRepeatable(edge)
        && (!edge.probesWith(geometry) || edge.findsIndexedMatchesAtPoints() || mayBeWindow(edge));
  }

  /** Returns the scan's columns that an edge reads, unless it only probes with the points. */
  private static BitSet readBy(JoinEdge edge, int geometry, Plan source) {
    BitSet read = edge.residual().inputs();
    read.or(edge.probesWith(geometry) ? new BitSet() : edge.probe().geometry().inputs());
    read.or(edge.probe().distance() == null ? new BitSet() : edge.probe().distance().inputs());
    return read.get(0, source.types().size());
  }

  /**
   * Returns the scan's columns in which two points must agree for the edges to treat them alike.
   */
  public List<Integer> columnsOfEdges() {
    BitSet read = new BitSet();
    edges.forEach(edge -> read.or(readBy(edge, geometry, source)));
    return read.stream().boxed().toList();
  }

  /** Whether an edge needs just the rows that the conditions before it have left. */
  private static boolean needsEarlierConditions(JoinEdge edge) {
    return (edge.kind() != JoinKind.INNER && Expressions.mayFail(edge.residual()))
        || (edge.probe().distance() != null && Expressions.mayFail(edge.probe().distance()))
        || Expressions.mayFail(edge.probe().geometry());
  }

  private static boolean mayBeWindow(JoinEdge edge) {
    return edge.needsMatch() && edge.side() instanceof JoinSide.BroadcastSide;
  }

  /** A term that may fail must not see the rows that a lifted one would have dropped. */
  private static boolean staysInEdge(Expr term, Plan source) {
    return !reads(term, source) && !Expressions.mayFail(term);
  }

  private static boolean reads(Expr expression, Plan source) {
    return !expression.inputs().get(0, source.types().size()).isEmpty();
  }

  /** A whole batch of computed shapes or arrays may not fit in memory. */
  public static boolean mayBeLarge(Expr column) {
    return column instanceof Expr.Call
        && (column.type().hasPlace()
            || column.type() == Type.BYTEA
            || column.type().element() != null);
  }

  private static Optional<StarJoin> lifting(
      Plan source, int geometry, List<JoinEdge> edges, Expr condition, List<Expr> columns) {
    IntUnaryOperator moved = column -> column < source.types().size() ? column : column + 1;
    List<JoinEdge> bare = new ArrayList<>();
    List<Expr> lifted = new ArrayList<>();
    int firstLifted = edges.size();
    while (firstLifted > 0 && !needsEarlierConditions(edges.get(firstLifted - 1))) {
      firstLifted--;
    }
    for (JoinEdge edge : edges) {
      boolean lifts = edge.kind() == JoinKind.INNER && bare.size() >= firstLifted - 1;
      Map<Boolean, List<Expr>> terms =
          edge.residual().conjuncts().stream()
              .collect(Collectors.partitioningBy(term -> !lifts || staysInEdge(term, source)));
      bare.add(edge.withResidual(Expr.and(terms.get(true))).renumber(moved));
      lifted.add(Expr.and(terms.get(false)).renumber(moved));
    }
    lifted.add(condition.renumber(moved));
    List<Expr> shown = columns.stream().map(each -> each.renumber(moved)).toList();
    return shown.stream().anyMatch(StarJoin::mayBeLarge)
        ? Optional.empty()
        : Optional.of(new StarJoin(source, geometry, bare, lifted, shown));
  }

  /** Returns the position of the caller's integer, which is the number of the scan's columns. */
  public int slotColumn() {
    return source.types().size();
  }
}
