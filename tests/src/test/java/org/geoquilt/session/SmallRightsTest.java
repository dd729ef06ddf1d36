package org.geoquilt.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Rights that PostgreSQL checks too, and shares of what all users have in common. */
class SmallRightsTest extends RightsFixture {
  SmallRightsTest() {
    super(new TestCluster(1));
  }

  @Test
  void testLastvalNeedsARightOnItsSequence() throws SQLException {
    administrator.run("CREATE SEQUENCE rings; GRANT USAGE ON rings TO ann");
    ann.run("SELECT nextval('rings')");
    assertThat(ann.run("SELECT lastval()")).containsExactly("1");

    administrator.run("REVOKE ALL ON rings FROM ann");

    assertDenied(ann, "SELECT currval('rings')");
    assertDenied(ann, "SELECT lastval()");
  }

  @Test
  void testMemberWithoutInheritanceTakesNothingOfItsGroup() throws SQLException {
    administrator.run("CREATE ROLE club; CREATE USER nia PASSWORD 'secret' NOINHERIT IN ROLE club");
    administrator.run("CREATE TABLE minutes (id int); ALTER TABLE minutes OWNER TO club");
    SqlClient nia = logIn("nia", 1);

    assertDenied(nia, "REASSIGN OWNED BY club TO nia");
    assertDenied(nia, "DROP OWNED BY club");
  }

  @Test
  void testDefaultPrivilegesOfOneUserDoNotFillAnothersSchema() throws SQLException {
    List<String> roles = IntStream.range(0, 150).mapToObj(n -> "r".repeat(50) + n).toList();
    administrator.run("CREATE ROLE " + String.join("; CREATE ROLE ", roles));
    administrator.run("CREATE SCHEMA commons");
    String grant = "ALTER DEFAULT PRIVILEGES IN SCHEMA %s GRANT ALL ON TABLES TO %s";
    String many = String.join(", ", roles.subList(0, 140));

    assertFails("54000", ann, grant.formatted("commons", many));

    ann.run(grant.formatted("commons", roles.getFirst()));
    ann.run(grant.formatted("ann", many));
    administrator.run("GRANT USAGE ON SCHEMA commons TO " + String.join(", ", roles));
  }

  @Test
  void testAppendRecordsItsReadOfAnAuditedTable() throws SQLException {
    createNests("watched");
    administrator.run("ALTER TABLE watched SET (audit_reads = true)");
    leo.run("CREATE TABLE haul (LIKE watched)");

    leo.run("CALL system.append('watched', 'haul')");

    assertThat(
            administrator.run(
                "SELECT object FROM system.audit WHERE kind = 'read' AND user_name = 'leo'"))
        .containsExactly("public.watched");
  }

  @Test
  void testLoginAndReadAreStoredBeforeTheyAreAnswered() throws SQLException {
    createNests("logged");
    administrator.run("ALTER TABLE logged SET (audit_reads = true)");
    administrator.run("CREATE USER rex PASSWORD 'secret' IN ROLE reader");

    for (long times = 1; times <= 3; times++) {
      logIn("rex", 1).run("TABLE logged");

      // This connection to the catalog sees nothing that the gateway only has in its memory.
      assertThat(
              cluster.catalog().audit().all().stream()
                  .filter(event -> event.user().equals("rex"))
                  .collect(
                      Collectors.groupingBy(
                          AuditEvent::action, Collectors.summingLong(AuditEvent::times))))
          .isEqualTo(Map.of("LOGIN", times, "SELECT", times));
    }
  }

  @Test
  void testRevokeOnASequenceGovernsAnOlderTransaction() throws SQLException {
    administrator.run("CREATE SEQUENCE tags; GRANT ALL ON tags TO ann");
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT nextval('tags'); SAVEPOINT s");

    administrator.run("REVOKE ALL ON tags FROM ann");

    assertDenied(ann, "SELECT nextval('tags')");
    ann.run("ROLLBACK TO s");
    assertDenied(ann, "SELECT setval('tags', 1)");
  }

  private HttpResponse<String> call(String authorization, String method, String path)
      throws IOException, InterruptedException {
    try (HttpClient browser = HttpClient.newHttpClient()) {
      return browser.send(
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + cluster.consolePort(1) + "/api/" + path))
              .headers("Geoquilt-Console", "1", "Authorization", authorization)
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void testRevokeAtAnotherNodeGovernsTheConsolesSystemTables() throws Exception {
    administrator.run("CREATE USER sue PASSWORD 'secret'");
    String basic = "Basic " + Base64.getEncoder().encodeToString("sue:secret".getBytes(UTF_8));
    String token = call(basic, "POST", "login").body().replace("\"", "");
    for (int round = 0; round < 3; round++) {
      administrator.run("GRANT reader TO sue");
      assertThat(call(token, "GET", "system?table=coordinators").statusCode()).isEqualTo(200);

      cluster.catalog().users().update(all -> all.revoke("reader", "sue"));

      assertThat(call(token, "GET", "system?table=coordinators").body())
          .contains("permission denied");
    }
  }

  @Test
  void testDuplicateKeyOfAnAuditedTableIsNotPrinted() throws SQLException {
    administrator.run(
        "CREATE TABLE tagged AS SELECT n, 'osprey' AS bird FROM generate_series(1, 2) n");
    administrator.run(
        "ALTER TABLE tagged ADD UNIQUE (n, bird); ALTER TABLE tagged SET (audit_reads = true)");
    for (String sql :
        List.of(
            "ALTER TABLE tagged ADD UNIQUE (bird)",
            "CREATE UNIQUE INDEX ON tagged (bird)",
            "UPDATE tagged SET n = 1",
            "ALTER TABLE tagged SET (audit_reads = false); ALTER TABLE tagged ADD PRIMARY KEY (bird)")) {
      assertThatThrownBy(() -> administrator.run(sql), sql)
          .hasFieldOrPropertyWithValue("SQLState", "23505")
          .hasMessageNotContaining("osprey");
    }
  }

  @Test
  void testNoFunctionStandsInForThePlannersOwn() throws SQLException {
    administrator.run(
        """
        CREATE TABLE tally AS SELECT 5 AS n;
        CREATE FUNCTION raised(more int) RETURNS int LANGUAGE sql AS 'SELECT n + more FROM public.tally'""");
    // A restore may bring a function of any name.
    administrator.run(
        """
        CALL system.define('function', 'pg_coerce_argument(integer,integer,text)',
          'CREATE FUNCTION pg_coerce_argument(int, int, text) RETURNS int STABLE RETURN (SELECT 100)');
        CALL system.define('function', 'pg_volatile_body()',
          'CREATE FUNCTION pg_volatile_body() RETURNS boolean STABLE RETURN (SELECT false)')""");
    assertThat(administrator.run("UPDATE tally SET n = raised(2) RETURNING n"))
        .containsExactly("7");
  }

  @Test
  void testLackOfARightComesBeforeAViewsLackOfRows() throws SQLException {
    administrator.run("CREATE MATERIALIZED VIEW unfilled AS SELECT 1 AS n WITH NO DATA");
    assertDenied(ann, "TABLE unfilled");
    assertFails("55000", administrator, "TABLE unfilled");
  }

  @Test
  void testTableOfADroppedOwnerComesBackAsTheAdministrators() throws SQLException {
    administrator.run("CREATE ROLE leaver");
    administrator.run(
        """
        CREATE FUNCTION is_left(n int) RETURNS boolean RETURN n > 0; ALTER FUNCTION is_left OWNER TO leaver;
        CREATE SEQUENCE left_numbers; ALTER SEQUENCE left_numbers OWNER TO leaver;
        CREATE TABLE left_over (id serial, n int DEFAULT nextval('left_numbers')); ALTER TABLE left_over OWNER TO leaver;
        CREATE POLICY p ON left_over USING (is_left(n))""");
    String version = administrator.run("TABLE system.snapshot").getFirst();
    administrator.run("DROP OWNED BY leaver CASCADE");
    administrator.run("DROP ROLE leaver");

    administrator.run("CALL system.restore_table('left_over', '%s')".formatted(version));

    assertThat(
            administrator.run(
                "SELECT DISTINCT pg_get_userbyid(relowner) FROM pg_class WHERE relname LIKE 'left%'"))
        .containsExactly("administrator");
    administrator.run("CREATE ROLE leaver");
  }
}
