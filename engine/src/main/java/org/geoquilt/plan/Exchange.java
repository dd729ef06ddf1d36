package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;

/**
 * A hash exchange: rows that change workers by the hash of their keys. Each task of the source
 * keeps its rows on its own disk, as a <em>shuffle file</em> of partitions, and the tasks that need
 * them pull them.
 *
 * <p>A shuffle file is only a memo: reading one is a task like any other, which finds the shuffle
 * file for its ranges or else computes it. So a lost shuffle file costs time, and since every task
 * counts through exactly one complete attempt, no row is read twice or missed. The source must give
 * the same rows each time.
 *
 * @param id unique among the exchanges of all queries
 * @param keys over the source's columns
 */
public record Exchange(String id, Plan source, List<Expr> keys) {
  /**
   * Enough that a part of a very large grouping fits in memory; each costs a call per shuffle file.
   */
  public static final int PARTITIONS = 64;

  /** Where the shuffle file for some ranges was made. */
  public record OutputLocation(String worker, KeyRanges ranges) {}

  /** The plan nodes of an exchange, which the gateway makes while a query runs. */
  public sealed interface Step extends DistributedPlan {
    @Override
    default String describe() {
      return "Exchange: " + getClass().getSimpleName();
    }
  }

  private Exchange mapSource(UnaryOperator<Plan> rewrite) {
    return new Exchange(id, rewrite.apply(source), keys);
  }

  /**
   * Makes the shuffle file for the task's ranges. Its one row is an encoded {@link OutputLocation}.
   */
  public record Write(Exchange exchange) implements Step {
    @Override
    public List<Type> types() {
      return List.of(Type.BYTEA);
    }

    @Override
    public List<Plan> inputs() {
      return List.of(exchange.source);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Write(exchange.mapSource(rewrite));
    }
  }

  /** One partition of the shuffle file for the task's ranges. */
  public record Read(Exchange exchange, int partition) implements Step {
    @Override
    public List<Type> types() {
      return exchange.source.types();
    }

    @Override
    public List<Plan> inputs() {
      return List.of(exchange.source);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Read(exchange.mapSource(rewrite), partition);
    }
  }

  /** One partition of every shuffle file. It is a leaf: the source runs in other tasks. */
  public record Pull(Exchange exchange, List<OutputLocation> locations, int partition)
      implements Step {
    @Override
    public List<Type> types() {
      return exchange.source.types();
    }

    @Override
    public List<Plan> inputs() {
      return List.of();
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return this;
    }
  }

  /**
   * Runs its input for each partition whose home key is in the task's ranges, with every {@link
   * Pull} set to that partition. Home keys let partitions be divided and retried as rows are.
   */
  public record EachPartition(Plan input, List<Long> homeKeys) implements Step {
    @Override
    public List<Type> types() {
      return input.types();
    }

    @Override
    public List<Plan> inputs() {
      return List.of(input);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new EachPartition(rewrite.apply(input), homeKeys);
    }
  }
}
