package org.geoquilt.join.probe;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/** The join indexes that one edge uses in one task: those of each probing segment with its side. */
public final class JoinIndexes {
  private final TaskContext context;
  private final Map<Segment, List<IndexedSplit>> byProbes = new HashMap<>();

  private final Map<Segment, long[]> shapesWithin = new HashMap<>();

  public JoinIndexes(TaskContext context) {
    this.context = context;
  }

  /**
   * Whether they decide the edge for the stored probes that reach nothing but what is held here.
   * For probes that are shapes they give the pairs that intersect, which go on to {@link
   * Refinement#amongIntersecting}.
   */
  public static boolean decide(JoinEdge edge, LookupSource side, Segment probes) {
    return edge.findsIndexedMatchesAtPoints()
        && side.srids().accepts(probes.srids())
        && (!probes.onlyPoints() || side.refinement().wherePointMustBeInArea(true) != null);
  }

  /** Returns a bit for each shape of the probes' segment whose matches are all held here. */
  public long[] shapesWithin(StoredColumn probes, LookupSource side) {
    return shapesWithin.computeIfAbsent(
        probes.segment, segment -> probes.table.derived(segment).shapesWithin(side.held()));
  }

  /** Returns the side's splits in which these probes may have a live match, in their order. */
  public List<IndexedSplit> of(StoredColumn probes, LookupSource side) {
    return byProbes.computeIfAbsent(probes.segment, _ -> find(probes, side));
  }

  private List<IndexedSplit> find(StoredColumn probes, LookupSource side) {
    Where where =
        probes.segment.onlyPoints()
            ? side.refinement().wherePointMustBeInArea(true)
            : Where.ANYWHERE;
    Box bounds = SegmentIndex.of(probes.segment).runs.bounds();
    List<IndexedSplit> near = new ArrayList<>();
    for (SideIndex split : side.indexes()) {
      if (((FilteredSegmentIndex) split.geometries()).mayHaveLiveRowsIn(bounds)) {
        JoinIndex.Lookup lookup =
            JoinIndex.use(probes, split.scan().segment, where, JoinIndex.Pairs.COVERED, context);
        if (lookup.index().mayHavePairs()) {
          near.add(new IndexedSplit(split, lookup));
        }
      }
    }
    return near;
  }
}
