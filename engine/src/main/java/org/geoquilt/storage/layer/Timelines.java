package org.geoquilt.storage.layer;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.stream.Stream;

/**
 * The history of a catalog, much as PostgreSQL's timelines record it. A catalog that comes back
 * from old disks gives the same versions to other changes. That takes a start of its coordinators,
 * and each start draws a random token, so two histories show where they parted.
 *
 * @param catalog its identity, in which a clone differs from its original
 * @param forks the version from which it went on after each forced recovery. Each ends a timeline
 * @param version of the catalog when this was read
 * @param starts the latest ones, in order
 */
public record Timelines(String catalog, List<Long> forks, long version, List<Start> starts) {
  /** A coordinator's start, and the version of the catalog at that moment. */
  public record Start(long number, long token, long version) {}

  /** For layers that are only read, by a store without a catalog. */
  public static final Timelines UNKNOWN = new Timelines("", List.of(), 0, List.of());

  public Timelines {
    forks = List.copyOf(forks);
    starts = List.copyOf(starts);
  }

  /** Whether an operator has given the earlier history up, by a forced recovery or a clone. */
  boolean supersedes(Timelines earlier) {
    return current() > earlier.current() || !catalog.equals(earlier.catalog);
  }

  /** The last version that means the same in both histories. */
  long lastSharedVersion(Timelines earlier) {
    long firstListed = starts.isEmpty() ? 0 : starts.getFirst().number;
    long lastShared =
        starts.stream()
            .filter(earlier.starts::contains)
            .mapToLong(Start::number)
            .max()
            .orElse(firstListed - 1);
    return Stream.concat(starts.stream(), earlier.starts.stream())
        .filter(start -> start.number > lastShared)
        .mapToLong(Start::version)
        .reduce(Longs.min(version, earlier.version, endOf(earlier.current())), Math::min);
  }

  /** The number of the timeline in which the catalog commits now. */
  int current() {
    return forks.size();
  }

  /** The last version of a timeline that the catalog has not given up. */
  long endOf(int timeline) {
    return forks.stream().skip(timeline).reduce(Long.MAX_VALUE, Math::min);
  }
}
