package org.geoquilt.join.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.DerivedDataCache.PairIndex;
import org.geoquilt.storage.Segment;

/** Speculative indexing: builds {@link JoinIndex}es for intersection before a query has asked. */
public final class JoinIndexPrebuild {
  private JoinIndexPrebuild() {}

  /**
   * Indexes the probes that have their homes in some ranges. It stops short when the cache has no
   * room to spare, and evicts no index.
   *
   * @param others segments of tables that have few points
   * @param checkpoint called often; it may pause, or throw to stop
   */
  public static void build(
      Segment probes,
      List<Segment> others,
      KeyRanges homes,
      DerivedDataCache cache,
      Runnable checkpoint) {
    List<Segment> shapes =
        others.stream()
            .filter(each -> probes.srids().size() == 1 && each.srids().equals(probes.srids()))
            .filter(each -> JoinIndex.mayMeet(probes, each))
            .toList();
    List<JoinIndex> indexes =
        shapes.stream().map(each -> JoinIndex.of(probes, each, cache)).toList();
    if (shapes.isEmpty()) {
      return;
    }
    for (int block : blocksAt(homes, probes, indexes.getFirst().blockShift)) {
      checkpoint.run();
      for (int other = 0; other < shapes.size(); other++) {
        indexes.get(other).buildAhead(block, probes, shapes.get(other), checkpoint);
        if (!probes.onlyPoints()) {
          buildForSemiJoins(block, probes, shapes.get(other), cache, checkpoint);
        }
      }
    }
  }

  /** A semi-join reads all pairs. Away from the border of the shapes' keys, all are covered. */
  private static void buildForSemiJoins(
      int block, Segment probes, Segment shapes, DerivedDataCache cache, Runnable checkpoint) {
    JoinIndexBlock covered = JoinIndex.of(probes, shapes, cache).onHeap(block);
    if (covered == null || shapes.coverage().contains(KeyRanges.ALL) || !cache.hasRoomToSpare()) {
      return;
    }
    JoinIndex all =
        JoinIndex.of(
            probes, shapes, new JoinIndex.Kind(Where.ANYWHERE, JoinIndex.Pairs.ALL), cache);
    int from = block << all.blockShift;
    int to = Math.min(probes.rows(), from + (1 << all.blockShift));
    Box bounds = JoinIndex.boundsOf(probes, from, to - from);
    if (all.onHeap(block) == null && !bounds.isEmpty() && shapes.coverage().contains(bounds)) {
      all.adopt(block, covered);
    }
    all.buildAhead(block, probes, shapes, checkpoint);
  }

  /**
   * Gives a segment the indexes that it will need once it has taken the place of some others: those
   * of theirs that queries have used, on either side of a join, and at the same keys.
   *
   * @param old the segments that it was merged from
   * @param others those that will be read beside it; the caller keeps them all open
   */
  public static void inherit(
      Segment heir,
      Collection<Segment> old,
      Collection<Segment> others,
      DerivedDataCache cache,
      Runnable checkpoint) {
    inherit(heir, old, others, false, cache, checkpoint);
  }

  /**
   * The same, and if asked to also what was built ahead, since carrying that costs far less than
   * building it ahead again.
   */
  public static void inherit(
      Segment heir,
      Collection<Segment> old,
      Collection<Segment> others,
      boolean alsoUnused,
      DerivedDataCache cache,
      Runnable checkpoint) {
    Map<JoinIndex, Legacy> legacies = new LinkedHashMap<>();
    for (PairIndex pair : cache.indexesOf(old)) {
      Segment probes = old.contains(pair.one()) ? heir : pair.one();
      Segment shapes = old.contains(pair.other()) ? heir : pair.other();
      if (pair.index() instanceof JoinIndex index
          && (index.asked || alsoUnused)
          && index.mayHavePairs()
          && (old.size() == 1 || !areBothShortLived(probes, shapes))
          && (probes.equals(heir) || others.contains(probes))
          && (shapes.equals(heir) || others.contains(shapes))
          && areAlike(probes, pair.one())
          && areAlike(shapes, pair.other())) {
        JoinIndex next = JoinIndex.of(probes, shapes, index.kind, cache);
        Legacy legacy = legacies.computeIfAbsent(next, _ -> new Legacy(next, probes, shapes));
        int[] blocks =
            probes.equals(heir)
                ? blocksAt(index.builtKeys(pair.one()), probes, next.blockShift)
                : index.builtBlocks();
        Arrays.stream(blocks).forEach((index.asked ? legacy.used : legacy.unused)::set);
        if (index.asked) {
          next.asked = true;
        }
      }
    }
    CarriedBlocks carried = new CarriedBlocks(heir, List.copyOf(old), cache, checkpoint);
    BitSet blocks = new BitSet();
    legacies.values().forEach(legacy -> List.of(legacy.used, legacy.unused).forEach(blocks::or));
    // The indexes of one block of the heir share the search for its rows' origins.
    for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
      for (Legacy legacy : legacies.values()) {
        legacy.pass(block, carried, cache, checkpoint);
      }
    }
  }

  /** An index of an heir, with the blocks that it gets. */
  private record Legacy(
      JoinIndex index, Segment probes, Segment shapes, BitSet used, BitSet unused) {
    Legacy(JoinIndex index, Segment probes, Segment shapes) {
      this(index, probes, shapes, new BitSet(), new BitSet());
    }

    void pass(int block, CarriedBlocks carried, DerivedDataCache cache, Runnable checkpoint) {
      if (!(used.get(block) || (unused.get(block) && cache.hasRoomToSpare()))
          || index.onHeap(block) != null) {
        return;
      }
      checkpoint.run();
      JoinIndexBlock pairs = carried.make(probes, shapes, index.kind, block);
      if (pairs != null) {
        index.adopt(block, pairs);
      }
      if (used.get(block)) {
        index.rebuild(block, probes, shapes, checkpoint);
      }
    }
  }

  /** A feed makes many such pairs, and most are obsolete before a query comes to need them. */
  private static boolean areBothShortLived(Segment probes, Segment shapes) {
    return probes.ownRows() < (probes.onlyPoints() ? JoinIndex.FEW_POINTS : JoinIndex.FEW_SHAPES)
        && shapes.ownRows() < JoinIndex.FEW_SHAPES;
  }

  static boolean areAlike(Segment one, Segment other) {
    return one.onlyPoints() == other.onlyPoints() && one.srids().equals(other.srids());
  }

  private static int[] blocksAt(KeyRanges homes, Segment probes, int shift) {
    return IntStream.range(0, homes.size())
        .flatMap(
            range -> {
              int from = probes.firstRowFrom(homes.firstKey(range));
              int to = probes.firstRowFrom(homes.endKey(range));
              return from < to ? IntStream.rangeClosed(from >> shift, (to - 1) >> shift) : null;
            })
        .distinct()
        .toArray();
  }
}
