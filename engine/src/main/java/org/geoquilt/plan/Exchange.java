package org.geoquilt.plan;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;

/**
 * The steps of a materialised, pull-based exchange, which the gateway makes while a query runs.
 * Each task of the source keeps its rows on its own disk, as a <em>shuffle file</em> of partitions,
 * and the tasks that need them pull them.
 *
 * <p>A shuffle file is only a memo: reading one is a task like any other, which finds the shuffle
 * file for its ranges or else computes it from its lineage. So a lost shuffle file costs time, and
 * since every task counts through exactly one complete attempt, no row is read twice or missed. If
 * the partitions are read apart, the source must give the same rows each time.
 */
public sealed interface Exchange extends DistributedPlan {
  @Override
  default String describe() {
    return "Exchange: " + getClass().getSimpleName();
  }

  @Override
  default List<Plan> inputs() {
    return List.of();
  }

  @Override
  default Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return this;
  }

  /** An amount of rows, and of bytes as they are encoded. */
  record Size(long rows, long bytes) {
    public static final Size NONE = new Size(0, 0);

    public boolean fitsIn(Size limit) {
      return rows <= limit.rows && bytes <= limit.bytes;
    }

    public Size plus(Size other) {
      return new Size(rows + other.rows, bytes + other.bytes);
    }
  }

  /**
   * Makes the shuffle file for the task's ranges. Its one row is an encoded report of that.
   *
   * @param id unique within the query
   * @param inline rows that fit in this go into the report instead, and no file is made
   */
  record Write(String id, Plan source, Partitioning partitioning, int partitions, Size inline)
      implements Exchange {
    @Override
    public List<Type> types() {
      return List.of(Type.BYTEA);
    }

    @Override
    public List<Plan> inputs() {
      return List.of(source);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Write(id, rewrite.apply(source), partitioning, partitions, inline);
    }
  }

  /**
   * The partitions [from, to) of a write's shuffle file for the task's ranges.
   *
   * @param lineage the {@link Write}, usually as a {@link SharedPlan}
   * @param edition the only file that will do, if the reader relies on the order of its rows
   */
  record Read(
      String id, Plan lineage, List<Type> types, int from, int to, Optional<Edition> edition)
      implements Exchange {}

  /**
   * One filling of a shuffle file that has one partition. Another may have the rows in another
   * order.
   */
  record Edition(String worker, long nonce) {}

  /** The rows, with numbers that count up in an added last column. */
  record Counted(Plan input, long first) implements Exchange {
    @Override
    public List<Type> types() {
      return PlanBuilder.concat(input.types(), List.of(Type.BIGINT));
    }

    @Override
    public List<Plan> inputs() {
      return List.of(input);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Counted(rewrite.apply(input), first);
    }
  }

  /**
   * The rows, with their ranks in an added last column.
   *
   * @param windows for one run of the rows after another
   */
  record Ranked(Pull rows, List<RankWindow> windows) implements Exchange {
    @Override
    public List<Type> types() {
      return PlanBuilder.concat(rows.types(), List.of(Type.BIGINT));
    }
  }

  /**
   * The ranks of so many rows, as pairs of a position, from {@code first} on, and a rank, in any
   * order.
   */
  record RankWindow(Pull pairs, long first, int rows) {}

  /** A read, and where its shuffle file was made. */
  record Fetch(String worker, KeyRanges ranges, Read read) {}

  /** The rows of some reads, which run as other tasks. */
  record Pull(List<Type> types, List<Fetch> fetches) implements Exchange {}

  /** Rows that came to the gateway in reports, as the encoded batches that they came in. */
  record Encoded(List<Type> types, List<byte[]> batches) implements Exchange {}
}
