package org.geoquilt.join;

import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.halo.HaloJoin;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * How a batch of probes finds its matches, chosen for each batch at run time, within the {@code
 * JoinStrategy} that the optimiser gave the edge. The first that is sure to find them all is the
 * cheapest. {@link ProbeDispatcher} carries the choice out.
 */
enum ProbeStrategy {
  /** Stored points look their matches up in join indexes. Blocks not yet indexed are searched. */
  POINT_JOIN_INDEX,

  /** Stored points, whose matches are all held here, are searched for each shape near them. */
  POINT_SEARCH,

  /** The same for computed points whose keys are held here; the rest go where theirs are. */
  COMPUTED_POINT_SEARCH,

  /** Stored shapes within what is held here use join indexes; the rest go {@link #bySearch}. */
  SHAPE_JOIN_INDEX,

  /** The side is broadcast, so a search of its R-tree here is complete. */
  BROADCAST_SEARCH,

  /** Each task that has a shape reports the pairs whose reference point it owns. */
  REFERENCE_POINT_SEARCH,

  /** The side's rows near the task are pulled. Probes that do not suit go {@link #bySearch}. */
  HALO_SEARCH,

  /** A search of what is held here, and remote probes for whatever reaches beyond it. */
  LOCAL_THEN_REMOTE;

  /**
   * Decides, and changes nothing.
   *
   * @param probes null if the geometries were computed
   * @param ranges the task's
   */
  static ProbeStrategy choose(
      JoinEdge edge, LookupSource side, StoredColumn probes, KeyRanges ranges) {
    if (edge.strategy() == JoinStrategy.HALO && HaloJoin.serves(edge)) {
      return HALO_SEARCH;
    } else if (probes == null) {
      boolean atPoints =
          edge.side() instanceof JoinSide.BroadcastSide || edge.findsIndexedMatchesAtPoints();
      return atPoints && edge.probe().distance() == null && !edge.atReferencePoint()
          ? COMPUTED_POINT_SEARCH
          : bySearch(edge);
    }
    if (areLocalPoints(edge, side, probes, ranges)) {
      return JoinIndexes.decideForPoints(edge, side, probes.segment)
          ? POINT_JOIN_INDEX
          : POINT_SEARCH;
    }
    return JoinIndexes.decideForShapes(edge, side, probes.segment)
        ? SHAPE_JOIN_INDEX
        : bySearch(edge);
  }

  /** The strategy that serves any probes of an edge. */
  static ProbeStrategy bySearch(JoinEdge edge) {
    if (edge.side() instanceof JoinSide.BroadcastSide) {
      return BROADCAST_SEARCH;
    }
    return edge.atReferencePoint() ? REFERENCE_POINT_SEARCH : LOCAL_THEN_REMOTE;
  }

  private static boolean areLocalPoints(
      JoinEdge edge, LookupSource side, StoredColumn probes, KeyRanges ranges) {
    return probes.segment.onlyPoints()
        && isLocalForPoints(edge, probes.segment)
        && (edge.side() instanceof JoinSide.BroadcastSide
            || probes.homes.equals(ranges)
            || PointSearch.areWithin(probes, side.held()));
  }

  /** Whether a stored point in the task's ranges has all its possible matches at its own key. */
  static boolean isLocalForPoints(JoinEdge edge, Segment points) {
    if (edge.side() instanceof JoinSide.IndexedSide) {
      return edge.findsIndexedMatchesAtPoints();
    }
    return edge.probe().distance() == null
        && EnvelopeExpansion.isFaithful(
            edge.predicate().reach(), SegmentIndex.of(points).runs.bounds());
  }
}
