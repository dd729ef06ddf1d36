package org.geoquilt.join.probe;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.index.ReferencePoint;
import org.geoquilt.scan.SegmentScan;

/**
 * An R-tree join with duplicate avoidance by reference point: finds, in what is held here, the
 * pairs of a batch of probes that a region owns or witnesses.
 */
public final class ShapeSearch {
  /** Which pairs are looked for. */
  public enum Scope {
    ALL,
    ORDINARY_PAIRS,
    OTHER_PAIRS
  }

  /** A pair with a giant, which more than one place may see. */
  public record Witnessed(int probe, long sideRowId) {}

  public final LookupSource source;
  public final BatchIndex probes;
  public final KeyRanges region;
  public final Scope scope;

  private final Runnable checkpoint;

  /** The probes that need no matches, or no more. */
  private final BitSet settled = new BitSet();

  /** The probes whose matches among the side's shapes need no search, and those matches. */
  private final BitSet lookedUp = new BitSet();

  private final List<Matches> known = new ArrayList<>();
  private final Set<Witnessed> tested = new HashSet<>();

  public ShapeSearch(
      LookupSource source, BatchIndex probes, KeyRanges region, Scope scope, Runnable checkpoint) {
    this.source = source;
    this.checkpoint = checkpoint;
    this.probes = probes;
    this.region = region;
    this.scope = scope;
  }

  /** Leaves out some probes. */
  public ShapeSearch without(IntPredicate unwanted) {
    IntStream.range(0, probes.size()).filter(unwanted).forEach(settled::set);
    return this;
  }

  /** Has a probe search only the side's points. Its other matches go to {@link #addKnown}. */
  public void skipShapesFor(int probe) {
    lookedUp.set(probe);
  }

  /**
   * Adds stored pairs that intersect. The matches among them that are this search's will be found.
   */
  public void addKnown(Matches matches) {
    Matches own =
        matches.keep(pair -> owns(matches.side(), matches.probes()[pair], matches.rows()[pair]));
    known.add(source.refinement().amongIntersecting(probes.stored, own));
  }

  private boolean owns(SideIndex side, int probe, int row) {
    if (isWitnessed(side, probe, row)) {
      return scope != Scope.ORDINARY_PAIRS;
    }
    return scope != Scope.OTHER_PAIRS
        && region.contains(ReferencePoint.keyOf(probes.reach(probe), side.geometries().reach(row)));
  }

  /** A segment that speaks only for other keys has no pair that the region must report. */
  public boolean needs(SideIndex side) {
    return side.scan() == null || side.scan().ranges.intersects(region);
  }

  public boolean hasProbes() {
    return settled.cardinality() < probes.size();
  }

  /** Notes that a probe has a match, which may be all that it needs. */
  public void noteMatch(int probe) {
    if (source.firstMatchSuffices()) {
      settled.set(probe);
    }
  }

  public boolean isSettled(int probe) {
    return settled.get(probe);
  }

  /** Whether a pair has no reference point, and so may be found in other regions as well. */
  public boolean isWitnessed(SideIndex side, int probe, int row) {
    SpatialForm form = side.geometries().form(row);
    return form == SpatialForm.GIANT
        || (form == SpatialForm.ORDINARY && probes.form(probe) == SpatialForm.GIANT);
  }

  public Iterator<Matches> find() {
    Iterator<Matches> found =
        Iterators.concat(
            Iterators.transform(
                Iterators.filter(
                    source.near(this::mayMatchIn, source.refinement().isLocal()), this::needs),
                side ->
                    side.scan() != null && side.scan().segment.onlyPoints()
                        ? amongPoints(side)
                        : amongShapes(side)));
    return Iterators.transform(
        Iterators.concat(Iterators.transform(known.iterator(), ShapeSearch::keepResolved), found),
        source.firstMatchSuffices() ? this::settle : new PieceWitnesses()::keepFirst);
  }

  /** No page is fetched for a probe that has the one match that it needs. */
  private boolean mayMatchIn(Box box) {
    return probes.mayTouch(box, probe -> !settled.get(probe));
  }

  /** Keeps one match of each probe. */
  private Matches settle(Matches found) {
    BitSet seen = new BitSet();
    Matches first =
        found.keep(
            pair -> {
              boolean isNew = !seen.get(found.probes()[pair]);
              seen.set(found.probes()[pair]);
              return isNew;
            });
    settled.or(seen);
    return first;
  }

  private CandidateFilter filter(SideIndex side) {
    return new CandidateFilter(
        source.refinement(), new CandidateFilter.Probes(probes::geometry, probes::distance), side);
  }

  private Iterator<Matches> amongShapes(SideIndex side) {
    if (IntStream.range(0, probes.size())
        .allMatch(probe -> lookedUp.get(probe) || settled.get(probe))) {
      return Collections.emptyIterator();
    }
    GeometryIndex geometries = side.geometries();
    int[] near =
        geometries.search(
            box -> probes.mayTouch(box, probe -> !lookedUp.get(probe) && !settled.get(probe)));
    if (near.length == 0) {
      return Collections.emptyIterator();
    }
    if (scope == Scope.ORDINARY_PAIRS) {
      near =
          Arrays.stream(near).filter(row -> geometries.form(row) == SpatialForm.ORDINARY).toArray();
    }
    CandidateFilter filter = filter(side);
    return filter.collect(
        side.resolve(near), row -> new SideRow(side, row, filter).meetProbes(), checkpoint);
  }

  /** One row of the side, and what all the probes near it need to know of it. */
  private final class SideRow {
    private final SideIndex side;
    private final int row;
    private final CandidateFilter filter;
    private final SpatialForm form;
    private final Box box;
    private PreparedShape shape;

    SideRow(SideIndex side, int row, CandidateFilter filter) {
      this.side = side;
      this.row = row;
      this.filter = filter;
      form = side.geometries().form(row);
      box = side.geometries().reach(row);
    }

    void meetProbes() {
      probes.search(box, this::meet);
    }

    private void meet(int probe) {
      GeometryIndex geometries = side.geometries();
      if (settled.get(probe)
          || lookedUp.get(probe)
          || !isInScope(probe)
          || !geometries.mayReach(row, probes.reach(probe))
          || !probes.mayReach(probe, box)
          || !isOurs(probe)) {
        return;
      }
      shape =
          shape == null
                  && (source.refinement().needsIntersection()
                      || source.refinement().isPlanarDistance())
              ? geometries.shape(row)
              : shape;
      if (filter.addShapes(probes, probe, row, shape)) {
        noteMatch(probe);
      }
    }

    private boolean isInScope(int probe) {
      return scope == Scope.ALL
          || (scope == Scope.ORDINARY_PAIRS)
              == (form == SpatialForm.ORDINARY && probes.storedForm(probe) == SpatialForm.ORDINARY);
    }

    /** Whether this search, and this segment among those that hold the row, reports the pair. */
    private boolean isOurs(int probe) {
      SegmentScan scan = side.scan();
      if (scan == null) {
        return true;
      } else if (isWitnessed(side, probe, row)) {
        return tested.add(new Witnessed(probe, scan.segment.rowId(row)));
      }
      long owner = ReferencePoint.keyOf(probes.reach(probe), box);
      return region.contains(owner) && scan.ranges.contains(owner);
    }
  }

  private Iterator<Matches> amongPoints(SideIndex side) {
    KeyRanges homes = scope == Scope.ORDINARY_PAIRS ? KeyRanges.NONE : region;
    return Iterators.concat(
        Iterators.transform(
            side.scan().passing(side.scan().atHome(homes, probes::mayTouch)),
            rows -> amongPoints(side, rows)));
  }

  private Iterator<Matches> amongPoints(SideIndex side, int[] rows) {
    PointTree points = side.scan().geometry(rows).points();
    CandidateFilter filter = filter(side);
    Iterator<Matches> found =
        filter.collect(
            probes.search(points::mayTouch),
            probe -> {
              if (!settled.get(probe)) {
                filter.addSidePoints(points, rows, probes, probe);
              }
            },
            checkpoint);
    return Iterators.transform(found, ShapeSearch::keepResolved);
  }

  /** There are too many points to resolve before testing, so those with no output go afterwards. */
  private static Matches keepResolved(Matches found) {
    int[] alive = found.side().resolve(found.rows());
    if (alive.length == found.rows().length) {
      return found;
    }
    Arrays.sort(alive);
    return found.keep(pair -> Arrays.binarySearch(alive, found.rows()[pair]) >= 0);
  }
}
