package org.geoquilt.scan;

import com.google.common.collect.MapMaker;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Incremental delete vectors: the rows of a segment that some segments of tombstones name.
 *
 * <p>Every task needs the whole vector before its first row, so the latest few stay for as long as
 * their segment does, at a bit a row each, and a further deletion only adds to a copy of one. What
 * each segment of tombstones adds is kept in the cache, and may go.
 */
final class DeleteVectors {
  private static final int KEPT_VECTORS = 2;

  /** Matching fewer rows costs less than an entry, and n small statements would make n² of them. */
  private static final int LEAST_ROWS_TO_KEEP = 64;

  /** The latest first. No value refers to a segment, or that would never go. */
  private static final Map<Segment, List<Vector>> KEPT = new MapMaker().weakKeys().makeMap();

  private record Vector(Set<Object> tombstones, BitSet rows) {}

  private final DerivedDataCache cache;
  private final Map<Object, Segment> tombstones = new HashMap<>();
  private final Set<Object> identities;

  DeleteVectors(List<Split> splits, DerivedDataCache cache) {
    this.cache = cache;
    splits.forEach(split -> tombstones.put(cache.identity(split.segment()), split.segment()));
    identities = Set.copyOf(tombstones.keySet());
  }

  /** It may be shared, and is not to be changed. */
  BitSet of(Segment segment) {
    Vector start = new Vector(Set.of(), new BitSet(0));
    for (Vector kept : KEPT.getOrDefault(segment, List.of())) {
      if (kept.tombstones.size() > start.tombstones.size()
          && identities.containsAll(kept.tombstones)) {
        start = kept;
      }
    }
    if (start.tombstones.size() == identities.size()) {
      return start.rows;
    }
    BitSet rows = BitSet.valueOf(start.rows.toLongArray());
    for (Object identity : identities) {
      if (!start.tombstones.contains(identity)) {
        IntStream.of(named(segment, identity)).forEach(rows::set);
      }
    }
    KEPT.merge(
        segment,
        List.of(new Vector(identities, BitSet.valueOf(rows.toLongArray()))),
        (old, made) ->
            Stream.concat(
                    made.stream(), old.stream().filter(kept -> !kept.tombstones.equals(identities)))
                .limit(KEPT_VECTORS)
                .toList());
    return rows;
  }

  private int[] named(Segment segment, Object identity) {
    Segment names = tombstones.get(identity);
    return Math.min(segment.rows(), names.rows()) < LEAST_ROWS_TO_KEEP
        ? match(segment, names)
        : cache.value(
            segment,
            identity,
            () -> match(segment, names),
            rows -> (long) Integer.BYTES * rows.length);
  }

  /** Searches the larger for each row of the smaller. */
  private static int[] match(Segment segment, Segment names) {
    if (names.rows() <= segment.rows()) {
      return IntStream.range(0, names.rows())
          .map(row -> find(segment, names, row))
          .filter(row -> row >= 0)
          .toArray();
    }
    BitSet foreign = segment.foreignRows();
    return IntStream.range(0, segment.rows())
        .filter(row -> !foreign.get(row) && find(names, segment, row) >= 0)
        .toArray();
  }

  private static int find(Segment searched, Segment other, int row) {
    Checkpoint.poll();
    return SegmentIndex.find(searched, other.homeKey(row), other.rowId(row));
  }
}
