package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change gives PostgreSQL's rows, or 0A000 if a volatile function would have seen its writes. */
class VolatileReadsTest {
  private static final TestCluster CLUSTER = new TestCluster(1, 1);
  private static SqlClient client;

  @BeforeAll
  static void define() throws SQLException {
    client = new SqlClient(CLUSTER.connect(1));
    client.run(
        """
        CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) STORED);
        INSERT INTO t VALUES (1, 0), (2, 0);
        CREATE TABLE other AS SELECT 7 AS n;
        CREATE VIEW v AS SELECT n AS place FROM t;
        CREATE FUNCTION next_n() RETURNS int LANGUAGE sql AS 'SELECT max(n) + 1 FROM t';
        CREATE FUNCTION stable_n() RETURNS int STABLE RETURN (SELECT max(n) + 1 FROM t);
        CREATE FUNCTION by_view() RETURNS int RETURN (SELECT max(place) + 1 FROM v);
        CREATE FUNCTION by_formula() RETURNS int RETURN (SELECT max(twice) + 1 FROM t);
        CREATE FUNCTION around_stable() RETURNS int RETURN stable_n();
        CREATE FUNCTION around_volatile() RETURNS int STABLE RETURN next_n();
        CREATE FUNCTION least_id() RETURNS int RETURN (SELECT min(id) FROM t);
        CREATE FUNCTION first_free() RETURNS int RETURN (SELECT min(id) FROM t WHERE n = 0);
        CREATE FUNCTION size() RETURNS bigint RETURN (SELECT count(*) FROM t);
        CREATE FUNCTION lookup() RETURNS int RETURN (SELECT n FROM other);
        CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t'
        """);
  }

  @BeforeEach
  void begin() throws SQLException {
    client.run("ROLLBACK; BEGIN");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = next_n()",
        "UPDATE t SET n = by_view()",
        "UPDATE t SET n = by_formula()",
        "UPDATE t SET n = around_stable()",
        "UPDATE t SET n = around_volatile()",
        "UPDATE t SET n = 1 WHERE id = first_free()",
        "DELETE FROM t WHERE id = least_id()",
        "INSERT INTO t VALUES (3, next_n()), (4, next_n())",
        "INSERT INTO t SELECT i, 0 FROM generate_series(3, 4) i WHERE i = size() + 1",
        "INSERT INTO t VALUES (3, (SELECT next_n())), (4, (SELECT next_n()))",
        "INSERT INTO t VALUES (3, 0) RETURNING size()",
        "INSERT INTO t VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET n = next_n()",
        "INSERT INTO t VALUES (size() + 1, 0), (size() + 1, 0) ON CONFLICT DO NOTHING",
        "MERGE INTO t USING other ON true WHEN MATCHED THEN UPDATE SET n = next_n()"
      })
  void testChangeThatItsFunctionWouldSeeIsRefused(String change) {
    assertThat(client.failure(change)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "UPDATE t SET n = lookup() # 1|7 2|7",
        "UPDATE t SET n = stable_n() # 1|1 2|1",
        "UPDATE t SET n = (SELECT next_n()) # 1|1 2|1",
        "UPDATE t SET n = least_id() + size() # 1|3 2|3",
        "UPDATE t SET n = next_n() WHERE id = 2 # 1|0 2|1",
        "UPDATE t SET n = 5 WHERE id = 1 AND next_n() < 9 # 1|5 2|0",
        "DELETE FROM t WHERE id = 1 AND size() > 1 # 2|0",
        "DELETE FROM t WHERE id = (SELECT least_id()) # 2|0",
        "DELETE FROM t WHERE false RETURNING size() # 1|0 2|0",
        "INSERT INTO t VALUES (3, next_n()) RETURNING n, lookup() # 1|0 2|0 3|1",
        "INSERT INTO t SELECT 3, 0 WHERE size() < 9 # 1|0 2|0 3|0",
        "INSERT INTO t SELECT n, 0 FROM other WHERE size() < n # 1|0 2|0 7|0",
        "INSERT INTO t SELECT n, next_n() FROM other # 1|0 2|0 7|1",
        "INSERT INTO t SELECT i + 2, 0 FROM ids() i # 1|0 2|0 3|0 4|0",
        "INSERT INTO t VALUES (2, next_n()) ON CONFLICT (id) DO UPDATE SET n = next_n() # 1|0 2|1",
        "MERGE INTO t USING other ON id = 2 WHEN MATCHED THEN UPDATE SET n = next_n() # 1|0 2|1"
      })
  void testChangeThatItsFunctionCannotSeeIsMade(String change, String rows) throws SQLException {
    client.run(change);
    assertThat(String.join(" ", client.run("SELECT id, n FROM t ORDER BY id"))).isEqualTo(rows);
  }
}
