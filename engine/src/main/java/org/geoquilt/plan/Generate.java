package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;

/**
 * Each row, once for each value that a set-returning function gives for it, followed by that value.
 *
 * @param arguments input columns; if one is NULL there are no values
 * @param withOrdinality whether a further column numbers each row's values, from 1
 * @param outer whether a row with no values is kept, with NULL for both
 */
public record Generate(
    Plan input,
    Function function,
    List<Integer> arguments,
    Type type,
    boolean withOrdinality,
    boolean outer)
    implements Plan {
  /** Where the values come from. */
  public enum Function {
    /**
     * Start, stop and step: three integers, three numerics, or two timestamps and an interval.
     * Instants may be followed by the id of the zone in which they step, if that is not UTC.
     */
    SERIES,
    /** The elements of an array. */
    ELEMENTS
  }

  @Override
  public List<Type> types() {
    return Stream.concat(
            input.types().stream(), withOrdinality ? Stream.of(type, Type.BIGINT) : Stream.of(type))
        .toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(input);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new Generate(rewrite.apply(input), function, arguments, type, withOrdinality, outer);
  }
}
