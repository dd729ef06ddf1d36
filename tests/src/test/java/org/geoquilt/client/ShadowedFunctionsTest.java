package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored SQL keeps calling a user's function whose name a later release has built in. */
@Tag("slow")
class ShadowedFunctionsTest extends RestoreFixture {
  /** Defines something as the backup of an earlier release does. */
  private static void define(String kind, String name, String statement) throws SQLException {
    sql.run(
        "CALL system.define(%s, %s, %s)"
            .formatted(Quoting.literal(kind), Quoting.literal(name), Quoting.literal(statement)));
  }

  @AfterEach
  void dropFunctionsAndRoles() throws SQLException {
    dropAll();
    sql.run("DROP ROLE IF EXISTS visitor");
  }

  private static void dropAll() throws SQLException {
    trip.empty();
    for (String name : sql.run("SELECT name FROM system.definitions WHERE kind = 'function'")) {
      sql.run("DROP FUNCTION IF EXISTS " + name + " CASCADE");
    }
  }

  private static void backUpAndRestore(Path folder) throws Exception {
    trip.backUp(folder);
    dropAll();
    trip.restore(folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_size_pretty", "st_value", "sum", "text", "pg_indexes_size", "abs"})
  void testEveryKindOfStoredTextKeepsItsFunction(String name) throws Exception {
    sql.run("CREATE TABLE t AS SELECT generate_series(1, 4)::bigint AS n");
    String own = "CREATE FUNCTION %s(n bigint) RETURNS bigint LANGUAGE sql RETURN n * 100";
    define("function", name + "(bigint)", own.formatted(name));
    define("view", "v", "CREATE VIEW v AS SELECT public.%s(n) AS m FROM t".formatted(name));
    String caller = "CREATE FUNCTION caller(k bigint) RETURNS bigint LANGUAGE sql RETURN %s(k) + 1";
    define("function", "caller(bigint)", caller.formatted(name));
    define("rights", "t", "CREATE POLICY p ON t USING (%s(n) > 250)".formatted(name));
    sql.run("CREATE ROLE visitor");
    sql.run("GRANT SELECT ON t TO visitor");
    sql.run("GRANT EXECUTE ON FUNCTION %s(bigint) TO visitor".formatted(name));
    sql.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");

    for (int trips = 0; trips < 2; trips++) {
      assertThat(sql.run("SELECT m FROM v ORDER BY 1")).containsExactly("100", "200", "300", "400");
      assertThat(sql.run("SELECT caller(7)")).containsExactly("701");
      sql.run("SET ROLE visitor");
      List<String> seen = sql.run("SELECT n FROM t ORDER BY 1");
      sql.run("RESET ROLE");
      assertThat(seen).containsExactly("3", "4");
      backUpAndRestore(backup.resolve("trip-" + trips));
    }
  }

  @Test
  void testNewViewKeepsTheBuiltInFunction() throws Exception {
    define(
        "function",
        "abs(bigint)",
        "CREATE FUNCTION abs(n bigint) RETURNS bigint LANGUAGE sql RETURN n * 100");
    sql.run("CREATE VIEW v AS SELECT abs(-3::bigint)");
    sql.run("CREATE FUNCTION f(k bigint) RETURNS bigint LANGUAGE sql RETURN abs(k)");
    backUpAndRestore(backup);
    assertThat(sql.run("SELECT abs, f(-4), abs(-5) FROM v")).containsExactly("3|4|5");
  }

  /** Its table does not exist yet, so the body gets no bindings, like one of release 0.3. */
  @Test
  void testBodyWithoutBindingsKeepsItsFunction() throws Exception {
    define(
        "function", "abs(bigint)", "CREATE FUNCTION abs(n bigint) RETURNS bigint RETURN n * 100");
    define("function", "f()", "CREATE FUNCTION f() RETURNS bigint RETURN (SELECT abs(n) FROM t)");
    sql.run("CREATE TABLE t AS SELECT -4::bigint AS n");
    assertThat(sql.run("SELECT f()")).containsExactly("-400");
  }

  /** A function that was replaced is older than the one that it calls. */
  @ParameterizedTest
  @ValueSource(strings = {"abs", "pg_size_pretty"})
  void testRestoredBodyCallsALaterFunctionAndAnOlderBodyDoesNot(String name) throws Exception {
    sql.run("CREATE FUNCTION present() RETURNS text RETURN %s(4::bigint)::text".formatted(name));
    List<String> builtIn = sql.run("SELECT present()");
    sql.run("BEGIN");
    String caller = "CREATE FUNCTION %s() RETURNS text RETURN %s(4::bigint)::text || %s";
    define("function", "f()", caller.formatted("f", name, "''"));
    define("function", "g()", caller.formatted("g", name, "f()"));
    define(
        "function",
        name + "(bigint)",
        "CREATE FUNCTION %s(n bigint) RETURNS bigint RETURN n * 100".formatted(name));
    sql.run("COMMIT");

    assertThat(sql.run("SELECT f(), g()")).containsExactly("400|400400");
    assertThat(sql.run("SELECT present()")).isEqualTo(builtIn);
  }

  /** Such a view has the bare name in its text, as one that an upgrade has brought along does. */
  @Test
  void testBoundCallComesBeforeAFunctionOfTheSession() throws Exception {
    sql.run("CREATE FUNCTION pg_database_size(d text) RETURNS bigint LANGUAGE sql RETURN 77");
    sql.run("CREATE VIEW v AS SELECT pg_database_size('geoquilt')");
    assertThat(sql.run("TABLE v")).containsExactly("77");
  }
}
