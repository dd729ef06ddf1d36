package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * How a window's rows may be cut into ranges, each of which is computed by a {@link WindowRange}.
 *
 * <p>Peers stay together if a call depends on them, so {@code rank() OVER (ORDER BY year)} has each
 * year on one worker. A partition cannot be cut at all for RANGE or GROUPS with an offset, an
 * offset that varies or exceeds 1,024 rows, an unbounded frame that leaves out its own row, or an
 * unbounded frame of an aggregate that depends on the order.
 *
 * @param keys whose ranges these are; equal rows stay together
 * @param reach how many rows a call can see beyond its range, or at an end of its partition
 * @param tieBreaks for the window. Two sorts by them agree in all that a call reads of such rows
 */
public record RangeDivision(List<SortKey> keys, int reach, List<SortKey> tieBreaks) {
  private static final int MOST_REACH = 1024;
  private static final long TOO_FAR = Integer.MAX_VALUE;

  /** Columns that only serve to cut rows that the window's own keys do not part. */
  private static final int MOST_EXTRA_KEYS = 3;

  /** Nothing if a call needs more of other ranges than a carry tells. */
  public static Optional<RangeDivision> of(Window window) {
    long reach =
        window.calls().stream().mapToLong(call -> reach(call, window.input())).max().orElse(0);
    if (reach > MOST_REACH) {
      return Optional.empty();
    }
    List<SortKey> leading =
        PlanBuilder.concat(SortKey.ascending(window.partition()), window.order());
    List<SortKey> tieBreaks = window.tieBreaks();
    if (reach > 0) {
      Stream<Integer> read =
          window.calls().stream().flatMap(call -> call.function().columns().stream());
      tieBreaks = PlanBuilder.concat(tieBreaks, notAmong(window.sortKeys(), read));
    }
    List<SortKey> keys = leading;
    if (window.calls().stream().noneMatch(RangeDivision::needsPeers)) {
      keys = PlanBuilder.concat(leading, tieBreaks);
      keys =
          PlanBuilder.concat(
              keys,
              notAmong(keys, cheapToCompare(window.input().types())).stream()
                  .limit(MOST_EXTRA_KEYS)
                  .toList());
    }
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(new RangeDivision(keys, (int) reach, tieBreaks));
  }

  private static Stream<Integer> cheapToCompare(List<Type> types) {
    return IntStream.range(0, types.size())
        .filter(
            column ->
                types.get(column).storage() != Type.Storage.OBJECT || types.get(column).isString())
        .boxed();
  }

  private static List<SortKey> notAmong(List<SortKey> keys, Stream<Integer> columns) {
    return SortKey.ascending(
        columns
            .distinct()
            .filter(column -> keys.stream().noneMatch(key -> key.column() == column))
            .toList());
  }

  private static boolean needsPeers(WindowCall call) {
    return switch (call.function().function()) {
      case "rank", "dense_rank", "percent_rank", "cume_dist" -> true;
      case "row_number", "ntile", "lag", "lead" -> false;
      default -> call.unit() != WindowCall.Unit.ROWS && (call.start() == 0 || call.end() == 0);
    };
  }

  private static long reach(WindowCall call, Plan input) {
    String function = call.function().function();
    List<Integer> arguments = call.function().arguments();
    return switch (function) {
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist" -> 0;
      case "ntile" -> count(input, arguments.getFirst()) == TOO_FAR ? TOO_FAR : 0;
      case "lag", "lead" -> arguments.size() == 1 ? 1 : count(input, arguments.get(1));
      case "first_value", "last_value" -> ofFrame(call) + 1;
      case "nth_value" -> ofFrame(call) + count(input, arguments.get(1));
      case "st_clusterdbscan",
          "st_clusterkmeans",
          WindowCall.CLUSTER_IN_CELL,
          WindowCall.CLUSTER_NUMBER ->
          TOO_FAR;
      default ->
          !call.isUnbounded() || AggregateSignature.isOrderInsensitive(function)
              ? ofFrame(call)
              : TOO_FAR;
    };
  }

  private static long count(Plan input, int column) {
    return PlanBuilder.constantAt(input, column) instanceof Long count ? Math.abs(count) : TOO_FAR;
  }

  /**
   * A carry's state is of all the rows on its side, so an unbounded frame must hold its own row.
   */
  private static long ofFrame(WindowCall call) {
    long back = call.start() == WindowCall.UNBOUNDED_PRECEDING ? 0 : Math.abs(call.start());
    long ahead = call.end() == WindowCall.UNBOUNDED_FOLLOWING ? 0 : Math.abs(call.end());
    long rows = Math.min(TOO_FAR, Math.max(back, ahead));
    return (rows > 0 && call.unit() != WindowCall.Unit.ROWS)
            || (call.isUnbounded() && (call.start() > 0 || call.end() < 0))
        ? TOO_FAR
        : rows;
  }
}
