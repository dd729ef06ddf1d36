package org.geoquilt.session.statement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.distribution.ResultShard;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;

/**
 * A shard of a result that comes in the order of loading. It is a range of that order, so neither a
 * row's shard nor its position there tells its place. The order begins with the ids of the first
 * table, and a shard joins only its own range of those. The bounds follow from the ids alone.
 *
 * @param queries runs a logical plan on the snapshot that all shards read
 */
record OrderShard(ResultShard shard, Function<Plan, BatchSource> queries) {
  /** Ids are counted in buckets of this size, within which they are taken to lie evenly. */
  private static final long BUCKET_IDS = 1 << 16;

  private static final int MOST_BUCKETS = 1 << 19;

  private record Bucket(long least, long greatest, long rows) {}

  /**
   * Returns this shard of a repeatable logical plan, or nothing if its order does not begin with
   * row ids.
   */
  Optional<Plan> of(Plan plan) {
    if (plan instanceof Project(Plan input, _)) {
      return of(input).map(rows -> plan.mapInputs(_ -> rows));
    }
    if (!(plan instanceof Sort(Plan rows, List<SortKey> keys, long limit))
        || limit != Long.MAX_VALUE
        || keys.isEmpty()
        || keys.getFirst().descending()) {
      return Optional.empty();
    }
    return FirstTable.of(rows, keys.getFirst().column())
        .flatMap(table -> ownRows(table).map(table.joining()))
        .map(own -> new Sort(own, keys, limit));
  }

  private Optional<Plan> ownRows(FirstTable table) {
    if (shard.count() == 1) {
      return Optional.of(table.rows());
    }
    Expr id = PlanBuilder.columns(table.rows()).get(table.id());
    List<Bucket> buckets = buckets(table.rows(), id);
    if (buckets.size() > MOST_BUCKETS) {
      return Optional.empty();
    }
    Expr from = Expressions.call(">=", id, PlanBuilder.bigint(endOf(shard.number() - 1, buckets)));
    Expr to = Expressions.call("<", id, PlanBuilder.bigint(endOf(shard.number(), buckets)));
    return Optional.of(new Filter(new Filter(table.rows(), from), to));
  }

  private List<Bucket> buckets(Plan rows, Expr id) {
    Plan ids =
        new Project(rows, List.of(id, Expressions.call("/", id, PlanBuilder.bigint(BUCKET_IDS))));
    Plan counts =
        new Aggregate(
            ids,
            List.of(1),
            Stream.of("min", "max", "count")
                .map(function -> PlanBuilder.call(function, Type.BIGINT, 0))
                .toList());
    List<Bucket> buckets = new ArrayList<>();
    try (BatchSource found = queries.apply(counts)) {
      for (Batch batch = found.next();
          batch != null && buckets.size() <= MOST_BUCKETS;
          batch = found.next()) {
        for (int row = 0; row < batch.size(); row++) {
          buckets.add(
              new Bucket(
                  (Long) batch.column(1).get(row),
                  (Long) batch.column(2).get(row),
                  (Long) batch.column(3).get(row)));
        }
      }
    }
    buckets.sort(Comparator.comparingLong(Bucket::least));
    return buckets;
  }

  /** Returns the id before which so many shards end. */
  private long endOf(int shards, List<Bucket> buckets) {
    long left =
        (long)
            Math.ceil(
                buckets.stream().mapToLong(Bucket::rows).sum() * ((double) shards / shard.count()));
    for (Bucket bucket : buckets) {
      if (left < bucket.rows) {
        return bucket.least + (bucket.greatest - bucket.least + 1) * left / bucket.rows;
      }
      left -= bucket.rows;
    }
    return Long.MAX_VALUE;
  }
}
