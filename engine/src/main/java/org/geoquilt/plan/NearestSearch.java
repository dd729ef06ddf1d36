package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * How a {@link NearestJoin} runs: each input row searches the side of an edge, the nearest rows
 * first. It is row-wise, like a {@link SpatialJoin}.
 *
 * <p>The edge, the condition and the keys read the input's columns, then two more (the row's
 * position in its batch, and the radius), then the side's.
 *
 * @param kind INNER or LEFT
 * @param edge INNER, on the condition and, unless that is bounded, on the distance being within the
 *     radius
 * @param bounded whether the condition is itself one that an edge can search by
 * @param byDistance whether the edge's two shapes are those that the distance is between, and the
 *     keys can be computed for a pair that fails the condition
 * @param keys the distance, then what breaks ties
 * @param order of the keys
 * @param sideRows an estimate, from which the first radius is guessed
 */
public record NearestSearch(
    Plan input,
    JoinKind kind,
    JoinEdge edge,
    boolean bounded,
    boolean byDistance,
    Expr condition,
    List<Expr> keys,
    List<SortKey> order,
    NearestCount count,
    double sideRows)
    implements Plan {
  public static final List<Type> ADDED_COLUMNS = List.of(Type.INTEGER, Type.DOUBLE);

  public NearestSearch withEdge(JoinEdge other) {
    return new NearestSearch(
        input, kind, other, bounded, byDistance, condition, keys, order, count, sideRows);
  }

  @Override
  public List<Type> types() {
    return Stream.concat(input.types().stream(), edge.side().types().stream()).toList();
  }

  @Override
  public List<Plan> inputs() {
    return new SpatialJoin(input, edge).inputs();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new NearestSearch(
        rewrite.apply(input),
        kind,
        edge.mapBroadcastSides(rewrite),
        bounded,
        byDistance,
        condition,
        keys,
        order,
        count,
        sideRows);
  }
}
