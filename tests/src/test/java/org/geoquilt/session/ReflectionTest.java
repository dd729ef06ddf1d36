package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** What object-relational mappers learn from the catalogs and from errors. */
class ReflectionTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(1);
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  @Test
  void testTypeOfAMissingExtensionDoesNotExist() throws SQLException {
    assertThat(sql.failure("SELECT 'hstore'::regtype")).isEqualTo("42704");
    assertThat(sql.run("SELECT to_regtype('hstore'), to_regtype('int[]'), to_regtype('int4')::oid"))
        .containsExactly("|integer[]|23");
    assertThat(sql.run("SELECT to_regtype(n) FROM (VALUES ('int8'), ('none')) v(n) ORDER BY n"))
        .containsExactly("bigint", "");
  }

  @Test
  void testCollationsAreVisible() throws SQLException {
    assertThat(sql.run("SELECT bool_and(pg_collation_is_visible(oid)) FROM pg_collation"))
        .containsExactly("t");
  }

  @Test
  void testIndexOptionsGiveEachKeysOrder() throws SQLException {
    sql.run("CREATE TABLE sorted (a int, b int, c int, d int, e int)");
    sql.run("CREATE INDEX ON sorted (a, b DESC, c DESC NULLS LAST, d NULLS FIRST) INCLUDE (e)");
    assertThat(
            sql.run(
                "SELECT indoption, indoption[1] FROM pg_index WHERE indrelid = 'sorted'::regclass"))
        .containsExactly("0 3 1 2|3");
  }

  @Test
  void testColumnsKeepTheirNumbersAfterADrop() throws SQLException {
    sql.run("CREATE TABLE gaps (a int, b text, c serial PRIMARY KEY, d int)");
    sql.run("COMMENT ON COLUMN gaps.c IS 'third'; ALTER TABLE gaps DROP b, DROP d");
    sql.run("ALTER TABLE gaps ADD e int");
    sql.run("CREATE USER ann");
    sql.run("GRANT SELECT (e) ON gaps TO ann");
    assertThat(
            sql.run(
                "SELECT attnum, attisdropped, attacl IS NULL FROM pg_attribute WHERE attrelid = 'gaps'::regclass AND attnum > 0 ORDER BY 1"))
        .containsExactly("1|f|t", "2|t|t", "3|f|t", "4|t|t", "5|f|f");
    assertThat(
            sql.run(
                """
        SELECT col_description('gaps'::regclass, 3), conkey, indkey, relnatts, refobjsubid,
          has_column_privilege('ann', 'gaps', 5::int2, 'select'), has_column_privilege('ann', 'gaps', 3::int2, 'select')
        FROM pg_class c, pg_constraint, pg_index, pg_depend
        WHERE relname = 'gaps' AND conrelid = c.oid AND indrelid = c.oid AND objid = 'gaps_c_seq'::regclass AND refobjid = c.oid
        """))
        .containsExactly("third|{3}|3|5|3|t|f");
    try (PreparedStatement query = sql.connection().prepareStatement("SELECT c FROM gaps")) {
      assertThat(query.getMetaData().isAutoIncrement(1)).isTrue();
    }
  }

  @Test
  void testErrorsNameWhatWasViolated() throws SQLException {
    sql.run(
        "CREATE TABLE rings (id int PRIMARY KEY, size int NOT NULL CONSTRAINT \"is \"\"big\"\"\" CHECK (size > 0))");
    assertThat(errorOf("INSERT INTO rings VALUES (1, 1), (1, 2)").getConstraint())
        .isEqualTo("rings_pkey");
    assertThat(errorOf("INSERT INTO rings VALUES (1, NULL)").getColumn()).isEqualTo("size");
    ServerErrorMessage check = errorOf("INSERT INTO rings VALUES (1, 0)");
    assertThat(check.getConstraint()).isEqualTo("is \"big\"");
    assertThat(check.getTable()).isEqualTo("rings");
  }

  private ServerErrorMessage errorOf(String statement) {
    return catchThrowableOfType(PSQLException.class, () -> sql.run(statement))
        .getServerErrorMessage();
  }
}
