package org.geoquilt.plan;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;

/** The side of a {@link JoinEdge} that is searched: indexed where it is stored, or broadcast. */
public sealed interface JoinSide {
  /** The columns that the side hands to the edge. */
  List<Expr> outputs();

  default List<Type> types() {
    return outputs().stream().map(Expr::type).toList();
  }

  /** All of the side's output, as a plan that searches nothing. */
  Plan asPlan();

  /** This side, then those of its own edges, at any depth. */
  Stream<JoinSide> withNested();

  /** This side with every broadcast relation in it rewritten. */
  JoinSide mapBroadcastSides(UnaryOperator<Plan> rewrite);

  /**
   * A table, searched by its tiled column where it lies. Its own edges are followed once for each
   * of its rows, however many probes find that row: the join stays factorised.
   *
   * @param scan whose first column is the tiled one
   * @param filter reads, as the outputs do, the scan's columns and those that the edges add
   */
  record IndexedSide(
      Scan scan,
      GeometrySummary geometry,
      List<JoinEdge> edges,
      Expr filter,
      List<Expr> outputs,
      MaterializedSubjoin materialized,
      LongEdgedRows longEdged)
      implements JoinSide {
    public IndexedSide withEdges(List<JoinEdge> others) {
      return new IndexedSide(scan, geometry, others, filter, outputs, materialized, longEdged);
    }

    public IndexedSide withSrids(Set<Integer> srids) {
      return new IndexedSide(
          scan, geometry.withSrids(srids), edges, filter, outputs, materialized, longEdged);
    }

    public IndexedSide withMaterialized(MaterializedSubjoin other) {
      return new IndexedSide(scan, geometry, edges, filter, outputs, other, longEdged);
    }

    public IndexedSide withLongEdged(LongEdgedRows other) {
      return new IndexedSide(scan, geometry, edges, filter, outputs, materialized, other);
    }

    /** Whether the tiled column is among the outputs, as it is. */
    public boolean outputsGeometry() {
      return geometryOutput() >= 0;
    }

    /** Returns the position of the first such output, or -1. */
    public int geometryOutput() {
      return Iterables.indexOf(outputs, IndexedSide::isGeometry);
    }

    private static boolean isGeometry(Expr output) {
      return output instanceof Expr.Input(int column, _) && column == 0;
    }

    /** With NULL for those outputs. */
    public IndexedSide withoutGeometry() {
      List<Expr> others =
          outputs.stream()
              .map(output -> isGeometry(output) ? new Expr.Constant(null, output.type()) : output)
              .toList();
      return new IndexedSide(scan, geometry, edges, filter, others, materialized, longEdged);
    }

    /** Puts the tiled column back into the outputs of {@link #withoutGeometry}. */
    public Batch withGeometry(Batch rows, Vector shapes) {
      return new Batch(
          rows.size(),
          IntStream.range(0, outputs.size())
              .mapToObj(output -> isGeometry(outputs.get(output)) ? shapes : rows.column(output))
              .toList());
    }

    @Override
    public Plan asPlan() {
      return new Project(new Filter(PlanBuilder.spatialJoins(scan, edges), filter), outputs);
    }

    @Override
    public Stream<JoinSide> withNested() {
      return Stream.concat(
          Stream.of(this), edges.stream().flatMap(edge -> edge.side().withNested()));
    }

    @Override
    public JoinSide mapBroadcastSides(UnaryOperator<Plan> rewrite) {
      return withEdges(edges.stream().map(edge -> edge.mapBroadcastSides(rewrite)).toList());
    }
  }

  /**
   * What some rows of an indexed side give after its edges and its filter, found beforehand.
   *
   * @param homes the rows are all that have these home keys
   * @param rows a row's id and the columns that the edges add, as often as it has output. A column
   *     that the side's outputs do not read may be NULL
   */
  record MaterializedSubjoin(KeyRanges homes, Batch rows) {
    public static final MaterializedSubjoin NONE =
        new MaterializedSubjoin(KeyRanges.NONE, new Batch(0, List.of()));
  }

  /**
   * The rows of an indexed side that have long edges, found beforehand.
   *
   * @param bulge in degrees, the farthest that an edge of any other row strays from its arc
   * @param rows those of a {@link HaloScan} with that bulge
   */
  record LongEdgedRows(double bulge, Batch rows) {
    public static final LongEdgedRows UNKNOWN =
        new LongEdgedRows(Double.POSITIVE_INFINITY, new Batch(0, List.of()));
  }

  /** Any relation, which each task needs whole and indexes in memory. */
  record BroadcastSide(Plan rows, JoinOperand operand, List<Expr> outputs) implements JoinSide {
    @Override
    public Plan asPlan() {
      return new Project(rows, outputs);
    }

    @Override
    public Stream<JoinSide> withNested() {
      return Stream.of(this);
    }

    @Override
    public JoinSide mapBroadcastSides(UnaryOperator<Plan> rewrite) {
      return new BroadcastSide(rewrite.apply(rows), operand, outputs);
    }
  }
}
