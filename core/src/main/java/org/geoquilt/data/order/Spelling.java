package org.geoquilt.data.order;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Type;

/**
 * The order among values that are equal and yet can be told apart, such as 1.0 and 1.00, or a month
 * and 30 days. Wherever one must stand for several, it is the first in this order. So the choice
 * does not depend on which came first, and rows that are made again are the very same.
 */
public final class Spelling {
  private static final Comparator<Interval> LARGEST_UNITS =
      Comparator.comparingInt(Interval::months).thenComparingInt(Interval::days).reversed();

  private static final Comparator<String> SHORTEST =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private Spelling() {}

  /** Whether equal values of a type can differ. */
  public static boolean varies(Type type) {
    return switch (Objects.requireNonNullElse(type.element(), type)) {
      case REAL, DOUBLE, NUMERIC, INTERVAL, BPCHAR, JSONB, RECORD -> true;
      default -> false;
    };
  }

  /**
   * Of two values that {@link ValueOrder} takes to be equal, or two NULLs; 0 if they are the same.
   */
  public static int compare(Object left, Object right) {
    return switch (left) {
      case Double number -> Double.compare((Double) right, number);
      case BigDecimal number -> Integer.compare(number.scale(), ((BigDecimal) right).scale());
      case Interval interval -> LARGEST_UNITS.compare(interval, (Interval) right);
      case String text -> SHORTEST.compare(text, (String) right);
      case List<?> elements ->
          Arrays.compare(elements.toArray(), ((List<?>) right).toArray(), Spelling::compare);
      case null, default -> 0;
    };
  }
}
