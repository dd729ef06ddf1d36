package org.geoquilt.plan;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * One aggregate, by PostgreSQL's name in lower case. {@link AggregateSignature} lists them.
 *
 * @param arguments input columns; none for {@code count(*)}
 * @param filter a boolean input column, or -1
 * @param order the order in which the aggregate sees its rows, if that was asked for
 */
public record AggregateCall(
    String function,
    List<Integer> arguments,
    boolean distinct,
    int filter,
    List<SortKey> order,
    Type type) {
  /** A shape with the convex hull of what {@code st_collect} gives. Only the optimiser calls it. */
  public static final String HULL_OF_COLLECTION = "hull_of_collection";

  /** The same for {@code st_union}. */
  public static final String HULL_OF_UNION = "hull_of_union";

  /** An interval that holds a percentile, whose arguments it takes. Only the optimiser calls it. */
  public static final String PERCENTILE_BOUNDS = "bounds_of_percentile";

  /**
   * The number of distinct values of a unique column, of which a task may count some by itself.
   * Only the optimiser calls it.
   */
  public static final String COUNT_OF_KEYS = "count_of_keys";

  /** The sum of counts, which is 0 for no rows. Only the optimiser calls it. */
  public static final String WEIGHTED_COUNT = "weighted_count";

  /** The input columns that it reads, each once. */
  public List<Integer> columns() {
    return Stream.of(arguments.stream(), order.stream().map(SortKey::column), Stream.of(filter))
        .flatMap(some -> some)
        .filter(column -> column >= 0)
        .distinct()
        .toList();
  }

  /** The same call, after its input's columns have moved. */
  public AggregateCall renumber(IntUnaryOperator position) {
    return new AggregateCall(
        function,
        arguments.stream().map(position::applyAsInt).toList(),
        distinct,
        filter < 0 ? -1 : position.applyAsInt(filter),
        order.stream().map(key -> key.on(position.applyAsInt(key.column()))).toList(),
        type);
  }

  static String describe(int keyCount, List<AggregateCall> calls) {
    String keys = keyCount == 0 ? "" : " by " + keyCount + (keyCount == 1 ? " key" : " keys");
    String names =
        calls.stream()
            .map(call -> call.function + (call.distinct ? " distinct" : ""))
            .collect(Collectors.joining(", "));
    return calls.isEmpty() ? keys : keys + ": " + names;
  }
}
