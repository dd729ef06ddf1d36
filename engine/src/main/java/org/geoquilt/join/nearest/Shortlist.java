package org.geoquilt.join.nearest;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Horizon;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.IndexedShape.Side;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.halo.Neighbour;

/**
 * The rows that may be among the m nearest of any probe in a run. If the run lies within r of a
 * centre, and m rows lie within d of that, then each probe has m rows within d + r, and all of
 * those lie within d + 2r of the centre.
 */
final class Shortlist {
  final Horizon horizon;

  /** The run's r. */
  final double radius;

  private final Metric metric;
  private final Box around;
  private final int wanted;
  private final int most;
  private final List<Candidate> candidates = new ArrayList<>();

  /** For each candidate, at most its gap from the centre. */
  private final DoubleArrayList leastGaps = new DoubleArrayList();

  /** The m least upper bounds of those gaps, negated, so that the greatest is the first. */
  private final DoubleHeapPriorityQueue nearest;

  private double reach = Double.POSITIVE_INFINITY;

  /**
   * Starts with no rows.
   *
   * @param run holds the probes, but for their bulge
   * @param around holds the probes and the side
   * @param most so many rows that the list is of no use
   */
  Shortlist(Metric metric, Box run, double bulge, Box around, int wanted, int most) {
    this.metric = metric;
    this.around = around;
    this.wanted = wanted;
    this.most = most;
    horizon = new Horizon(metric, (run.minX() + run.maxX()) / 2, (run.minY() + run.maxY()) / 2);
    radius = metric.radius(run) + 2 * bulge;
    nearest = new DoubleHeapPriorityQueue(wanted + 1);
  }

  /**
   * Offers the candidates of a wider run, the nearest first. By the triangle inequality, most of
   * the others then need not be measured.
   */
  void offerAll(Shortlist wider) {
    double shift = horizon.gapTo(wider.horizon.x, wider.horizon.y);
    shift += 4 * metric.error(shift + wider.horizon.limit, around);
    for (int i = 0; i < wider.candidates.size(); i++) {
      if (!(wider.leastGaps.getDouble(i) - shift > horizon.limit)) {
        offer(wider.candidates.get(i));
      }
    }
  }

  void offer(Candidate candidate) {
    Neighbour neighbour = candidate.neighbour;
    Box box = neighbour.box;
    if (neighbour.isPoint() && metric.suits(box)) {
      double gap = horizon.gapTo(box.minX(), box.minY());
      add(candidate, gap, gap);
      return;
    }
    double least = horizon.leastGapTo(box);
    if (!(least <= horizon.limit)) {
      return;
    }
    if (neighbour.isAbsent() || (box.margin() < radius && metric.suits(box))) {
      // Indexing a shape that is smaller than the run would narrow the list but little.
      add(candidate, least, greatestGapTo(box));
      return;
    }
    IndexedShape shape = neighbour.shape();
    if (shape == null) {
      add(candidate, least, metric.isGeodesic() ? Double.POSITIVE_INFINITY : least + box.margin());
      return;
    }
    Side side = least > 0 ? Side.OUTSIDE : shape.sideOf(horizon.x, horizon.y);
    double cutOff =
        Math.min(1.001 * horizon.limit, metric.isGeodesic() ? 360 : Double.POSITIVE_INFINITY);
    double gap = side == Side.INSIDE ? 0 : shape.gapToEdges(horizon.x, horizon.y, cutOff);
    add(candidate, side == Side.OUTSIDE ? gap : 0, gap < cutOff ? gap : Double.POSITIVE_INFINITY);
  }

  private double greatestGapTo(Box box) {
    return metric.suits(box)
        ? horizon.gapTo((box.minX() + box.maxX()) / 2, (box.minY() + box.maxY()) / 2)
            + metric.radius(box)
        : Double.POSITIVE_INFINITY;
  }

  /**
   * For a run of one shape, whose m nearest are mostly much nearer to its edge than to its centre.
   * It measures m likely ones, and drops the candidates whose boxes are farther than those.
   *
   * @param distance from that shape, or NaN if it is not known
   * @param within gives boxes that every row within a distance of that shape meets
   */
  void narrowToShape(ToDoubleFunction<Neighbour> distance, DoubleFunction<List<Box>> within) {
    if (isTooLong() || candidates().size() < wanted) {
      return;
    }
    sort();
    double farthest = 0;
    int measured = 0;
    for (int i = 0; i < candidates.size() && measured < wanted; i++) {
      Neighbour neighbour = candidates.get(i).neighbour;
      double found = neighbour.isAbsent() ? Double.NaN : distance.applyAsDouble(neighbour);
      if (!Double.isNaN(found)) {
        farthest = Math.max(farthest, found);
        measured++;
      }
    }
    if (measured < wanted) {
      return;
    }
    double gap = metric.greatestGap(farthest);
    reach = Math.min(reach, gap + 4 * metric.error(gap, around));
    List<Box> near = within.apply(metric.greatestDistance(reach));
    for (int i = 0; i < candidates.size(); i++) {
      if (near.stream().noneMatch(candidates.get(i).neighbour.box::intersects)) {
        leastGaps.set(i, Double.POSITIVE_INFINITY);
      }
    }
    horizon.limit = Math.min(horizon.limit, reach + radius);
  }

  private void add(Candidate candidate, double least, double greatest) {
    if (least > horizon.limit) {
      return;
    }
    candidates.add(candidate);
    leastGaps.add(least);
    if (nearest.size() < wanted || greatest < -nearest.firstDouble()) {
      nearest.enqueue(-greatest);
      if (nearest.size() > wanted) {
        nearest.dequeueDouble();
      }
      if (nearest.size() == wanted) {
        // Rows are ranked by distance, whose order need not quite be that of their gaps.
        double gap = radius - nearest.firstDouble();
        reach = metric.greatestGap(metric.greatestDistance(gap)) + 4 * metric.error(gap, around);
        horizon.limit = reach + radius;
      }
    }
    if (candidates.size() > most + most / 2 && candidates().size() > most) {
      horizon.limit = Double.NEGATIVE_INFINITY;
    }
  }

  /** Whether it was given up for its length. */
  boolean isTooLong() {
    return horizon.limit < 0;
  }

  /** A gap from each probe within which its m nearest lie; infinite if there are fewer. */
  double reach() {
    return reach;
  }

  List<Candidate> candidates() {
    int kept = 0;
    for (int i = 0; i < candidates.size(); i++) {
      if (leastGaps.getDouble(i) <= horizon.limit) {
        leastGaps.set(kept, leastGaps.getDouble(i));
        candidates.set(kept++, candidates.get(i));
      }
    }
    candidates.subList(kept, candidates.size()).clear();
    leastGaps.size(kept);
    return candidates;
  }

  /** Puts the nearest candidates first. */
  void sort() {
    it.unimi.dsi.fastutil.Arrays.quickSort(
        0,
        candidates.size(),
        (one, other) -> Double.compare(leastGaps.getDouble(one), leastGaps.getDouble(other)),
        (one, other) -> {
          Collections.swap(candidates, one, other);
          leastGaps.set(one, leastGaps.set(other, leastGaps.getDouble(one)));
        });
  }
}
