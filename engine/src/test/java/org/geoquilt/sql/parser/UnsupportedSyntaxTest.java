package org.geoquilt.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.geoquilt.error.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feature that we lack is 0A000, and a mistake is 42601. */
class UnsupportedSyntaxTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH n AS (SELECT 1) MERGE INTO plots USING n ON true WHEN NOT MATCHED BY SOURCE THEN DELETE",
        "COPY (DELETE FROM plots RETURNING id) TO STDOUT",
        "SELECT * FROM (SELECT 1 INTO kept) s",
        "CREATE TABLE kept AS EXECUTE question",
        "INSERT INTO plots OVERRIDING USER VALUE VALUES (1)",
        "DELETE FROM plots WHERE CURRENT OF walk",
        "UPDATE plots SET tags[1] = 'wet'",
        "INSERT INTO plots (owner.name) VALUES ('Ada')",
        "UPDATE plots SET (a, b) = ROW(1, 2)",
        "DELETE FROM plots USING others RETURNING *",
        "CALL system.drain('worker-' || 1)",
        "COPY BINARY plots TO STDOUT",
        "DROP USER MAPPING FOR ada SERVER far",
        "REVOKE reader FROM ada CASCADE",
        "SET CONSTRAINTS ALL DEFERRED",
        "SET LOCAL SESSION AUTHORIZATION ada",
        "CREATE TABLE north PARTITION OF plots DEFAULT",
        "CREATE TABLE plots OF plot",
        "CREATE TABLE plots (id int) TABLESPACE fast",
        "CREATE VIEW wet WITH (check_option = local) AS SELECT 1",
        "CREATE VIEW wet AS SELECT 1 WITH CHECK OPTION",
        "REFRESH MATERIALIZED VIEW wet WITH NO DATA",
        "ALTER TABLE plots ADD EXCLUDE USING gist (geom WITH &&)",
        "ALTER TABLE plots ADD CHECK (id > 0) NOT VALID",
        "ALTER TABLE plots RENAME CONSTRAINT a TO b",
        "CREATE TABLE plots (id int UNIQUE DEFERRABLE)",
        "CREATE TABLE plots (codes char(2)[])",
        "CREATE TABLE plots (days int8range)",
        "WITH RECURSIVE r(n) AS (SELECT 1) CYCLE n SET seen USING path SELECT 1",
        "SELECT * FROM ROWS FROM (f(1), g(2))",
        "SELECT * FROM json_to_record('{}') AS r(id int)",
        "SELECT * FROM a JOIN b USING (id) AS j",
        "SELECT * FROM CAST(1 AS int)",
        "SELECT 1 GROUP BY DISTINCT a",
        "SELECT concat_ws(',', VARIADIC tags)",
        "SELECT ARRAY[[1], [2]]",
        "SELECT ROW()",
        "SELECT name IS NFC NORMALIZED",
        "SELECT xmlelement(NAME plot)",
        "SELECT current_timestamp(0)",
        "SELECT age::interval day to minute",
        "SELECT numeric(5, 2) '1.5'"
      })
  void refusesWhatOnlyPostgresqlReads(String sql) {
    assertThat(failure(sql)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a,, b FROM plots",
        "SELECT a FROM plots WHERE",
        "SELECT a b c FROM plots",
        "SELECT * FORM plots",
        "SELECT * FROM a JOIN b",
        "SELECT * FROM plots ORDER a",
        "SELECT * FROM plots GROUP BY a WHERE b",
        "SELECT DISTINCT FROM plots",
        "SELECT f(a FROM plots",
        "INSERT INTO plots VALUES (1) INSERT INTO plots VALUES (2)",
        "UPDATE plots SET a 1",
        "DELETE plots",
        "CREATE TABLE plots (id int name text)",
        "CREATE TABLE plots (id)"
      })
  void stillCallsAMistakeAMistake(String sql) {
    assertThat(failure(sql)).isEqualTo("42601");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM plots *",
        "SELECT * FROM ONLY (plots)",
        "SELECT UNION SELECT",
        "SELECT GROUP BY ()",
        "CREATE LOCAL TEMP TABLE kept (id int)",
        "SELECT 1 INTO GLOBAL TEMPORARY kept"
      })
  void readsSpellingsThatChangeNothing(String sql) {
    assertThat(StatementParser.parse(sql)).hasSize(1);
  }

  private static String failure(String sql) {
    return catchThrowableOfType(SqlException.class, () -> StatementParser.parse(sql))
        .state()
        .code();
  }
}
