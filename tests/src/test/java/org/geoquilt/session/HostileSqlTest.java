package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.state.SessionMemory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What a user can try with SQL alone. Each gets an error, and the connection goes on. */
@Tag("slow")
class HostileSqlTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final int DEEP = 100_000;
  private static final String TRANSFORM =
      "SELECT ST_Transform('SRID=4326;POINT(1 2)'::geometry, '+proj=longlat +ellps=clrk66 %s')";

  /** Even an administrator is kept from the server's files. */
  private static SqlClient analyst;

  @BeforeAll
  static void start() throws SQLException {
    analyst = new SqlClient(CLUSTER.connect());
    analyst.createNumbers();
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY numbers FROM '/etc/passwd'",
        "COPY numbers TO '/tmp/numbers'",
        "COPY numbers FROM PROGRAM 'id'",
        "COPY (SELECT 1) TO PROGRAM 'id'",
        "SELECT pg_read_file('/etc/passwd')",
        "SELECT lo_import('/etc/passwd')",
        "SELECT * FROM pg_ls_dir('/')",
        "SELECT * FROM pg_authid",
        "LOAD '/lib/libc.so'",
        "DO 'begin end'",
        "CREATE EXTENSION file_fdw",
        "CREATE FUNCTION f AS 'java.lang.System.exit' USING JAR 'file:/x.jar'",
        "CREATE FOREIGN SCHEMA s LIBRARY 'org.apache.calcite.adapter.jdbc.JdbcSchema$Factory'",
        "SELECT java.lang.Runtime.getRuntime()",
        "SELECT \"java.lang.System\".\"getProperty\"('user.home')",
        "CALL java.lang.System.exit(1)",
        "SELECT NEW java.io.File('/')",
        "SELECT CAST(1 AS \"JavaType(class java.io.File)\")",
        "SELECT * FROM metadata.tables",
        "SELECT extractvalue('<!DOCTYPE a [<!ENTITY e SYSTEM \"file:/etc/passwd\">]><a>&e;</a>', '/a')",
        "SELECT xmltransform('<a/>', '<xsl:stylesheet/>')",
        "SELECT json_value('{}', '$')",
        "SELECT system_user()",
        "SET model = 'inline:{}'",
        "ALTER SYSTEM SET fun = 'all'"
      })
  void noStatementReachesAFileOrAClass(String sql) {
    assertThat(analyst.failure(sql)).matches("0A000|42...|3F000");
  }

  /** The answer must not even tell whether the file exists. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "+nadgrids=/etc/passwd",
        "+nadgrids=/none",
        "nadgrids=@null,/etc/passwd",
        "+nadgrids=log",
        "+init=/etc/passwd:root",
        "+geoidgrids=x",
        "+units=m\t+nadgrids=log"
      })
  void aProjectionNamesNoFile(String parameter) throws SQLException {
    assertThat(analyst.failure(TRANSFORM.formatted(parameter))).isEqualTo("0A000");
    assertThat(analyst.run(TRANSFORM.formatted("+towgs84=-8,160,176 +no_defs"))).hasSize(1);
  }

  static Stream<Arguments> monsters() {
    String json = "SELECT ST_GeomFromGeoJSON('%s')";
    return Stream.of(
        Arguments.of("54001", "SELECT " + "(".repeat(DEEP) + "1" + ")".repeat(DEEP)),
        Arguments.of("54001", "SELECT 1" + "+1".repeat(DEEP)),
        Arguments.of("54001", "SELECT 1" + " UNION SELECT 1".repeat(DEEP)),
        Arguments.of(
            "54001", "SELECT " + "nullif(".repeat(40) + "n" + ", 1)".repeat(40) + " FROM numbers"),
        Arguments.of("22P02", "SELECT '" + "GEOMETRYCOLLECTION(".repeat(DEEP) + "'::geometry"),
        Arguments.of("22P03", "SELECT '" + "010700000001000000".repeat(DEEP) + "'::geometry"),
        Arguments.of("22P03", "SELECT '0102000000ffffff7f'::geometry"),
        Arguments.of("22023", json.formatted("{\"coordinates\":" + "[".repeat(DEEP))),
        Arguments.of(
            "22023",
            json.formatted(
                "{\"type\":\"Geometry\\u0043ollection\",\"geometries\":[".repeat(500)
                    + "]}".repeat(500))),
        Arguments.of(
            "42P17",
            IntStream.range(0, 5000)
                    .mapToObj("CALL system.define('', '', $t%d$"::formatted)
                    .collect(Collectors.joining())
                + "SHOW x"
                + IntStream.range(0, 5000)
                    .mapToObj(n -> "$t%d$)".formatted(4999 - n))
                    .collect(Collectors.joining())),
        Arguments.of("54000", "SELECT n FROM numbers ORDER BY n" + ", n + 1".repeat(2000)),
        Arguments.of("54000", "SELECT n FROM numbers GROUP BY n" + ", n + 1".repeat(2000)),
        Arguments.of("54000", "SELECT n FROM numbers GROUP BY (n" + ", n + 1".repeat(2000) + ")"),
        Arguments.of(
            "54000",
            "SELECT 1 FROM numbers GROUP BY ROLLUP (%1$s, %1$s)"
                .formatted("(n" + ", n + 1".repeat(1000) + ")")),
        Arguments.of("22007", "SELECT '0." + "9".repeat(DEEP) + " s'::interval"),
        Arguments.of("42704", "ALTER ROLE CURRENT_USER RESET a" + ".b".repeat(300)),
        Arguments.of(
            "54000",
            IntStream.range(0, 600)
                .mapToObj("SET a.b%d = '';"::formatted)
                .collect(Collectors.joining())),
        Arguments.of("42704", "SET \"" + "a".repeat(60) + "\"" + ".b".repeat(300) + " = 1"),
        Arguments.of(
            "54000",
            "ALTER ROLE CURRENT_USER SET search_path = '" + ",public".repeat(DEEP) + "\n'"),
        Arguments.of("54000", "SET application_name = '" + "a".repeat(DEEP) + "'"));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("monsters")
  void whatIsHugeOrDeepIsRefused(String state, String sql) throws SQLException {
    assertThat(analyst.failure(sql)).isEqualTo(state);
    assertThat(analyst.run("SELECT count(*) FROM numbers")).containsExactly("20000");
  }

  @Test
  void planningThatWouldNeverEndCanBeStopped() throws SQLException {
    try (SqlClient impatient = new SqlClient(CLUSTER.connect())) {
      impatient.run("SET statement_timeout = 300");
      assertThat(
              impatient.failure(
                  "SELECT "
                      + "(SELECT max(n + ".repeat(30)
                      + "n"
                      + ") FROM numbers WHERE n < o.n)".repeat(30)
                      + " FROM numbers o"))
          .isEqualTo("57014");
      assertThat(impatient.failure("SELECT repeat('a', 9000000) LIKE repeat('%a', 2000) || 'b'"))
          .isEqualTo("57014");
    }
  }

  /** The search for duplicates is planned within the commit, where no checkpoint is passed. */
  @Test
  void aKeyThatRepeatsAColumnIsSearchedByItOnce() throws SQLException {
    analyst.run("CREATE TABLE twins AS SELECT 1 AS a FROM generate_series(1, 2)");
    assertThatThrownBy(() -> analyst.run("CREATE UNIQUE INDEX ON twins (a, a, a)"))
        .hasMessageContaining("Key (a)=(1)");
  }

  /** No checkpoint reaches these searches. Each of them took hours. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theWordsOfWhatFailsAreSearchedInLinearTime() throws SQLException {
    String marks = "\u0301".repeat(1_000_000);
    String tables = "table ".repeat(30) + "(" + ")".repeat(1000) + " ".repeat(1_000_000);
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      assertThat(client.failure("SELECT +* /*" + marks + "*/")).isEqualTo("42601");
      assertThat(client.failure("SELECT '" + marks + "'::int")).isEqualTo("22P02");
      assertThat(client.failure("SELECT +* /*" + tables + "*/")).isEqualTo("42601");
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLongTextChangesItsCaseInLinearTime() throws SQLException {
    String sigmas = "'" + "Σ".repeat(500_000) + "'";
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      assertThat(client.failure("ALTER ROLE CURRENT_USER SET timezone = " + sigmas))
          .isEqualTo("22023");
      assertThat(client.failure("SELECT " + sigmas + "::boolean")).isEqualTo("22P02");
      assertThat(client.failure("SELECT current_setting(" + sigmas + ")")).isEqualTo("42704");
      assertThat(client.run("SELECT to_regclass(" + sigmas + ") IS NULL")).containsExactly("t");
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Tag("slow")
  void namesWhoseHashCodesCollideCostNoMoreThanOthers() throws SQLException {
    String names =
        IntStream.range(1 << 18, 1 << 19)
            .mapToObj(n -> Integer.toBinaryString(n).replace("0", "Aa").replace("1", "BB"))
            .collect(Collectors.joining("\", public.\"", "public.\"", "\""));
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      assertThat(client.failure("TRUNCATE " + names)).isEqualTo("42P01");
    }
  }

  @Test
  void anErrorQuotesOnlyTheStartOfALongValue() {
    assertThatThrownBy(() -> analyst.run("SELECT now() AT TIME ZONE repeat('x', 1000000)"))
        .message()
        .hasSizeBetween(1000, 20_000);
  }

  @Test
  void warningsDoNotPileUpWithoutBound() throws SQLException {
    try (Statement signalling = analyst.connection().createStatement()) {
      signalling.execute("SELECT count(pg_cancel_backend(-n)) FROM generate_series(1, 5000) n");
      assertThat(Iterables.size(signalling.getWarnings())).isEqualTo(1024);
    }
  }

  @Test
  void aCopyCanBeStoppedWithinABatch() throws SQLException {
    try (Connection loader = CLUSTER.connect()) {
      SqlClient client = new SqlClient(loader);
      client.run("CREATE TABLE digits (n numeric)");
      client.run("SET statement_timeout = 100");
      // All one batch, whose last line would give another error.
      String lines = ("987654321".repeat(14_000) + "\n").repeat(30) + "x\n";
      CopyManager copy = loader.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> copy.copyIn("COPY digits FROM STDIN", new StringReader(lines)))
          .hasFieldOrPropertyWithValue("SQLState", "57014");
    }
  }

  @Test
  void theLongLinesOfACopyCountAgainstItsUser() throws SQLException, IOException {
    analyst.run("CREATE USER packer PASSWORD 'p' IN ROLE loader");
    try (SessionMemory elsewhere = new SessionMemory("packer");
        Connection packer =
            DriverManager.getConnection(CLUSTER.url(1).replaceFirst("\\?.*", ""), "packer", "p")) {
      new SqlClient(packer).run("CREATE TABLE packed (t text)");
      elsewhere.keep(this, Runtime.getRuntime().maxMemory() / 4 - 1_100_000);
      CopyManager copy = packer.unwrap(PGConnection.class).getCopyAPI();
      String sql = "COPY packed FROM STDIN";
      assertThatThrownBy(() -> copy.copyIn(sql, new StringReader("a".repeat(2_000_000))))
          .hasFieldOrPropertyWithValue("SQLState", "53200");
      assertThat(copy.copyIn(sql, new StringReader(("a".repeat(99) + "\n").repeat(20_000))))
          .isEqualTo(20_000);
    }
  }

  @Test
  void aUserWhoKeepsTooMuchRunsOutAlone() throws SQLException {
    analyst.run("CREATE USER hoarder PASSWORD 'h' IN ROLE reader");
    String large = "SELECT length('" + "a".repeat(300_000) + "')";
    try (SessionMemory elsewhere = new SessionMemory("hoarder");
        SqlClient hoarder =
            new SqlClient(
                DriverManager.getConnection(
                    CLUSTER.url(1).replaceFirst("\\?.*", ""), "hoarder", "h"))) {
      elsewhere.keep(this, Runtime.getRuntime().maxMemory() / 4 - 1_100_000);
      for (int round = 0; round < 10; round++) {
        assertThat(hoarder.run(large)).containsExactly("300000");
      }
      hoarder.run("DECLARE a CURSOR WITH HOLD FOR " + large);
      hoarder.run("DECLARE b CURSOR WITH HOLD FOR " + large);
      assertThat(hoarder.failure(large)).isEqualTo("53200");
      assertThat(analyst.run(large)).containsExactly("300000");
      hoarder.run("CLOSE ALL");
      assertThat(hoarder.run(large)).containsExactly("300000");

      String rows = "SELECT repeat('a', 200000 + n) FROM generate_series(1, 2) n";
      hoarder.run("DECLARE a CURSOR WITH HOLD FOR " + rows);
      hoarder.run("MOVE 1 FROM a");
      assertThat(hoarder.failure(rows)).isEqualTo("53200");
      assertThat(analyst.run(rows)).hasSize(2);
      hoarder.run("CLOSE ALL");
      assertThat(hoarder.run(rows)).hasSize(2);
    }
  }

  /** The optimizer makes one expression of them all, which a worker must be able to read. */
  @Test
  @Tag("slow")
  void theLevelsOfChainedExpressionsAddUp() throws SQLException {
    assertThat(analyst.failure(chainOfSums(60))).isEqualTo("54001");
    assertThat(analyst.run(chainOfSums(19))).containsExactly("19999");
  }

  private static String chainOfSums(int items) {
    StringBuilder query = new StringBuilder("WITH c0 AS (SELECT n FROM numbers)");
    for (int item = 1; item <= items; item++) {
      query.append(
          ", c%d AS (SELECT n%s AS n FROM c%d)".formatted(item, " + 1".repeat(100), item - 1));
    }
    return query + " SELECT max(n) - min(n) FROM c" + items;
  }

  @Test
  void theLevelsOfNestedViewsAddUp() throws SQLException {
    String view =
        "CREATE VIEW deep%d AS " + "SELECT * FROM (".repeat(60) + "TABLE deep%d" + ") s".repeat(60);
    analyst.run("CREATE VIEW deep0 AS TABLE numbers");
    assertThatThrownBy(
            () -> {
              for (int level = 1; level < 15; level++) {
                analyst.run(view.formatted(level, level - 1));
                assertThat(analyst.run("SELECT count(*) FROM deep" + level))
                    .containsExactly("20000");
              }
            })
        .hasFieldOrPropertyWithValue("SQLState", "54001");
    assertThat(analyst.run("SELECT count(*) FROM deep3")).containsExactly("20000");
  }
}
