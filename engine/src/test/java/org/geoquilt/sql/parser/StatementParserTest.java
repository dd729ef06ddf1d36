package org.geoquilt.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.copy.CopyOptions;
import org.geoquilt.data.format.copy.CopyOptions.Format;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementParserTest {
  @Test
  void splitsOnlyAtSemicolonsOutsideQuotesAndComments() {
    String text = ";SELECT ';', $q$;$q$, E'\\';', \";\" /* ; /* ; */ ; */ -- ;\n;; COMMIT;";
    assertThat(StatementParser.parse(text)).hasSize(2).endsWith(new Statement.Commit());
    assertThat(StatementParser.parse(" -- nothing")).isEmpty();
  }

  @Test
  void cutsOperatorsNamesAndStringsAsPostgresqlDoes() {
    assertThat(
            Lexer.tokens("A<->-1 a<=-b @-c x$1 $1 'a'\n'b' ÄB \"Ab\"::t !=/**/").stream()
                .map(Token::text))
        .containsExactly(
            "a", "<->", "-", "1", "a", "<=", "-", "b", "@-", "c", "x$1", "1", "ab", "Äb", "Ab",
            "::", "t", "<>");
    assertThat(Lexer.tokens("é".repeat(40)).getFirst().text()).hasSize(31);
  }

  @Test
  void readsColumnsWithTheirModifiers() {
    assertThat(
            one(
                "CREATE TABLE IF NOT EXISTS public.T (a varchar(5) NOT NULL, g geometry(Point, 4326))"))
        .isEqualTo(
            new Statement.CreateTable(
                new TableName("public", "t"),
                true,
                List.of(
                    new Column("a", Type.VARCHAR, List.of("5"), true),
                    new Column("g", Type.GEOMETRY, List.of("point", "4326"), false)),
                List.of(),
                Map.of(),
                Map.of()));
  }

  @Test
  void readsBothFormsOfCopyOptionsAlike() {
    CopyOptions options =
        new CopyOptions(
            Format.CSV,
            true,
            ';',
            "-",
            '"',
            '"',
            List.of(),
            List.of("a", "b"),
            List.of(),
            StandardCharsets.UTF_8);
    assertThat(
            one(
                "COPY t (a, b) FROM STDIN CSV HEADER DELIMITER AS ';' NULL '-' FORCE NOT NULL a, b"))
        .isEqualTo(new Statement.CopyFrom(new TableName(null, "t"), List.of("a", "b"), options))
        .isEqualTo(
            one(
                "copy t(a,b) from stdin with (format csv, header, delimiter ';', null '-',"
                    + " force_not_null (a, b))"));
    assertThat(((Statement.CopyTo) one("COPY t (a) TO STDOUT")).query())
        .isEqualTo(one("SELECT \"a\" FROM \"t\""));
  }

  @Test
  void readsStatementsOfTheSession() {
    assertThat(
            StatementParser.parse(
                """
                SET search_path TO a, "B"; SET LOCAL geoquilt.Load_Label = 'x'; SET TIME ZONE 'UTC';
                RESET ALL; SHOW TRANSACTION ISOLATION LEVEL; CALL system.drain('worker-1');
                FETCH FORWARD 5 FROM c; MOVE ALL IN c; CLOSE ALL; DEALLOCATE PREPARE p; ABORT"""))
        .containsExactly(
            new Statement.Set("search_path", "a, \"B\"", false),
            new Statement.Set("geoquilt.load_label", "x", true),
            new Statement.Set("timezone", "UTC", false),
            new Statement.Set("all", null, false),
            new Statement.Show("transaction_isolation"),
            new Statement.Call("system.drain", List.of("worker-1")),
            new Statement.Fetch("c", 5, false, false),
            new Statement.Fetch("c", Long.MAX_VALUE, false, true),
            new Statement.Close(null),
            new Statement.Deallocate("p"),
            new Statement.Rollback());
    assertThat(one("EXPLAIN (ANALYZE, COSTS off) SELECT 1"))
        .isEqualTo(new Statement.Explain((Statement.Query) one("SELECT 1"), true, false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY t FROM '/etc/passwd'",
        "COPY t TO PROGRAM 'id'",
        "CREATE TABLE t (a int REFERENCES u)",
        "CREATE FUNCTION f() RETURNS int AS 'java.lang.System.exit'",
        "CREATE UNIQUE INDEX ON t (lower(a))",
        "INSERT INTO t VALUES (1) ON CONFLICT (lower(a)) DO NOTHING",
        "SELECT * FROM (WITH RECURSIVE t AS (SELECT 1) SELECT 1) s",
        "SELECT 1 FROM t TABLESAMPLE system (1)",
        "SELECT a FROM t ORDER BY a COLLATE \"de_DE\"",
        "SELECT 1 FROM t FOR UPDATE",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "FETCH BACKWARD 1 FROM c"
      })
  void refusesWhatItWouldNotHonour(String sql) {
    assertThat(failure(sql)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELEC 1",
        "SELECT 'a",
        "SELECT /*",
        "SELECT $a$",
        "SELECT (1",
        "COMMIT now",
        "SELECT \"\""
      })
  void reportsSyntaxErrors(String sql) {
    assertThat(failure(sql)).isEqualTo("42601");
  }

  private static Statement one(String sql) {
    return StatementParser.parse(sql).getFirst();
  }

  private static String failure(String sql) {
    return catchThrowableOfType(SqlException.class, () -> one(sql)).state().code();
  }
}
