package org.geoquilt.session.statement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
 * PostgreSQL's InitPlans, for the parts of a statement that are planned anew for each chunk of
 * rows. An uncorrelated subquery that might give other rows a second time runs only once, and all
 * plans get its rows. Each planning meets the same subqueries in the same order, so they are known
 * by number.
 */
public final class InitPlans implements AutoCloseable {
  private final SessionMemory memory;
  private final ListMultimap<Object, Plan> byPart = ArrayListMultimap.create();
  private long bytes;

  InitPlans(SessionMemory memory) {
    this.memory = memory;
  }

  /** Returns what replaces those subqueries with their rows, for one planning of a part. */
  public UnaryOperator<Plan> forPlanning(Object part, BiConsumer<Plan, Consumer<Batch>> query) {
    List<Plan> results = byPart.get(part);
    AtomicInteger met = new AtomicInteger();
    return subquery -> {
      if (met.get() == results.size()) {
        results.add(evaluate(subquery, query));
      }
      return results.get(met.getAndIncrement());
    };
  }

  private Plan evaluate(Plan subquery, BiConsumer<Plan, Consumer<Batch>> query) {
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
