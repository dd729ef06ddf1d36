package org.geoquilt.join.index;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.DerivedDataCache.PairIndex;
import org.geoquilt.storage.Segment;

/**
 * Gives a new segment the join indexes that queries are using of the segments like it, before any
 * query can see it. It pairs the new one only with segments that will last, so the work does not
 * grow with the number of a feed's.
 */
public final class AnticipatedIndexes {
  private AnticipatedIndexes() {}

  /** Whether a segment is large enough to outlive the next small merges. */
  public static boolean willLast(Segment segment) {
    return segment.ownRows()
        >= (segment.onlyPoints() ? JoinIndex.FEW_POINTS : JoinIndex.FEW_SHAPES);
  }

  /**
   * Builds them as far as they fit on the heap, and returns how many there are.
   *
   * @param models segments that may be of the new one's table
   * @param partners those that it may be joined to; the caller keeps them all open
   * @param isRecent takes the {@link System#nanoTime} at which a query last used an index
   * @param checkpoint called often; it may pause, or throw to stop
   */
  public static int build(
      Segment added,
      Collection<Segment> models,
      Set<Segment> partners,
      LongPredicate isRecent,
      DerivedDataCache cache,
      Runnable checkpoint) {
    Map<JoinIndex, PairIndex> wanted = new HashMap<>();
    for (Segment model : models) {
      if (!JoinIndexPrebuild.areAlike(model, added)) {
        continue;
      }
      for (PairIndex used : cache.indexesOf(Set.of(model))) {
        if (used.index() instanceof JoinIndex index && index.wasUsed(isRecent)) {
          if (used.one().equals(model) && partners.contains(used.other())) {
            add(added, used.other(), index.kind, cache, wanted);
          }
          if (used.other().equals(model) && partners.contains(used.one())) {
            add(used.one(), added, index.kind, cache, wanted);
          }
        }
      }
    }
    wanted.forEach(
        (index, pair) -> {
          for (int block : index.candidates()) {
            checkpoint.run();
            index.rebuild(block, pair.one(), pair.other(), checkpoint);
          }
        });
    return wanted.size();
  }

  private static void add(
      Segment probes,
      Segment shapes,
      JoinIndex.Kind kind,
      DerivedDataCache cache,
      Map<JoinIndex, PairIndex> wanted) {
    if (JoinIndex.mayMeet(probes, shapes)) {
      JoinIndex index = JoinIndex.of(probes, shapes, kind, cache);
      // The segment may be merged before a query comes, and its heir is to inherit the index.
      index.asked = true;
      wanted.put(index, new PairIndex(probes, shapes, index));
    }
  }
}
