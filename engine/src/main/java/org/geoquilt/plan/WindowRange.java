package org.geoquilt.plan;

import org.geoquilt.data.vector.Batch;
import java.util.List;
import org.geoquilt.data.type.Type;
import java.util.function.UnaryOperator;

/**
 * A window over one range of its sort order. The range's first partition may begin before it, and
 * its last may go on after it; a <em>carry</em> tells what the functions need of those other rows.
 */
public record WindowRange(Window window, Carry before, Carry after) implements DistributedPlan {
  /**
   * The rows of a partition that lie on one side of a range.
   *
   * @param nearest those of them that a frame or an offset can reach, in order
   * @param states for each call, aggregate states that add up to all these rows, if it needs them
   */
  public record Carry(long rows, Batch nearest, List<Batch> states) {
    public static final Carry NONE = new Carry(0, new Batch(0, List.of()), List.of());
  }

  /** The window over all of its rows. */
  public static WindowRange whole(Window window) {
    return new WindowRange(window, Carry.NONE, Carry.NONE);
  }

  @Override
  public List<Type> types() {
    return window.types();
  }

  @Override
  public List<Plan> inputs() {
    return window.inputs();
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new WindowRange((Window) window.mapInputs(rewrite), before, after);
  }

  @Override
  public String describe() {
    return "Window over one range";
  }
}
