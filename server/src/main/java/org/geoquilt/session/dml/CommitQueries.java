package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.state.Cancellation;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.VirtualTable;
import org.geoquilt.sql.statement.Statement;

/** The queries that a commit runs in its session's name. */
public record CommitQueries(
    QueryDriver driver, Cancellation cancellation, QueryRequest.Client client)
    implements Load.Counter {
  private record OnlyTables(Snapshot snapshot) implements NameEnvironment {
    @Override
    public Optional<VirtualTable> virtualTable(String schema, String name) {
      return Optional.empty();
    }

    @Override
    public Optional<Expr> call(String function, List<Expr> arguments) {
      return Optional.empty();
    }
  }

  public Load.KeySearch keySearch() {
    return new DuplicateKeys(this);
  }

  @Override
  public long count(String sql, Snapshot snapshot) {
    Statement.Query query = (Statement.Query) StatementParser.parse(sql).getFirst();
    Plan plan = Planner.plan(query, new OnlyTables(snapshot), List.of()).plan();
    return (Long) firstRows(plan, snapshot, sql).orElseThrow().column(0).get(0);
  }

  Optional<Batch> firstRows(Plan plan, Snapshot snapshot, String text) {
    Optional<Batch> first = Optional.empty();
    try (Query query = driver.start(new QueryRequest(plan, snapshot, client, text))) {
      Runnable stopListening = cancellation.listen(query::cancel);
      try {
        for (Batch rows = query.next(); rows != null; rows = query.next()) {
          first = first.isEmpty() && rows.size() > 0 ? Optional.of(rows) : first;
        }
      } finally {
        stopListening.run();
      }
    }
    return first;
  }
}
