package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare questions about a session, its catalogs and its views, answered as by PostgreSQL. */
class SmallAnswersTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static SqlClient client;

  @BeforeAll
  static void load() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("CREATE TABLE t (id serial PRIMARY KEY, g geometry(Point, 4326))");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @Test
  void theTemporarySchemaIsSearchedFirst() throws SQLException {
    String schemas = "SELECT current_schemas(true), current_schemas(false)";
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      assertThat(other.run(schemas)).containsExactly("{pg_catalog,public}|{public}");
      other.run("CREATE TEMP TABLE scratch (n int)");
      assertThat(other.run(schemas)).containsExactly("{pg_temp_1,pg_catalog,public}|{public}");
    }
  }

  /** A NULL would pass through {@code ST_SetSRID}, and be stored in place of each shape. */
  @Test
  void anUnknownColumnHasNoSrid() throws SQLException {
    assertThat(client.run("SELECT Find_SRID('public', 't', 'g'), Find_SRID('', 't', NULL) IS NULL"))
        .containsExactly("4326|t");
    assertThat(
            client.run(
                "SELECT Find_SRID(f_table_schema::text, f_table_name::text, f_geometry_column::text)"
                    + " FROM geometry_columns"))
        .containsExactly("4326");
    assertThat(client.failure("SELECT Find_SRID('public', 't', 'geom')")).isEqualTo("22023");
  }

  @Test
  void everyViewThatCanBeMadeCanBeRead() throws SQLException {
    client.run("CREATE VIEW v0 AS SELECT 7 AS n");
    for (int depth = 1; depth < 16; depth++) {
      client.run("CREATE VIEW v%d AS TABLE v%d".formatted(depth, depth - 1));
    }
    assertThat(client.run("TABLE v15")).containsExactly("7");
    assertThat(client.failure("CREATE VIEW v16 AS TABLE v15")).isEqualTo("54001");
  }

  @ParameterizedTest
  @KnownBug(name = "small-silent-differences", failsWith = "[\"f\"]")
  @ValueSource(
      strings = {
        "SELECT min(clock_timestamp()) < max(clock_timestamp()) FROM generate_series(1, 100000)",
        "SELECT upper('é'::name) = 'é'",
        "SELECT indkey[indnatts - 1] IS NOT NULL FROM pg_index WHERE indrelid = 't'::regclass",
        "SELECT attidentity = '' FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1"
      })
  void holdsInPostgresql(String sql) throws SQLException {
    assertThat(client.run(sql)).containsExactly("t");
  }
}
