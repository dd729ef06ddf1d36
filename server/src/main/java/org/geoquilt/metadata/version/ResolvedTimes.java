package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * Keeps a time from changing its meaning where a ZooKeeper that runs elsewhere dates the commits.
 * Its times go back with its leader's clock, so a commit can get a time that has been closed.
 *
 * <p>The latest resolved time is therefore noted with its version, as a promise that no time up to
 * it means a later version. An answer that breaks a promise is refused. A promise replaces the
 * earlier ones, but for those that a commit's time has broken.
 */
record ResolvedTimes(CatalogEntries entries, TimePages pages) {
  private static final String PATH = CatalogEntries.path(CatalogEntries.NOTES, "resolved-times");

  /**
   * Returns whether the time may mean the version, and if so it means no later one from now on.
   *
   * @param oldest the first version of history
   */
  boolean promise(VersionTime answer, long oldest) {
    return CatalogEntries.retry(() -> tryToPromise(answer, oldest));
  }

  private Optional<Boolean> tryToPromise(VersionTime answer, long oldest) {
    var stored = entries.read(PATH, CatalogProto.TimePage.parser());
    List<VersionTime> promises =
        new ArrayList<>(stored.map(read -> VersionTime.listIn(read.value())).orElse(List.of()));
    if (promises.stream().anyMatch(promise -> breaks(answer, promise))) {
      return Optional.of(false);
    } else if (!promises.isEmpty() && answer.micros() <= promises.getLast().micros()) {
      return Optional.of(true);
    }
    promises.removeIf(promise -> !isBroken(promise, oldest));
    promises.add(answer);
    return Optional.of(true)
        .filter(
            _ ->
                entries.apply(
                    List.of(CatalogEntries.replacing(PATH, stored, VersionTime.pageOf(promises)))));
  }

  private boolean isBroken(VersionTime promise, long oldest) {
    return pages.around(promise.micros(), oldest).stream()
        .anyMatch(commit -> breaks(commit, promise));
  }

  private static boolean breaks(VersionTime other, VersionTime promise) {
    return other.micros() <= promise.micros() && other.version() > promise.version();
  }
}
