package org.geoquilt.session.state;

import com.google.common.base.Splitter;
import java.util.EnumSet;
import java.util.Set;
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * The values of the parameter {@code DateStyle}: a list of an output style, of which only ISO is
 * built, and the order in which a date's fields are read. A list without an order keeps the order.
 */
public final class DateStyleSetting {
  public static final String NAME = "DateStyle";
  static final String INITIAL = "ISO, MDY";

  private static final String PREFIX = "ISO, ";

  private DateStyleSetting() {}

  /** Returns the value of a new session that is given two values, one after the other. */
  public static String combine(String first, String second) {
    return accept(second, accept(first, INITIAL, INITIAL), INITIAL);
  }

  /**
   * Returns the value as PostgreSQL shows it.
   *
   * @param current the value that it replaces
   * @param initial the value that the word DEFAULT stands for
   */
  static String accept(String value, String current, String initial) {
    Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
    String kept = current;
    for (String word : Splitter.on(',').trimResults().split(value.isBlank() ? "iso" : value)) {
      switch (Setting.key(word).replaceFirst("^\"(.*)\"$", "$1")) {
        case "iso" -> {}
        case "default" -> kept = initial;
        case "mdy", "us", "noneuro", "noneuropean" -> orders.add(DateOrder.MDY);
        case "dmy", "euro", "european" -> orders.add(DateOrder.DMY);
        case "ymd" -> orders.add(DateOrder.YMD);
        case "sql", "postgres", "postgresql", "german" ->
            throw SqlException.unsupported(
                "printing dates in the style \"" + word + "\"",
                "Use 'ISO, DMY', 'ISO, MDY' or 'ISO, YMD', and to_char for another output.");
        default -> throw invalid(value);
      }
    }
    if (orders.size() > 1) {
      throw invalid(value);
    }
    return orders.isEmpty() ? kept : PREFIX + orders.iterator().next();
  }

  /** Returns the order of a value that was accepted. */
  static DateOrder order(String accepted) {
    return DateOrder.valueOf(accepted.substring(PREFIX.length()));
  }

  private static SqlException invalid(String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + NAME + "\": \"" + value + "\"",
        "Give ISO and at most one of MDY, DMY and YMD.",
        null);
  }
}
