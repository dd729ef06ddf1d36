package org.geoquilt.console;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.node.TestCluster;

/** A small cluster with tables to look at, one of them made by an attacker. */
final class SampleTables {
  /** Markup, and a way out of every kind of quotes. */
  static final String HOSTILE = "<img src=x onerror=pwned=1>\"'; --";

  static final int TREES = 30_000;

  /** It does not end by itself. */
  static final String ENDLESS =
      "SELECT count(*) FROM trees a, trees b, trees c WHERE a.id + b.id + c.id = random()";

  private static final String TABLES =
      """
      CREATE TABLE trees (id bigint, geom geometry(Point, 4326));
      INSERT INTO trees SELECT i, ST_Point(10 + i %% 200 / 200.0, 50 + i / 200 / 150.0, 4326)
        FROM generate_series(0, %2$d - 1) i;
      CREATE TABLE plots (id int, "order" text, geom geometry(Polygon, 4326));
      INSERT INTO plots SELECT i, 'p' || i %% 3, ST_Expand(ST_Point(10.05 + i %% 10 / 10.0, 50.05 + i / 10 / 10.0, 4326), 0.04)
        FROM generate_series(0, 99) i;
      CREATE TABLE %1$s (%1$s text, "Shape" geometry);
      INSERT INTO %1$s VALUES ('%3$s', ST_MakeEnvelope(10.2, 50.2, 10.8, 50.8, 4326));
      CREATE TABLE roads (id int, geom geometry(LineString, 32632));
      INSERT INTO roads VALUES (1, ST_Transform('SRID=4326;LINESTRING(10 50, 11 51)'::geometry, 32632));
      CREATE TABLE wells (id int, place geography);
      INSERT INTO wells VALUES (1, 'POINT(10.5 50.5)'), (2, NULL);
      CREATE TABLE notes (note text)
      """
          .formatted(Quoting.nameIfNeeded(HOSTILE), TREES, HOSTILE.replace("'", "''"));

  private SampleTables() {}

  static TestCluster start() throws SQLException {
    TestCluster cluster = new TestCluster(3);
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(TABLES);
    }
    return cluster;
  }

  static String url(TestCluster cluster) {
    return "http://127.0.0.1:" + cluster.consolePort(1) + "/";
  }
}
