package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.backup.Backup;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.SavedLabel;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupTest {
  private static final String CONTENT =
      """
      CREATE TABLE "odd ""name's" (id serial PRIMARY KEY, "the text" varchar(20) UNIQUE,
        amount numeric(7,2) NOT NULL, seen timestamptz(3), span interval, raw bytea, tags text[],
        ratio float8, note json, area geography, geom geometry(PointZ, 3857));
      INSERT INTO "odd ""name's" VALUES
        (DEFAULT, E'a\\tb\\n\\\\.', 1.5, '2024-02-29 10:00:00.125+02', '-2562047788:00:54.775807',
         '\\x00ff', ARRAY['x y', NULL], 0.1::float8 + 0.2, '{"a": 1}', 'POLYGON((0 0,1 0,1 1,0 0))',
         'SRID=3857;POINT Z (0.1 1e-300 3)'),
        (DEFAULT, '\\N', 0, NULL, NULL, NULL, '{}', '-Infinity', NULL, NULL, NULL);
      INSERT INTO "odd ""name's" VALUES
        (900, 'gone', 0, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
      DELETE FROM "odd ""name's" WHERE id = 900;
      CREATE TABLE points AS SELECT n, ST_MakePoint(n % 97, n / 7.0 % 80) AS geom
        FROM generate_series(1, 5000) n;
      CREATE TABLE pg_class AS SELECT 'name'::name AS a, 1::oid AS b, NULL AS c,
        Box2D('POINT(0.1 2)'::geometry) AS d, ARRAY['POINT(1 2)'::geometry] AS e, 'x'::"char" AS f,
        ('0100000100' || repeat('000000000000F03F', 4) || repeat('0', 40) || '0200010044000102')::raster AS g;
      CREATE TABLE ruled (a char(2) DEFAULT 'x' CHECK (a <> ''), b text GENERATED ALWAYS AS (a || '!') STORED);
      INSERT INTO ruled DEFAULT VALUES;
      CREATE VIEW seen (letter) AS SELECT b FROM ruled;
      CREATE MATERIALIZED VIEW kept AS TABLE seen;
      INSERT INTO ruled VALUES ('y');
      ALTER TABLE ruled ADD COLUMN c int;
      CREATE TABLE nothing ();
      CREATE TABLE last (n integer)
      """;

  private static final List<String> QUESTIONS =
      List.of(
          "SELECT *, (TABLE kept) FROM seen ORDER BY 1",
          "SELECT * FROM \"odd \"\"name's\" ORDER BY id",
          "SELECT * FROM points ORDER BY n",
          "SELECT * FROM public.pg_class",
          "SELECT label, state, rows, user_name, digest, tables FROM system.loads WHERE label <> ''",
          "SELECT kind, name, sql FROM system.definitions WHERE name <> 'geoquilt' ORDER BY 1, 2");

  @TempDir static Path directory;
  private static TestCluster source;
  private static TestCluster target;
  private static SqlClient atSource;
  private static SqlClient atTarget;

  @BeforeAll
  static void start() throws SQLException {
    source = new TestCluster(3);
    target = new TestCluster(5);
    atSource = new SqlClient(source.connect());
    atTarget = new SqlClient(target.connect());
    atSource.run(
        "SET geoquilt.load_label = 'before'; SET geoquilt.load_digest = 'it''s'; " + CONTENT);
    atSource.run("CREATE USER ann PASSWORD 'secret' IN ROLE reader; CREATE ROLE locked");
    atSource.run(
        """
        ALTER ROLE ann CONNECTION LIMIT 7; ALTER ROLE ann SET search_path = mine, public;
        ALTER ROLE reader SET temp_file_limit = '1GB'; ALTER ROLE ALL SET geoquilt.time_limit = '1h'
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    atSource.close();
    atTarget.close();
    source.close();
    target.close();
  }

  @Test
  void aClusterOfAnotherSizeGetsOneSnapshotAndGivesTheSameAnswers() throws Exception {
    Manifest manifest = backUp("whole", beforeEachTable("INSERT INTO last VALUES (1)"));
    assertThat(manifest.labels()).extracting(SavedLabel::label).containsExactly("before");
    assertThat(Files.readString(directory.resolve("whole/manifest.json")))
        .containsIgnoringWhitespaces("\"labels\":[\"before\"]");
    assertThat(manifest.tables()).filteredOn(file -> file.table().equals("points")).hasSize(2);
    restore("whole");

    for (String question : QUESTIONS) {
      assertThat(atTarget.run(question)).isNotEmpty().isEqualTo(atSource.run(question));
    }
    assertThat(atTarget.run("SELECT * FROM last")).isEmpty();
    String nextSerial = "INSERT INTO \"odd \"\"name's\" (amount) VALUES (1) RETURNING id";
    assertThat(atTarget.run(nextSerial)).isEqualTo(atSource.run(nextSerial));
    try (Connection ann = logInAsAnn(target)) {
      assertThat(new SqlClient(ann).failure("DROP TABLE points")).isEqualTo("42501");
    }

    atTarget.run("DROP TABLE \"odd \"\"name's\", points, public.pg_class, nothing, ruled CASCADE");
    assertThatThrownBy(() -> restore("whole")).hasMessageContaining("\"last\" already exists");
    atTarget.run("DROP TABLE last");
    requireNoTables();
  }

  @Test
  void anUnfinishedDamagedOrNewerBackupRestoresNothing() throws Exception {
    assertThatThrownBy(() -> backUp("unfinished", beforeEachTable("SELECT 1 / 0")));
    assertThatThrownBy(() -> restore("unfinished")).hasMessageContaining("not a finished backup");

    Manifest manifest = backUp("damaged", Workspace.SILENT);
    Path file = directory.resolve("damaged/manifest.json");
    String good = Files.readString(file);
    Files.writeString(file, good.replace("varying(20)", "varying(21)"));
    assertThatThrownBy(() -> restore("damaged")).hasMessageContaining("manifest.json is damaged");
    Files.writeString(file, good.replace("\"format\" : 6", "\"format\" : 7"));
    assertThatThrownBy(() -> restore("damaged")).hasMessageContaining("format version 7");
    Files.writeString(file, good);
    Files.writeString(file.resolveSibling(manifest.tables().get(1).file()), "");
    assertThatThrownBy(() -> restore("damaged")).hasMessageContaining("2.copy.zst is damaged");
    requireNoTables();

    assertThatThrownBy(() -> backUp("damaged", Workspace.SILENT)).hasMessageContaining("not empty");
  }

  @Test
  @Tag("slow")
  void viewsThatNoLongerWorkDoNotSpoilTheRest() throws Exception {
    atSource.run(
        """
        CREATE TABLE p AS SELECT 1 AS x; CREATE TABLE q AS SELECT 2 AS y; CREATE TABLE gone ();
        CREATE VIEW pq AS SELECT x, 'gone'::text::regclass FROM p, q; CREATE VIEW outer_one AS TABLE pq;
        CREATE MATERIALIZED VIEW all_q AS SELECT y FROM q WHERE 'gone'::text::regclass IS NOT NULL;
        CREATE MATERIALIZED VIEW later AS TABLE q WITH NO DATA; DROP TABLE gone
        """);
    Manifest manifest = backUp("views", Workspace.SILENT);
    atSource.run("DROP TABLE p, q CASCADE");
    try (TestCluster other = new TestCluster(1);
        SqlClient analyst = new SqlClient(other.connect())) {
      new Restore(analyst.connection(), directory.resolve("views")).run();
      assertThat(analyst.run("TABLE all_q")).containsExactly("2");
      assertThat(analyst.failure("TABLE later")).isEqualTo("55000");
    }
    assertThat(manifest.definitions())
        .filteredOn(Manifest.Definition::broken)
        .map(Manifest.Definition::name)
        .containsExactly("pq", "outer_one");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      table   | t        | CREATE TABLE t (); DROP TABLE other
      table   | t        | CREATE TABLE t AS TABLE system.definitions
      table   | t        | CREATE MATERIALIZED VIEW t AS TABLE system.definitions
      table   | t        | CREATE TABLE IF NOT EXISTS t ()
      table   | t        | CREATE TABLE other ()
      table   | t        | CREATE USER t PASSWORD 'x' IN ROLE administrator
      table   | t        | COMMIT
      view    | v        | CREATE OR REPLACE VIEW v AS SELECT 1
      view    | v        | CALL system.drain('worker-1')
      user    | mallory  | ALTER USER geoquilt PASSWORD 'mine'
      user    | mallory  | GRANT administrator TO mallory
      setting | mallory  | ALTER ROLE CURRENT_USER SET geoquilt.time_limit = 1
      """)
  void aForgedManifestRunsNothingButItsDefinitions(
      String kind, String name, String sql, @TempDir Path forged) throws Exception {
    new Manifest(1, "", List.of(new Manifest.Definition(kind, name, sql)), List.of(), List.of())
        .writeTo(forged);
    try (Connection connection = target.connect()) {
      assertThatThrownBy(new Restore(connection, forged)::run)
          .hasMessageContaining("not just the definition");
    }
    requireNoTables();
  }

  @Test
  void aForgedManifestTouchesNoTableButItsOwn(@TempDir Path forged) throws Exception {
    Manifest.Definition counter =
        new Manifest.Definition("counter", "other", "CALL system.advance('other', '9')");
    new Manifest(1, "", List.of(counter), List.of(), List.of()).writeTo(forged);
    try (Connection connection = target.connect()) {
      assertThatThrownBy(new Restore(connection, forged)::run).hasMessageContaining("is damaged");
    }
  }

  @Test
  void aForgedManifestMovesNoCounterOfATableThatExists(@TempDir Path forged) throws Exception {
    List<Manifest.Definition> definitions =
        List.of(
            new Manifest.Definition("counter", "other", "CALL system.advance('other', '9')"),
            new Manifest.Definition(
                "table", "other", "CREATE MATERIALIZED VIEW other AS SELECT 1 WITH NO DATA"));
    new Manifest(1, "", definitions, List.of(), List.of()).writeTo(forged);
    atTarget.run("CREATE TABLE other (id serial)");
    try (Connection connection = target.connect()) {
      assertThatThrownBy(new Restore(connection, forged)::run)
          .hasMessageContaining("already exists");
      atTarget.run("INSERT INTO other DEFAULT VALUES");
      assertThat(atTarget.run("TABLE other")).containsExactly("1");
    } finally {
      atTarget.run("DROP TABLE other");
    }
  }

  @Test
  void onlyAnAdministratorSeesTheVerifiers() throws SQLException {
    try (Connection ann = logInAsAnn(source)) {
      assertThat(new SqlClient(ann).run("SELECT 1 FROM system.definitions WHERE kind = 'user'"))
          .isEmpty();
      assertThatThrownBy(
              new Backup(
                      new SnapshotReaders(_ -> ann, 1), directory.resolve("ann"), Workspace.SILENT)
                  ::run)
          .hasMessageContaining("needs an administrator");
    }
  }

  private static Connection logInAsAnn(TestCluster cluster) throws SQLException {
    return DriverManager.getConnection(cluster.url(1).replaceAll("\\?.*", ""), "ann", "secret");
  }

  private static void requireNoTables() throws SQLException {
    assertThat(atTarget.run("SELECT name FROM system.definitions WHERE kind = 'table'")).isEmpty();
  }

  private static RowCounter beforeEachTable(String sql) {
    return new RowCounter() {
      @Override
      public void begin(String task, long rows) {
        atSource.sees(sql);
      }

      @Override
      public void row() {}
    };
  }

  private static Manifest backUp(String name, RowCounter progress)
      throws IOException, SQLException, InterruptedException {
    try (SnapshotReaders readers = new SnapshotReaders(_ -> source.connect(), 3)) {
      Manifest manifest = new Backup(readers, directory.resolve(name), progress).run();
      atSource.run("TRUNCATE last");
      return manifest;
    }
  }

  private static void restore(String name) throws IOException, SQLException {
    try (Connection connection = target.connect()) {
      new Restore(connection, directory.resolve(name)).run();
    }
  }
}
