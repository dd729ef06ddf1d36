package org.geoquilt.join.nearest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Metric;
import org.geoquilt.join.halo.Measured;
import org.geoquilt.join.halo.Neighbour;
import org.geoquilt.join.halo.Neighbours;
import org.geoquilt.join.halo.Places;
import org.geoquilt.join.halo.Surroundings;
import org.geoquilt.join.probe.FactorizedRows;

/**
 * Top-k for many probes at once. It sorts each probe's candidates by their exact keys, and of the
 * first m keeps the first k that pass the join's condition. If there are k, no other row can come
 * before them. If not, the probe needs a greater m. With ties, both numbers extend to all that are
 * as far as their last.
 */
final class Ranking {
  /** The pairs that are ranked together, unless one probe has more. */
  private static final int MOST_PAIRS = 4 * Batch.TARGET_ROWS;

  final Surroundings side;
  final Places places;
  final Metric metric;

  /** The m. */
  final int wanted;

  /** The probes for which too few of the m passed. */
  final IntArrayList unfinished = new IntArrayList();

  /** Those for which too few of all the rows that have a place did. */
  final IntArrayList exhausted = new IntArrayList();

  /** How many pairs the condition was tested on, and how many of them passed. */
  long tested;

  long passed;

  private final NearestOrder order;
  private final Batch batch;
  private final Consumer<Batch> output;

  // What waits to be ranked: groups of probes that share one ranking, and their candidates.
  private final List<Candidate> slots = new ArrayList<>();
  private final IntArrayList probes = new IntArrayList();
  private final IntArrayList groupEnds = new IntArrayList();
  private final IntArrayList groupOfPair = new IntArrayList();
  private final IntArrayList slotOfPair = new IntArrayList();

  /** For probes that are rows of the batch, and have these places. The output is joined rows. */
  Ranking(
      NearestOrder order,
      Surroundings side,
      Batch batch,
      Places places,
      int wanted,
      Consumer<Batch> output) {
    this.order = order;
    this.side = side;
    this.batch = batch;
    this.places = places;
    this.wanted = wanted;
    this.output = output;
    metric = order.function.metric();
  }

  /**
   * For {@code rows[from]} up to, and without, {@code rows[to]}, whose m nearest are among these.
   */
  void add(int[] rows, int from, int to, boolean atOnePlace, List<Candidate> candidates) {
    int each = order.plan.count().withTies() ? Math.max(wanted, candidates.size()) : wanted;
    int shared = atOnePlace && order.dependsOnPlaceAlone ? Math.ceilDiv(MOST_PAIRS, each) : 1;
    for (int first = from; first < to; first += shared) {
      for (int i = 0; i < candidates.size(); i++) {
        groupOfPair.add(groupEnds.size());
        slotOfPair.add(slotOf(candidates.get(i)));
      }
      probes.addElements(probes.size(), rows, first, Math.min(shared, to - first));
      groupEnds.add(probes.size());
      if (Math.max(slotOfPair.size(), (long) probes.size() * each) >= MOST_PAIRS) {
        flush();
      }
    }
  }

  private int slotOf(Candidate candidate) {
    if (candidate.slot < 0) {
      candidate.slot = slots.size();
      slots.add(candidate);
    }
    return candidate.slot;
  }

  void flush() {
    if (!probes.isEmpty()) {
      new Pairs().keepNearest();
    }
    slots.forEach(candidate -> candidate.slot = -1);
    slots.clear();
    List.of(probes, groupEnds, groupOfPair, slotOfPair).forEach(IntArrayList::clear);
  }

  private int groupStart(int group) {
    return group == 0 ? 0 : groupEnds.getInt(group - 1);
  }

  /** Each group's first probe with every output row of its candidates. */
  private final class Pairs {
    private final Neighbour[] shapes;
    private final Batch outputs;
    private final Batch rows;
    private final int[] left;
    private final int[] right;
    private final int[] starts = new int[groupEnds.size() + 1];
    private final double[] distances;

    /** Before the function rounds them; NaN if only it could tell, or none was needed. */
    private final double[] unrounded;

    private Batch ties;

    Pairs() {
      IntArrayList slotOfRow = new IntArrayList();
      outputs = outputsOfSlots(slotOfRow);
      shapes = new Neighbour[outputs.size()];
      Arrays.setAll(shapes, row -> slots.get(slotOfRow.getInt(row)).neighbour);
      rows = side.withGeometry(outputs, shapes, Measured.NOTHING);
      IntArrayList positions = new IntArrayList(slotOfPair.size());
      IntArrayList members = new IntArrayList(slotOfPair.size());
      new FactorizedRows(slotOfRow.toIntArray(), slots.size())
          .expand(slotOfPair.toIntArray())
          .forEachRemaining(
              some -> {
                positions.addElements(positions.size(), some.positions());
                members.addElements(members.size(), some.members());
              });
      right = members.toIntArray();
      left = new int[right.length];
      for (int pair = 0; pair < left.length; pair++) {
        int group = groupOfPair.getInt(positions.getInt(pair));
        left[pair] = probes.getInt(groupStart(group));
        starts[group + 1]++;
      }
      for (int group = 1; group < starts.length; group++) {
        starts[group] += starts[group - 1];
      }
      distances = new double[left.length];
      unrounded = new double[left.length];
      Arrays.fill(unrounded, Double.NaN);
      measure();
    }

    private Batch outputsOfSlots(IntArrayList slotOfRow) {
      IdentityHashMap<Neighbours, IntArrayList> bySource = new IdentityHashMap<>();
      List<Neighbours> sources = new ArrayList<>();
      for (Candidate candidate : slots) {
        if (!bySource.containsKey(candidate.source)) {
          sources.add(candidate.source);
          bySource.put(candidate.source, new IntArrayList());
        }
        bySource.get(candidate.source).add(candidate.slot);
      }
      List<Batch> outputs = new ArrayList<>();
      for (Neighbours source : sources) {
        int[] own = bySource.get(source).toIntArray();
        source
            .expand(own, Arrays.stream(own).map(slot -> slots.get(slot).row).toArray())
            .forEachRemaining(
                some -> {
                  slotOfRow.addElements(slotOfRow.size(), some.left());
                  outputs.add(some.rightRows().take(some.right()));
                });
      }
      return Batch.concat(order.plan.edge().side().types(), outputs);
    }

    /** A probe's only candidate need not be measured. */
    private void measure() {
      IntArrayList open = new IntArrayList();
      for (int group = 0; group < groupEnds.size(); group++) {
        for (int pair = starts[group];
            starts[group + 1] - starts[group] > 1 && pair < starts[group + 1];
            pair++) {
          unrounded[pair] = places.distance(left[pair], shapes[right[pair]], side, metric);
          distances[pair] = order.function.valueOf(unrounded[pair]);
          if (Double.isNaN(distances[pair])) {
            open.add(pair);
          }
        }
      }
      if (!open.isEmpty()) {
        int[] pairs = open.toIntArray();
        Vector exact =
            order.distance.evaluate(
                NearestOrder.pairs(
                    batch, RowNumbers.take(left, pairs), rows, RowNumbers.take(right, pairs)));
        for (int i = 0; i < pairs.length; i++) {
          distances[pairs[i]] = exact.get(i) instanceof Double known ? known : Double.NaN;
        }
      }
    }

    private int compare(int pair, int other) {
      int byDistance = Double.compare(distances[pair], distances[other]);
      if (byDistance != 0) {
        return byDistance;
      }
      ties =
          ties == null
              ? order.tieBreaks.apply(NearestOrder.pairs(batch, left, rows, right)).flat()
              : ties;
      return order.byTieBreaks.compare(ties, pair, ties, other);
    }

    private boolean isKeptTie(int pair, int next) {
      return order.plan.count().withTies() && Double.compare(distances[pair], distances[next]) == 0;
    }

    void keepNearest() {
      int[] sorted = RowNumbers.range(0, left.length);
      IntComparator nearer = this::compare;
      IntArrayList firstLeft = new IntArrayList(left.length);
      IntArrayList firstPairs = new IntArrayList(left.length);
      for (int group = 0; group < groupEnds.size(); group++) {
        IntArrays.quickSort(sorted, starts[group], starts[group + 1], nearer);
        int end = Math.min(starts[group + 1], starts[group] + wanted);
        while (end < starts[group + 1] && isKeptTie(sorted[end - 1], sorted[end])) {
          end++;
        }
        for (int at = groupStart(group); at < groupEnds.getInt(group); at++) {
          for (int rank = starts[group]; rank < end; rank++) {
            firstLeft.add(probes.getInt(at));
            firstPairs.add(sorted[rank]);
          }
        }
      }
      keepPassing(firstLeft.toIntArray(), firstPairs.toIntArray());
    }

    /** Of the first m pairs of each probe, which are in the order of the probes. */
    private void keepPassing(int[] firstLeft, int[] firstPairs) {
      int[] passing =
          order.ofPair == null || firstLeft.length == 0
              ? RowNumbers.range(0, firstLeft.length)
              : order.ofPair.select(
                  NearestOrder.pairs(batch, firstLeft, rows, RowNumbers.take(right, firstPairs)));
      tested += firstLeft.length;
      passed += passing.length;
      IntArrayList kept = new IntArrayList(passing.length);
      for (int group = 0, next = 0; group < groupEnds.size(); group++) {
        for (int at = groupStart(group); at < groupEnds.getInt(group); at++) {
          int probe = probes.getInt(at);
          int first = next;
          while (next < passing.length && firstLeft[passing[next]] == probe) {
            next++;
          }
          if (next - first >= order.plan.count().rows()) {
            int end = first + (int) order.plan.count().rows();
            while (end < next
                && isKeptTie(firstPairs[passing[end - 1]], firstPairs[passing[end]])) {
              end++;
            }
            kept.addElements(kept.size(), passing, first, end - first);
          } else {
            (starts[group + 1] - starts[group] < wanted ? exhausted : unfinished).add(probe);
          }
        }
      }
      int[] chosen = kept.toIntArray();
      output.accept(
          joined(RowNumbers.take(firstLeft, chosen), RowNumbers.take(firstPairs, chosen)));
    }

    private Batch joined(int[] ofBatch, int[] pairs) {
      Neighbour[] nearest = new Neighbour[pairs.length];
      Measured measured = new Measured(metric, places, ofBatch, new double[pairs.length]);
      for (int i = 0; i < pairs.length; i++) {
        nearest[i] = shapes[right[pairs[i]]];

        measured.distances()[i] = unrounded[pairs[i]];
      }
      Batch theirs = outputs.take(RowNumbers.take(right, pairs));
      return batch.take(ofBatch).beside(side.withGeometry(theirs, nearest, measured));
    }
  }
}
