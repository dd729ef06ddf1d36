package org.geoquilt.session.dml;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.geoquilt.session.state.SessionMemory;

/**
 * PostgreSQL's InitPlans, for a part of a statement that is planned anew for each chunk of rows. An
 * uncorrelated subquery that might give other rows a second time runs only once, and all plans get
 * its rows. Each planning meets the same subqueries in the same order, so they are known by number.
 */
final class InitPlans implements AutoCloseable {
  private final SessionMemory memory;
  private final BiConsumer<Plan, Consumer<Batch>> query;
  private final List<Plan> results = new ArrayList<>();
  private long bytes;

  InitPlans(SessionMemory memory, BiConsumer<Plan, Consumer<Batch>> query) {
    this.memory = memory;
    this.query = query;
  }

  /** Returns what replaces those subqueries with their rows, for one planning. */
  UnaryOperator<Plan> forPlanning() {
    AtomicInteger met = new AtomicInteger();
    return subquery -> {
      if (met.get() == results.size()) {
        results.add(evaluate(subquery));
      }
      return results.get(met.getAndIncrement());
    };
  }

  private Plan evaluate(Plan subquery) {
    List<Batch> rows = new ArrayList<>();
    query.accept(
        subquery,
        batch -> {
          rows.add(batch.flat());
          bytes += HeapSize.of(rows.getLast());
          memory.resize(this, bytes);
        });
    return new Values(subquery.types(), Batch.concat(subquery.types(), rows));
  }

  @Override
  public void close() {
    memory.release(this);
  }
}
