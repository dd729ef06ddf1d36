package org.geoquilt.cluster.gateway;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.plan.Plan;

/**
 * A query to run.
 *
 * @param plan the logical plan, as the SQL layer made it
 * @param snapshot which the caller keeps pinned until it has closed the query
 * @param sql the statement's text, for {@code system.queries}
 * @param timeLimit when the caller will cancel it, so that it is refused if it cannot start by then
 * @param evenShares whether mirrors get equal parts of their region, however slow or busy they are
 */
public record QueryRequest(
    Plan plan,
    Snapshot snapshot,
    Client client,
    String sql,
    ExchangeLimits exchangeLimits,
    Duration timeLimit,
    boolean evenShares) {
  public static final Duration NO_TIME_LIMIT = ChronoUnit.FOREVER.getDuration();

  /** The session that asks. */
  public record Client(Principal principal, int pid, String applicationName) {}

  public QueryRequest(Plan plan, Snapshot snapshot, Client client, String sql) {
    this(plan, snapshot, client, sql, ExchangeLimits.USUAL);
  }

  public QueryRequest(
      Plan plan, Snapshot snapshot, Client client, String sql, ExchangeLimits exchangeLimits) {
    this(plan, snapshot, client, sql, exchangeLimits, NO_TIME_LIMIT, false);
  }

  public String user() {
    return client.principal().user();
  }
}
