package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A choice among values keeps the type modifiers that all of them have. */
@Tag("slow")
class SharedModifiersTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String TWICE = "SELECT n FROM t UNION ALL SELECT n FROM t";

  private static SqlClient client;

  @BeforeAll
  static void start() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("CREATE TABLE t (n numeric(6,2), code varchar(3), g geometry(Point,4326))");
    client.run("INSERT INTO t (n) VALUES (1)");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    CLUSTER.close();
  }

  @Test
  void aTableOfAUnionFitsLaterRows() throws SQLException {
    client.run("CREATE TABLE years AS TABLE t UNION ALL TABLE t");
    client.run("INSERT INTO years VALUES (1.2345, 'ab', 'POINT(1 2)')");
    assertThat(client.run("SELECT n, ST_SRID(g) FROM years WHERE code = 'ab'"))
        .containsExactly("1.23|4326");
    assertThat(client.failure("INSERT INTO years (code) VALUES ('too long')")).isEqualTo("22001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT g FROM t EXCEPT SELECT g::geometry(POINT,4326) FROM t | geometry(Point,4326)
          SELECT n FROM t UNION SELECT n::numeric(7,2) FROM t | numeric
          SELECT n FROM t UNION SELECT NULL | numeric
          SELECT coalesce(n, greatest(n, n)) FROM t | numeric(6,2)
          SELECT coalesce(code, code::char(3)) FROM t | character varying
          SELECT CASE WHEN n > 0 THEN n ELSE n END FROM t | numeric(6,2)
          SELECT CASE code WHEN 'a' THEN n ELSE n END FROM t | numeric(6,2)
          SELECT CASE n WHEN n THEN n END FROM t | numeric
          SELECT nullif(n, 0) FROM t | numeric(6,2)
          SELECT nullif(n, 0::float8) FROM t | double precision
          SELECT (SELECT t.code) FROM t | character varying(3)
          SELECT l.code FROM t, LATERAL (SELECT t.code) l | character varying(3)
          SELECT n FROM t JOIN t u USING (n) | numeric(6,2)
          SELECT n FROM t FULL JOIN t u USING (n) | numeric(6,2)
          SELECT n FROM t JOIN (SELECT 1.5 AS n) u USING (n) | numeric
          VALUES (1::numeric(3)), (2::numeric(3,0)) | numeric(3,0)
          """)
  void aViewHasPostgresqlsType(String query, String type) throws SQLException {
    client.run("DROP VIEW IF EXISTS v; CREATE VIEW v AS " + query);
    assertThat(typeOf("v")).containsExactly(type);
  }

  @Test
  void viewsThatWereStoredWithoutThemStillWork() throws SQLException {
    client.run("CREATE VIEW earlier AS " + TWICE);
    client.run("CREATE MATERIALIZED VIEW kept AS " + TWICE + " WITH NO DATA");
    forgetModifiers("earlier");
    forgetModifiers("kept");
    client.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(client.run("TABLE kept INTERSECT ALL TABLE earlier"))
        .containsExactly("1.00", "1.00");
    assertThat(typeOf("earlier")).containsExactly("numeric");

    String replace = "CREATE OR REPLACE VIEW earlier AS ";
    assertThat(client.failure(replace + "SELECT n::numeric(7,2) FROM t")).isEqualTo("42P16");
    client.run(replace + TWICE);
    assertThat(typeOf("earlier")).containsExactly("numeric(6,2)");
  }

  private static List<String> typeOf(String view) throws SQLException {
    return client.run(
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
            + " WHERE attnum = 1 AND attrelid = '%s'::regclass".formatted(view));
  }

  private static void forgetModifiers(String name) {
    try (Lease lease = CLUSTER.catalog().openLoad(null)) {
      LoadRequest request = LoadRequest.UNLABELLED;
      CLUSTER.catalog().commit(lease, request, head -> withoutModifiers(head, name));
    }
  }

  private static CatalogChange withoutModifiers(Snapshot head, String name) {
    Table view = head.requireTable(name);
    List<Column> plain =
        view.columns().stream().map(each -> new Column(each.name(), each.type())).toList();
    return new CatalogChange(head.withTable(view.withColumns(plain, view.columnIds())));
  }
}
