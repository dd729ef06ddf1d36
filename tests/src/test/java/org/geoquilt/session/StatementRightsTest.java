package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.Statement;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Walks all kinds of statement and procedure. A new kind fails here until it has a sample that says
 * who may run it.
 */
class StatementRightsTest extends RightsFixture {
  StatementRightsTest() {
    super(new TestCluster(1));
  }

  /** These touch what belongs to ann, so a user without any right gets 42501. */
  private static final String NEEDING_A_RIGHT =
      """
      TABLE ann.nests
      EXPLAIN TABLE ann.nests
      COPY ann.nests TO STDOUT
      DECLARE c CURSOR WITH HOLD FOR TABLE ann.nests
      PREPARE p AS TABLE ann.nests; EXECUTE p
      SELECT nextval('ann.rings')
      SELECT setval('ann.rings', 1)
      INSERT INTO ann.nests VALUES (9)
      INSERT INTO ann.nests VALUES (9) RETURNING id
      INSERT INTO ann.nests VALUES (9) ON CONFLICT DO NOTHING
      UPDATE ann.nests SET rare = false
      DELETE FROM ann.nests
      MERGE INTO ann.nests USING (SELECT 1) s ON true WHEN MATCHED THEN DELETE
      COPY ann.nests FROM STDIN
      CREATE TABLE ann.made (id int)
      CREATE TABLE ann.made AS SELECT 1
      CREATE TABLE ann.made (LIKE ann.nests)
      CREATE TEMP TABLE made AS TABLE ann.nests
      CREATE TEMP TABLE made (LIKE ann.nests)
      CREATE VIEW ann.made AS SELECT 1
      CREATE OR REPLACE VIEW ann.numbers AS SELECT 2 AS n
      CREATE SEQUENCE ann.made
      CREATE FUNCTION ann.made() RETURNS int RETURN 1
      CREATE SCHEMA made
      ALTER SEQUENCE ann.rings RESTART
      REFRESH MATERIALIZED VIEW ann.report
      CALL system.expect(2)
      CALL system.reserve()
      """;

  /** These are refused to a loader too, since ann's table has row security. */
  private static final String NEEDING_MORE_THAN_A_LOADER =
      """
      TRUNCATE ann.nests
      DROP TABLE ann.nests
      SELECT DropGeometryTable('ann', 'nests')
      ALTER TABLE ann.nests ADD made int
      ALTER TABLE ann.nests RENAME TO made
      ALTER TABLE ann.nests SET SCHEMA public
      ALTER TABLE ann.nests OWNER TO CURRENT_USER
      ALTER TABLE ann.nests DISABLE ROW LEVEL SECURITY
      COMMENT ON TABLE ann.nests IS 'made'
      CREATE INDEX ON ann.nests (rare)
      CREATE POLICY made ON ann.nests USING (true)
      ALTER POLICY p ON ann.nests USING (true)
      DROP POLICY p ON ann.nests
      ALTER SCHEMA ann RENAME TO made
      ALTER SCHEMA ann OWNER TO CURRENT_USER
      DROP SCHEMA ann CASCADE
      ALTER DEFAULT PRIVILEGES FOR ROLE ann GRANT SELECT ON TABLES TO PUBLIC
      GRANT SELECT ON ann.nests TO PUBLIC GRANTED BY ann
      REASSIGN OWNED BY ann TO CURRENT_USER
      DROP OWNED BY ann
      SET ROLE ann
      CREATE USER made
      ALTER USER ann PASSWORD 'made'
      ALTER ROLE ann SET search_path = made
      DROP USER ann
      GRANT ann TO CURRENT_USER
      REVOKE loader FROM leo
      CALL system.append('ann.nests', 'ann.nests')
      CALL system.restore_table('ann.nests', 'before')
      CALL system.restore_table('ann.nests', 'before', 'made')
      CALL system.rebalance()
      CALL system.drain('worker-1')
      CALL system.undrain('worker-1')
      CALL system.throttle(1)
      CALL system.follow_work('off')
      CALL system.advance('ann.nests', 1)
      CALL system.forget_labels(1)
      CALL system.skip_versions(1)
      CALL system.forget_lost_commits()
      CALL system.forget_producer('feed')
      CALL system.free_labels(1)
      CALL system.free_producers(1)
      CALL system.forget_history()
      CALL system.create_snapshot('made')
      CALL system.release_snapshot('before')
      CALL system.bind_restored()
      CALL system.close_restored('ann.nests')
      CALL system.restore_audit()
      CALL system.restore_labels()
      CALL system.restore_plain_labels()
      CALL system.define('schema', 'made', 'CREATE SCHEMA made')
      CALL system.define('table', 'made', 'CREATE TABLE made (id int)')
      CALL system.define('view', 'made', 'CREATE VIEW made (n) AS SELECT 1')
      CALL system.define('sequence', 'made', 'SELECT setval(''made'', 1, true)')
      CALL system.define('sequence', 'made', 'ALTER SEQUENCE made OWNED BY made.id')
      COPY ann.nests FROM STDIN (FORMAT backup)
      """;

  /** These concern only the session that runs them. */
  private static final String FREE =
      """
      SET search_path = ann; SHOW search_path
      BEGIN; SET TRANSACTION READ ONLY; SAVEPOINT s; ROLLBACK TO s; RELEASE s; ROLLBACK
      BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH c; CLOSE c; COMMIT
      DEALLOCATE ALL; DISCARD TEMP; DISCARD SEQUENCES; DISCARD PLANS
      DISCARD ALL
      """;

  /** An imported snapshot gives no right, and the other two are only parts of a change. */
  private static final ImmutableSet<Class<?>> WITHOUT_SAMPLE =
      ImmutableSet.of(
          Statement.ImportSnapshot.class, Statement.ReturningList.class, Statement.OverRows.class);

  @BeforeAll
  void createObjects() throws SQLException {
    try (SqlClient first = new SqlClient(cluster.connect())) {
      first.run("CREATE USER sam PASSWORD 'secret'");
      first.run(
          """
          SET ROLE ann;
          GRANT USAGE ON SCHEMA ann TO sam;
          CREATE TABLE ann.nests (id int PRIMARY KEY, rare boolean);
          INSERT INTO ann.nests VALUES (1, true);
          ALTER TABLE ann.nests ENABLE ROW LEVEL SECURITY;
          CREATE POLICY p ON ann.nests USING (NOT rare);
          CREATE SEQUENCE ann.rings;
          CREATE VIEW ann.numbers AS SELECT 1 AS n;
          CREATE MATERIALIZED VIEW ann.report AS SELECT 1;
          RESET ROLE
          """);
      first.run("CALL system.create_snapshot('before')");
    }
  }

  static Stream<String> deniedToALoader() {
    return NEEDING_MORE_THAN_A_LOADER.lines();
  }

  static Stream<String> deniedToAStranger() {
    return Stream.concat(NEEDING_A_RIGHT.lines(), deniedToALoader());
  }

  @ParameterizedTest
  @MethodSource("deniedToAStranger")
  void testUserWithoutARoleIsDenied(String statement) throws SQLException {
    assertDenied(logIn("sam", 1), statement);
  }

  @ParameterizedTest
  @MethodSource("deniedToALoader")
  void testLoaderIsDenied(String statement) {
    assertDenied(leo, statement);
  }

  @Test
  void testAnybodyControlsItsOwnSession() throws SQLException {
    SqlClient sam = logIn("sam", 1);
    assertThat(FREE.lines())
        .allSatisfy(
            statement -> assertThatCode(() -> sam.run(statement)).doesNotThrowAnyException());
  }

  @Test
  void testEveryKindOfStatementHasASample() {
    List<Class<?>> sampled = new ArrayList<>(WITHOUT_SAMPLE);
    for (Statement sample : samples()) {
      sampled.add(sample.getClass());
      if (sample instanceof Statement.ChangeRights rights) {
        sampled.add(rights.change().getClass());
      }
    }

    assertThat(Stream.concat(kindsOf(Statement.class), kindsOf(RightsChange.class)))
        .isSubsetOf(sampled);
  }

  /** Procedures are chosen by their signatures, which the class has as constants. */
  @Test
  void testEveryProcedureHasASample() throws IOException {
    String constants =
        Resources.toString(
            Resources.getResource(Procedures.class, "Procedures.class"),
            StandardCharsets.ISO_8859_1);
    List<String> called =
        FluentIterable.from(samples())
            .filter(Statement.Call.class)
            .transform(Statement.Call::procedure)
            .toList();

    assertThat(
            Pattern.compile("system\\.\\w+(?=/)")
                .matcher(constants)
                .results()
                .map(MatchResult::group))
        .contains("system.append")
        .isSubsetOf(called);
  }

  private static List<Statement> samples() {
    return Stream.concat(deniedToAStranger(), FREE.lines())
        .flatMap(text -> StatementParser.parse(text).stream())
        .toList();
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(StatementRightsTest::kindsOf)
        : Stream.of(type);
  }
}
