package org.geoquilt.metadata.version;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * Measures the age of versions in the cluster's running time, which successive controllers add up
 * by their monotonic clocks. No wall clock has a part in it. The running time never advances by
 * more than has passed, so a version is at least as old as this says. For one thread.
 *
 * <p>A note lists marks, each of which says that a version had been committed by some running time.
 * The last mark has the present running time.
 */
public final class VersionAges {
  private static final String PATH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "running-times");

  /** So many marks are kept over one retention, which is one a minute for a day's. */
  private static final int MARKS = 1440;

  /** The running time is stored at least this often, so that a restart loses little of it. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private final CatalogEntries entries;
  private final LongSupplier nanos;

  /** The marks as this last read or wrote them. If they differ, another has counted meanwhile. */
  private List<VersionTime> known = List.of();

  private long knownSince;

  public VersionAges(CatalogEntries entries, LongSupplier nanos) {
    this.entries = entries;
    this.nanos = nanos;
  }

  /**
   * Counts the time since the last call, and returns the latest version that is known to be as old
   * as the retention, or 0.
   *
   * @param head a version that had been committed before this call
   */
  public long advance(long head, Duration retention) {
    Optional<CatalogEntries.Read<CatalogProto.TimePage>> stored =
        entries.read(PATH, CatalogProto.TimePage.parser());
    List<VersionTime> marks =
        stored.map(read -> VersionTime.listIn(read.value())).orElse(List.of());
    long now = nanos.getAsLong();
    if (marks.isEmpty() || !marks.equals(known)) {
      known = marks;
      knownSince = now;
    }
    long elapsed = TimeUnit.NANOSECONDS.toMicros(now - knownSince);
    long kept = TimeUnit.MICROSECONDS.convert(retention);
    long longest = TimeUnit.MICROSECONDS.convert(LONGEST_PAUSE);
    if (marks.isEmpty() || elapsed >= Math.min(kept / MARKS, longest)) {
      // Not even a monotonic clock that jumps can count for much.
      long running =
          marks.isEmpty() ? 0 : marks.getLast().micros() + Math.min(elapsed, 2 * longest);
      List<VersionTime> next = adding(new VersionTime(head, running), marks, kept);
      if (entries.apply(
          List.of(CatalogEntries.replacing(PATH, stored, VersionTime.pageOf(next))))) {
        known = next;
        knownSince = now;
      }
    }
    return oldEnough(known, kept).map(VersionTime::version).orElse(0L);
  }

  private static Optional<VersionTime> oldEnough(List<VersionTime> marks, long kept) {
    return marks.reversed().stream()
        .filter(mark -> marks.getLast().micros() - mark.micros() >= kept)
        .findFirst();
  }

  private static List<VersionTime> adding(VersionTime added, List<VersionTime> old, long kept) {
    List<VersionTime> marks = new ArrayList<>(old);
    if (marks.size() > 1) {
      VersionTime before = marks.get(marks.size() - 2);
      if (marks.getLast().version() <= before.version()
          || marks.getLast().micros() - before.micros() < kept / MARKS) {
        marks.removeLast();
      }
    }
    marks.add(added);
    return marks.subList(oldEnough(marks, kept).map(marks::indexOf).orElse(0), marks.size());
  }
}
