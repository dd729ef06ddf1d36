package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view depends on the tables that it reads, and on no others that have such a name. */
class ViewDependenciesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    ann.run("DROP TABLE IF EXISTS tables CASCADE; DROP MATERIALIZED VIEW IF EXISTS kept");
    ann.run("CREATE TABLE tables AS SELECT 5 AS n");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH tables AS (SELECT 1 AS n) TABLE tables",
        "WITH RECURSIVE tables (n) AS (SELECT 1 UNION SELECT n FROM tables) TABLE tables",
        "SELECT 1 AS n FROM information_schema.tables LIMIT 1"
      })
  void aNamesakeIsNotRead(String query) throws SQLException {
    ann.run("CREATE MATERIALIZED VIEW kept AS " + query);
    ann.run("DROP TABLE tables CASCADE");
    assertThat(ann.run("TABLE kept")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH tables AS (TABLE tables) TABLE tables",
        "WITH tables AS (SELECT 1) TABLE public.tables",
        "WITH RECURSIVE tables AS (TABLE public.tables) TABLE tables",
        "SELECT n FROM (WITH tables AS (SELECT 1) TABLE tables) inside, tables"
      })
  void theTableBesideOneIs(String query) throws SQLException {
    ann.run("CREATE MATERIALIZED VIEW kept AS " + query);
    assertThat(ann.run("TABLE kept")).containsExactly("5");
    assertThat(ann.failure("DROP TABLE tables")).isEqualTo("2BP01");
  }

  @Test
  void aWithQueryHidesAViewThatCannotBeRead() throws SQLException {
    ann.run("CREATE VIEW own AS WITH own AS (SELECT 1 AS n), kept AS (TABLE own) TABLE kept");
    ann.run("CREATE MATERIALIZED VIEW kept AS SELECT 5 WITH NO DATA");
    assertThat(ann.run("TABLE own")).containsExactly("1");
  }
}
