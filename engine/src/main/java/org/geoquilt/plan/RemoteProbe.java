package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * A remote probe, which is what one worker asks another: the matches, in the task's ranges, of
 * shapes that reach beyond what it holds itself. Each output row is the probe's position; the
 * side's row id, if another task may report the same pair, else NULL; a number that tells the tasks
 * apart; the name of a giant whose geometry is left out of the side's columns, else NULL; then
 * those columns.
 *
 * @param table that of the probes, which are then given as home key and row id, since whoever holds
 *     those ranges has the shapes too; or {@link #INLINE}, and they are geometry and distance; or
 *     {@link #POINTS}, and they are x, y and SRID
 * @param skipOrdinaryPairs whether pairs of two ordinary shapes are reported by their owners anyway
 */
public record RemoteProbe(JoinEdge edge, long table, Batch probes, boolean skipOrdinaryPairs)
    implements Plan {
  public static final long INLINE = -1;
  public static final long POINTS = -2;

  public static final int POSITION = 0;
  public static final int WITNESSED = 1;
  public static final int WITNESS = 2;
  public static final int GIANT = 3;
  public static final int SIDE_COLUMNS = 4;

  @Override
  public List<Type> types() {
    return Stream.concat(
            Stream.of(Type.INTEGER, Type.BIGINT, Type.BIGINT, Type.BYTEA),
            edge.side().types().stream())
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
