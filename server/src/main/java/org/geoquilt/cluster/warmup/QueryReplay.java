package org.geoquilt.cluster.warmup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.statement.Statement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Traffic replay for a gateway that joins a busy cluster: before it listens, it runs some of the
 * other gateways' recent queries, a few at a time, and discards their rows.
 *
 * <p>They run in no session. So a statement that has an effect, or that calls a function of the
 * session such as {@code nextval}, cannot even be planned. See journal/warm-starts.md.
 */
public record QueryReplay(Catalog catalog, QueryDriver driver) {
  /** The cluster is busy if it has answered so many quick queries in the last minute. */
  private static final int BUSY_QUERIES = 600;

  private static final int ANALYSTS = 6;
  private static final int ROUNDS = 3;
  private static final Duration RECENT = Duration.ofMinutes(1);
  private static final Duration LIMIT = Duration.ofSeconds(20);
  private static final Duration QUERY_LIMIT = Duration.ofSeconds(5);

  /** A query is quick if no node spent more CPU time on it than this. */
  private static final double QUICK_MILLIS = 250;

  private static final String NAME = "warm-up";
  private static final QueryRequest.Client CLIENT =
      new QueryRequest.Client(new Principal(""), 0, NAME);
  private static final Logger LOG = LoggerFactory.getLogger(QueryReplay.class);

  /** Returns at once unless the other gateways are busy, and otherwise within a limit. */
  public void runIfBusy() {
    if (!driver.otherGateways().isEmpty()) {
      Thread thread = Thread.ofPlatform().daemon().name(NAME).start(this::replayRecent);
      Uninterruptibles.joinUninterruptibly(thread, LIMIT);
    }
  }

  private void replayRecent() {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    Runnable checkpoint =
        () -> {
          if (System.nanoTime() - deadline > 0) {
            throw timeIsUp();
          }
        };
    long since = System.currentTimeMillis() - RECENT.toMillis();
    List<QueryStatus> recent =
        driver.queries().reversed().stream()
            .filter(
                query ->
                    query.state() == QueryStatus.State.FINISHED
                        && query.startedEpochMillis() > since)
            .filter(
                query ->
                    Math.max(query.gatewayCpuMillis(), query.busiestWorkerCpuMillis())
                        < QUICK_MILLIS)
            .toList();
    if (recent.size() >= BUSY_QUERIES) {
      AtomicInteger next = new AtomicInteger();
      LongAdder replayed = new LongAdder();
      Runnable analyst =
          () -> {
            for (int at = next.getAndIncrement();
                at < ROUNDS * recent.size() && System.nanoTime() - deadline < 0;
                at = next.getAndIncrement()) {
              QueryStatus query = recent.get(at % recent.size());
              replayed.add(replay(query.sql(), query.user(), QUERY_LIMIT, checkpoint) ? 1 : 0);
            }
          };
      Stream.generate(() -> Thread.ofPlatform().daemon().name(NAME).start(analyst))
          .limit(ANALYSTS)
          .toList()
          .forEach(Uninterruptibles::joinUninterruptibly);
      LOG.info("replayed {} queries of other gateways", replayed);
    }
  }

  /** Runs a statement if it is a query without effects, and says whether that completed. */
  boolean replay(String text, String user, Duration limit, Runnable checkpoint) {
    try {
      return Checkpoint.during(checkpoint, () -> planAndRun(text, user, limit));
    } catch (RuntimeException | StackOverflowError _) {
      return false;
    }
  }

  private boolean planAndRun(String text, String user, Duration limit) {
    List<Statement> statements = StatementParser.parse(text);
    if (statements.size() != 1 || !(statements.getFirst() instanceof Statement.Query select)) {
      return false;
    }
    try (SnapshotPin pin = catalog.pin()) {
      catalog.users().refreshAfterPin();
      var environment = new ReplayEnvironment(pin.snapshot(), user, catalog.users().roles());
      Plan plan = Planner.plan(select, environment, List.of()).plan();
      if (!Determinism.isDeterministic(plan)
          || !environment.rights().takeAuditedReads().isEmpty()) {
        return false;
      }
      try (Query query = driver.start(new QueryRequest(plan, pin.snapshot(), CLIENT, NAME))) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        var _ =
            done.orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(
                    _ -> {
                      query.cancel(timeIsUp());
                      return null;
                    });
        while (query.next() != null) {
          Checkpoint.poll();
        }
        return done.complete(null);
      }
    }
  }

  private static SqlException timeIsUp() {
    return new SqlException(SqlState.QUERY_CANCELED, "the warm-up has had its time");
  }
}
