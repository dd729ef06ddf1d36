package org.geoquilt.differential;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.geoquilt.differential.GeneratedTable.Kind;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;

/** One seed's tables, loads, deletions, tilings and queries. */
final class Trial {
  private static final int ROUNDS = 2;
  private static final int QUERIES_PER_ROUND = Integer.getInteger("queries", 50) / ROUNDS;

  private static final List<Kind> KINDS =
      List.of(Kind.POINTS, Kind.MULTIPOINTS, Kind.SHAPES, Kind.SHAPES, Kind.MIXED, Kind.GIANTS);

  /** The low ones force shuffles, second levels, merge trees, split joins and shared plans. */
  private static final List<Integer> GATHER_ROWS = List.of(1 << 18, 0, 1 << 18, 40, 6);

  private final long seed;
  private final TestCluster cluster;
  private final TrialResults results;
  private final Dialect dialect;

  /** The cluster's client, and then PostGIS's if it is to be compared too. */
  private final List<SqlClient> clients;

  private final RandomGenerator random;
  private final Conditions conditions;
  private final List<GeneratedTable> tables = new ArrayList<>();

  Trial(long seed, TestCluster cluster, List<SqlClient> clients, TrialResults results) {
    this.seed = seed;
    this.cluster = cluster;
    this.clients = clients;
    this.results = results;
    dialect = clients.size() > 1 ? Dialect.POSTGIS : Dialect.REFERENCE;
    random = new SplittableRandom(seed);
    ShapeDomain domain = new ShapeDomain(random, dialect);
    conditions = new Conditions(random, domain, dialect);
    List<Kind> kinds = new ArrayList<>(List.of(Kind.POINTS, Kind.SHAPES, Kind.GIANTS));
    kinds.add(domain.isGlobe ? Kind.MULTIPOINTS : conditions.pick(KINDS));
    kinds.add(domain.isGlobe ? Kind.LINES : conditions.pick(KINDS));
    kinds.add(random.nextBoolean() ? Kind.NO_GEOMETRY : Kind.MIXED);
    if (domain.isGlobe && dialect == Dialect.REFERENCE) {
      kinds.addAll(List.of(Kind.STRAYS, Kind.PATCHES, Kind.PATCHES));
    }
    kinds.forEach(
        kind -> tables.add(new GeneratedTable("t" + tables.size(), kind, random, domain)));
  }

  void run() throws SQLException {
    for (GeneratedTable table : tables) {
      everywhere("DROP TABLE IF EXISTS " + table.name);
      everywhere(table.definition());
    }
    for (int round = 0; round < ROUNDS; round++) {
      load();
      if (round == 0 || random.nextBoolean()) {
        cluster.catalog().setMinTiles(1 << random.nextInt(10));
        clients.getFirst().run("CALL system.rebalance()");
      }
      for (int deletions = random.nextInt(3); deletions > 0; deletions--) {
        everywhere(write(QueryGenerator::deletion));
      }
      for (int query = 0; query < QUERIES_PER_ROUND; query++) {
        // Not drawn, so that a seed keeps its queries.
        int gatherRows = GATHER_ROWS.get((int) ((seed + query) % GATHER_ROWS.size()));
        clients.getFirst().run("SET geoquilt.gather_rows = " + gatherRows);
        compare(write(QueryGenerator::query));
      }
    }
  }

  private void load() throws SQLException {
    for (GeneratedTable table : tables) {
      if (table.rows.isEmpty() ? random.nextInt(40) > 0 : random.nextBoolean()) {
        String csv = table.grow(tables);
        for (SqlClient client : clients) {
          client.copy(table.name, csv);
        }
      }
    }
  }

  private void everywhere(String sql) {
    for (SqlClient client : clients) {
      try {
        client.run(writtenFor(client, sql));
      } catch (SQLException failure) {
        throw new AssertionError("seed " + seed + ": " + sql, failure);
      }
    }
  }

  /**
   * PostGIS 3.3 builds a tree for a geography that repeats, which can miss the nearer of two parts
   * that lie far apart. So it is asked for the same test by its own comparison of all edges.
   */
  private String writtenFor(SqlClient client, String sql) {
    return client.equals(clients.getFirst())
        ? sql
        : sql.replaceAll("ST_DWithin(\\(\\w\\.geom::geography)", "_ST_DWithinUnCached$1");
  }

  /** The first statement that the reference can answer. */
  private <T> T write(Function<QueryGenerator, T> what) {
    while (true) {
      try {
        return what.apply(new QueryGenerator(random, tables, conditions, dialect));
      } catch (UnsuitableQueryException _) {
        // Another statement may do.
      }
    }
  }

  private void compare(GeneratedQuery query) {
    for (int client = 0; client < clients.size(); client++) {
      String who = "seed " + seed + (client == 0 ? "" : ", PostGIS itself");
      try {
        results.compare(
            who, query, clients.get(client).run(writtenFor(clients.get(client), query.sql())));
      } catch (SQLException failure) {
        results.fail(who, query, failure.getSQLState() + " " + failure.getMessage());
      }
    }
    results.asked(query);
  }
}
