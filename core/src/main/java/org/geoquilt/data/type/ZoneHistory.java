package org.geoquilt.data.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The time zone database's {@code backzone}. Java has one set of rules for all the zones whose
 * clocks have agreed since 1970, so before then Oslo would have Berlin's. These are their own.
 */
final class ZoneHistory {
  /** Every line of the table goes on beyond this, and agrees there with Java's rules. */
  private static final long END = 366 * Times.MICROS_PER_DAY;

  /** No line goes on beyond this, which is in 1998. */
  private static final long LAST = 28 * END;

  /** A zone's own rules, and the time from which Java's are the same. */
  private record Past(ZoneRules rules, long end) {}

  private ZoneHistory() {}

  /** Loaded when it is first needed. */
  private static final class Table {
    static final Map<String, Past> PASTS = read();
  }

  /** The rules that hold around a time, which may be an instant or what the clocks show. */
  static ZoneRules rulesAt(long timestamp, ZoneId zone) {
    Past past =
        timestamp >= LAST || zone instanceof ZoneOffset ? null : Table.PASTS.get(zone.getId());
    return past != null && timestamp < past.end ? past.rules : zone.getRules();
  }

  private static Map<String, Past> read() {
    try {
      return Resources.readLines(Resources.getResource(ZoneHistory.class, "backzone.txt"), UTF_8)
          .stream()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" ", -1))
          .collect(Collectors.toUnmodifiableMap(fields -> fields[0], ZoneHistory::past));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A name, the first offset, and then pairs of an instant and the offset from then on. */
  private static Past past(String[] fields) {
    ZoneOffset first = offset(fields[1]);
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    for (int i = 2; i < fields.length; i += 2) {
      ZoneOffset before = offset(fields[i - 1]);
      LocalDateTime time = LocalDateTime.ofEpochSecond(Long.parseLong(fields[i]), 0, before);
      changes.add(ZoneOffsetTransition.of(time, before, offset(fields[i + 1])));
    }
    long last = changes.isEmpty() ? 0 : changes.getLast().toEpochSecond() * Times.MICROS_PER_SECOND;
    return new Past(
        ZoneRules.of(first, first, List.of(), changes, List.of()),
        Math.max(END, last + 2 * Times.MICROS_PER_DAY));
  }

  private static ZoneOffset offset(String seconds) {
    return ZoneOffset.ofTotalSeconds(Integer.parseInt(seconds));
  }
}
