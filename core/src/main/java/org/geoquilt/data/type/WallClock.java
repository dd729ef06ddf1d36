package org.geoquilt.data.type;

import static org.geoquilt.data.type.Times.MICROS_PER_DAY;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;

/**
 * What one zone's clocks show at many instants. It remembers the offset of each day on which that
 * stays the same, since a zone's rules take a search for each instant. For one thread.
 */
public final class WallClock {
  /** The days of eleven years have places of their own. */
  private static final int DAYS = 1 << 12;

  /** So few instants are not worth the tables. */
  private static final int FEW = 64;

  /** The first day of 2020. */
  private static final long RECENT_DAY = 18_262;

  private final ZoneId zone;
  private long[] days;
  private int[] offsets;
  private int searches;

  public WallClock(ZoneId zone) {
    this.zone = zone;
  }

  /** Returns the timestamp that the clocks show at an instant. */
  public long at(long instant) {
    return Math.addExact(instant, offsetSeconds(instant) * Times.MICROS_PER_SECOND);
  }

  private int offsetSeconds(long instant) {
    if (zone instanceof ZoneOffset fixed) {
      return fixed.getTotalSeconds();
    }
    long day = Math.floorDiv(instant, MICROS_PER_DAY);
    int place = (int) day & (DAYS - 1);
    return days != null && days[place] == day ? offsets[place] : search(instant, day, place);
  }

  private int search(long instant, long day, int place) {
    if (++searches == FEW) {
      days = new long[DAYS];
      offsets = new int[DAYS];
      Arrays.fill(days, Long.MIN_VALUE);
    }
    int offset = Times.offsetSeconds(instant, zone);
    if (days != null && Times.keepsOffset(day * MICROS_PER_DAY, MICROS_PER_DAY, zone)) {
      days[place] = day;
      offsets[place] = offset;
    }
    return offset;
  }

  /** Returns a day on which the clocks show each minute once. */
  public long steadyDay() {
    long day = RECENT_DAY;
    while (!Times.keepsOffset((day - 1) * MICROS_PER_DAY, 3 * MICROS_PER_DAY, zone)) {
      day++;
    }
    return day;
  }

  /** Returns an instant at which the clocks show a day, which they have not skipped whole. */
  public long instantIn(long day) {
    long start = day * MICROS_PER_DAY;
    if (zone instanceof ZoneOffset fixed) {
      return start - fixed.getTotalSeconds() * Times.MICROS_PER_SECOND;
    }
    long instant = Times.instant(start, zone);
    return Math.floorDiv(at(instant), MICROS_PER_DAY) == day
        ? instant
        : Times.instant(start + MICROS_PER_DAY - 1, zone);
  }
}
