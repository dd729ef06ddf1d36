package org.geoquilt.cluster.gateway;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.distribution.LocalKeyCounts;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.layer.ChangeLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discovery of unique columns, for {@link LocalKeyCounts}. It follows the ski-rental rule: once the
 * queries that lacked a proof have sent as many bytes as the proof will, a query in the background
 * looks for a repeated value. Its verdict holds only for exactly those rows, so any change to the
 * table ends it. See journal/counting-ids.md. Thread-safe.
 */
final class UniqueColumns {
  private static final Logger LOG = LoggerFactory.getLogger(UniqueColumns.class);

  private static final long LEAST_BYTES = 1 << 20;
  private static final long BYTES_A_ROW = 4;
  private static final int MOST_COLUMNS = 256;
  private static final String PROOF_TEXT =
      "-- checks whether a column that queries count is unique";

  /** A column of certain committed rows. It stays equal when their log is merely trimmed. */
  private record Candidate(long table, int column, long rows, List<Object> state) {
    static Candidate of(Table table, int column) {
      ChangeLog log = table.log();
      return new Candidate(
          table.id(),
          column,
          table.rows(),
          List.of(
              table.columns(),
              table.columnIds(),
              table.rules(),
              log.storage(),
              log.timeline(),
              log.floor(),
              log.version()));
    }
  }

  private static final class Evidence {
    final AtomicLong bytesSent = new AtomicLong();
    volatile boolean unique;
    volatile boolean decided;
  }

  private final Cache<Candidate, Evidence> candidates =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_COLUMNS).build();
  private final AtomicBoolean proving = new AtomicBoolean();
  private final Supplier<SnapshotPin> pins;
  private final Function<QueryRequest, Query> runner;

  UniqueColumns(Supplier<SnapshotPin> pins, Function<QueryRequest, Query> runner) {
    this.pins = pins;
    this.runner = runner;
  }

  /** One query's dealings with the proofs. */
  final class Use {
    private final QueryRequest request;
    private final Set<Candidate> lacked = ConcurrentHashMap.newKeySet();

    private Use(QueryRequest request) {
      this.request = request;
    }

    Plan plan() {
      return Optimizer.plan(
          request.plan(), request.snapshot(), request.exchangeLimits(), this::isProved);
    }

    private boolean isProved(Table table, int column) {
      if (!table.pending().isEmpty()) {
        return false;
      }
      Candidate candidate = Candidate.of(table, column);
      Evidence evidence = candidates.getIfPresent(candidate);
      if (evidence != null && evidence.decided) {
        return evidence.unique;
      }
      lacked.add(candidate);
      return false;
    }

    void ended(QueryStatus status) {
      for (Candidate candidate : lacked) {
        Evidence evidence = candidates.get(candidate, _ -> new Evidence());
        long price = LEAST_BYTES + BYTES_A_ROW * candidate.rows;
        if (evidence.bytesSent.addAndGet(status.exchangedBytes()) >= price
            && !evidence.decided
            && proving.compareAndSet(false, true)) {
          startProof(candidate, evidence, request.client());
        }
      }
    }
  }

  Use forQuery(QueryRequest request) {
    return new Use(request);
  }

  /** A query needs a platform thread, for its CPU clock. */
  private void startProof(Candidate candidate, Evidence evidence, QueryRequest.Client client) {
    try {
      Thread.ofPlatform()
          .name("unique-column")
          .daemon()
          .start(() -> prove(candidate, evidence, client));
    } catch (OutOfMemoryError _) {
      proving.set(false);
    }
  }

  /** The user who wanted the proof pays for it. A table that has changed since gets none. */
  private void prove(Candidate candidate, Evidence evidence, QueryRequest.Client client) {
    try (SnapshotPin pin = pins.get()) {
      Snapshot snapshot = pin.snapshot();
      Optional<Table> table = snapshot.table(candidate.table);
      if (table.isPresent() && Candidate.of(table.get(), candidate.column).equals(candidate)) {
        try (Query repeats =
            runner.apply(
                new QueryRequest(
                    firstRepeat(table.get(), candidate.column), snapshot, client, PROOF_TEXT))) {
          evidence.unique = repeats.withoutEmptyBatches().next() == null;
          evidence.decided = true;
        }
      }
    } catch (SqlException e) {
      LOG.info("doing without a proof of uniqueness, which failed with {}", e.state().code());
    } finally {
      evidence.bytesSent.set(0);
      proving.set(false);
    }
  }

  private static Plan firstRepeat(Table table, int column) {
    Scan values =
        new Scan(
            table.id(),
            table.name(),
            List.of(column),
            List.of(table.columns().get(column).type()),
            Expr.TRUE);
    AggregateCall count = new AggregateCall("count", List.of(0), false, -1, List.of(), Type.BIGINT);
    Expr isRepeated =
        Expressions.call(">", new Expr.Input(1, Type.BIGINT), new Expr.Constant(1L, Type.BIGINT));
    return new Limit(
        new Filter(new Aggregate(values, List.of(0), List.of(count)), isRepeated), 0, 1);
  }
}
