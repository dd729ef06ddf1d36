package org.geoquilt.join.rollup;

import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.star.PackedTuples;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;

/**
 * How one {@link RollupPlan} has fared on a worker. Threads may race on it, which only delays a
 * choice.
 */
final class PlanHistory {
  /** The most tuples that the columns of a filter may have, to become dimensions. */
  private static final int MOST_TUPLES = 1 << 14;

  private static final Set<String> EQUALITIES = Set.of("=", "in", "in_array");

  /** So many reads of the plan's rollups earn one build at once, and so many may be saved up. */
  private static final int READS_A_BUILD = 16;

  private static final int MOST_SAVED_BUILDS = 64;

  /** So many tasks, with no such pause between any two, are a rush. */
  private static final int ASKS_OF_A_RUSH = 3;

  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** A rush pays for the first chunks only, and not for those that a feed keeps outdating. */
  private static final int BUILDS_OF_A_RUSH = 32;

  /** A plan that a task takes, with its history. */
  record Choice(RollupPlan plan, PlanHistory history) {}

  private record Key(HashCode plan) {}

  /** How many tasks are scanning rows that the plan has no rollup of. */
  final AtomicInteger scanning = new AtomicInteger();

  private int asked;
  private int built;
  private int tooLarge;
  private int unspentReads;

  /** How many tasks have asked for the plan since the last pause, and when the last did. */
  private int askedInARow;

  private long askedAt = System.nanoTime();

  /**
   * Returns the first plan that recurs about as often as any, or null. So a filter is left out of
   * the cells only if it does differ between queries.
   *
   * @param largest of the scanned segments. The histories are kept with it
   */
  static Choice choose(
      PartialAggregate grouping, JoinChain chain, Segment largest, TaskContext context) {
    int geometry = chain.scan().columns().indexOf(largest.tiledColumn());
    List<Expr> liftable = liftableTerms(chain.scan(), largest);
    DerivedDataCache cache = context.memory().cache();
    Choice best = null;
    for (var plans = RollupPlan.candidates(grouping, chain, geometry, liftable);
        plans.hasNext(); ) {
      RollupPlan plan = plans.next();
      PlanHistory history =
          cache.value(largest, new Key(plan.digest), () -> begin(plan, largest, cache), _ -> 0);
      history.noteAsked(System.nanoTime());
      if (context.takesFastPath(history.asked > 1)
          && (best == null || history.isBetterThan(best.history))) {
        best = new Choice(plan, history);
        if (history.built > history.tooLarge && context.takesFastPath(true)) {
          break;
        }
      }
    }
    return best;
  }

  /** A plan whose rollups have files has proved itself in an earlier process. */
  private static PlanHistory begin(RollupPlan plan, Segment largest, DerivedDataCache cache) {
    PlanHistory history = new PlanHistory();
    if (RollupShelf.of(largest, cache).hasFileOf(plan.digest)) {
      history.asked = 1;
      history.built = 1;
      history.unspentReads = READS_A_BUILD;
    }
    return history;
  }

  /**
   * Returns the terms of a scan's filter that cells can leave out. If not all can be, equalities
   * stay: analysts ask about the same few species, say, but about ever new ranges of dates.
   */
  private static List<Expr> liftableTerms(Scan scan, Segment segment) {
    // A lifted term runs on the cells' values, some of which only deleted rows may have had.
    List<Expr> all =
        scan.readersTerms().stream()
            .filter(term -> !scan.hidesRows() || Leakproof.is(term))
            .toList();
    if (hasFewTuples(all, scan, segment)) {
      return all;
    }
    List<Expr> others =
        all.stream()
            .filter(
                term -> !(term instanceof Expr.Call call && EQUALITIES.contains(call.function())))
            .toList();
    return hasFewTuples(others, scan, segment) ? others : List.of();
  }

  private static boolean hasFewTuples(List<Expr> terms, Scan scan, Segment segment) {
    List<Integer> filtered = PlanBuilder.inputs(terms).stream().boxed().toList();
    return !filtered.isEmpty()
        && filtered.stream()
            .map(scan.types()::get)
            .allMatch(type -> type.storage() == Type.Storage.LONG || type == Type.TEXT)
        && PackedTuples.of(scan, filtered, segment, MOST_TUPLES) != null;
  }

  private boolean isBetterThan(PlanHistory earlier) {
    return tooLarge <= built && (earlier.tooLarge > earlier.built || asked / 2 > earlier.asked);
  }

  void noteAsked(long now) {
    asked += asked < Integer.MAX_VALUE ? 1 : 0;
    askedInARow = now - askedAt > PAUSE.toNanos() ? 1 : Math.min(askedInARow + 1, ASKS_OF_A_RUSH);
    askedAt = now;
  }

  /**
   * Whether tasks ask for a new plan in such quick succession that more are sure to come, as when
   * the users come to a table that has just been loaded. Scans would then only delay its rollups.
   */
  boolean isInARush() {
    return askedInARow == ASKS_OF_A_RUSH && built + tooLarge < BUILDS_OF_A_RUSH;
  }

  /** Hears of a build. The rollup is null if that has failed. */
  void noteBuild(Rollup rollup) {
    built += rollup != null && rollup.hasCells() ? 1 : 0;
    tooLarge += rollup == null || rollup.equals(Rollup.TOO_LARGE) ? 1 : 0;
    unspentReads = Math.max(0, unspentReads - READS_A_BUILD);
  }

  void noteRead() {
    unspentReads = Math.min(unspentReads + 1, MOST_SAVED_BUILDS * READS_A_BUILD);
  }

  /**
   * Whether a missing rollup should be built soon, as after a merge or a move. That is so while the
   * plan's others have paid for it, and while tasks overlap: many would scan before any had paid.
   *
   * @param mayBeCheap whether a scan may read few rows, so that overlapping ones show nothing
   */
  boolean isInAHurry(boolean mayBeCheap) {
    return unspentReads >= READS_A_BUILD || (!mayBeCheap && scanning.get() > 0);
  }
}
