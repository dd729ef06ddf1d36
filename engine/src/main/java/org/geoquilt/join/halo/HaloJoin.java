package org.geoquilt.join.halo;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.join.probe.Refinement;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.BlockFilter;
import org.geoquilt.scan.SegmentIndex;

/** One task's distance join with a {@link Neighbourhood}, which it extends for each batch. */
public final class HaloJoin {
  /** With so many probes in one batch, others are likely to follow all along the task's rim. */
  private static final int MANY_PROBES = 256;

  /**
   * What a batch found.
   *
   * @param left the rows that were not searched for, and must send remote probes
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Found(Iterator<CandidatePairs> pairs, int[] left) {}

  final Neighbourhood side;
  final JoinEdge edge;
  final DistanceTest test;
  final Refinement refinement;
  final Runnable checkpoint;
  private final KeyRanges ranges;
  private final boolean wantsOneMatch;
  private Residual residual;
  private int pulls;
  private boolean hasRim;

  /** For an edge that this {@link #serves}. */
  public HaloJoin(JoinEdge edge, Neighbourhood side, TaskContext context) {
    this.edge = edge;
    checkpoint = context::checkpoint;
    ranges = context.ranges();
    test = DistanceTest.of(edge.predicate());
    this.side = side;
    wantsOneMatch = Residual.wantsOneMatch(edge);
    refinement = new Refinement(edge.predicate());
  }

  /** Whether the edge tests a distance, and its side's coordinates mean what the metric needs. */
  public static boolean serves(JoinEdge edge) {
    DistanceTest test = DistanceTest.of(edge.predicate());
    return test != null
        && edge.side() instanceof JoinSide.IndexedSide indexed
        && Neighbourhood.suits(test.metric(), indexed.geometry());
  }

  /** The distances may be null, for none. */
  public Found search(Batch batch, Vector geometry, Vector distances) {
    Probes probes = new Probes(geometry, distances, side, test, edge.kind());
    if (!cover(probes) || !(wantsOneMatch || side.load(side.absentNear(probes::mayReach)))) {
      return new Found(Collections.emptyIterator(), RowNumbers.range(0, batch.size()));
    }
    residual = residual == null ? new Residual(edge, batch.columns().size()) : residual;
    Residual.OfBatch matches = residual.forBatch(batch);
    DistanceSearch search = new DistanceSearch(this, probes, matches);
    List<Neighbour> absent = side.absentNear(probes::mayReach);
    if (absent.isEmpty()) {
      return new Found(search.pairs(), probes.unsuited.toIntArray());
    }
    // Where shapes are many, most probes have their one match among those that are at hand.
    List<CandidatePairs> first = Lists.newArrayList(search.pairs());
    IntPredicate isOpen = probe -> !matches.isSettled(probe);
    List<Neighbour> needed =
        absent.stream()
            .filter(shape -> IntStream.of(probes.near(shape.box)).anyMatch(isOpen))
            .toList();
    return side.load(needed)
        ? new Found(
            Iterators.concat(first.iterator(), search.pairsWith(Set.copyOf(needed))),
            probes.unsuited.toIntArray())
        : new Found(first.iterator(), IntStream.range(0, batch.size()).filter(isOpen).toArray());
  }

  /** One pull for the whole task, if it has many probes, saves a wait for each batch on its rim. */
  private boolean cover(Probes probes) {
    int[] open = probes.uncovered();
    if (open.length > 0 && (probes.places.size() >= MANY_PROBES || pulls++ > 0)) {
      double[] sizes =
          Arrays.stream(open)
              .mapToDouble(row -> probes.places.isGiant(row) ? 0 : probes.places.box(row).margin())
              .sorted()
              .toArray();
      open = coverRim(sizes[sizes.length / 2]) ? probes.uncovered() : open;
    }
    return open.length == 0 || side.cover(probes.reachOf(open), wantsOneMatch);
  }

  /** Tries once, and only if all probes have the same distance. */
  private boolean coverRim(double margin) {
    double distance = constantDistance();
    boolean isFirst = !hasRim;
    hasRim = true;
    return isFirst
        && DistanceTest.suits(distance)
        && side.coverRim(margin, distance, wantsOneMatch);
  }

  /** NaN if it is none. */
  private double constantDistance() {
    return switch (edge.probe().distance()) {
      case null -> 0;
      case Expr.Constant(Double distance, _) -> distance;
      default -> Double.NaN;
    };
  }

  /** For a scan of points in the task's ranges: rules out the groups that are near no row. */
  public BlockFilter runtimeFilter() {
    if (side.side.geometry().isMostlyPoints() || !coverRim(0)) {
      return (_, _) -> {};
    }
    PackedRTree near = boxesOfMatches();
    return (scan, groups) -> {
      if (test.metric().suits(SegmentIndex.of(scan.segment).runs.bounds())) {
        BitSet far = (BitSet) groups.clone();
        SegmentIndex.of(scan.segment).runs.clearGroupsMeeting(near, far);
        groups.andNot(far);
      }
    };
  }

  private PackedRTree boxesOfMatches() {
    Predicate<Box> meetsRanges = ranges::intersects;
    double distance = constantDistance();
    List<Box> boxes = new ArrayList<>();
    for (Neighbours source : side.all()) {
      for (int row :
          source.near(box -> side.reach(box, 0, distance).stream().anyMatch(meetsRanges))) {
        Neighbour shape = source.get(row);
        for (Box box : shape.isPartial ? side.giants.boxesOf(shape) : List.of(shape.box)) {
          boxes.addAll(side.reach(box, 0, distance));
        }
      }
    }
    return PackedRTree.over(boxes.toArray(Box[]::new));
  }
}
