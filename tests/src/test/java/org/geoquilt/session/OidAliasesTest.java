package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@code regclass} and its like print as names, and compare as numbers, wherever they go. */
@Tag("slow")
class OidAliasesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static SqlClient client;

  @BeforeAll
  static void load() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("CREATE TABLE z (n int PRIMARY KEY); INSERT INTO z VALUES (1), (2)");
    client.run("CREATE TABLE a (n int)");
    client.run("CREATE VIEW v AS SELECT 'z'::regclass AS r, n FROM z");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT r, r::text, r::oid = 'z'::regclass FROM v WHERE n = 1; z|z|t
          SELECT CASE WHEN n = 1 THEN r ELSE 'a' END FROM v WHERE n = 2; a
          SELECT array_agg(r ORDER BY n), json_agg(DISTINCT r) FROM v; {z,z}|["z"]
          SELECT ROW(r, n), ARRAY[r, 'a'], quote_literal(r) FROM v WHERE n = 1; (z,1)|{z,a}|'z'
          SELECT r, count(*) FROM v GROUP BY r; z|2
          SELECT array_agg(oid::regclass ORDER BY oid::regclass) FROM pg_class WHERE oid::regclass IN ('a', 'z'); {z,a}
          SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'z'::regclass; z_pkey
          SELECT coalesce(to_regclass('none'), oid) FROM pg_class WHERE relname = 'a'; a
          SELECT to_regclass('none') WHERE false UNION SELECT oid FROM pg_class WHERE relname = 'a'; a
          WITH RECURSIVE r(c) AS (SELECT 'z'::regclass UNION SELECT indexrelid FROM pg_index, r WHERE indrelid = c) SELECT array_agg(c) FROM r; {z,z_pkey}
          SELECT (SELECT relname::regclass FROM pg_class b WHERE b.oid = c.oid) FROM pg_class c WHERE relname = 'a'; a
          SELECT string_agg(typreceive::text || ' ' || typsend::text, ' ' ORDER BY oid) FROM pg_type WHERE oid IN (23, 1082, 1007) AND typsend <> 0; int4recv int4send array_recv array_send date_recv date_send
          SELECT typinput, typinput = 'pg_catalog.array_in'::regproc, proname FROM pg_type t JOIN pg_proc p ON p.oid = typreceive WHERE t.oid = 1009; array_in|t|array_recv
          SELECT 2400::regproc, 'array_recv'::regproc::oid, min(prosupport::text) FROM pg_proc; array_recv|2400|-
          SELECT 0::regclass, 999999::regclass, '23'::regtype; -|999999|integer
          SELECT * FROM (SELECT 'int4'::regtype, 'public'::regnamespace) s; integer|public
          """)
  void printsAsAName(String query, String row) throws SQLException {
    assertThat(client.run(query)).containsExactly(row);
  }

  @Test
  void aTableKeepsTheName() throws SQLException {
    client.run("CREATE TABLE kept AS SELECT r FROM v; INSERT INTO kept SELECT r FROM v");
    client.run("CREATE MATERIALIZED VIEW m AS SELECT r FROM v; REFRESH MATERIALIZED VIEW m");
    assertThat(client.run("TABLE kept UNION TABLE m")).containsExactly("z");
    assertThat(client.failure("CREATE TABLE never (r regclass)")).startsWith("0A000");
  }

  @Test
  void aTemporaryTableIsInItsOwnSchema() throws SQLException {
    client.run("CREATE TEMP TABLE scratch (n integer)");
    String schema = client.run("SELECT (current_schemas(true))[1]").getFirst();
    assertThat(schema).matches("pg_temp_[0-9]+");
    assertThat(
            client.run(
                """
                SELECT to_regclass('public.scratch') IS NULL, to_regclass('pg_temp.scratch'),
                  to_regclass('pg_temp.z') IS NULL, relnamespace::regnamespace, relpersistence
                FROM pg_class WHERE oid = 'scratch'::regclass"""))
        .containsExactly("t|scratch|t|" + schema + "|t");
    assertThat(client.run("SELECT schemaname FROM pg_tables WHERE tablename = 'scratch'"))
        .containsExactly(schema);
    assertThat(client.failure("SELECT AddGeometryColumn('public', 'scratch', 'g', 0, 'POINT', 2)"))
        .isEqualTo("42P01");
  }
}
