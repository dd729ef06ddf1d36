package org.geoquilt.join;

import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.halo.HaloJoin;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.JoinIndexes;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * How a batch of probes finds its matches. The optimiser's {@code JoinStrategy} says where the two
 * sides meet; this is chosen there, for each batch, from the stratum that the batch comes from.
 * Each strategy leaves the probes that it cannot serve to a later one. {@link ProbeDispatcher}
 * carries the choice out, and counts the probes for EXPLAIN ANALYZE.
 */
enum ProbeStrategy {
  /**
   * Stored rows that reach only what is held here look their matches up, where a block is built.
   */
  JOIN_INDEX("join index"),
  /** A tree over points is searched with each shape near them. Computed ones go to their keys. */
  POINT_SEARCH("point search"),
  /**
   * For a distance: the side's rows near the task are pulled, and searched with those held here.
   */
  HALO_SEARCH("halo search"),
  /** Serves any probes: an R-tree join with what is here, and remote probes for what is not. */
  TREE_SEARCH("tree search");

  final String title;

  ProbeStrategy(String title) {
    this.title = title;
  }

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
          ? POINT_SEARCH
          : TREE_SEARCH;
    }
    boolean points = probes.segment.onlyPoints();
    if (points && !areLocal(edge, side, probes, ranges)) {
      return TREE_SEARCH;
    }
    return JoinIndexes.decide(edge, side, probes.segment)
        ? JOIN_INDEX
        : points ? POINT_SEARCH : TREE_SEARCH;
  }

  private static boolean areLocal(
      JoinEdge edge, LookupSource side, StoredColumn points, KeyRanges ranges) {
    return isLocalForPoints(edge, points.segment)
        && (edge.side() instanceof JoinSide.BroadcastSide
            || (points.homes.equals(ranges) && side.atPoints().equals(side.held()))
            || PointSearch.areWithin(points, side.atPoints()));
  }

  /**
   * Whether a stored point has all its matches here if its key is in {@link LookupSource#atPoints}.
   */
  static boolean isLocalForPoints(JoinEdge edge, Segment points) {
    if (edge.side() instanceof JoinSide.IndexedSide) {
      return edge.findsIndexedMatchesAtPoints();
    }
    return edge.probe().distance() == null
        && EnvelopeExpansion.isFaithful(
            edge.predicate().reach(), SegmentIndex.of(points).runs.bounds());
  }
}
