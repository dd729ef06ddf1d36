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
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;

/**
 * A histogram of the ids of a {@link FirstTable}'s rows. Its buckets are fixed, so what follows
 * from it tells nothing of the rows' places.
 */
record IdHistogram(List<Bucket> buckets) {
  /** Ids are counted in buckets of this size, within which they are taken to lie evenly. */
  private static final long BUCKET_IDS = 1 << 16;

  private static final int MOST_BUCKETS = 1 << 19;

  record Bucket(long least, long greatest, long rows) {}

  /** Counts the ids by a query, and returns nothing if they lie in too many buckets. */
  static Optional<IdHistogram> of(FirstTable table, Function<Plan, BatchSource> queries) {
    Plan rows = table.rows();
    Expr id = PlanBuilder.columns(rows).get(table.id());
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
    return Optional.of(new IdHistogram(buckets)).filter(_ -> buckets.size() <= MOST_BUCKETS);
  }

  long rows() {
    return buckets.stream().mapToLong(Bucket::rows).sum();
  }

  /** Returns the id that follows so many rows. */
  long idAfter(long rows) {
    long left = rows;
    for (Bucket bucket : buckets) {
      if (left < bucket.rows) {
        return bucket.least + (bucket.greatest - bucket.least + 1) * left / bucket.rows;
      }
      left -= bucket.rows;
    }
    return Long.MAX_VALUE;
  }
}
