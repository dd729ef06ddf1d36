package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.util.PGobject;

/** What drivers and GDAL ask of the catalogs, and then act on. */
class CatalogForToolsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  private SqlClient client;

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(CLUSTER.connect());
    client.run("DROP TABLE IF EXISTS t CASCADE");
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  /** asyncpg looks for the base types of domains in this way. */
  @Test
  void testNestedRecursionIsRefusedOnlyWhereItIsNeeded() throws SQLException {
    String query =
        """
        SELECT CASE WHEN typtype = '%s' THEN (
          WITH RECURSIVE r (n) AS (SELECT t.typlen::int UNION ALL SELECT n + 1 FROM r WHERE n < 9) SELECT max(n) FROM r) END
        FROM pg_type t WHERE typname = 'int4'""";
    assertThat(client.run(query.formatted("d"))).containsExactly("");
    assertThat(client.failure(query.formatted("b"))).isEqualTo("0A000");
  }

  /** Answers that PostGIS shares are in the transcript {@code connectors.sql}. */
  @Test
  void testCallsThatCouldComeToMeanSomethingElseAreRefused() throws SQLException {
    client.run(
        """
        CREATE SCHEMA one; CREATE SCHEMA two; CREATE TABLE t (n int);
        CREATE FUNCTION one.f(a int, b int DEFAULT 2) RETURNS int RETURN a + b;
        CREATE FUNCTION two.f(a float8) RETURNS int RETURN 0;
        SET search_path = one, two, public""");
    assertThat(
            Stream.of(
                "SELECT f(1)",
                "CREATE FUNCTION one.f(a text) RETURNS int RETURN 0",
                "CREATE VIEW v AS SELECT one.f(1)",
                "CREATE MATERIALIZED VIEW v AS SELECT one.f(b => 1, a => 2)",
                "CREATE POLICY p ON t USING (one.f(n) > 0)",
                "CREATE FUNCTION g() RETURNS int RETURN one.f(1)",
                "CREATE FUNCTION g(d date DEFAULT '01/02/2020') RETURNS int RETURN 1",
                "CREATE FUNCTION g(d timestamptz DEFAULT '2020-01-02') RETURNS int RETURN 1",
                "CREATE FUNCTION g(d int DEFAULT 1 + 1) RETURNS int RETURN 1"))
        .allSatisfy(sql -> assertThat(client.failure(sql)).as(sql).isEqualTo("0A000"));
    client.run("DROP SCHEMA one, two CASCADE");
  }

  @Test
  void testArrayOfTwoDimensionsIsNeverTakenForOneOfOne() {
    String from = " FROM (SELECT array_agg(ARRAY['a', 'b']) AS m) s";
    assertThat(
            Stream.of(
                "SELECT cardinality(m)",
                "SELECT m[1]",
                "SELECT m || 'c'::text",
                "CREATE TABLE t AS SELECT m",
                "CREATE VIEW v AS SELECT m"))
        .allSatisfy(sql -> assertThat(client.failure(sql + from)).as(sql).isEqualTo("0A000"));
  }

  /** pg_tileserv reads the columns of a layer so. */
  @Test
  void testArrayOfTwoDimensionsInBinary() throws SQLException {
    client.connection().unwrap(PGConnection.class).setPrepareThreshold(-1);
    try (PreparedStatement query =
            client
                .connection()
                .prepareStatement(
                    "SELECT array_agg(ARRAY[i::text, NULL, 'x'] ORDER BY i) FROM generate_series(1, 2) i");
        ResultSet rows = query.executeQuery()) {
      rows.next();
      assertThat(rows.getMetaData().unwrap(PGResultSetMetaData.class).getFormat(1)).isOne();
      assertThat(rows.getArray(1).getArray())
          .isEqualTo(new String[][] {{"1", null, "x"}, {"2", null, "x"}});
    }
  }

  @Test
  void defaultsAreShown() throws SQLException {
    client.run(
        "CREATE TABLE t (id serial, a text DEFAULT 'it''s', b date DEFAULT now(), c int DEFAULT -1, d text DEFAULT 'x' || 'y', e int)");
    assertThat(
            client.run(
                """
                SELECT atthasdef, pg_get_expr(adbin, adrelid) FROM pg_attribute
                LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum"""))
        .containsExactly(
            "t|nextval('t_id_seq'::regclass)",
            "t|'it''s'::text",
            "t|now()",
            "t|-1",
            "t|('x' || 'y')",
            "f|");
    assertThat(
            client.run(
                "SELECT count(column_default) FROM information_schema.columns WHERE table_name = 't'"))
        .containsExactly("5");
  }

  @Test
  void findSridTakesAQualifiedNameAndFailsForAnUnknownColumn() throws SQLException {
    client.run("CREATE TABLE t (g geometry(Point, 3857))");
    assertThat(
            client.run(
                "SELECT Find_SRID('public', 't', 'g'), Find_SRID('', 'public.t', 'g'), Find_SRID('', 't', NULL)"))
        .containsExactly("3857|3857|");
    assertThatThrownBy(() -> client.run("SELECT Find_SRID('public', 't', 'G')"))
        .hasMessageContaining("no such column of shapes: public t G");
  }

  @Test
  void aSerialColumnIsNoKey() throws SQLException {
    client.run("CREATE TABLE t (survey serial)");
    assertThat(client.run("SELECT 1 FROM pg_index WHERE indrelid = 't'::regclass")).isEmpty();
  }

  @Test
  void theDriverFindsKeys() throws SQLException {
    client.run(
        "CREATE TABLE t (a int, b int, c int UNIQUE CHECK (c > 0), PRIMARY KEY (b, a)); INSERT INTO t VALUES (1, 2, 3)");
    DatabaseMetaData catalog = client.connection().getMetaData();
    assertThat(columnNames(catalog.getPrimaryKeys(null, "public", "t"))).containsExactly("b", "a");
    assertThat(columnNames(catalog.getIndexInfo(null, "public", "t", true, false)))
        .containsExactly("c", "b", "a");
    assertThat(columnNames(catalog.getBestRowIdentifier(null, "public", "t", 0, false)))
        .containsExactly("a", "b");
    assertThat(
            client.run(
                "SELECT contype, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1"))
        .containsExactly("c|{3}|CHECK (c > 0)", "p|{2,1}|PRIMARY KEY (b, a)", "u|{3}|UNIQUE (c)");
  }

  private static List<String> columnNames(ResultSet rows) throws SQLException {
    List<String> names = new ArrayList<>();
    while (rows.next()) {
      names.add(rows.getString("COLUMN_NAME"));
    }
    return names;
  }

  @Test
  void theDriverSendsAShapeAndSplitsAnArrayOfThem() throws SQLException {
    PGobject shape = new PGobject();
    shape.setType("geometry");
    shape.setValue("POINT(1 2)");
    try (var query = client.connection().prepareStatement("SELECT ARRAY[?, ST_Point(3, 4)]")) {
      query.setObject(1, shape);
      ResultSet rows = query.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat((Object[]) rows.getArray(1).getArray()).hasSize(2);
    }
  }

  @Test
  void aRegclassPrintsAsAName() throws SQLException {
    client.run("CREATE TABLE t (n int); CREATE TABLE \"Odd one\" (n int)");
    assertThat(
            client.run(
                "SELECT 't'::regclass, to_regclass('system.loads'), format('TABLE %s', '\"Odd one\"'::regclass), 'x' || 't'::regclass, to_json('t'::regclass)"))
        .containsExactly("t|system.loads|TABLE \"Odd one\"|xt|\"t\"");
    assertThat(
            client.run(
                "SELECT format('%I.%I', schemaname, tablename)::regclass FROM pg_tables WHERE tablename LIKE 'Odd%'"))
        .containsExactly("\"Odd one\"");
    assertThat(
            client.failure("SELECT tablename::regclass FROM pg_tables WHERE tablename LIKE 'Odd%'"))
        .isEqualTo("0A000");
  }

  @Test
  void aRegclassFromASubqueryPrintsAsAName() throws SQLException {
    client.run("CREATE TABLE t (n int)");
    assertThat(client.run("SELECT r::text FROM (SELECT 't'::regclass AS r) s"))
        .containsExactly("t");
  }

  @Test
  void sequencesLengthsAndMaterialisedViewsAreShownAsInPostgresql() throws SQLException {
    client.run("CREATE TABLE t (id serial, code char(3)); COMMENT ON TABLE t IS 'note'");
    client.run("CREATE MATERIALIZED VIEW later AS TABLE t WITH NO DATA");
    assertThat(
            client.run(
                """
                SELECT pg_get_serial_sequence('t', 'id'), to_regclass('t_id_seq'),
                  obj_description('t'::regclass, 'pg_type') IS NULL,
                  (SELECT relispopulated FROM pg_class WHERE relname = 'later'),
                  (SELECT array_agg(character_maximum_length) FROM information_schema.columns
                   WHERE table_name IN ('t', 'later') AND column_name = 'code')"""))
        .containsExactly("public.t_id_seq|t_id_seq|t|f|{3}");
  }

  @Test
  void theColumnsOfAnIndexAreCountedFromZero() throws SQLException {
    client.run("CREATE TABLE t (a int, b int, PRIMARY KEY (b, a))");
    assertThat(
            client.run(
                "SELECT indkey[0], i.indkey[1] FROM pg_index i WHERE indrelid = 't'::regclass"))
        .containsExactly("2|1");
  }

  @Test
  void testRowIdIsOfferedAsCtid() throws SQLException {
    client.run("CREATE TABLE t AS SELECT generate_series(1, 3) AS n");
    assertThat(
            client.run(
                "SELECT attname FROM pg_attribute WHERE attnum < 0 AND attrelid = regclass('t')"))
        .containsExactly("ctid");
    long id = Long.parseLong(client.run("SELECT ctid FROM t WHERE n = 2").getFirst());
    assertThat(client.run("SELECT n FROM t WHERE ctid='(%d,%d)'".formatted(id >> 16, id & 0xffff)))
        .containsExactly("2");
    assertThat(client.run("SELECT n FROM t WHERE oid = " + id)).containsExactly("2");
  }

  @Test
  void qgisFindsTheDefaultOfAnIdentity() throws SQLException {
    client.run("CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY)");
    assertThat(client.run("SELECT oid FROM pg_class WHERE relkind = 'S' AND relname = 't_id_seq'"))
        .as("the identity's sequence")
        .hasSize(1);
  }

  @Test
  void qgisCanStoreTheNumberThatItHasDrawnForAnyIdentity() throws SQLException {
    client.run("CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)");
    assertThatCode(() -> client.run("INSERT INTO t (id) OVERRIDING SYSTEM VALUE VALUES (1)"))
        .as("overriding")
        .doesNotThrowAnyException();
  }

  @Test
  void qgisCanEvaluateTheDefaultOfAKey() throws SQLException {
    client.run("CREATE TABLE t (id serial PRIMARY KEY)");
    client.run("BEGIN; INSERT INTO t VALUES (1)");
    assertThat(client.run("SELECT nextval('t_id_seq'::regclass)")).containsExactly("2");
    assertThat(client.run("INSERT INTO t DEFAULT VALUES RETURNING id")).containsExactly("3");
    client.run("ROLLBACK");
    assertThat(client.run("SELECT nextval('public.t_id_seq')")).containsExactly("4");
    assertThat(client.failure("BEGIN READ ONLY; SELECT nextval('t_id_seq')")).isEqualTo("25006");
    client.run("ROLLBACK");
  }

  @Test
  void qgisCanDrawANumberForASerialThatIsNotTheKey() throws SQLException {
    client.run("CREATE TABLE t (id int PRIMARY KEY, n serial)");
    client.run("INSERT INTO t (id, n) VALUES (5, nextval('t_n_seq'::regclass))");
    assertThat(client.run("TABLE t")).containsExactly("5|1");
  }

  @Test
  void theChecksOfOlderPostgisTablesSayWhatTheirShapesAre() throws SQLException {
    client.run(
        """
        CREATE TABLE t ("Geom" geometry, other geometry CHECK (st_srid(other) = 4326 + 1),
          CONSTRAINT enforce_dims CHECK ((public.st_ndims("Geom") = 3)),
          CONSTRAINT enforce_srid CHECK ((public.st_srid("Geom") = 27700)),
          CONSTRAINT enforce_geotype CHECK (((public.geometrytype("Geom") = 'POINT'::text) OR ("Geom" IS NULL))))
        """);
    assertThat(
            client.run(
                """
                SELECT coord_dimension, srid, type, Find_SRID('public', 't', f_geometry_column::text)
                FROM geometry_columns WHERE f_table_name = 't' ORDER BY f_geometry_column
                """))
        .containsExactly("3|27700|POINT|27700", "2|0|GEOMETRY|0");
  }

  @Test
  void aRowIdMayStandBesideAProductButNotBesideAStar() throws SQLException {
    client.run("CREATE TABLE t AS SELECT 3 AS n");
    assertThat(client.run("SELECT n FROM t WHERE n * 2 > (SELECT count(*) FROM t) AND oid > 0"))
        .containsExactly("3");
    for (String star : List.of("*", "*, n", "t.*", "DISTINCT ON (n) *")) {
      assertThat(client.failure("SELECT " + star + " FROM t WHERE oid > 0"))
          .as(star)
          .isEqualTo("42703");
    }
  }

  @Test
  void aCursorNamesTheTableOfItsColumns() throws SQLException {
    client.run("CREATE TABLE t (n int); BEGIN; DECLARE c CURSOR FOR SELECT * FROM t");
    try (PreparedStatement fetch = client.connection().prepareStatement("FETCH 1 IN c")) {
      assertThat(fetch.getMetaData().getTableName(1)).isEqualTo("t");
      assertThat(fetch.executeQuery().getMetaData().getTableName(1)).isEqualTo("t");
    }
  }

  @Test
  void setvalTakesAnyName() throws SQLException {
    client.run(
        """
        CREATE TABLE "l'île ""x""1" ("n'o" serial);
        CREATE TABLE forêt (n serial);
        SELECT setval(pg_get_serial_sequence('"l''île ""x""1"', 'n''o'), MAX("n'o")) FROM "l'île ""x""1";
        SELECT setval(pg_get_serial_sequence('forêt', 'n'), max(n)) FROM forêt;
        SELECT setval('"l''île ""x""1_n''o_seq"', 7)""");
    assertThat(client.run("INSERT INTO \"l'île \"\"x\"\"1\" DEFAULT VALUES RETURNING *"))
        .containsExactly("8");
  }
}
