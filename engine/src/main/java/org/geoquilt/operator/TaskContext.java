package org.geoquilt.operator;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.write.Spools;

/**
 * What an operator may ask of the node that runs it. A <em>task</em> is a plan, a snapshot and some
 * key ranges. It keeps no state between runs, so any replica of those ranges can run it, or run it
 * again.
 */
public interface TaskContext extends OperatorContext {
  /** The keys for which this task answers. Every table of its plan is held here for all of them. */
  KeyRanges ranges();

  /** All that this node holds of a table at the task's snapshot, often more than the ranges. */
  TableSegments table(long id);

  /**
   * The same, with the node's <em>rims</em>: its copies of the shapes just beyond its border. Keys
   * whose copies are out of date are not among the held ones.
   */
  default TableSegments tableWithRims(long id) {
    return table(id);
  }

  /** Returns a key that two tasks share only if each row id of a table means the same to both. */
  default Object lineageOf(long id) {
    return id;
  }

  /**
   * Runs a plan as tasks on the same snapshot, on whichever workers hold the ranges, and returns
   * their rows in any order. The tasks' ranges are disjoint and add up to exactly these. Each
   * contributes one complete attempt; if a range has no replica left, this fails with 58000.
   */
  BatchSource delegate(KeyRanges ranges, Plan plan);

  /**
   * Like {@link #delegate(KeyRanges, Plan)}, but the first attempt is one task, for all the ranges,
   * on this worker. If that fails they are divided as usual.
   */
  BatchSource delegate(KeyRanges ranges, Plan plan, String worker);

  /** Where a task leaves the rows that it writes. A gateway has no such place. */
  default Optional<Spools> spools() {
    return Optional.empty();
  }

  /** The name of the node that runs this task. */
  String node();

  /** The partitioned outputs that this node keeps for shuffles. */
  ShuffleFiles shuffleFiles();

  /**
   * How {@link #delegate} would divide the ranges now, for a caller that sends each its own. One
   * that may not need all of them should ask in this order.
   */
  List<KeyRanges> divide(KeyRanges ranges);

  /**
   * By worker, its share of those of the ranges that have a replica up. It is meant for large work,
   * so it uses all mirrors even when they are busy.
   */
  default Map<String, KeyRanges> shares(KeyRanges ranges) {
    return Map.of();
  }

  /** Offers how much of a scan has been read, from 0 to 1, to be asked on the task's own thread. */
  default void watchScan(DoubleSupplier fractionRead) {}

  /** Returns whom to tell which rows the task is working on. */
  default WorkTrace trace() {
    return WorkTrace.NONE;
  }

  /**
   * Whether the query is under EXPLAIN ANALYZE, so that each join has a {@link JoinMeter} to feed.
   */
  default boolean isProfiled() {
    return false;
  }

  /** Counts rows that were joined in a certain way, for EXPLAIN ANALYZE. */
  default void count(String way, long rows) {}

  /**
   * Whether to take a fast path that gives the same answer as the plain one. A node takes those
   * that are worthwhile. Tests answer otherwise, so that small tables reach every path.
   */
  default boolean takesFastPath(boolean worthwhile) {
    return worthwhile;
  }

  /** About how many workers a plan over all keys would run on. */
  default int workers() {
    return 1;
  }

  /** At a gateway: when its query changes from one way of moving rows to another. */
  default ExchangeLimits exchangeLimits() {
    return ExchangeLimits.USUAL;
  }

  /**
   * At a gateway: a leaf with the plan's rows that is cheap to send, usually a {@link SharedPlan}.
   * The plan is kept until the query ends, and costs nothing more unless a worker asks for it.
   */
  default Plan share(Plan plan) {
    return plan;
  }

  /** At a gateway: the same, for a plan that many tasks will need. A small one stays as it is. */
  default Plan broadcast(Plan plan) {
    return share(plan);
  }

  /** The plan that was {@linkplain #share shared}. It may wait for the network. */
  default Plan resolve(SharedPlan shared) {
    throw new IllegalStateException("no plan was shared");
  }

  /** At a gateway: what is delegated from now on belongs to this stage. */
  default void enter(Stage stage) {}

  /** At a gateway: a row that a task sent had so many rows packed into it. */
  default void unpacked(long rows) {}

  /** Suggests that {@link #tableWithRims} should hold these keys of a table for later tasks. */
  default void wantInRim(long id, Supplier<KeyRanges> keys) {}
}
