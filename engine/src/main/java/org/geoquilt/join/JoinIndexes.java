package org.geoquilt.join;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/** The join indexes that one edge uses in one task: those of each probing segment with its side. */
final class JoinIndexes {
  private final TaskContext context;
  private final Map<Segment, List<JoinIndex.Lookup>> byProbes = new HashMap<>();

  private final Map<Segment, long[]> shapesWithin = new HashMap<>();

  JoinIndexes(TaskContext context) {
    this.context = context;
  }

  /**
   * Whether they decide the edge for the stored probes that reach nothing but what is held here.
   */
  static boolean decide(JoinEdge edge, LookupSource side, Segment probes) {
    return edge.findsIndexedMatchesAtPoints()
        && side.srids().accepts(probes.srids())
        && (probes.onlyPoints()
            ? side.refinement().wherePointMustBeInArea(true) != null
            : side.refinement().isIntersects());
  }

  /** Returns a bit for each shape of the probes' segment whose matches are all held here. */
  long[] shapesWithin(StoredColumn probes, LookupSource side) {
    return shapesWithin.computeIfAbsent(
        probes.segment, segment -> probes.table.derived(segment).shapesWithin(side.held()));
  }

  /** One for each of the side's indexes, in their order. */
  List<JoinIndex.Lookup> of(StoredColumn probes, LookupSource side) {
    Where where =
        probes.segment.onlyPoints()
            ? side.refinement().wherePointMustBeInArea(true)
            : Where.ANYWHERE;
    return byProbes.computeIfAbsent(
        probes.segment,
        segment ->
            side.indexes().stream()
                .map(index -> index.scan().segment)
                .map(shapes -> JoinIndex.use(probes, shapes, where, context))
                .toList());
  }
}
