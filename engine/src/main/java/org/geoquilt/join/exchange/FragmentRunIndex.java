package org.geoquilt.join.exchange;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.GeometryIndex;

/**
 * A page of {@link FragmentRun}s, each of which is searched as if it were a shape. That is exact
 * only for probes that are points, and for a predicate that their location settles.
 */
final class FragmentRunIndex implements GeometryIndex {
  private final PreparedShape[] shapes;
  private final Box[] boxes;

  FragmentRunIndex(Vector encodedRuns) {
    shapes = new PreparedShape[encodedRuns.size()];
    boxes = new Box[shapes.length];
    for (int row = 0; row < shapes.length; row++) {
      FragmentRun run = FragmentRun.CODEC.decode((byte[]) encodedRuns.get(row));
      shapes[row] = PreparedShape.of(run.fragments(), run.shapeBox());
      boxes[row] = run.boxes().reduce(Box.EMPTY, Box::union);
    }
  }

  @Override
  public int[] search(Predicate<Box> test) {
    return IntStream.range(0, boxes.length).filter(row -> test.test(boxes[row])).toArray();
  }

  @Override
  public Box reach(int row) {
    return boxes[row];
  }

  @Override
  public boolean mayReach(int row, Box box) {
    return shapes[row].mayTouch(box);
  }

  @Override
  public SpatialForm form(int row) {
    return SpatialForm.ORDINARY;
  }

  @Override
  public boolean isStored() {
    return false;
  }

  @Override
  public PreparedShape shape(int row) {
    return shapes[row];
  }

  @Override
  public PreparedShape shapeAround(int row, Box box) {
    throw notWhole();
  }

  @Override
  public Vector geometry(int[] rows) {
    throw notWhole();
  }

  private static IllegalStateException notWhole() {
    return new IllegalStateException("a giant's fragments were pulled, but it is needed whole");
  }

  @Override
  public Vector distance(int[] rows) {
    return null;
  }

  @Override
  public double distance(int row) {
    return 0;
  }
}
