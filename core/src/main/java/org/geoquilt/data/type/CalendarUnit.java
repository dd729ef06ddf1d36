package org.geoquilt.data.type;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The units of time that intervals, {@code extract} and {@code date_trunc} know. */
public enum CalendarUnit {
  MICROSECOND(0, 0, 1, "microsecond microseconds us usec usecs"),
  MILLISECOND(0, 0, 1000, "millisecond milliseconds ms msec msecs"),
  SECOND(0, 0, Times.MICROS_PER_SECOND, "second seconds s sec secs"),
  MINUTE(0, 0, Times.MICROS_PER_MINUTE, "minute minutes m min mins"),
  HOUR(0, 0, Times.MICROS_PER_HOUR, "hour hours h hr hrs"),
  DAY(0, 1, 0, "day days d"),
  WEEK(0, 7, 0, "week weeks w"),
  MONTH(1, 0, 0, "month months mon mons"),
  QUARTER(3, 0, 0, "quarter qtr"),
  YEAR(12, 0, 0, "year years y yr yrs"),
  DECADE(120, 0, 0, "decade decades dec decs"),
  CENTURY(1200, 0, 0, "century centuries c cent"),
  MILLENNIUM(12_000, 0, 0, "millennium millennia mil mils");

  private static final Map<String, CalendarUnit> BY_SPELLING = new HashMap<>();

  static {
    for (CalendarUnit unit : values()) {
      Stream.of(unit.spellings.split(" ", -1)).forEach(name -> BY_SPELLING.put(name, unit));
    }
  }

  private final int months;
  private final int days;
  private final long micros;
  private final String spellings;

  CalendarUnit(int months, int days, long micros, String spellings) {
    this.months = months;
    this.days = days;
    this.micros = micros;
    this.spellings = spellings;
  }

  public static Optional<CalendarUnit> named(String name) {
    return Optional.ofNullable(BY_SPELLING.get(name.toLowerCase(Locale.ROOT)));
  }

  public Interval length() {
    return new Interval(months, days, micros);
  }
}
