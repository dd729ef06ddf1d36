package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.order.Spelling;
import org.geoquilt.data.type.Type;

/**
 * Each row, followed by one column for each call. The rows come out in no promised order.
 *
 * @param tieBreaks the order among peers, which remain peers. It is total, or else empty
 */
public record Window(
    Plan input,
    List<Integer> partition,
    List<SortKey> order,
    List<SortKey> tieBreaks,
    List<WindowCall> calls)
    implements Plan {
  /** With peers in the order in which they arrive. */
  public Window(Plan input, List<Integer> partition, List<SortKey> order, List<WindowCall> calls) {
    this(input, partition, order, List.of(), calls);
  }

  /** The order in which the calls see the rows. */
  public List<SortKey> sortKeys() {
    return Stream.of(SortKey.ascending(partition), order, tieBreaks).flatMap(List::stream).toList();
  }

  /**
   * Returns the same calls over wider rows, apart for each value of a key.
   *
   * @param start where this window's input begins among the columns of those rows
   */
  public Window within(Plan rows, List<Integer> key, int start) {
    return new Window(
        rows,
        PlanBuilder.concat(key, PlanBuilder.shift(partition, start)),
        PlanBuilder.shiftOrder(order, start),
        PlanBuilder.shiftOrder(tieBreaks, start),
        calls.stream()
            .map(call -> call.withFunction(PlanBuilder.shift(call.function(), start)))
            .toList());
  }

  /** Whether peers are the very same in every column, so that it does not show which came first. */
  boolean hasEqualPeers() {
    return sortKeys().stream().map(SortKey::column).distinct().count() == input.types().size()
        && input.types().stream().noneMatch(Spelling::varies);
  }

  @Override
  public List<Type> types() {
    return Stream.concat(input.types().stream(), calls.stream().map(call -> call.function().type()))
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Window(rewrite.apply(input), partition, order, tieBreaks, calls);
  }
}
