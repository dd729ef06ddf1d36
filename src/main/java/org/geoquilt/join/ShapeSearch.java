package org.geoquilt.join;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Form;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.Shape;

/** Finds the pairs of a batch of probes that a region owns or witnesses, from what is held here. */
final class ShapeSearch {
  /** Which pairs are looked for. */
  enum Scope {
    ALL,
    ORDINARY_PAIRS,
    OTHER_PAIRS
  }

  /** A pair with a giant, which more than one place may see. */
  record Witnessed(int probe, long partnerRowId) {}

  final BatchLayer probes;
  final KeyRanges region;
  final Scope scope;

  private final OpenLink link;

  /** The probes that need no partners, or no more. */
  private final BitSet settled = new BitSet();

  private final Set<Witnessed> tested = new HashSet<>();

  ShapeSearch(OpenLink link, BatchLayer probes, KeyRanges region, Scope scope) {
    this.link = link;
    this.probes = probes;
    this.region = region;
    this.scope = scope;
  }

  /** The key of the reference point of two boxes that meet. */
  static long referenceKey(Box one, Box other) {
    return Grid.key(Math.max(one.minX(), other.minX()), Math.max(one.minY(), other.minY()));
  }

  /** Leaves out some probes. */
  ShapeSearch without(IntPredicate unwanted) {
    IntStream.range(0, probes.size()).filter(unwanted).forEach(settled::set);
    return this;
  }

  boolean hasProbes() {
    return settled.cardinality() < probes.size();
  }

  /** Notes that a probe has a partner, which may be all that it needs. */
  void hasPartner(int probe) {
    if (link.wantsOnePartner()) {
      settled.set(probe);
    }
  }

  boolean isSettled(int probe) {
    return settled.get(probe);
  }

  /** Whether a pair has no reference point, and so may be found in other regions as well. */
  boolean isWitnessed(PartnerLayer partner, int probe, int row) {
    Form form = partner.layer().form(row);
    return form == Form.GIANT || (form == Form.ORDINARY && probes.form(probe) == Form.GIANT);
  }

  Iterator<Found> find() {
    Iterator<Found> found =
        Iterators.concat(
            Iterators.transform(
                link.partners().iterator(),
                partner ->
                    partner.piece() != null && partner.piece().segment.onlyPoints()
                        ? amongPoints(partner)
                        : amongShapes(partner)));
    return link.wantsOnePartner() ? Iterators.transform(found, this::settle) : found;
  }

  private Found settle(Found found) {
    Arrays.stream(found.probes()).forEach(settled::set);
    return found;
  }

  private Candidates candidates(PartnerLayer partner) {
    return new Candidates(
        link.test, new Candidates.Probes(probes::geometry, probes::distance), partner);
  }

  private Iterator<Found> amongShapes(PartnerLayer partner) {
    Layer layer = partner.layer();
    int[] near = layer.search(probes::mayTouch);
    if (scope == Scope.ORDINARY_PAIRS) {
      near = Arrays.stream(near).filter(row -> layer.form(row) == Form.ORDINARY).toArray();
    }
    Candidates candidates = candidates(partner);
    return candidates.collect(
        partner.resolve(near),
        row -> new PartnerRow(partner, row, candidates).meetProbes(),
        link.context);
  }

  /** One row of the partner, and what all the probes near it need to know of it. */
  private final class PartnerRow {
    private final PartnerLayer partner;
    private final int row;
    private final Candidates candidates;
    private final Form form;
    private final Box box;
    private Shape shape;

    PartnerRow(PartnerLayer partner, int row, Candidates candidates) {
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
      Layer layer = partner.layer();
      if (settled.get(probe)
          || !isInScope(probe)
          || !layer.mayReach(row, probes.reach(probe))
          || !probes.mayReach(probe, box)
          || !isOurs(probe)) {
        return;
      }
      shape =
          shape == null && (link.test.needsContact() || link.test.isPlanarDistance())
              ? layer.shape(row)
              : shape;
      if (candidates.addShapes(probes, probe, row, shape)) {
        hasPartner(probe);
      }
    }

    private boolean isInScope(int probe) {
      return scope == Scope.ALL
          || (scope == Scope.ORDINARY_PAIRS)
              == (form == Form.ORDINARY && probes.storedForm(probe) == Form.ORDINARY);
    }

    /** Whether this search, and this segment among those that hold the row, reports the pair. */
    private boolean isOurs(int probe) {
      PieceScan piece = partner.piece();
      if (piece == null) {
        return true;
      } else if (isWitnessed(partner, probe, row)) {
        return tested.add(new Witnessed(probe, piece.segment.rowId(row)));
      }
      Box reach = probes.reach(probe);
      long owner = form == Form.POINT ? piece.segment.homeKey(row) : referenceKey(reach, box);
      return region.contains(owner) && piece.ranges.contains(owner);
    }
  }

  private Iterator<Found> amongPoints(PartnerLayer partner) {
    KeyRanges homes = scope == Scope.ORDINARY_PAIRS ? KeyRanges.NONE : region;
    return Iterators.concat(
        Iterators.transform(
            partner.piece().passing(partner.piece().atHome(homes, probes::mayTouch)),
            rows -> amongPoints(partner, rows)));
  }

  private Iterator<Found> amongPoints(PartnerLayer partner, int[] rows) {
    PointTree points = partner.piece().geometry(rows).points();
    Candidates candidates = candidates(partner);
    Iterator<Found> found =
        candidates.collect(
            probes.search(points::mayTouch),
            probe -> {
              if (!settled.get(probe)) {
                candidates.addPartnerPoints(points, rows, probes, probe);
              }
            },
            link.context);
    return Iterators.transform(found, ShapeSearch::keepResolved);
  }

  /** There are too many points to resolve before testing, so those with no output go afterwards. */
  private static Found keepResolved(Found found) {
    int[] alive = found.partner().resolve(found.rows());
    if (alive.length == found.rows().length) {
      return found;
    }
    Arrays.sort(alive);
    return found.keep(pair -> Arrays.binarySearch(alive, found.rows()[pair]) >= 0);
  }
}
