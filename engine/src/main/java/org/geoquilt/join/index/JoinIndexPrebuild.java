package org.geoquilt.join.index;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.memory.DerivedDataCache;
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
            .toList();
    List<JoinIndex> indexes =
        shapes.stream().map(each -> JoinIndex.of(probes, each, Where.ANYWHERE, cache)).toList();
    for (int range = 0; range < homes.size() && !shapes.isEmpty(); range++) {
      int shift = indexes.getFirst().blockShift;
      int last = (probes.firstRowFrom(homes.endKey(range)) - 1) >> shift;
      for (int block = probes.firstRowFrom(homes.firstKey(range)) >> shift;
          block <= last;
          block++) {
        checkpoint.run();
        for (int other = 0; other < shapes.size(); other++) {
          indexes.get(other).buildAhead(block, probes, shapes.get(other), checkpoint);
        }
      }
    }
  }
}
