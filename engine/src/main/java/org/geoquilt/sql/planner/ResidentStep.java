package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.key.RowComparator;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.optimizer.rule.PredicatePushdown;
import org.geoquilt.optimizer.rule.TruthTests;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Values;
import org.geoquilt.runtime.Checkpoint;

/**
 * Loop-invariant code motion for a recursive query: its step is compiled once, and the small tables
 * that it joins are read and indexed once, at the gateway. A step of few rows then needs no query.
 *
 * <p>It never decides that a statement fails. It computes on rows that the step's own query might
 * not reach, so after an error it leaves the step to that query. See journal/recursive-walks.md.
 */
final class ResidentStep {
  /** It stands for the working table's id, so that rules treat that table as they do any other. */
  private static final long WORKING = Long.MIN_VALUE;

  /** A larger table is not scanned whole, however few of its rows a condition may leave. */
  private static final long MOST_STORED_ROWS = 1 << 20;

  /** Of all the tables' rows together. */
  private static final long MOST_BYTES = 16 << 20;

  /** A table is held twice while it is read, and then once with its indexes. */
  private static final int COPIES = 2;

  private static final int INDEX_BYTES_OF_A_ROW = 64;

  /** Gives a plan's rows for a working table, or nothing if it leaves them to a query. */
  private interface Operator extends Function<Batch, Optional<Batch>> {
    default Operator then(UnaryOperator<Batch> next) {
      return working -> apply(working).map(next);
    }
  }

  private final NameEnvironment environment;
  private final MemoryReservation memory;
  private long bytesLeft = MOST_BYTES;
  private Operator root;

  private ResidentStep(NameEnvironment environment, MemoryReservation memory) {
    this.environment = environment;
    this.memory = memory;
  }

  /**
   * Returns nothing unless the step only filters, projects, sorts and joins with small tables.
   *
   * @param working the very leaf of the step's plan that has the working table
   * @param memory grows by the tables that it keeps, if it has room to spare
   */
  static Optional<ResidentStep> of(
      Plan step, Plan working, NameEnvironment environment, MemoryReservation memory) {
    if (!Determinism.isDeterministic(step)) {
      return Optional.empty();
    }
    ResidentStep resident = new ResidentStep(environment, memory);
    long before = memory.bytes();
    Optional<ResidentStep> compiled =
        unlessItFails(
            () -> {
              Plan pushed = PredicatePushdown.apply(TruthTests.apply(marked(step, working)));
              resident.root = resident.compile(ColumnPruning.apply(pushed)).orElse(null);
              return resident.root == null ? Optional.empty() : Optional.of(resident);
            });
    if (compiled.isEmpty()) {
      memory.resize(before);
    }
    return compiled;
  }

  /** Returns the step's rows for this working table, or nothing if a query must find them. */
  Optional<Batch> apply(Batch working) {
    Checkpoint.pass();
    return working.size() > ResidentSide.MOST_PAIRS
        ? Optional.empty()
        : unlessItFails(() -> root.apply(working).map(Batch::flat));
  }

  /** A cancellation and the loss of a right still end the statement. */
  private static <T> Optional<T> unlessItFails(Supplier<Optional<T>> work) {
    try {
      return work.get();
    } catch (SqlException failure) {
      String code = failure.state().code();
      if (code.startsWith("57") || code.startsWith("42")) {
        throw failure;
      }
      Checkpoint.pass();
      return Optional.empty();
    }
  }

  @SuppressWarnings("ReferenceEquality") // A list of values in the statement may equal it.
  private static Plan marked(Plan plan, Plan working) {
    return plan == working
        ? new Scan(
            WORKING, "", PlanBuilder.positions(0, plan.types().size()), plan.types(), Expr.TRUE)
        : plan.mapInputs(input -> marked(input, working));
  }

  private Optional<Operator> compile(Plan plan) {
    return switch (plan) {
      case Scan scan when scan.table() == WORKING -> {
        Operator columns = working -> Optional.of(working.select(scan.columns()));
        yield Optional.of(columns.then(filter(scan.filter())));
      }
      case Filter(Plan input, Expr condition) -> above(input, filter(condition));
      case Project(Plan input, List<Expr> values) -> above(input, new Projection(values));
      case Sort sort when sort.limit() == Long.MAX_VALUE -> {
        RowComparator order = new RowComparator(sort.keys(), sort.types());
        yield above(sort.input(), rows -> rows.take(order.sort(rows, Checkpoint::pass)));
      }
      case Join join
          when join.kind() != JoinKind.RIGHT
              && join.kind() != JoinKind.FULL
              && isSmallTable(join.right()) ->
          compile(join.left())
              .flatMap(
                  left ->
                      read(join.right())
                          .map(rows -> new ResidentSide(join, rows))
                          .map(side -> working -> left.apply(working).flatMap(side::join)));
      case Join join when join.kind() == JoinKind.INNER && isSmallTable(join.left()) ->
          compile(mirrored(join));
      default -> Optional.empty();
    };
  }

  private Optional<Operator> above(Plan input, UnaryOperator<Batch> step) {
    return compile(input).map(below -> below.then(step));
  }

  private static UnaryOperator<Batch> filter(Expr condition) {
    Evaluator test = ExpressionCompiler.compile(condition);
    return rows -> rows.take(test.select(rows));
  }

  private static Plan mirrored(Join join) {
    int left = PlanBuilder.width(join.left());
    int right = PlanBuilder.width(join.right());
    Expr condition =
        join.condition().renumber(column -> column < left ? column + right : column - left);
    Plan swapped =
        new Join(JoinKind.INNER, /* left= */ join.right(), /* right= */ join.left(), condition);
    List<Expr> columns = PlanBuilder.columns(swapped);
    return new Project(
        swapped,
        PlanBuilder.concat(columns.subList(right, left + right), columns.subList(0, right)));
  }

  /** The choice for a concealed table would depend on the number of its hidden rows. */
  private boolean isSmallTable(Plan plan) {
    return switch (plan) {
      case Values _ -> true;
      case Scan scan ->
          !scan.name().equals(Scan.CONCEALED)
              && environment
                  .snapshot()
                  .table(scan.table())
                  .filter(table -> table.rows() <= MOST_STORED_ROWS)
                  .isPresent();
      case Filter _, Project _ -> isSmallTable(plan.inputs().getFirst());
      default -> false;
    };
  }

  private Optional<Batch> read(Plan table) {
    List<Batch> batches = new ArrayList<>();
    try (BatchSource source = environment.run(table)) {
      for (Batch rows = source.next(); rows != null; rows = source.next()) {
        batches.add(rows.flat());
        long bytes = HeapSize.of(batches.getLast());
        bytesLeft -= bytes;
        long held = COPIES * bytes + (long) INDEX_BYTES_OF_A_ROW * rows.size();
        if (bytesLeft < 0 || !memory.tryResize(memory.bytes() + held)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(Batch.concat(table.types(), batches));
  }
}
