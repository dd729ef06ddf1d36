package org.geoquilt.cluster.worker;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.Rim;

/**
 * One whole copy of a neighbour's rim, and its last few extensions. Each extension is that copy
 * with the rows that had been inserted since, so a load costs neither a new copy nor its indexes.
 * The older ones serve queries whose snapshots are a moment old. Not thread-safe.
 */
final class RimVersions {
  private static final int MOST_EXTENSIONS = 4;

  /** The newest first, and the whole copy last. */
  private final List<Rim> versions = new ArrayList<>();

  RimVersions(Rim whole) {
    versions.add(whole);
  }

  Rim whole() {
    return versions.getLast();
  }

  /** The newest that is no newer than this version of the table. */
  Optional<Rim> at(long version) {
    return versions.stream().filter(rim -> rim.copied() <= version).findFirst();
  }

  void update(UnaryOperator<Rim> change) {
    versions.replaceAll(change);
  }

  void extend(Rim inserted) {
    versions.addFirst(whole().plus(inserted));
    if (versions.size() > MOST_EXTENSIONS + 1) {
      Sets.difference(segments(versions.remove(MOST_EXTENSIONS)), segments(whole()))
          .forEach(SegmentFile::markClosed);
    }
  }

  private static Set<SegmentFile> segments(Rim rim) {
    return ImmutableSet.copyOf(Iterables.concat(rim.rows(), rim.tombstones()));
  }

  long bytes() {
    return versions.stream().mapToLong(Rim::bytes).sum();
  }

  /** Lets go of the segments if they can serve no key again, and says whether it did. */
  boolean closeIfUseless() {
    if (!whole().undeleted().isEmpty()) {
      return false;
    }
    versions.forEach(rim -> segments(rim).forEach(SegmentFile::markClosed));
    return true;
  }
}
