package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Backups of format 1, with what earlier releases accepted and this one would not. */
@Tag("slow")
class EarlierBackupTest extends RestoreFixture {
  private final ObjectNode content = new ObjectMapper().createObjectNode();
  private final ArrayNode definitions = content.putArray("definitions");
  private final ArrayNode files = content.putArray("tables");

  @Test
  void aMaterialisedViewMayHaveSeveralFiles() throws Exception {
    table("m", "CREATE MATERIALIZED VIEW \"m\" (\"n\") AS select 1 WITH NO DATA", "1\n", "2\n");
    restore();
    assertThat(sql.run("TABLE m ORDER BY n")).containsExactly("1", "2");
  }

  @Test
  void testKeysAndTablesThatShareANameAllComeBack() throws Exception {
    String columns = " (\"n\" integer NOT NULL, CONSTRAINT \"t_pkey\" PRIMARY KEY (\"n\"))";
    table("old", "CREATE TABLE \"old\"" + columns, "1\n");
    table("t", "CREATE TABLE \"t\"" + columns, "2\n");
    table("t_pkey", "CREATE TABLE \"t_pkey\" (\"n\" integer)", "3\n");
    restore();
    assertThat(sql.run("SELECT * FROM old, t, t_pkey")).containsExactly("1|2|3");
    assertThat(sql.failure("INSERT INTO old VALUES (1)")).isEqualTo("23505");
    assertThat(sql.failure("INSERT INTO t VALUES (2)")).isEqualTo("23505");
  }

  @Test
  void valuesComeBackAsTheyWereStored() throws Exception {
    String name = "\u00e9".repeat(40);
    String json = "{\"a\\\\u0000\": 1.50, \"b\": \"\\\\u0000\"}";
    String row = String.join("\t", "oak", "{oak}", "toolong", "\u00e9", name, json) + "\n";
    table(
        "t",
        "CREATE TABLE \"t\" (\"a\" character, \"b\" character[], \"c\" character varying(2), \"d\" \"char\", \"e\" name, \"f\" jsonb)",
        row + row);
    table("none", "CREATE TABLE \"none\" ()", "\n\n");
    restore();
    String expected = row.strip().replace('\t', '|').replace("\\\\", "\\");
    assertThat(sql.run("SELECT DISTINCT * FROM t ORDER BY f")).containsExactly(expected);
    sql.run("ALTER TABLE t ADD g int, ALTER c TYPE text; UPDATE t SET g = 1");
    trip.run(backup.resolve("again"));
    assertThat(sql.run("SELECT a, b, c, d, e, f FROM t ORDER BY f"))
        .containsExactly(expected, expected);
    assertThat(sql.run("SELECT count(*) FROM \"none\"")).containsExactly("2");
  }

  @Test
  void rulesThatNowFailKeepTheirRowsAndCanBeDropped() throws Exception {
    table(
        "t",
        """
        CREATE TABLE "t" ("a" text, "b" integer NOT NULL GENERATED ALWAYS AS (a :: int) STORED,
         "c" text GENERATED ALWAYS AS (no_longer_there ( a )) STORED,
         CONSTRAINT "refused" CHECK (a collate "C" ~ '.'), CONSTRAINT "false" CHECK (a = ''))""",
        "1\nx\n");
    restore();
    assertThat(sql.run("TABLE t ORDER BY a")).containsExactly("1|1|", "x||");
    trip.run(backup.resolve("again"));
    assertThat(sql.run("TABLE t ORDER BY a")).containsExactly("1|1|", "x||");
    sql.run("DELETE FROM t WHERE a = 'x'");
    sql.run(
        "ALTER TABLE t DROP CONSTRAINT refused, DROP CONSTRAINT \"false\", DROP c; INSERT INTO t VALUES ('2')");
    assertThat(sql.run("TABLE t ORDER BY a")).containsExactly("1|1", "2|2");
  }

  @Test
  void viewsAreMadeInAnOrderThatWorksOrAreLeftOut() throws Exception {
    define("view", "early", "CREATE VIEW \"early\" (\"n\") AS select 'late' :: regclass :: text");
    define(
        "view",
        "refused",
        "CREATE VIEW \"refused\" (\"n\") AS select 1 where 'a' collate \"C\" ilike 'A'");
    table(
        "kept",
        "CREATE MATERIALIZED VIEW \"kept\" (\"n\", \"a \"\"b\") AS select n , n from refused WITH NO DATA",
        "1\t2\n");
    define("view", "late", "CREATE VIEW \"late\" (\"n\") AS select n from kept");
    define(
        "broken view",
        "own",
        "CREATE VIEW \"own\" (\"n\") AS select current_setting ( 'app.own' )");
    restore();
    assertThat(sql.run("SELECT * FROM early, late, kept")).containsExactly("late|1|1|2");
    assertThat(sql.failure("TABLE refused")).isEqualTo("42P01");
    sql.run("SET app.own = 'mine'");
    assertThat(sql.run("TABLE own")).containsExactly("mine");
  }

  /** Once they are restored, they are as after an upgrade, and a second backup must keep them. */
  @Test
  void viewsMayUseTheAliasOfAnOidAsText() throws Exception {
    table("t", "CREATE TABLE t (n integer)");
    define(
        "view",
        "names",
        "CREATE VIEW names (c) AS select oid :: regclass from pg_class where relname = 't'");
    define("view", "loud", "CREATE VIEW loud (c) AS select upper ( c ) from names");
    table(
        "m",
        "CREATE MATERIALIZED VIEW m (a) AS select upper ( atttypid :: regtype ) from pg_attribute"
            + " where attrelid :: regclass = 't' and attnum > 0 WITH NO DATA",
        "stale\n");
    restore();
    trip.run(backup.resolve("again"));
    sql.run("REFRESH MATERIALIZED VIEW m");
    assertThat(sql.run("SELECT * FROM names, loud, m")).containsExactly("t|T|INTEGER");
    assertThat(sql.failure("CREATE VIEW v AS SELECT upper(oid::regclass) FROM pg_class"))
        .isEqualTo("42883");
  }

  @Test
  void aStarKeepsTheColumnsThatASystemTableHad() throws Exception {
    define(
        "view",
        "v",
        "CREATE VIEW v (\"position\", kind, name, sql, note) AS"
            + " select * , 'mine' as note from system . definitions where name = 'v'");
    restore();
    trip.run(backup.resolve("again"));
    sql.run("ALTER VIEW v OWNER TO CURRENT_USER");
    assertThat(sql.run("SELECT kind, name, note FROM v"))
        .containsExactly("view|v|mine", "rights|v|mine");
    assertThat(sql.failure("SELECT types FROM v")).isEqualTo("42703");
  }

  @Test
  @Tag("slow")
  void definitionsMayExceedTheQuotaThatTheFirstReleaseLacked() throws Exception {
    String text = "x".repeat(1 << 20);
    for (int table = 0; table < 17; table++) {
      table("t" + table, "CREATE TABLE t%d (a text DEFAULT '%s')".formatted(table, text), "kept\n");
    }
    restore();
    assertThat(sql.run("TABLE t16")).containsExactly("kept");
    assertThat(sql.failure("CREATE TABLE more ()")).isEqualTo("54000");
  }

  @Test
  void timesMayLieOutsideTheRangeOfTheirTypes() throws Exception {
    String row = "4846-03-27 BC\t5001-02-28 01:02:03.25+00 BC\t{\"4800-01-01 00:00:00 BC\"}";
    table("t", "CREATE TABLE t (a date, b timestamp(3) with time zone, c timestamp[])", row + "\n");
    restore();
    trip.run(backup.resolve("again"));
    assertThat(sql.run("SELECT a::text, b::text, c::text FROM t"))
        .containsExactly(row.replace('\t', '|'));
  }

  @Test
  void aViewMayHaveNoColumnsOrRowsThatItsQueryNoLongerGives() throws Exception {
    define("broken view", "bare", "CREATE VIEW \"bare\" (\"\") AS select");
    table("t", "CREATE TABLE t (n integer)", "1\n");
    table(
        "m",
        "CREATE MATERIALIZED VIEW \"m\" (\"a\") AS select interval '5 h' + time '23:00' WITH NO DATA",
        "28:00:00\n");
    restore();
    assertThat(sql.run("SELECT * FROM t, m")).containsExactly("1|28:00:00");
    assertThat(sql.run("SELECT count(*) FROM bare")).containsExactly("1");
  }

  @Test
  void theRowsOfAnUnfinishedLoadAreLeftOut() throws Exception {
    String staging =
        "incoming_" + Hashing.sha256().hashString("may\0t", UTF_8).toString().substring(0, 12);
    for (String name : List.of("t", staging, "incoming_202405010000")) {
      table(name, "CREATE TABLE \"" + name + "\" (\"n\" integer)", "1\n");
    }
    content
        .putArray("labels")
        .add("may [1/1] ready")
        .add("may [1/1] share 1/2 0123456789ab for 17");
    restore();
    assertThat(sql.run("SELECT name FROM system.definitions WHERE kind = 'table'"))
        .containsExactlyInAnyOrder("t", "incoming_202405010000");
  }

  @Test
  void testNameMayLookLikeOneWithASchema() throws Exception {
    String name = "\"a\".\"b\"";
    table(name, "CREATE TABLE " + Quoting.name(name) + " (n integer)", "1\n");
    restore();

    assertThat(sql.run("TABLE " + Quoting.name(name))).containsExactly("1");
  }

  @Test
  void testViewKeepsItsTableThatIsNamedLikeALaterCatalog() throws Exception {
    table("pg_indexes", "CREATE TABLE pg_indexes (tablename text)", "mine\n");
    define("view", "v", "CREATE VIEW \"v\" (\"tablename\") AS SELECT tablename FROM pg_indexes");
    restore();

    assertThat(sql.run("TABLE v")).containsExactly("mine");
    trip.run(backup.resolve("again"));
    assertThat(sql.run("TABLE v")).containsExactly("mine");
  }

  @Test
  void testRelationsBelongToTheLoadersAsAfterAnUpgrade() throws Exception {
    table(
        "nests",
        "CREATE TABLE nests (id integer GENERATED BY DEFAULT AS IDENTITY, species text)",
        "1\tcrow\n2\teagle\n");
    define("view", "v", "CREATE VIEW v (species) AS select species from nests");
    table("m", "CREATE MATERIALIZED VIEW m (n) AS select 1 WITH NO DATA", "1\n");
    restore();

    assertThat(
            sql.run(
                "SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relname IN ('nests', 'nests_id_seq', 'v', 'm')"))
        .containsExactlyInAnyOrder("nests|loader", "nests_id_seq|loader", "v|loader", "m|loader");
    sql.run("ALTER TABLE nests OWNER TO CURRENT_USER; ALTER TABLE nests ENABLE ROW LEVEL SECURITY");
    sql.run("CREATE POLICY common ON nests USING (species <> 'eagle')");
    assertThat(sql.run("TABLE v")).containsExactly("crow");
  }

  private void define(String kind, String name, String text) {
    definitions.addObject().put("kind", kind).put("name", name).put("sql", text);
  }

  private void table(String name, String text, String... lines) throws IOException {
    define("table", name, text);
    for (String each : lines) {
      String file = files.size() + ".copy.zst";
      byte[] bytes = Zstd.compress(each.getBytes(UTF_8));
      Files.write(backup.resolve(file), bytes);
      files
          .addObject()
          .put("table", name)
          .put("file", file)
          .put("count", each.lines().count())
          .put("sha256", Hashing.sha256().hashBytes(bytes).toString());
    }
  }

  private void restore() throws Exception {
    Files.writeString(
        backup.resolve("manifest.json"),
        "{\"format\": 1, \"sha256\": \"%s\", \"backup\": %s}"
            .formatted(Hashing.sha256().hashString(content.toString(), UTF_8), content));
    trip.restore(backup);
  }
}
