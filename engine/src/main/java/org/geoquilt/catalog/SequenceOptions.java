package org.geoquilt.catalog;

import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * How a sequence counts, as in {@code pg_sequence}. The constructor refuses what PostgreSQL does.
 *
 * @param cache is only shown. No session keeps numbers beyond its statement
 */
public record SequenceOptions(
    Type type, long start, long increment, long min, long max, boolean cycle, long cache) {
  public SequenceOptions {
    if (increment == 0) {
      throw invalid("INCREMENT must not be zero");
    }
    requireInType("MAXVALUE", max, type);
    requireInType("MINVALUE", min, type);
    if (min >= max) {
      throw invalid("MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(min, max));
    }
    requireBetween("START", start, min, max);
    if (cache <= 0) {
      throw invalid("CACHE (%d) must be greater than zero".formatted(cache));
    }
  }

  /** The options of a serial column, which counts from 1 by 1. */
  public static SequenceOptions serial(Type type) {
    return new SequenceOptions(type, 1, 1, 1, greatest(type), false, 1);
  }

  public static long greatest(Type type) {
    return switch (type) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> Long.MAX_VALUE;
      default -> throw invalid("sequence type must be smallint, integer, or bigint");
    };
  }

  public static long least(Type type) {
    return -greatest(type) - 1;
  }

  /** Whether it gives every number from its position on, in ascending order, and none again. */
  public boolean countsUpByOne() {
    return increment == 1 && !cycle;
  }

  public boolean ascends() {
    return increment > 0;
  }

  /** Whether the sequence comes to one number before it comes to the other. */
  public boolean precedes(long number, long other) {
    return ascends() ? number < other : number > other;
  }

  /**
   * Returns the position from which the next number lies beyond a value. It moves by whole
   * increments, so that a sequence of odd numbers stays odd. A value that the sequence has passed,
   * or can never give, moves nothing.
   */
  public SequencePosition past(SequencePosition position, long value) {
    long last = position.last();
    return !contains(value) || precedes(value, last)
        ? position
        : new SequencePosition(last + stepsBetween(last, value) * increment, true);
  }

  /** Counts whole increments as an unsigned number. */
  private long stepsBetween(long from, long to) {
    return ascends()
        ? Long.divideUnsigned(to - from, increment)
        : Long.divideUnsigned(from - to, -increment);
  }

  public boolean contains(long value) {
    return value >= min && value <= max;
  }

  /** Throws unless a sequence with these options can be restarted with the value. */
  public void requireRestartable(long value) {
    requireBetween("RESTART", value, min, max);
  }

  /**
   * The numbers that follow a position: as many as are wanted, or all up to the limit. There are
   * none if the limit has been reached and the sequence does not cycle.
   */
  public Optional<NumberRun> after(SequencePosition position, long wanted) {
    long last = position.last();
    boolean beyond = increment > 0 ? last > max : last < min;
    long first;
    if (!beyond && !position.called()) {
      first = last;
    } else if (!beyond && stepsLeft(last) > 0) {
      first = last + increment;
    } else if (cycle) {
      first = increment > 0 ? min : max;
    } else {
      return Optional.empty();
    }
    return Optional.of(new NumberRun(first, increment, 1 + Math.min(wanted - 1, stepsLeft(first))));
  }

  /** The distance to the limit may need all 64 bits, and so is divided as an unsigned number. */
  private long stepsLeft(long from) {
    long steps = stepsBetween(from, ascends() ? max : min);
    return steps < 0 ? Long.MAX_VALUE : steps;
  }

  private static void requireInType(String option, long value, Type type) {
    if (value < least(type) || value > greatest(type)) {
      throw invalid(
          "%s (%d) is out of range for sequence data type %s"
              .formatted(option, value, type.sqlName()));
    }
  }

  private static void requireBetween(String option, long value, long min, long max) {
    if (value < min) {
      throw invalid(
          "%s value (%d) cannot be less than MINVALUE (%d)".formatted(option, value, min));
    } else if (value > max) {
      throw invalid(
          "%s value (%d) cannot be greater than MAXVALUE (%d)".formatted(option, value, max));
    }
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
