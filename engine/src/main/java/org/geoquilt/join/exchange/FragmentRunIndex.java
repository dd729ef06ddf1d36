package org.geoquilt.join.exchange;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.GeometryIndex;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.locationtech.jts.geom.Geometry;

/**
 * A page of {@link FragmentRun}s, each of which is searched as if it were a shape. A probe may
 * match several runs of a giant, which are its {@link Piece}s. Where edges leave a pair open, the
 * whole giant is fetched.
 */
final class FragmentRunIndex implements GeometryIndex {
  private final FragmentRun[] runs;
  private final PreparedShape[] shapes;
  private final Box[] reaches;
  private final Vector distances;
  private final Function<FragmentRun, Geometry> whole;

  /** For rows as {@link SpatialExchange.Read} gives them. */
  FragmentRunIndex(SpatialExchange exchange, Batch rows, Function<FragmentRun, Geometry> whole) {
    this.whole = whole;
    Expr distance = exchange.operand().distance();
    distances = distance == null ? null : ExpressionCompiler.compile(distance).evaluate(rows);
    Vector encoded = rows.column(exchange.source().types().size());
    EnvelopeExpansion expansion = new EnvelopeExpansion(exchange.reach(), GeometrySummary.NONE);
    runs = new FragmentRun[rows.size()];
    shapes = new PreparedShape[runs.length];
    reaches = new Box[runs.length];
    for (int row = 0; row < runs.length; row++) {
      runs[row] = FragmentRun.CODEC.decode((byte[]) encoded.get(row));
      reaches[row] =
          distances != null && distances.isNull(row)
              ? Box.EMPTY
              : expansion.of(runs[row].boxes().reduce(Box.EMPTY, Box::union), 0, distance(row));
    }
  }

  /** Boxes that hold whatever a run can match, more tightly than its reach. */
  Stream<Box> boxes(int row) {
    return reaches[row].isEmpty()
        ? Stream.empty()
        : runs[row].boxes().map(box -> widened(box, row));
  }

  private Box widened(Box box, int row) {
    return distances == null
        ? box
        : new EnvelopeExpansion(Reach.PLANAR, GeometrySummary.NONE).of(box, 0, distance(row));
  }

  @Override
  public int[] search(Predicate<Box> test) {
    return IntStream.range(0, reaches.length)
        .filter(row -> !reaches[row].isEmpty() && test.test(reaches[row]))
        .toArray();
  }

  @Override
  public Box reach(int row) {
    return reaches[row];
  }

  @Override
  public boolean mayReach(int row, Box box) {
    return shape(row).mayTouch(widened(box, row));
  }

  @Override
  public SpatialForm form(int row) {
    return SpatialForm.ORDINARY;
  }

  @Override
  public boolean hasPieces() {
    return true;
  }

  @Override
  public Piece piece(int row) {
    return new Piece(runs[row].giant(), distance(row), runs[row].key());
  }

  @Override
  public PreparedShape shape(int row) {
    if (shapes[row] == null) {
      shapes[row] = PreparedShape.of(runs[row].fragments(), runs[row].shapeBox());
    }
    return shapes[row];
  }

  @Override
  public Vector geometry(int[] rows) {
    return new ObjectVector(Arrays.stream(rows).mapToObj(row -> whole.apply(runs[row])).toArray());
  }

  @Override
  public Vector distance(int[] rows) {
    return distances == null ? null : distances.take(rows);
  }

  @Override
  public double distance(int row) {
    return distances == null ? 0 : (Double) distances.get(row);
  }
}
