package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.tiling.Layout;

/** JIT warm-up: plans a query that takes the common paths, on a table that exists only here. */
public record PlannerWarmUp(Snapshot snapshot) implements NameEnvironment {
  private static final int ROUNDS = 20;

  private static final String STATEMENTS =
      """
      CREATE TABLE t (id bigint, kind text, day date, geom geometry);
      WITH named AS (SELECT * FROM t WHERE kind IN ('a', 'b'))
      SELECT a.kind, count(*) AS n, count(DISTINCT b.id), sum(c.id / 2.0)
      FROM named a
      JOIN t b ON ST_Intersects(a.geom, b.geom)
      LEFT JOIN t c ON ST_DWithin(c.geom::geography, b.geom::geography, 5)
      WHERE a.day BETWEEN DATE '2000-01-01' + 1 AND '2001-01-01'
        AND NOT EXISTS (SELECT 1 FROM t d WHERE d.geom && a.geom)
      GROUP BY a.kind ORDER BY n DESC, 1 LIMIT 10""";

  /** Loads and exercises the planner, so that the first client does not wait for that. */
  public static void run() {
    for (int round = 0; round < ROUNDS; round++) {
      List<Statement> statements = StatementParser.parse(STATEMENTS);
      Table table =
          new Table(1, "t", ((Statement.CreateTable) statements.getFirst()).columns(), List.of());
      NameEnvironment environment =
          new PlannerWarmUp(new Snapshot(0, List.of(table), Layout.UNPLACED));
      Planner.plan((Statement.Query) statements.getLast(), environment, List.of());
    }
  }

  @Override
  public Optional<VirtualTable> virtualTable(String schema, String name) {
    return Optional.empty();
  }

  @Override
  public Optional<Expr> call(String function, List<Expr> arguments) {
    return Optional.empty();
  }
}
