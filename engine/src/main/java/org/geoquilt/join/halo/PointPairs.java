package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Gauge;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.DistanceTest;

/**
 * A distance join of points with one chunk of points. Each probe takes whichever has the fewer
 * rows: its surroundings or its {@link Band}. So a crowd on one coordinate costs only as much as
 * its matches.
 */
final class PointPairs {
  /** So few rows are tested sooner than a band is looked up. */
  private static final int FEW = 16;

  /** Sorting a row costs about as much as testing this many. */
  private static final int SORT_COST = 12;

  private final DistanceTest test;
  private final Probes probes;
  private final PointTree points;
  private final Band.Bounds bounds;
  private final Band.Keys keys;
  private final IntArrayList candidates = new IntArrayList();

  /** The rows that were tested, beyond a few for each probe. */
  private long tested;

  private int lastSurroundings;
  private double distance = Double.NaN;
  private Gauge gauge;
  private double near;
  private double far;

  /** The bounds may be null. */
  PointPairs(DistanceTest test, Probes probes, PointChunk chunk, Band.Bounds bounds) {
    this.test = test;
    this.probes = probes;
    this.bounds = bounds;
    points = chunk.points;
    chunk.keys = chunk.keys == null && bounds != null ? bounds.keysOf(chunk.outputs) : chunk.keys;
    keys = bounds == null ? null : chunk.keys;
  }

  /** Adds a probe's pairs, but no more than so many. */
  void add(int probe, int most, PairList pairs) {
    prepare(probes.distance(probe));
    double x = probes.places.x[probe];
    double y = probes.places.y[probe];
    findCandidates(probe, x, y);
    int found = 0;
    int measured = -1;
    boolean held = false;
    for (int i = 0; i < candidates.size() && found < most; i++) {
      int row = candidates.getInt(i);
      double acrossX = points.x(row) - x;
      double acrossY = points.y(row) - y;
      boolean holds = gauge.most(acrossX, acrossY) < near;
      if (!holds && gauge.least(acrossX, acrossY) <= far) {
        if (measured < 0
            || points.x(row) != points.x(measured)
            || points.y(row) != points.y(measured)) {
          measured = row;
          held = test.holds(test.metric().between(x, y, points.x(row), points.y(row)), distance);
        }
        holds = held;
      }
      if (holds) {
        pairs.add(probe, row);
        found++;
      }
    }
  }

  private void prepare(double next) {
    if (next != distance) {
      Metric metric = test.metric();
      distance = next;
      double farthest = metric.greatestGap(next);
      // Every probe that can match is within that gap of the chunk.
      gauge = Gauge.of(metric, points.bounds().widen(farthest, farthest), farthest);
      near = metric.leastGap(next) - gauge.error();
      far = farthest + gauge.error();
    }
  }

  private void findCandidates(int probe, double x, double y) {
    candidates.clear();
    if (keys != null && keys.order != null && lastSurroundings > FEW) {
      int first = bounds.first(probe, keys);
      int count = Math.max(0, bounds.end(probe, keys) - first);
      if (count < lastSurroundings) {
        candidates.addElements(0, keys.order, first, count);
        // The surroundings are measured again now and then, in case the crowd has ended.
        lastSurroundings -= Math.max(1, count / 8);
        return;
      }
    }
    points.findIn(gauge.widen(new Box(x, y, x, y), far), candidates);
    lastSurroundings = candidates.size();
    if (keys != null) {
      keepInBand(probe);
      tested += Math.max(0, lastSurroundings - FEW);
      if (keys.order == null && tested > (long) SORT_COST * points.size()) {
        keys.sort();
      }
    }
  }

  private void keepInBand(int probe) {
    int[] rows = candidates.elements();
    int kept = 0;
    for (int i = 0; i < candidates.size(); i++) {
      rows[kept] = rows[i];
      kept += bounds.admits(probe, keys, rows[kept]) ? 1 : 0;
    }
    candidates.size(kept);
  }
}
