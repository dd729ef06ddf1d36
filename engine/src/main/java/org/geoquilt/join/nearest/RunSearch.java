package org.geoquilt.join.nearest;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.halo.Neighbour;
import org.geoquilt.join.halo.Neighbours;
import org.geoquilt.join.halo.Places;
import org.geoquilt.join.halo.Surroundings;

/**
 * All nearest neighbours by divide and conquer, for probes in curve order. A run of probes searches
 * the side once for its {@link Shortlist}, and its quarters only narrow that list. A run whose list
 * would be long is divided first. One that looks beyond what is at hand is put off until that has
 * been fetched.
 */
final class RunSearch {
  private static final int PARTS = 4;

  /** With so many more candidates than four for each that is wanted, a run is divided. */
  private static final int FEW = 16;

  /** Only a crowd on one coordinate, or a large probe among small rows, has this many. */
  private static final int MOST_CANDIDATES = 1 << 16;

  /** The probes that were put off, and the boxes that they wait for. */
  final IntArrayList deferred = new IntArrayList();

  final List<Box> missing = new ArrayList<>();

  /** The shapes that they wait for, of which only the boxes have come. */
  final List<Neighbour> absent = new ArrayList<>();

  /** The probes that have too many candidates. */
  final IntArrayList crowded = new IntArrayList();

  private final Surroundings side;
  private final List<Neighbours> sources;
  private final Metric metric;
  private final Places places;
  private final int[] probes;
  private final Ranking ranking;
  private final double step;
  private final Runnable checkpoint;

  /** For each source, the shapes that have been found, so that each is indexed once. */
  private final List<Int2ObjectMap<Candidate>> found = new ArrayList<>();

  /** Probes {@code from} up to, and without, {@code to}. */
  private record Run(int from, int to, Box box, double bulge) {
    boolean isDivisible() {
      return to - from > 1 && box.margin() > 0;
    }
  }

  /**
   * Prepares one round.
   *
   * @param step the farthest gap that is fetched, where nothing nearer is known
   */
  RunSearch(Ranking ranking, int[] probes, double step, Runnable checkpoint) {
    this.ranking = ranking;
    this.probes = probes;
    this.step = step;
    this.checkpoint = checkpoint;
    side = ranking.side;
    places = ranking.places;
    metric = ranking.metric;
    sources = side.all();
    sources.forEach(_ -> found.add(new Int2ObjectOpenHashMap<>()));
  }

  void run() {
    search(run(0, probes.length));
    ranking.flush();
  }

  private void search(Run run) {
    checkpoint.run();
    Shortlist list = shortlist(run, run.isDivisible() ? FEW + 4 * ranking.wanted : MOST_CANDIDATES);
    for (int source = 0; source < sources.size(); source++) {
      int own = source;
      sources.get(own).searchNearestFirst(list.horizon, row -> list.offer(candidate(own, row)));
    }
    narrowIfOneShape(run, list);
    if (!list.isTooLong()
        && side.covers(run.box, run.bulge, metric.greatestDistance(list.reach()))) {
      narrow(run, list);
    } else if (run.isDivisible()
        && (list.isTooLong() || 2 * list.radius > Math.min(list.reach(), step))) {
      divide(run, this::search);
    } else if (list.isTooLong()) {
      crowded.addElements(crowded.size(), probes, run.from, run.to - run.from);
    } else {
      // A little farther may serve the next probes too.
      double gap = Math.min(1.1 * list.reach(), list.horizon.leastGapTo(side.extent()) + step);
      missing.addAll(side.reach(run.box, run.bulge, metric.greatestDistance(gap)));
      deferred.addElements(deferred.size(), probes, run.from, run.to - run.from);
    }
  }

  private Candidate candidate(int source, int row) {
    Candidate candidate = found.get(source).get(row);
    if (candidate == null) {
      candidate = new Candidate(sources.get(source), row);
      if (!candidate.neighbour.isPoint()) {
        found.get(source).put(row, candidate);
      }
    }
    return candidate;
  }

  private void narrow(Run run, Shortlist wider) {
    List<Candidate> candidates = wider.candidates();
    if (candidates.size() <= ranking.wanted || !run.isDivisible()) {
      rank(run, candidates);
      return;
    }
    wider.sort();
    divide(
        run,
        part -> {
          Shortlist list = shortlist(part, MOST_CANDIDATES);
          list.offerAll(wider);
          narrowIfOneShape(part, list);
          narrow(part, list);
        });
  }

  private void narrowIfOneShape(Run run, Shortlist list) {
    int probe = probes[run.from];
    if (run.to - run.from == 1 && places.isShape(probe)) {
      list.narrowToShape(
          neighbour -> places.distance(probe, neighbour, side, metric),
          distance -> metric.reach(run.box, run.bulge, distance));
    }
  }

  private void rank(Run run, List<Candidate> candidates) {
    boolean waits = false;
    for (Candidate candidate : candidates) {
      if (candidate.neighbour.isAbsent()) {
        waits = true;
        if (!candidate.isAwaited) {
          candidate.isAwaited = true;
          absent.add(candidate.neighbour);
        }
      }
    }
    if (waits) {
      deferred.addElements(deferred.size(), probes, run.from, run.to - run.from);
    } else {
      ranking.add(probes, run.from, run.to, run.box.margin() == 0, candidates);
    }
  }

  private Shortlist shortlist(Run run, int most) {
    return new Shortlist(
        metric, run.box, run.bulge, run.box.union(side.extent()), ranking.wanted, most);
  }

  private void divide(Run run, Consumer<Run> action) {
    int size = Math.ceilDiv(run.to - run.from, PARTS);
    for (int from = run.from; from < run.to; from += size) {
      action.accept(run(from, Math.min(run.to, from + size)));
    }
  }

  private Run run(int from, int to) {
    Box box = Box.EMPTY;
    double bulge = 0;
    if (places.hasShapes()) {
      for (int at = from; at < to; at++) {
        box = box.union(places.box(probes[at]));
        bulge = Math.max(bulge, places.bulge(probes[at]));
      }
    } else {
      box = places.boxOfPoints(probes, from, to);
    }
    return new Run(from, to, box, bulge);
  }
}
