package org.geoquilt.scan;

import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * Incremental delete vectors: the rows of a segment that some segments of tombstones name.
 *
 * <p>Every task needs the whole vector before its first row, so the latest few stay for as long as
 * their segment does, at a bit a row each at most. A segment keeps the very same vector until it
 * loses another row, however the tombstones are merged. What each segment of tombstones adds is
 * kept in the cache, and may go.
 */
final class DeleteVectors {
  private static final int KEPT_VECTORS = 2;

  /** Matching fewer rows costs less than an entry, and n small statements would make n² of them. */
  private static final int LEAST_ROWS_TO_KEEP = 64;

  /** The latest first. No value refers to a segment, or that would never go. */
  private static final Map<Segment, List<Vector>> KEPT = new MapMaker().weakKeys().makeMap();

  /**
   * A segment's deleted rows.
   *
   * @param tombstones the segments of tombstones that have been matched with it
   * @param sources those of them that name any of its rows
   */
  private record Vector(Set<Object> tombstones, Set<Object> sources, DeletedRows rows) {}

  private final DerivedDataCache cache;
  private final Map<Object, Segment> tombstones = new HashMap<>();
  private final Set<Object> identities;

  DeleteVectors(List<Split> splits, DerivedDataCache cache) {
    this.cache = cache;
    splits.forEach(split -> tombstones.put(cache.identity(split.segment()), split.segment()));
    identities = Set.copyOf(tombstones.keySet());
  }

  DeletedRows of(Segment segment) {
    Vector start = null;
    for (Vector kept : KEPT.getOrDefault(segment, List.of())) {
      if (identities.containsAll(kept.sources)) {
        if (kept.tombstones.containsAll(identities)) {
          return kept.rows;
        }
        start = start == null ? kept : start;
      }
    }
    Vector extended =
        extend(segment, start == null ? new Vector(Set.of(), Set.of(), DeletedRows.NONE) : start);
    KEPT.merge(
        segment,
        List.of(extended),
        (old, made) ->
            Stream.concat(
                    made.stream(), old.stream().filter(kept -> !kept.tombstones.equals(identities)))
                .limit(KEPT_VECTORS)
                .toList());
    return extended.rows;
  }

  private Vector extend(Segment segment, Vector start) {
    Set<Object> sources = new HashSet<>(start.sources);
    List<int[]> added = new ArrayList<>();
    for (Object identity : identities) {
      int[] rows = start.tombstones.contains(identity) ? new int[0] : named(segment, identity);
      if (rows.length > 0) {
        sources.add(identity);
        added.add(rows);
      }
    }
    if (added.isEmpty()) {
      return new Vector(identities, start.sources, start.rows);
    }
    int[] more = Ints.concat(added.toArray(int[][]::new));
    Arrays.sort(more);
    DeletedRows rows = start.rows.plus(more);
    DeletedRows same =
        KEPT.getOrDefault(segment, List.of()).stream()
            .map(Vector::rows)
            .filter(rows::hasSameRows)
            .findAny()
            .orElse(rows);
    return new Vector(identities, sources, same);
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

  private static int[] match(Segment segment, Segment names) {
    return TombstoneMatches.of(segment, names).rows();
  }
}
