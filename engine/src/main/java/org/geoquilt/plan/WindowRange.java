package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;

/**
 * A window over one range of its sort order. The range's first partition may begin before it, and
 * its last may go on after it; a <em>carry</em> tells what the functions need of those other rows.
 */
public record WindowRange(Window window, Carry before, Carry after) implements DistributedPlan {
  /**
   * The rows of a partition that lie on one side of a range.
   *
   * @param peerSets how many sets of peers they form, if a call needs that
   * @param nearest the first and the last of them, as many as a call can reach, in order
   * @param states for each call, aggregate states that add up to all these rows, if it needs them
   */
  public record Carry(long rows, long peerSets, Batch nearest, List<Batch> states) {
    public static final Carry NONE = new Carry(0, 0, new Batch(0, List.of()), List.of());
  }

  /**
   * One row that tells of a range's first and last partition, from which the carries are made.
   *
   * @param reach see {@link RangeDivision#reach}
   */
  public record Summary(Window window, int reach) implements DistributedPlan {
    @Override
    public List<Type> types() {
      return List.of(Type.BYTEA);
    }

    @Override
    public List<Plan> inputs() {
      return window.inputs();
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Summary((Window) window.mapInputs(rewrite), reach);
    }

    @Override
    public String describe() {
      return "Summary of one range";
    }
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
