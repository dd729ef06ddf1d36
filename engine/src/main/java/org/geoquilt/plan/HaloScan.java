package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * The rows of an edge's indexed side that are present in the task's ranges, for a worker whose halo
 * those are. A row comes once for each of its outputs, which follow the columns named here. Another
 * task may give the same shape.
 *
 * @param withGeometry whether points come as geometries too, and not only as coordinates
 * @param boxesSuffice whether an ordinary shape with many vertices may come as its box
 * @param bulge NaN, or else the rows are those at home with an edge that strays more degrees than
 *     this from its arc, and a giant comes as those edges
 */
public record HaloScan(JoinEdge edge, boolean withGeometry, boolean boxesSuffice, double bulge)
    implements Plan {
  public static final int ROW_ID = 0;
  public static final int HOME = 1;

  /** A number that tells the tasks apart. */
  public static final int WITNESS = 2;

  /** With the next, NULL unless the row is a point. */
  public static final int X = 3;

  public static final int Y = 4;
  public static final int GEOMETRY = 5;

  /** In place of a giant's geometry, what the task has of it. */
  public static final int GIANT = 6;

  /** In place of an ordinary shape's geometry, its encoded box. */
  public static final int BOX = 7;

  public static final int SIDE_COLUMNS = 8;

  @Override
  public List<Type> types() {
    Type shape = ((JoinSide.IndexedSide) edge.side()).scan().types().getFirst();
    return Stream.concat(
            Stream.of(
                Type.BIGINT,
                Type.BIGINT,
                Type.BIGINT,
                Type.DOUBLE,
                Type.DOUBLE,
                shape,
                Type.BYTEA,
                Type.BYTEA),
            edge.side().types().stream())
        .toList();
  }

  /** Of any edge with an indexed side. Its geometry is taken out of its outputs, and left NULL. */
  public static HaloScan of(JoinEdge edge, double bulge) {
    JoinSide.IndexedSide side = (JoinSide.IndexedSide) edge.side();
    JoinSide bare = side.withoutGeometry().withLongEdged(JoinSide.LongEdgedRows.UNKNOWN);
    return new HaloScan(edge.withSide(bare), side.outputsGeometry(), false, bulge);
  }

  public HaloScan withBoxes() {
    return new HaloScan(edge, withGeometry, true, bulge);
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
