package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.geoquilt.data.format.copy.CopyReader;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A label that is used again either names the same load, or fails. No rows vanish. */
class LoadLabelsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String TAKEN = "42710";
  private static final String COMMITTED = "55000";
  private static final String NUMBERED = "INSERT INTO t (n) VALUES (7) RETURNING id";
  private static final String THREE = "INSERT INTO t VALUES (1), (2), (3)";

  private final String label = "SET geoquilt.load_label = '" + UUID.randomUUID() + "'";
  private SqlClient ann;
  private SqlClient bob;

  @BeforeAll
  static void start() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CREATE USER bob PASSWORD 'secret' IN ROLE loader");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&user=bob&password=secret"));
    ann.run(
        "DROP TABLE IF EXISTS t, u, staged, made; CREATE TABLE t (n int); CREATE TABLE u (n int)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private String labelled(String sql) {
    return label + "; " + sql;
  }

  private List<String> contents() throws SQLException {
    return ann.run("SELECT 't', n FROM t UNION ALL SELECT 'u', n FROM u ORDER BY 1, 2");
  }

  @Test
  void theRetryOfAnAppendSaysThatItIsOne() throws SQLException {
    try (Connection connection = CLUSTER.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE share AS SELECT 1 AS n; CREATE TABLE whole (n int)");
      for (int attempt = 0; attempt < 2; attempt++) {
        statement.execute("SET geoquilt.load_label = 'noticed'");
        statement.execute("CALL system.append('share', 'whole')");
      }
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("already committed");
    }
  }

  @Test
  void anotherUserIsRefused() throws SQLException {
    ann.run(labelled(THREE));
    assertThat(bob.failure(labelled(THREE))).isEqualTo(TAKEN);
    bob.run("INSERT INTO u VALUES (4)");
    assertThat(contents()).containsExactly("t|1", "t|2", "t|3", "u|4");
  }

  @Test
  void anotherLoadIsRefusedThoughItBeganFirst() throws SQLException {
    bob.run(labelled("BEGIN; INSERT INTO u VALUES (4)"));
    ann.run(labelled(THREE));
    assertThat(bob.failure("COMMIT")).isEqualTo(TAKEN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO u VALUES (1), (2), (3)",
        "INSERT INTO t VALUES (4), (5), (6)",
        THREE + "; INSERT INTO u VALUES (4)",
        THREE + "; " + THREE,
        "UPDATE t SET n = 0",
        "DELETE FROM t",
        "TRUNCATE t",
        "ALTER TABLE t ALTER n TYPE bigint",
        "CREATE TABLE made AS SELECT 1",
        "CALL system.append('t', 'u')"
      })
  void otherTablesAndOtherRowsAreRefused(String sql) throws SQLException {
    ann.run(labelled(THREE));
    assertThat(ann.failure(labelled(sql))).isEqualTo(TAKEN);
    assertThat(contents()).containsExactly("t|1", "t|2", "t|3");
  }

  /** Each of these does something else to the rows the second time. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO u SELECT (random() * 1000000)::int FROM t",
        "INSERT INTO t SELECT n FROM t",
        "INSERT INTO u SELECT n FROM t WHERE n > 1; DELETE FROM t WHERE n > 1",
        "UPDATE t SET n = n + 1 WHERE n < 3",
        "ALTER TABLE t ALTER n TYPE bigint USING n * 2",
        "DROP TABLE u; CREATE TABLE u AS SELECT n FROM t",
        "CREATE TABLE made AS TABLE t; DROP TABLE u; ALTER TABLE made RENAME TO u"
      })
  void aRetryLoadsOnce(String sql) throws SQLException {
    ann.run(THREE);
    ann.run(labelled(sql));
    List<String> once = contents();
    ann.run(labelled(sql.replace(" ", "  ").toUpperCase(Locale.ROOT)));
    assertThat(contents()).isEqualTo(once);
  }

  @Test
  void aRetryReturnsNoNumbersThatWereNeverStored() throws SQLException {
    ann.run("ALTER TABLE t ADD id serial");
    ann.run(label);
    List<String> returned = ann.run(NUMBERED);

    assertThatThrownBy(() -> ann.run(labelled(NUMBERED))).hasMessageContaining("already committed");
    ann.run(labelled("BEGIN"));
    assertThat(ann.failure(NUMBERED)).isEqualTo(COMMITTED);
    ann.run("ROLLBACK");

    ann.run(labelled("INSERT INTO t (n) VALUES (7)"));
    assertThat(ann.failure(labelled("INSERT INTO t (n) VALUES (8)"))).isEqualTo(TAKEN);
    assertThat(ann.run("SELECT id FROM t")).hasSize(1).isEqualTo(returned);
  }

  @Test
  void aRetryThatReturnedNumbersFailsIfTheFirstAttemptCommitsBeforeIt() throws SQLException {
    ann.run("ALTER TABLE t ADD id serial");
    try (SqlClient retry = new SqlClient(CLUSTER.connect())) {
      retry.run(labelled("BEGIN; " + NUMBERED));
      ann.run(label);
      List<String> returned = ann.run(NUMBERED);

      assertThat(retry.failure("COMMIT")).isEqualTo(COMMITTED);
      assertThat(ann.run("SELECT id FROM t")).hasSize(1).isEqualTo(returned);
    }
  }

  @Test
  void copiedLinesCountInAnyOrder() throws SQLException {
    for (String lines : List.of("1\n2\n", "2\r\n1\r\n")) {
      ann.run(label);
      ann.copy("t", lines);
    }
    ann.run(label);
    assertThatThrownBy(() -> ann.copy("t", "1\n3\n")).hasMessageContaining("other rows");
    assertThat(contents()).containsExactly("t|1", "t|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t (n) VALUES (1) | INSERT INTO t (m) VALUES (1)",
        "UPDATE t SET n = 1 | UPDATE t SET m = 1",
        "INSERT INTO t VALUES (1); DELETE FROM t | DELETE FROM t; INSERT INTO t VALUES (1)"
      })
  void columnsCountAndSoDoesTheOrderOfChanges(String first, String second) throws SQLException {
    ann.run("ALTER TABLE t ADD m int");
    ann.run(labelled(first));
    assertThat(ann.failure(labelled(second))).isEqualTo(TAKEN);
  }

  @ParameterizedTest
  @CsvSource({"u, t (n)", "t (m), u"})
  void copiedLinesCountWithTheirTableAndColumns(String first, String second) throws SQLException {
    ann.run("ALTER TABLE t ADD m int");
    copyTwo("t (n)", "u");
    copyTwo("t (n)", "u");
    assertThatThrownBy(() -> copyTwo(first, second)).hasMessageContaining("other rows");
    assertThat(contents()).containsExactly("t|1", "u|2");
  }

  private void copyTwo(String first, String second) throws SQLException {
    ann.run(labelled("BEGIN"));
    ann.copy(first, "1\n");
    ann.copy(second, "2\n");
    ann.run("COMMIT");
  }

  @Test
  void parametersCount() throws SQLException {
    insert(1);
    insert(1);
    assertThatThrownBy(() -> insert(2)).hasMessageContaining("other rows");
    assertThat(contents()).containsExactly("t|1");
  }

  private void insert(int n) throws SQLException {
    ann.run(label);
    try (PreparedStatement insert = ann.connection().prepareStatement("INSERT INTO t VALUES (?)")) {
      insert.setInt(1, n);
      insert.execute();
    }
  }

  @Test
  void aTableThatWasCopiedIsTheSameAndOneThatWasMadeAnewIsNot() throws SQLException {
    ann.run(labelled(THREE));
    ann.run("ALTER TABLE t ALTER n TYPE bigint");
    ann.run(labelled(THREE));
    assertThat(contents()).hasSize(3);

    ann.run("RESET geoquilt.load_label; DROP TABLE t; CREATE TABLE t (n int)");
    assertThat(ann.failure(labelled(THREE))).isEqualTo(TAKEN);
  }

  @Test
  void anAppendIsRepeatedOnlyByItsUserAndWithoutNewRows() throws SQLException {
    String append = labelled("CALL system.append('staged', 't')");
    ann.run("CREATE TABLE staged AS SELECT 1 AS n");
    ann.run(append);
    ann.run(append);
    assertThat(bob.failure(append)).isEqualTo(TAKEN);
    assertThat(ann.failure(append.replace("'t'", "'u'"))).isEqualTo(TAKEN);

    ann.run("CREATE TABLE staged AS SELECT 2 AS n");
    assertThat(ann.failure(append)).isEqualTo(TAKEN);
    assertThat(contents()).containsExactly("t|1");
  }

  /** A retry may come after an upgrade. */
  @Test
  void theHashesNeverChange() {
    assertThat(LoadSignature.of("").plusStatement(Arrays.asList("é", null)).digest())
        .isEqualTo(-8116039202972206157L);
    assertThat(CopyReader.hashOfLine(new byte[] {1, 2, 3}, 1, 3)).isEqualTo(7715226842736579010L);
  }
}
