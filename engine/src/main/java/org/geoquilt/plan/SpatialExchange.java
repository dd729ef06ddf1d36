package org.geoquilt.plan;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.BoxCover;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * A spatial exchange: the computed side of a join, brought only to the probes that it may match.
 * Each task of the source keeps its rows in a shuffle file, as <em>pages</em> in curve order, and
 * reports a cover of what they reach. A task of the join pulls the pages that its probes touch.
 * Each probe is in one task and sees each row at most once, so every pair has one owner, whatever
 * the coordinates mean.
 *
 * <p>As in an {@link Exchange}, a shuffle file is only a memo, and the source must give the same
 * rows each time. A page is asked for by the keys of its rows and never by its number, so it is the
 * same when several replicas have each recomputed a part of the file.
 *
 * @param id unique within the query
 * @param operand over the source's columns
 * @param giantVertices a shape with more is also kept as fragments
 */
public record SpatialExchange(
    String id, Plan source, JoinOperand operand, Reach reach, int giantVertices) {
  /** For a side whose shapes are needed whole. */
  public static final int NO_GIANTS = Integer.MAX_VALUE;

  /** What one task of the source did with its rows. */
  public sealed interface Report {}

  /** They were so few that they go to every task, with the plan. */
  public record Sent(Batch rows) implements Report {}

  /**
   * They are in the worker's shuffle file for these ranges.
   *
   * @param srids of the shapes that have a place
   */
  public record Kept(String worker, KeyRanges ranges, BoxCover cover, Set<Integer> srids)
      implements Report {
    public File of(SpatialExchange exchange) {
      return new File(exchange, worker, ranges, cover, srids);
    }
  }

  /** Rows that were {@link Kept}, with the exchange that reads them, or makes them again. */
  public record File(
      SpatialExchange exchange,
      String worker,
      KeyRanges ranges,
      BoxCover cover,
      Set<Integer> srids) {}

  /** The plan nodes of a spatial exchange, which the gateway makes while a query runs. */
  public sealed interface Step extends DistributedPlan {
    SpatialExchange exchange();

    @Override
    default List<Plan> inputs() {
      return List.of(exchange().source());
    }

    @Override
    default String describe() {
      return "Spatial exchange: " + getClass().getSimpleName();
    }
  }

  public SpatialExchange mapSource(UnaryOperator<Plan> rewrite) {
    return new SpatialExchange(id, rewrite.apply(source), operand, reach, giantVertices);
  }

  /**
   * Computes the source for the task's ranges. Its one row is an encoded {@link Report}.
   *
   * @param mostBytesSent of the heap; rows that take more are kept
   */
  public record Write(SpatialExchange exchange, long mostBytesSent) implements Step {
    @Override
    public List<Type> types() {
      return List.of(Type.BYTEA);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Write(exchange.mapSource(rewrite), mostBytesSent);
    }
  }

  /** One row, which lists the pages of the shuffle file for the task's ranges. */
  public record ListPages(SpatialExchange exchange) implements Step {
    @Override
    public List<Type> types() {
      return List.of(Type.BYTEA);
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new ListPages(exchange.mapSource(rewrite));
    }
  }

  /**
   * The rows with these keys, of the shuffle file for the task's ranges. The source's columns are
   * followed by a giant's fragments, if the row stands for some, and by the row's key.
   */
  public record Read(SpatialExchange exchange, KeyRanges keys) implements Step {
    @Override
    public List<Type> types() {
      return PlanBuilder.concat(exchange.source.types(), List.of(Type.BYTEA, Type.BIGINT));
    }

    @Override
    public Plan mapInputs(UnaryOperator<Plan> rewrite) {
      return new Read(exchange.mapSource(rewrite), keys);
    }
  }

  /**
   * All the source's rows, of which a join reads only those that it needs. It is a leaf: the source
   * runs in other tasks.
   */
  public record Pull(Batch sent, List<File> kept) implements Step {
    /** The files' exchanges differ only in their ids and sources, and there is at least one. */
    @Override
    public SpatialExchange exchange() {
      return kept.getFirst().exchange();
    }

    @Override
    public List<Type> types() {
      return exchange().source.types();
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
}
