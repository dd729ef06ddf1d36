package org.geoquilt.join.halo;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.DistanceRing;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.DistanceTest;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.locationtech.jts.geom.Geometry;

/** Filter and refine for one batch of probes, in a {@link Neighbourhood} that covers them. */
final class DistanceSearch {
  /** Items between two checkpoints. */
  private static final int ITEMS_A_STEP = 256;

  /** The pairs that a probe which needs one match is offered, before it is offered all. */
  private static final int FIRST_OFFER = 3;

  private final HaloJoin join;
  private final DistanceTest test;
  private final Probes probes;
  private final Places places;
  private final Residual.OfBatch residual;
  private final PairList hits = new PairList();
  private final PairList unsure = new PairList();

  /** The pairs of which only the boxes have been compared. */
  private final PairList near = new PairList();

  DistanceSearch(HaloJoin join, Probes probes, Residual.OfBatch residual) {
    this.join = join;
    this.probes = probes;
    this.residual = residual;
    test = join.test;
    places = probes.places;
  }

  /** Returns the pairs with all rows but the absent shapes. */
  Iterator<CandidatePairs> pairs() {
    return sifted(
        Iterators.concat(
            withShapes(join.side.shapes(), shape -> !shape.isAbsent()),
            Iterators.transform(join.side.points(probes::mayReach), this::withPoints)));
  }

  /** Returns the pairs with some shapes that have been loaded since. */
  Iterator<CandidatePairs> pairsWith(Set<Neighbour> loaded) {
    return sifted(withShapes(join.side.pulledShapes(), loaded::contains));
  }

  private Iterator<CandidatePairs> sifted(Iterator<Iterator<CandidatePairs>> all) {
    return Iterators.filter(
        Iterators.transform(Iterators.concat(all), residual::sift), pairs -> pairs.size() > 0);
  }

  /** Calls {@code add} for each item, and drains what is found in chunks of about a batch. */
  private Iterator<CandidatePairs> collect(
      int count, IntConsumer add, Supplier<Iterator<CandidatePairs>> drain) {
    return Iterators.concat(
        new AbstractIterator<Iterator<CandidatePairs>>() {
          private int next;

          @Override
          protected Iterator<CandidatePairs> computeNext() {
            while (next < count && pending() < Batch.TARGET_ROWS) {
              if (next % ITEMS_A_STEP == 0) {
                join.checkpoint.run();
              }
              add.accept(next++);
            }
            return pending() == 0 ? endOfData() : drain.get();
          }
        });
  }

  private Iterator<Iterator<CandidatePairs>> withShapes(
      List<Neighbours> sources, Predicate<Neighbour> counts) {
    return Iterators.transform(sources.iterator(), source -> withShapes(source, counts));
  }

  private Iterator<CandidatePairs> withShapes(Neighbours source, Predicate<Neighbour> counts) {
    int[] rows = source.near(probes::mayReach);
    Neighbour[] shapes = new Neighbour[rows.length];
    return collect(
        rows.length,
        at -> {
          Neighbour shape = source.get(rows[at]);
          int before = pending();
          if (counts.test(shape)) {
            addPairsWith(shape, at);
          }
          shapes[at] = pending() > before ? shape : null;
        },
        () -> {
          decideNear(source, rows, shapes);
          refine(at -> shapes[at].geometry());
          int[] at = Arrays.copyOf(hits.rows, hits.size);
          Iterator<CandidatePairs> pairs = expand(source, drainProbes(), at, rows, shapes);
          Arrays.fill(shapes, null);
          return pairs;
        });
  }

  private int pending() {
    return hits.size + unsure.size + near.size;
  }

  private Iterator<CandidatePairs> expand(
      Neighbours source, int[] left, int[] at, int[] rows, Neighbour[] shapes) {
    Neighbour[] found = new Neighbour[join.side.side.outputsGeometry() ? at.length : 0];
    Arrays.setAll(found, pair -> shapes[at[pair]]);
    return join.side.expand(source, left, RowNumbers.take(rows, at), found);
  }

  /** Comparing two shapes costs far more than a condition on their dates, so that goes first. */
  private void decideNear(Neighbours source, int[] rows, Neighbour[] shapes) {
    int[] at = Arrays.copyOf(near.rows, near.size);
    near.size = 0;
    BitSet wanted =
        residual.screen(
            near.probes,
            at.length,
            () -> expand(source, RowNumbers.range(0, at.length), at, rows, shapes));
    for (int pair = wanted.nextSetBit(0); pair >= 0; pair = wanted.nextSetBit(pair + 1)) {
      int probe = near.probes[pair];
      if (pair % ITEMS_A_STEP == 0) {
        join.checkpoint.run();
      }
      if (!residual.isSettled(probe)) {
        add(decide(probe, shapes[at[pair]]), probe, at[pair]);
      }
    }
  }

  private void addPairsWith(Neighbour neighbour, int at) {
    DistanceRing ring = probes.ring;
    IndexedShape shape = ring == null ? null : neighbour.shape();
    if (shape != null) {
      ring.sort(shape, neighbour.box);
      hits.reserve(ring.within.size());
      for (int i = 0; i < ring.within.size(); i++) {
        add(Verdict.NEARER, ring.within.getInt(i), at);
      }
      for (int i = 0; i < ring.unsure.size(); i++) {
        int probe = ring.unsure.getInt(i);
        if (!residual.isSettled(probe)) {
          add(
              test.measure(shape, places.x[probe], places.y[probe], probes.distance(probe)),
              probe,
              at);
        }
      }
      return;
    }
    probes.sortNear(
        neighbour,
        probe -> add(Verdict.NEARER, probe, at),
        probe -> {
          if (!residual.isSettled(probe)) {
            near.add(probe, at);
          }
        });
  }

  private Verdict decide(int probe, Neighbour neighbour) {
    double distance = probes.distance(probe);
    Verdict byBox =
        places.isShape(probe) ? decideByBox(probe, neighbour) : Verdict.TOO_CLOSE_TO_CALL;
    IndexedShape shape = byBox == Verdict.TOO_CLOSE_TO_CALL ? neighbour.shape() : null;
    if (shape == null || (places.isShape(probe) && places.shape(probe) == null)) {
      return byBox;
    }
    return places.isShape(probe)
        ? test.decide(shape, places.shape(probe), distance)
        : test.decide(shape, neighbour.box, places.x[probe], places.y[probe], distance);
  }

  /** Where the neighbour is much the smaller, its box most often decides, and it is never read. */
  private Verdict decideByBox(int probe, Neighbour neighbour) {
    boolean isSmall =
        Probes.SIZE_RATIO * neighbour.box.margin() < places.box(probe).margin()
            && test.metric().suits(neighbour.box);
    return isSmall && !places.isGiant(probe) && places.shape(probe) != null
        ? test.decideAll(
            places.shape(probe), places.bulgingBox(probe), neighbour.box, probes.distance(probe))
        : Verdict.TOO_CLOSE_TO_CALL;
  }

  private void add(Verdict verdict, int probe, int row) {
    if (verdict != Verdict.FARTHER && !residual.isSettled(probe)) {
      (verdict == Verdict.NEARER ? hits : unsure).add(probe, row);
    }
  }

  private Iterator<CandidatePairs> withPoints(PointChunk chunk) {
    int[] close = chunk.points.bounds().isEmpty() ? new int[0] : probes.near(chunk.points.bounds());
    PointPairs pairs =
        close.length == 0 ? null : new PointPairs(test, probes, chunk, residual.bounds());
    List<Iterator<CandidatePairs>> rounds = new ArrayList<>();
    for (int most :
        residual.wantsOneMatch()
            ? List.of(FIRST_OFFER, Integer.MAX_VALUE)
            : List.of(Integer.MAX_VALUE)) {
      IntConsumer add =
          at -> {
            if (residual.isSettled(close[at])) {
              return;
            } else if (places.isShape(close[at])) {
              addPointsNear(close[at], chunk.points);
            } else {
              pairs.add(close[at], most, hits);
            }
          };
      rounds.add(collect(close.length, add, () -> drain(chunk)));
    }
    return Iterators.concat(rounds.iterator());
  }

  private void addPointsNear(int probe, PointTree points) {
    IndexedShape shape = places.shape(probe);
    double distance = probes.distance(probe);
    DistanceRing ring = test.ring(points, distance);
    Box box = places.bulgingBox(probe);
    if (shape == null) {
      points.findIn(ring.around(box), ring.unsure);
    } else {
      ring.sort(shape, box);
    }
    ring.within.forEach(row -> hits.add(probe, row));
    ring.unsure.forEach(
        row ->
            add(
                shape == null
                    ? Verdict.TOO_CLOSE_TO_CALL
                    : test.measure(shape, points.x(row), points.y(row), distance),
                probe,
                row));
  }

  private Iterator<CandidatePairs> drain(PointChunk chunk) {
    refine(
        row ->
            Geometries.point(
                chunk.points.x(row),
                chunk.points.y(row),
                join.side.side.geometry().srids().iterator().next()));
    int[] rows = Arrays.copyOf(hits.rows, hits.size);
    return Iterators.singletonIterator(new CandidatePairs(drainProbes(), chunk.outputs, rows));
  }

  private int[] drainProbes() {
    int[] left = Arrays.copyOf(hits.probes, hits.size);
    hits.size = 0;
    return left;
  }

  /** Evaluates the predicate itself for the pairs that are unsure. */
  private void refine(IntFunction<Geometry> geometryOfRow) {
    if (unsure.size == 0) {
      return;
    }
    int[] left = Arrays.copyOf(unsure.probes, unsure.size);
    Object[] shapes = new Object[left.length];
    double[] distances = new double[left.length];
    for (int pair = 0; pair < left.length; pair++) {
      boolean repeats = pair > 0 && unsure.rows[pair] == unsure.rows[pair - 1];
      shapes[pair] = repeats ? shapes[pair - 1] : geometryOfRow.apply(unsure.rows[pair]);
      distances[pair] = probes.distance(left[pair]);
    }
    Vector side = new ObjectVector(shapes);
    for (int pair :
        join.refinement.select(places.geometry(left), side, new DoubleVector(distances))) {
      hits.add(left[pair], unsure.rows[pair]);
    }
    unsure.size = 0;
  }
}
