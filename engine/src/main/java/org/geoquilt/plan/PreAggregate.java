package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * Pre-aggregation: a scan of points in which one row may stand for several that have the same
 * matches by every {@link SpatialJoin} that follows it directly. Each row is followed by the totals
 * of those that it stands for. Nothing above may read the scan's own columns, except to probe.
 *
 * @param geometry the scan's tiled column
 */
public record PreAggregate(Scan scan, int geometry, List<Total> totals) implements Plan {
  /** The aggregate that adds up its first argument where its others are not NULL, from zero. */
  public static final String WEIGHTED_COUNT = "weighted_count";

  /** What a total makes of the values that are not NULL. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX
  }

  /**
   * One total.
   *
   * @param column one of the scan's that is stored as longs, of 32 bits for a sum; -1 to count rows
   */
  public record Total(Kind kind, int column) {
    public static final Total ROWS = new Total(Kind.COUNT, -1);

    public Type type(Scan scan) {
      return kind == Kind.COUNT || kind == Kind.SUM ? Type.BIGINT : scan.types().get(column);
    }
  }

  @Override
  public List<Type> types() {
    return Stream.concat(scan.types().stream(), totals.stream().map(total -> total.type(scan)))
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(scan);
  }

  /** Pre-aggregation is one step with its scan. */
  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }
}
