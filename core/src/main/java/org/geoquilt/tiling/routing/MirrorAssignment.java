package org.geoquilt.tiling.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.routing.ReplicaSelector.Division;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;

/**
 * List scheduling: chooses the readers of one query among the mirrors of its keys.
 *
 * <p>Where workers are contended, each set's keys go whole to the mirror that should finish first,
 * since every further task would only add its fixed cost. That walks no tiles. Where they are not,
 * the keys are cut among the mirrors, so that a lone query gets every core. Light work goes to as
 * few workers as can do it.
 *
 * <p>Among many regions, measured times overrule that. The slowest region decides when a query
 * ends, so only the slow ones are cut.
 */
final class MirrorAssignment {
  /** This is the fixed cost of a task, in even shares of all keys. */
  private static final double TASK_SHARES = 0.1;

  /** A mirror whose handicap is more than so many times the best one's gets no piece. */
  private static final double MOST_HANDICAP_FOR_A_PIECE = 2;

  private static final int FITTING_ROUNDS = 8;

  /** Among fewer regions, cutting them all adds too few tasks to matter. */
  private static final int MANY_REGIONS = 16;

  /**
   * Cutting a region costs the gateway two more tasks, and saves two thirds of the region's time.
   */
  private static final double GATEWAY_MILLIS_FOR_A_CUT = 0.15;

  /** A contended region is cut only if it takes so many times as long as the mean one. */
  private static final double OUTLIER = 2;

  /** A worker that could read some of the keys, with what it has been given so far. */
  private static final class Mirror {
    final String name;
    final ReplicaLoad load;
    KeyRanges keys = KeyRanges.NONE;
    double shares;

    /** The pieces of a set are in proportion to this. */
    double appetite = 1;

    double fitted;

    Mirror(String name, ReplicaLoad load) {
      this.name = name;
      this.load = load;
    }

    void take(KeyRanges more, double size) {
      keys = keys.isEmpty() ? more : keys.union(more);
      shares += size;
    }
  }

  /** Keys of this size, in even shares, that any of these mirrors can read. */
  private record Work(KeyRanges keys, double size, List<Mirror> mirrors) {
    boolean isContended() {
      for (Mirror mirror : mirrors) {
        if (mirror.load.contended()) {
          return true;
        }
      }
      return false;
    }

    Work withoutSlowMirrors() {
      double best = mirrors.stream().mapToDouble(each -> each.load.handicap()).min().orElseThrow();
      return new Work(
          keys,
          size,
          mirrors.stream()
              .filter(each -> each.load.handicap() <= MOST_HANDICAP_FOR_A_PIECE * best)
              .toList());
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
    for (String worker : set.replicas()) {
      candidates.add(
          mirrors.computeIfAbsent(worker, name -> new Mirror(name, terms.loads().apply(name))));
    }
    work.add(new Work(set.keys(), set.weight() / evenWeight, candidates));
    weight += set.weight();
  }

  Division divide(List<Tile> stranded) {
    boolean light = weight <= terms.compactWeight();
    List<Work> toSpread = new ArrayList<>();
    // The keys with the fewest choices go first, and then the heaviest.
    work.sort(
        Comparator.comparingInt((Work each) -> each.mirrors.size())
            .thenComparingDouble(each -> -each.size));
    Predicate<Work> isWorthCutting = cuttingRule();
    for (Work each : work) {
      if (light || each.size == 0 || !isWorthCutting.test(each)) {
        firstToFinish(each, light).take(each.keys, each.size);
      } else {
        toSpread.add(each.withoutSlowMirrors());
      }
    }
    fitAppetites(toSpread);
    toSpread.forEach(this::cut);

    Map<String, KeyRanges> shares = new LinkedHashMap<>();
    Map<String, Double> sizes = new HashMap<>();
    for (Mirror mirror : mirrors.values()) {
      if (!mirror.keys.isEmpty()) {
        shares.put(mirror.name, mirror.keys);
        sizes.put(mirror.name, mirror.shares);
      }
    }
    return new Division(shares, sizes, stranded);
  }

  private Predicate<Work> cuttingRule() {
    DoubleSummaryStatistics known =
        work.stream()
            .mapToDouble(this::expectedMillis)
            .filter(Double::isFinite)
            .summaryStatistics();
    if (known.getCount() < MANY_REGIONS) {
      return each -> !each.isContended();
    }
    return each -> {
      double millis = expectedMillis(each);
      return millis > GATEWAY_MILLIS_FOR_A_CUT * work.size()
          && millis > known.getMax() / each.mirrors.size()
          && (millis > OUTLIER * known.getAverage() || !each.isContended());
    };
  }

  /** Returns the time that one mirror would need for all of it, or NaN. */
  private double expectedMillis(Work each) {
    double sum = 0;
    int measured = 0;
    for (Mirror mirror : each.mirrors) {
      double millis = terms.millisPerShare().applyAsDouble(mirror.name);
      if (!Double.isNaN(millis)) {
        sum += millis;
        measured++;
      }
    }
    return each.size * sum / measured;
  }

  /** Light work counts for nothing beside the cost of one more task. */
  private static Mirror firstToFinish(Work work, boolean light) {
    Mirror best = null;
    double earliest = Double.POSITIVE_INFINITY;
    for (Mirror mirror : work.mirrors) {
      double own =
          (light ? 0 : mirror.shares + work.size) + (mirror.keys.isEmpty() ? TASK_SHARES : 0);
      double end = (mirror.load.backlog() + TASK_SHARES + own) * mirror.load.handicap();
      if (best == null || end < earliest) {
        best = mirror;
        earliest = end;
      }
    }
    return best;
  }

  /** Iterative proportional fitting: a worker that is in more sets takes less of each. */
  private void fitAppetites(List<Work> toSpread) {
    for (int round = 0; round < FITTING_ROUNDS && !toSpread.isEmpty(); round++) {
      mirrors.values().forEach(mirror -> mirror.fitted = mirror.shares);
      for (Work each : toSpread) {
        each.mirrors.forEach(mirror -> mirror.fitted += each.size * each.fractionFor(mirror));
      }
      mirrors.values().forEach(mirror -> mirror.appetite /= mirror.fitted > 0 ? mirror.fitted : 1);
    }
  }

  /** Gives each mirror a run of whole tiles. Runs along the Hilbert curve are compact. */
  private void cut(Work work) {
    List<Tile> tiles = layout.touching(work.keys);
    double total = tiles.stream().mapToDouble(Tile::weight).sum();
    double wanted = 0;
    double given = 0;
    int next = 0;
    for (Mirror mirror : work.mirrors) {
      boolean last = mirror.equals(work.mirrors.getLast());
      wanted += total * work.fractionFor(mirror);
      int first = next;
      while (next < tiles.size() && (last || given + tiles.get(next).weight() / 2 <= wanted)) {
        given += tiles.get(next++).weight();
      }
      if (next > first) {
        KeyRanges run =
            KeyRanges.of(tiles.get(first).cell().firstKey(), tiles.get(next - 1).cell().endKey());
        mirror.take(work.keys.intersection(run), work.size * work.fractionFor(mirror));
      }
    }
  }
}
