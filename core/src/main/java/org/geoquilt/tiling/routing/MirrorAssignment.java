package org.geoquilt.tiling.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;

/**
 * List scheduling in expected milliseconds: chooses the readers of one query among the mirrors of
 * its keys, of which there may be any number. See journal/routing-by-milliseconds.md.
 *
 * <p>Each set's keys go to the mirror that should finish first. Another mirror gets a piece of them
 * if that ends the query sooner by more than the further task costs other queries. So a lone query
 * gets every worker, a busy cluster cuts only dear regions, and pieces follow the mirrors' speeds.
 * Light work goes to as few workers as can do it.
 */
final class MirrorAssignment {
  /** One more task costs its worker about this much, with the efficiency that a piece loses. */
  static final double TASK_MILLIS = 2;

  /** A gateway needs this long for the further tasks of a cut, so no query ends sooner by cuts. */
  private static final double GATEWAY_MILLIS_FOR_A_CUT = 0.15;

  /** Estimates are too rough for a smaller gain. A cold mirror, say, is slow to begin any piece. */
  private static final double LEAST_GAIN = 1.0 / 8;

  /** Some of a task's delay grows with its size, as when it waits for other workers. */
  private static final double PART_OF_DELAY = 0.5;

  /** A mirror with more than its part of the recent work counts as slower, by this power. */
  private static final double POWER_OF_EXCESS = 4;

  /** It never counts as slower than this, so a mirror that is really slow still gets little. */
  private static final double MOST_PRICE_OF_EXCESS = 2.5;

  private static final int MOST_SETS_OF_A_PAIR = 5;
  private static final int STEPS_OF_A_SET = 6;
  private static final int FITTING_ROUNDS = 8;

  /** A worker that could read some of the keys, with what it has been given so far. */
  private static final class Mirror {
    final String name;
    final ReplicaLoad load;
    KeyRanges keys = KeyRanges.NONE;
    TaskEstimate task;

    /** Its part of the sets whose readers have been chosen, be they cut yet or not. */
    double plannedMillis;

    /** The pieces of a set are in proportion to this. */
    double appetite = 1;

    double fittedMillis;

    /**
     * How many times slower it is than the best of its mirrors, rounded down to a power of two.
     * Workers keep totals for the ranges that they are asked for, so cuts must not move with every
     * flicker of a handicap or a backlog.
     */
    long roughHandicap = 1;

    Mirror(String name, ReplicaLoad load) {
      this.name = name;
      this.load = load;
    }

    void take(KeyRanges more, TaskEstimate cost) {
      keys = task == null ? more : keys.union(more);
      task = task == null ? cost : task.and(cost);
    }

    /**
     * Returns how much its first task of this query would delay other queries in all. In a queue
     * whose mean length is L, a unit of work adds L(1 + L) units of waiting.
     */
    double priceOfTask() {
      return plannedMillis > 0 ? 0 : TASK_MILLIS * load.crowd() * (1 + load.crowd());
    }
  }

  /** Keys of this size, in even shares, that any of these mirrors can read. */
  private record Work(KeyRanges keys, double size, double millisPerShare, List<Mirror> mirrors) {
    TaskEstimate estimate(double fraction) {
      return TaskEstimate.of(size * fraction, millisPerShare);
    }

    boolean isMeasured() {
      return Double.isFinite(millisPerShare);
    }

    double millis() {
      return size * (isMeasured() ? millisPerShare : TaskEstimate.GUESSED_MILLIS_PER_SHARE);
    }

    /** Returns when the first so many of the mirrors would finish it together, and it alone. */
    double finishAmong(int count) {
      double all = millis();
      for (Mirror mirror : mirrors.subList(0, count)) {
        all += mirror.load.backlogMillis();
      }
      return all / speedOf(count);
    }

    double speedOf(int count) {
      double speed = 0;
      for (Mirror mirror : mirrors.subList(0, count)) {
        speed += 1 / mirror.load.handicap();
      }
      return speed;
    }

    double fractionFor(Mirror mirror) {
      double all = 0;
      for (Mirror each : mirrors) {
        all += each.appetite;
      }
      return mirror.appetite / all;
    }
  }

  private final Layout layout;
  private final double evenWeight;
  private final Terms terms;
  private final Map<String, Mirror> mirrors = new LinkedHashMap<>();
  private final List<Work> work = new ArrayList<>();
  private double weight;

  MirrorAssignment(Layout layout, double evenWeight, Terms terms) {
    this.layout = layout;
    this.evenWeight = evenWeight;
    this.terms = terms;
  }

  /** Adds keys that have at least one replica. */
  void add(ReplicaSet set) {
    List<Mirror> candidates = new ArrayList<>(set.replicas().size());
    double sum = 0;
    int measured = 0;
    for (String worker : set.replicas()) {
      candidates.add(
          mirrors.computeIfAbsent(worker, name -> new Mirror(name, terms.loads().apply(name))));
      double millis = terms.millisPerShare().applyAsDouble(worker);
      if (!Double.isNaN(millis)) {
        sum += millis;
        measured++;
      }
    }
    work.add(new Work(set.keys(), set.weight() / evenWeight, sum / measured, candidates));
    weight += set.weight();
  }

  Division divide(List<Tile> stranded) {
    // The keys with the fewest choices go first, and then the dearest.
    work.sort(
        Comparator.comparingInt((Work each) -> each.mirrors.size())
            .thenComparingDouble(each -> -each.millis()));
    if (weight <= terms.compactWeight()) {
      work.forEach(each -> lightestFor(each).take(each.keys, each.estimate(1)));
    } else {
      spread();
    }
    Map<String, KeyRanges> shares = new LinkedHashMap<>();
    Map<String, TaskEstimate> estimates = new HashMap<>();
    for (Mirror mirror : mirrors.values()) {
      if (!mirror.keys.isEmpty()) {
        shares.put(mirror.name, mirror.keys);
        estimates.put(mirror.name, mirror.task);
      }
    }
    return new Division(shares, estimates, stranded);
  }

  /** Light work counts for nothing beside the cost of one more task. */
  private static Mirror lightestFor(Work work) {
    Mirror best = null;
    double earliest = Double.POSITIVE_INFINITY;
    for (Mirror mirror : work.mirrors) {
      double end = mirror.load.finishOf(mirror.task == null ? 2 * TASK_MILLIS : TASK_MILLIS);
      if (best == null || end < earliest) {
        best = mirror;
        earliest = end;
      }
    }
    return best;
  }

  private void spread() {
    joinSetsOfOnePair();
    double soonest = soonestEnd();
    List<Work> toCut = new ArrayList<>();
    for (Work each : work) {
      keepUsefulMirrors(each, soonest);
      if (each.mirrors.size() == 1) {
        each.mirrors.getFirst().take(each.keys, each.estimate(1));
      } else {
        toCut.add(each);
      }
    }
    fitAppetites(toCut);
    toCut.forEach(this::cut);
  }

  /**
   * Two mirrors that have lost their third share a dozen small sets, each with another stand-in.
   * Under load all but a few of those are read as one. Otherwise each would be a task of its own,
   * or the pair would be asked for thousands of different unions, and could keep totals for none.
   */
  private void joinSetsOfOnePair() {
    Map<List<Mirror>, List<Work>> byPair = new LinkedHashMap<>();
    for (Work each : work) {
      if (each.size < 1 && each.mirrors.size() == Placement.REPLICAS && isUnderLoad(each.mirrors)) {
        for (Mirror standIn : each.mirrors) {
          List<Mirror> pair = each.mirrors.stream().filter(one -> !one.equals(standIn)).toList();
          byPair.computeIfAbsent(pair, _ -> new ArrayList<>()).add(each);
        }
      }
    }
    byPair.forEach(
        (pair, sets) -> {
          if (sets.size() > MOST_SETS_OF_A_PAIR && work.containsAll(sets)) {
            sets.sort(Comparator.comparingDouble(each -> -each.size));
            join(sets.subList(MOST_SETS_OF_A_PAIR - 1, sets.size()), pair);
          }
        });
  }

  private void join(List<Work> sets, List<Mirror> pair) {
    work.removeAll(sets);
    work.addFirst(
        new Work(
            sets.stream().map(Work::keys).reduce(KeyRanges.NONE, KeyRanges::union),
            sets.stream().mapToDouble(Work::size).sum(),
            sets.stream().mapToDouble(Work::millisPerShare).average().orElseThrow(),
            new ArrayList<>(pair)));
  }

  private static boolean isUnderLoad(List<Mirror> mirrors) {
    return mirrors.stream().anyMatch(mirror -> mirror.load.crowd() > 0);
  }

  /**
   * A query ends with its dearest set, or with the task that meets a queue or a pause, so others
   * need not end before. Each further worker is one more that may pause. A guess says no such
   * thing.
   */
  private double soonestEnd() {
    double soonest = PART_OF_DELAY * terms.delayMillis();
    for (Work each : work) {
      if (!each.isMeasured()) {
        return 0;
      }
      soonest = Math.max(soonest, each.millis() / each.mirrors.size());
    }
    return Math.max(soonest, GATEWAY_MILLIS_FOR_A_CUT * work.size());
  }

  /** Leaves the work with the mirrors that will read it, in the layout's order. */
  private static void keepUsefulMirrors(Work work, double soonest) {
    List<Mirror> inOrder = List.copyOf(work.mirrors);
    work.mirrors.sort(
        Comparator.comparingDouble(
            each ->
                each.load.finishOf(each.plannedMillis + work.millis())
                    * priceOfExcess(each, inOrder)));
    int count = 1;
    double finish = work.finishAmong(count);
    double spare = soonest - work.mirrors.getFirst().plannedMillis;
    for (; count < work.mirrors.size() && finish > spare; count++) {
      double sooner = work.finishAmong(count + 1);
      if (finish - sooner <= Math.max(LEAST_GAIN * finish, work.mirrors.get(count).priceOfTask())) {
        break;
      }
      finish = sooner;
    }
    work.mirrors.subList(count, work.mirrors.size()).clear();
    for (Mirror mirror : work.mirrors) {
      mirror.plannedMillis += work.millis() / mirror.load.handicap() / work.speedOf(count);
    }
    // A mirror then reads the same part of its region from query to query, and keeps it in cache.
    work.mirrors.sort(Comparator.comparingInt(inOrder::indexOf));
  }

  /**
   * Balancing with bounded loads. Each gateway sees only its own tasks at once, so all of them
   * would send theirs to the same fastest mirror, however slight its lead. Where no task waits,
   * that does no harm. See journal/pauses-and-shares.md.
   */
  private static double priceOfExcess(Mirror mirror, List<Mirror> all) {
    double recent = 0;
    for (Mirror each : all) {
      recent += each.load.recentMillis();
    }
    double excess = mirror.load.recentMillis() * all.size() / recent;
    return excess > 1 && isUnderLoad(all)
        ? Math.min(Math.pow(excess, POWER_OF_EXCESS), MOST_PRICE_OF_EXCESS)
        : 1;
  }

  /** Iterative proportional fitting: a worker that would finish later takes less of each set. */
  private void fitAppetites(List<Work> toCut) {
    for (Work each : toCut) {
      double best =
          each.mirrors.stream().mapToDouble(one -> one.load.handicap()).min().orElseThrow();
      for (Mirror mirror : each.mirrors) {
        long rough = Long.highestOneBit((long) (mirror.load.handicap() / best));
        mirror.roughHandicap = Math.max(mirror.roughHandicap, rough);
      }
    }
    for (int round = 0; round < FITTING_ROUNDS && !toCut.isEmpty(); round++) {
      mirrors
          .values()
          .forEach(each -> each.fittedMillis = each.task == null ? 0 : each.task.millis());
      for (Work each : toCut) {
        each.mirrors.forEach(
            mirror -> mirror.fittedMillis += each.millis() * each.fractionFor(mirror));
      }
      for (Mirror mirror : mirrors.values()) {
        mirror.appetite /= mirror.fittedMillis > 0 ? mirror.fittedMillis * mirror.roughHandicap : 1;
      }
    }
  }

  /** Workers keep totals for each range that a recurring plan asks for, so those must be few. */
  private static List<Double> inSteps(List<Double> fractions) {
    List<Double> rounded = new ArrayList<>();
    double sum = 0;
    long before = 0;
    for (double fraction : fractions) {
      sum += fraction;
      long end = Math.round(sum * STEPS_OF_A_SET);
      rounded.add((double) (end - before) / STEPS_OF_A_SET);
      before = end;
    }
    return rounded;
  }

  private void cut(Work work) {
    List<Double> exact = work.mirrors.stream().map(work::fractionFor).toList();
    List<Double> fractions = work.isMeasured() ? inSteps(exact) : exact;
    List<KeyRanges> pieces = TileRuns.cut(layout, work.keys, fractions);
    for (int i = 0; i < pieces.size(); i++) {
      if (!pieces.get(i).isEmpty()) {
        work.mirrors.get(i).take(pieces.get(i), work.estimate(fractions.get(i)));
      }
    }
  }
}
