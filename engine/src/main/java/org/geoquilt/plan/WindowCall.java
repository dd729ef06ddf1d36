package org.geoquilt.plan;

/**
 * A function over a row's frame: an aggregate, or one of {@code row_number}, {@code rank}, {@code
 * dense_rank}, {@code percent_rank}, {@code cume_dist}, {@code ntile(n)}, {@code lag(x[, n[,
 * default]])}, {@code lead}, {@code first_value(x)}, {@code last_value(x)} and {@code nth_value(x,
 * n)}.
 *
 * @param start the frame's first unit, counted from the row's own: negative is PRECEDING, 0 is
 *     CURRENT ROW and {@link #UNBOUNDED_PRECEDING} the start of the partition
 * @param end the frame's last unit, likewise
 * @param days null unless the frame is a range of instants in a zone whose days differ in length
 */
public record WindowCall(AggregateCall function, Unit unit, long start, long end, LocalDays days) {
  public static final long UNBOUNDED_PRECEDING = Long.MIN_VALUE;
  public static final long UNBOUNDED_FOLLOWING = Long.MAX_VALUE;

  /**
   * DBSCAN within one cell, of {@code (x, y, distance, least neighbours, cell)}: a label that no
   * other cell gives, times {@link #ROLES}, plus the point's role. Only the optimiser calls it.
   */
  public static final String CLUSTER_IN_CELL = "cluster_in_cell";

  public static final int ROLES = 3;

  /**
   * Of links {@code (label, other label)}: the number of the first's connected component, counted
   * in the order of the rows. Only the optimiser calls it.
   */
  public static final String CLUSTER_NUMBER = "cluster_number";

  /** What a frame's bounds count. */
  public enum Unit {
    ROWS,
    /** Sets of peers. RANGE without an offset means the same. */
    GROUPS,
    /** The stored values of the only ordering column: an integer, days or microseconds. */
    RANGE
  }

  /**
   * How many days of each bound, signed as it is, go by the clocks of the zone with this id. The
   * bound itself counts them as 24 hours each.
   */
  public record LocalDays(String zone, int start, int end) {}

  public WindowCall(AggregateCall function, Unit unit, long start, long end) {
    this(function, unit, start, end, null);
  }

  /** A call with SQL's default frame: from the start of the partition to the row's last peer. */
  public WindowCall(AggregateCall function) {
    this(function, Unit.GROUPS, UNBOUNDED_PRECEDING, 0);
  }

  /** Another function over the same frame. */
  public WindowCall withFunction(AggregateCall other) {
    return new WindowCall(other, unit, start, end, days);
  }

  /** Whether the frame goes to an end of its partition. */
  public boolean isUnbounded() {
    return start == UNBOUNDED_PRECEDING || end == UNBOUNDED_FOLLOWING;
  }

  /** Whether each row's result is sure to be the same in whatever order peers come. */
  public boolean treatsPeersAlike() {
    return switch (function.function()) {
      case "rank", "dense_rank", "percent_rank", "cume_dist", "st_clusterdbscan", CLUSTER_IN_CELL ->
          true;
      default -> unit != Unit.ROWS && AggregateSignature.isOrderInsensitive(function.function());
    };
  }
}
