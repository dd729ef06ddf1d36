package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** A regclass constant in a table's rule means the table that had the name then. */
class RuleConstantsTest extends RightsFixture {
  RuleConstantsTest() {
    super(new TestCluster(1));
  }

  @Test
  void testDefaultKeepsItsTableThroughARename() throws SQLException {
    ann.run(
        "CREATE TABLE plots (id int); CREATE TABLE notes (about oid DEFAULT 'plots'::regclass)");
    ann.run("ALTER TABLE plots RENAME TO old_plots; CREATE TABLE plots (id int)");

    assertThat(ann.run("INSERT INTO notes DEFAULT VALUES RETURNING about"))
        .as("the first table")
        .isEqualTo(ann.run("SELECT 'old_plots'::regclass::oid"));
  }

  @Test
  void testCheckKeepsItsTableAndShowsItsPresentName() throws SQLException {
    ann.run(
        """
        CREATE TABLE sites (id int); CREATE TABLE links (about oid);
        ALTER TABLE links ADD CHECK (about = 'sites'::regclass), ALTER about SET DEFAULT CAST('sites' AS regclass);
        ALTER TABLE sites RENAME TO old_sites; CREATE TEMP TABLE sites (id int)""");

    ann.run("INSERT INTO links VALUES ('old_sites'::regclass), (DEFAULT)");
    assertFails("23514", ann, "INSERT INTO links VALUES ('sites'::regclass)");
    assertThat(
            ann.run(
                """
                SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'links'::regclass
                UNION ALL SELECT column_default FROM information_schema.columns WHERE table_name = 'links'"""))
        .hasSize(2)
        .allSatisfy(text -> assertThat(text).contains("'old_sites'"));
  }

  @Test
  void testTableMayNameItselfAndGoesWithoutCascade() throws SQLException {
    ann.run(
        """
        CREATE TABLE own (about oid DEFAULT 'own'::regclass, guarded boolean DEFAULT row_security_active('own'));
        ALTER TABLE own RENAME TO mine""");
    assertThat(
            ann.run("INSERT INTO mine DEFAULT VALUES RETURNING about::regclass || ' ' || guarded"))
        .containsExactly("mine false");
    ann.run("DROP TABLE mine");
  }

  @Test
  void testNameDoesNotMeanANewTableThatIsOffThePath() throws SQLException {
    administrator.run(
        """
        CREATE TABLE twin (id int); CREATE SCHEMA aside;
        CREATE TABLE aside.twin (about oid DEFAULT 'twin'::regclass)""");
    assertThat(administrator.run("INSERT INTO aside.twin DEFAULT VALUES RETURNING about::regclass"))
        .containsExactly("twin");
  }

  /** A name stays in the rule, as in one that an earlier release has stored. */
  @Test
  void testAlterationBindsNoRuleButItsOwn() throws SQLException {
    administrator.run(
        """
        CALL system.define('table', 'lasting',
          $$CREATE TABLE lasting (about text DEFAULT 'passing'::regclass::text)$$);
        ALTER TABLE lasting OWNER TO ann""");
    ann.run("CREATE TABLE passing (id int)");

    ann.run("ALTER TABLE lasting ADD remark text; ALTER TABLE passing RENAME TO passed");

    ann.run("CREATE TABLE passing (id int)");
    assertThat(ann.run("INSERT INTO lasting DEFAULT VALUES RETURNING about"))
        .containsExactly("passing");
  }

  @Test
  void testOnlyATemporaryTableMayNameATemporaryOne() throws SQLException {
    SqlClient first = logIn("ann", 1);
    first.run("CREATE TEMP TABLE brief (id int); CREATE TABLE kept (about oid)");
    first.run("CREATE TEMP TABLE beside (about oid DEFAULT 'brief'::regclass)");

    assertFails("0A000", first, "CREATE TABLE longer (about oid DEFAULT 'brief'::regclass)");
    assertFails("0A000", first, "ALTER TABLE kept ADD CHECK (about = 'brief'::regclass)");
    first.run("ALTER TABLE kept ALTER about SET DEFAULT 'brief'::text::regclass");
  }

  /** A definition from a backup is stored as it is, as release 0.3 stored each. */
  @Test
  void testStartOfACoordinatorBindsTheNamesOfAnEarlierRelease() throws Exception {
    try (TestCluster own = new TestCluster(1)) {
      try (SqlClient sql = new SqlClient(own.connect())) {
        sql.run(
            """
            CREATE SCHEMA birds; CREATE SCHEMA far; CREATE SEQUENCE numbers;
            CALL system.define('table', '%s', $$CREATE TABLE birds.notes (
              a oid DEFAULT 'plots'::regclass, b oid DEFAULT 'zones'::regclass,
              c oid DEFAULT 'far.plots'::regclass, d oid DEFAULT 'twins'::regclass,
              e text DEFAULT nextval('numbers'::regclass) || ' of ' || 'zones'::regclass::text)$$);
            CREATE TABLE birds.plots (); CREATE TABLE far.plots (); CREATE TABLE far.zones ();
            CREATE TABLE birds.twins (); CREATE TABLE twins ()"""
                .formatted(new ListedName("birds", "notes").text()));
      }
      own.kill("coordinator-1");
      own.start("coordinator-1");
      try (SqlClient sql = new SqlClient(own.connect())) {
        sql.run(
            """
            ALTER TABLE birds.plots RENAME TO a; ALTER TABLE far.zones RENAME TO b;
            ALTER TABLE far.plots RENAME TO c; SET search_path = birds""");
        assertThat(
                sql.run(
                    "INSERT INTO notes DEFAULT VALUES RETURNING a::regclass, b::regclass, c::regclass, d::regclass, e"))
            .containsExactly("a|far.b|far.c|twins|1 of far.b");
      }
    }
  }

  @Test
  void testDumpLearnsWhichTableMustComeFirst() throws SQLException {
    ann.run(
        """
        CREATE TABLE zones (id int);
        CREATE TABLE about_zones (about oid DEFAULT 'zones'::regclass CHECK (about = 'zones'::regclass))""");
    assertThat(
            ann.run(
                "SELECT classid::regclass::text FROM pg_depend WHERE refobjid = 'zones'::regclass AND deptype = 'n'"))
        .containsExactlyInAnyOrder("pg_attrdef", "pg_constraint");
  }

  @Test
  void testDropOfTheNamedTableNeedsCascade() throws SQLException {
    ann.run(
        """
        CREATE TABLE named (id int);
        CREATE TABLE naming (about oid DEFAULT 'named'::regclass CHECK (about = 'named'::regclass), n int DEFAULT 1)""");
    assertFails("2BP01", ann, "DROP TABLE named");

    ann.run("DROP TABLE named CASCADE; INSERT INTO naming (about) VALUES (7), (DEFAULT)");

    assertThat(ann.run("SELECT concat(about, ' ', n) FROM naming"))
        .containsExactlyInAnyOrder("7 1", " 1");
  }
}
