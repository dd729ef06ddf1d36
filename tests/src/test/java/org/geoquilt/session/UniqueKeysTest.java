package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.geoquilt.storage.layer.ChangeLog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A duplicate key fails its own statement, and the commit finds those of concurrent loads. */
class UniqueKeysTest {
  private static final TestCluster CLUSTER = new TestCluster(3);
  private static final String DUPLICATE = "23505";

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS owners, typed;
        CREATE TABLE owners (id int PRIMARY KEY, name text UNIQUE, note text);
        INSERT INTO owners VALUES (1, 'a'), (2, 'b')
        """);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO owners VALUES (1, 'new')",
        "INSERT INTO owners VALUES (3, 'new')",
        "INSERT INTO owners VALUES (4, 'a')",
        "INSERT INTO owners VALUES (4, NULL), (4, NULL)",
        "INSERT INTO owners VALUES (4, NULL), (2, NULL)",
        "INSERT INTO owners VALUES (1, NULL) RETURNING id",
        "INSERT INTO owners SELECT i FROM generate_series(3, 100000) i",
        "INSERT INTO owners SELECT id + 1 FROM owners",
        "SET geoquilt.small_write_rows = 0; INSERT INTO owners SELECT id + 2 FROM owners",
        "UPDATE owners SET id = 1 WHERE id = 2",
        "UPDATE owners SET name = 'c' WHERE id = 1",
        "UPDATE owners SET note = 'same'; ALTER TABLE owners ADD UNIQUE (note)",
        "UPDATE owners SET note = 'same'; CREATE UNIQUE INDEX notes ON owners (note)",
        "ALTER TABLE owners ALTER id TYPE bigint USING id % 2"
      })
  void testDuplicateFailsItsStatement(String statement) throws SQLException {
    ann.run("BEGIN; INSERT INTO owners VALUES (3, 'c'); SAVEPOINT edit");
    assertThat(ann.failure(statement)).isEqualTo(DUPLICATE);
    ann.run("ROLLBACK TO edit; INSERT INTO owners VALUES (4, 'd'); SAVEPOINT edit");
    assertThat(ann.failure("INSERT INTO owners VALUES (3, NULL)")).isEqualTo(DUPLICATE);
    ann.run("ROLLBACK TO edit; COMMIT");
    assertThat(bob.run("SELECT id, name FROM owners ORDER BY id"))
        .containsExactly("1|a", "2|b", "3|c", "4|d");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100_000, 1_100_000})
  @Tag("slow")
  void testCopyIsCheckedAgainstItsTransaction(int rows) throws SQLException {
    ann.run("BEGIN");
    ann.copy("owners (id)", lines(10, rows));
    ann.run("INSERT INTO owners VALUES (5); SAVEPOINT edit");
    assertThat(ann.failure("INSERT INTO owners VALUES (15)")).isEqualTo(DUPLICATE);
    ann.run("ROLLBACK TO edit");
    assertThatThrownBy(() -> ann.copy("owners (id)", lines(10 + rows, rows) + "5\n"))
        .hasFieldOrPropertyWithValue("SQLState", DUPLICATE);
    ann.run("ROLLBACK TO edit; INSERT INTO owners VALUES (%d)".formatted(10 + rows));
    ann.run("SAVEPOINT edit");
    assertThat(ann.failure("INSERT INTO owners VALUES (5)")).isEqualTo(DUPLICATE);
    ann.run("ROLLBACK TO edit; COMMIT");
    assertThat(bob.run("SELECT count(*) FROM owners")).containsExactly("" + (rows + 4));
  }

  private static String lines(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(id -> id + "\n")
        .collect(Collectors.joining());
  }

  @Test
  void testKeyIsFreeAfterItsRowHasGone() throws SQLException {
    ann.run(
        """
        BEGIN; DELETE FROM owners WHERE id = 1; INSERT INTO owners VALUES (1, 'a');
        SAVEPOINT edit; INSERT INTO owners VALUES (3, 'c'); ROLLBACK TO edit;
        INSERT INTO owners VALUES (3, 'c'); UPDATE owners SET id = id + 1;
        TRUNCATE owners; INSERT INTO owners VALUES (2, 'b'); INSERT INTO owners VALUES (4); COMMIT
        """);
    assertThat(bob.run("SELECT id FROM owners ORDER BY id")).containsExactly("2", "4");
  }

  @Test
  void testKeyThatAnotherHasFreedCanBeInserted() throws SQLException {
    ann.run("BEGIN; INSERT INTO owners VALUES (3)");
    bob.run("DELETE FROM owners WHERE id = 1");
    ann.run("INSERT INTO owners VALUES (1); COMMIT");
    assertThat(bob.run("SELECT id FROM owners ORDER BY id")).containsExactly("1", "2", "3");
  }

  @Test
  void testSingleInsertsStayInOnePart() throws SQLException {
    ann.run("BEGIN");
    for (int id = 3; id < 300; id++) {
      ann.run("INSERT INTO owners VALUES (%d, 'owner %<d')".formatted(id));
    }
    ann.run("COMMIT");
    assertThat(CLUSTER.catalog().latest().logs().stream().flatMap(ChangeLog::listedParts))
        .hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO owners VALUES (3)              | INSERT INTO owners VALUES (3)
          INSERT INTO owners VALUES (3)              | UPDATE owners SET id = 3 WHERE id = 1
          INSERT INTO owners VALUES (3)              | INSERT INTO owners VALUES (3); UPDATE owners SET note = '' WHERE id = 3
          UPDATE owners SET name = 'z' WHERE id = 1  | UPDATE owners SET name = 'z' WHERE id = 2
          ALTER TABLE owners ADD UNIQUE (note)       | INSERT INTO owners VALUES (3, 'c', ''), (4, 'd', '')
          """)
  void testCommitFindsDuplicateOfConcurrentLoad(String first, String second) throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      ann.run("BEGIN; " + first);
      bob.run(second);
      ann.run("INSERT INTO owners VALUES (9)");
      assertThat(ann.failure("COMMIT")).isEqualTo(DUPLICATE);
      assertThat(bob.run("SELECT id FROM owners WHERE id = 9")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric     | '1.0'               | '1.00'              | '2'
          float8      | 'NaN'               | 'NaN'               | '2'
          real        | '0'                 | '-0'                | '0.1'
          char(3)     | 'a'                 | 'a  '               | 'b'
          varchar(3)  | 'a'                 | 'a'                 | 'a '
          interval    | '1 day'             | '24 hours'          | '1 hour'
          timestamptz | '2020-01-01 01:00Z' | '2020-01-01 02:00+1' | '2021-01-01'
          boolean     | 'true'              | 'yes'               | 'false'
          bytea       | 'a'                 | 'a'                 | 'b'
          int[]       | '{1,NULL}'          | '{1,NULL}'          | '{1}'
          jsonb       | '[1.0]'             | '[1]'               | '[2]'
          geometry    | 'POINT(1 1)'        | 'POINT(1 1)'        | 'POINT(1 2)'
          geometry    | 'POINT EMPTY'       | 'POINT EMPTY'       | 'SRID=3857;POINT(1 2)'
          geography   | 'POINT(1 1)'        | 'POINT(1 1)'        | 'POINT(1 2)'
          """)
  @Tag("slow")
  void testKeysAreEqualAsInSql(String type, String value, String equal, String other)
      throws SQLException {
    String insert = "INSERT INTO typed VALUES (%s)";
    ann.run("CREATE TABLE typed (k %s UNIQUE)".formatted(type));
    ann.run("BEGIN; " + insert.formatted(value));
    assertThat(ann.failure(insert.formatted(equal))).isEqualTo(DUPLICATE);
    ann.run("ROLLBACK; BEGIN; " + insert.formatted(equal));
    assertThat(bob.failure("SET LOCAL lock_timeout = 1; " + insert.formatted(value)))
        .isEqualTo("55P03");
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      bob.run("INSERT INTO typed VALUES (NULL), (NULL), (NULL), (%s)".formatted(value));
      assertThat(ann.failure("COMMIT")).isEqualTo(DUPLICATE);
    }
    assertThat(bob.failure(insert.formatted(equal))).isEqualTo(DUPLICATE);
    assertThat(bob.failure(insert.formatted(other + "), (" + equal))).isEqualTo(DUPLICATE);
    bob.run(insert.formatted("NULL"));
    bob.run(insert.formatted(other + "), (NULL"));
  }
}
