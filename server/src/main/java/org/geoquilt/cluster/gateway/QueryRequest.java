package org.geoquilt.cluster.gateway;

import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.dispatch.RoutingOptions;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.plan.Plan;

/**
 * A query to run.
 *
 * @param plan the logical plan, as the SQL layer made it
 * @param snapshot which the caller keeps pinned until it has closed the query
 * @param sql the statement's text, for {@code system.queries}
 * @param timeLimits it is refused if its turn would come too late for them
 */
public record QueryRequest(
    Plan plan,
    Snapshot snapshot,
    Client client,
    String sql,
    ExchangeLimits exchangeLimits,
    TimeLimits timeLimits,
    RoutingOptions routing) {
  /** The session that asks. */
  public record Client(Principal principal, int pid, String applicationName) {}

  public QueryRequest(Plan plan, Snapshot snapshot, Client client, String sql) {
    this(plan, snapshot, client, sql, ExchangeLimits.USUAL);
  }

  public QueryRequest(
      Plan plan, Snapshot snapshot, Client client, String sql, ExchangeLimits exchangeLimits) {
    this(plan, snapshot, client, sql, exchangeLimits, TimeLimits.NONE, RoutingOptions.USUAL);
  }

  public QueryRequest withPlan(Plan other) {
    return new QueryRequest(other, snapshot, client, sql, exchangeLimits, timeLimits, routing);
  }

  /** Returns the request for further rows of a result that has had its turn. */
  public QueryRequest underWay() {
    TimeLimits limits = new TimeLimits(timeLimits.answer(), timeLimits.turn(), true);
    return new QueryRequest(plan, snapshot, client, sql, exchangeLimits, limits, routing);
  }

  public String user() {
    return client.principal().user();
  }
}
