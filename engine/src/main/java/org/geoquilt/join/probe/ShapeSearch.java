package org.geoquilt.join.probe;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.scan.SegmentScan;

/** Finds the pairs of a batch of probes that a region owns or witnesses, from what is held here. */
public final class ShapeSearch {
  /** Which pairs are looked for. */
  public enum Scope {
    ALL,
    ORDINARY_PAIRS,
    OTHER_PAIRS
  }

  /** A pair with a giant, which more than one place may see. */
  public record Witnessed(int probe, long partnerRowId) {}

  public final LookupSource side;
  public final BatchIndex probes;
  public final KeyRanges region;
  public final Scope scope;

  private final Runnable checkpoint;

  /** The probes that need no partners, or no more. */
  private final BitSet settled = new BitSet();

  private final Set<Witnessed> tested = new HashSet<>();

  public ShapeSearch(
      LookupSource side, BatchIndex probes, KeyRanges region, Scope scope, Runnable checkpoint) {
    this.side = side;
    this.checkpoint = checkpoint;
    this.probes = probes;
    this.region = region;
    this.scope = scope;
  }

  /** The key of the reference point of two boxes that meet. */
  static long referenceKey(Box one, Box other) {
    return Grid.key(Math.max(one.minX(), other.minX()), Math.max(one.minY(), other.minY()));
  }

  /** Leaves out some probes. */
  public ShapeSearch without(IntPredicate unwanted) {
    IntStream.range(0, probes.size()).filter(unwanted).forEach(settled::set);
    return this;
  }

  public boolean hasProbes() {
    return settled.cardinality() < probes.size();
  }

  /** Notes that a probe has a partner, which may be all that it needs. */
  public void hasPartner(int probe) {
    if (side.firstMatchSuffices()) {
      settled.set(probe);
    }
  }

  public boolean isSettled(int probe) {
    return settled.get(probe);
  }

  /** Whether a pair has no reference point, and so may be found in other regions as well. */
  public boolean isWitnessed(SideIndex partner, int probe, int row) {
    SpatialForm form = partner.layer().form(row);
    return form == SpatialForm.GIANT
        || (form == SpatialForm.ORDINARY && probes.form(probe) == SpatialForm.GIANT);
  }

  public Iterator<Matches> find() {
    Iterator<Matches> found =
        Iterators.concat(
            Iterators.transform(
                side.indexes().iterator(),
                partner ->
                    partner.piece() != null && partner.piece().segment.onlyPoints()
                        ? amongPoints(partner)
                        : amongShapes(partner)));
    return side.firstMatchSuffices() ? Iterators.transform(found, this::settle) : found;
  }

  private Matches settle(Matches found) {
    Arrays.stream(found.probes()).forEach(settled::set);
    return found;
  }

  private CandidateFilter candidates(SideIndex partner) {
    return new CandidateFilter(
        side.refinement(), new CandidateFilter.Probes(probes::geometry, probes::distance), partner);
  }

  private Iterator<Matches> amongShapes(SideIndex partner) {
    GeometryIndex layer = partner.layer();
    int[] near = layer.search(probes::mayTouch);
    if (scope == Scope.ORDINARY_PAIRS) {
      near = Arrays.stream(near).filter(row -> layer.form(row) == SpatialForm.ORDINARY).toArray();
    }
    CandidateFilter candidates = candidates(partner);
    return candidates.collect(
        partner.resolve(near),
        row -> new PartnerRow(partner, row, candidates).meetProbes(),
        checkpoint);
  }

  /** One row of the partner, and what all the probes near it need to know of it. */
  private final class PartnerRow {
    private final SideIndex partner;
    private final int row;
    private final CandidateFilter candidates;
    private final SpatialForm form;
    private final Box box;
    private PreparedShape shape;

    PartnerRow(SideIndex partner, int row, CandidateFilter candidates) {
      this.partner = partner;
      this.row = row;
      this.candidates = candidates;
      form = partner.layer().form(row);
      box = partner.layer().reach(row);
    }

    void meetProbes() {
      probes.search(box, this::meet);
    }

    private void meet(int probe) {
      GeometryIndex layer = partner.layer();
      if (settled.get(probe)
          || !isInScope(probe)
          || !layer.mayReach(row, probes.reach(probe))
          || !probes.mayReach(probe, box)
          || !isOurs(probe)) {
        return;
      }
      shape =
          shape == null
                  && (side.refinement().needsContact() || side.refinement().isPlanarDistance())
              ? layer.shape(row)
              : shape;
      if (candidates.addShapes(probes, probe, row, shape)) {
        hasPartner(probe);
      }
    }

    private boolean isInScope(int probe) {
      return scope == Scope.ALL
          || (scope == Scope.ORDINARY_PAIRS)
              == (form == SpatialForm.ORDINARY && probes.storedForm(probe) == SpatialForm.ORDINARY);
    }

    /** Whether this search, and this segment among those that hold the row, reports the pair. */
    private boolean isOurs(int probe) {
      SegmentScan piece = partner.piece();
      if (piece == null) {
        return true;
      } else if (isWitnessed(partner, probe, row)) {
        return tested.add(new Witnessed(probe, piece.segment.rowId(row)));
      }
      Box reach = probes.reach(probe);
      long owner =
          form == SpatialForm.POINT ? piece.segment.homeKey(row) : referenceKey(reach, box);
      return region.contains(owner) && piece.ranges.contains(owner);
    }
  }

  private Iterator<Matches> amongPoints(SideIndex partner) {
    KeyRanges homes = scope == Scope.ORDINARY_PAIRS ? KeyRanges.NONE : region;
    return Iterators.concat(
        Iterators.transform(
            partner.piece().passing(partner.piece().atHome(homes, probes::mayTouch)),
            rows -> amongPoints(partner, rows)));
  }

  private Iterator<Matches> amongPoints(SideIndex partner, int[] rows) {
    PointTree points = partner.piece().geometry(rows).points();
    CandidateFilter candidates = candidates(partner);
    Iterator<Matches> found =
        candidates.collect(
            probes.search(points::mayTouch),
            probe -> {
              if (!settled.get(probe)) {
                candidates.addPartnerPoints(points, rows, probes, probe);
              }
            },
            checkpoint);
    return Iterators.transform(found, ShapeSearch::keepResolved);
  }

  /** There are too many points to resolve before testing, so those with no output go afterwards. */
  private static Matches keepResolved(Matches found) {
    int[] alive = found.partner().resolve(found.rows());
    if (alive.length == found.rows().length) {
      return found;
    }
    Arrays.sort(alive);
    return found.keep(pair -> Arrays.binarySearch(alive, found.rows()[pair]) >= 0);
  }
}
