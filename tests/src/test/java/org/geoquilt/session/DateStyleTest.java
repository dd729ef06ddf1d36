package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Types;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

class DateStyleTest {
  private static final TestCluster CLUSTER = new TestCluster(2);

  private SqlClient dayFirst;
  private SqlClient monthFirst;

  @BeforeEach
  void connect() throws SQLException {
    dayFirst = new SqlClient(CLUSTER.connect());
    dayFirst.run("SET DateStyle = ISO, DMY");
    monthFirst = new SqlClient(CLUSTER.connect());
    monthFirst.run("DROP TABLE IF EXISTS seen CASCADE");
  }

  @AfterEach
  void disconnect() throws SQLException {
    dayFirst.close();
    monthFirst.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void testLiteralsParametersAndCopyFollowTheOrder() throws SQLException {
    dayFirst.run("CREATE TABLE seen (day date, at timestamp, days date[])");
    dayFirst.run("INSERT INTO seen VALUES ('02/04/2026', '02/04/26 10:00', '{02.04.2026}')");
    dayFirst.copy("seen", "02/04/2026,02/04/26 10:00,{02.04.2026}\n");
    try (var insert = dayFirst.connection().prepareStatement("INSERT INTO seen VALUES (?, ?, ?)")) {
      insert.setObject(1, "02/04/2026", Types.OTHER);
      insert.setObject(2, "02/04/26 10:00", Types.OTHER);
      insert.setObject(3, "{02.04.2026}", Types.OTHER);
      insert.execute();
    }
    assertThat(monthFirst.run("SELECT day, at, days::text, count(*) FROM seen GROUP BY 1, 2, 3"))
        .containsExactly("2026-04-02|2026-04-02 10:00:00|{2026-04-02}|3");
  }

  @Test
  void testCastsOnWorkersFollowTheReader() throws SQLException {
    dayFirst.run(
        """
        CREATE TABLE seen AS SELECT '01/02/03'::text AS written FROM generate_series(1, 100);
        CREATE VIEW days AS SELECT written::date AS day, ARRAY[written]::timestamp[] AS at FROM seen
        """);
    String days = "SELECT DISTINCT day, at[1]::date FROM days";
    assertThat(dayFirst.run(days)).containsExactly("2003-02-01|2003-02-01");
    assertThat(monthFirst.run(days)).containsExactly("2003-01-02|2003-01-02");
    monthFirst.run("SELECT set_config('datestyle', 'ymd', false)");
    assertThat(monthFirst.run(days)).containsExactly("2001-02-03|2001-02-03");
    assertThat(
            monthFirst.failure("SELECT set_config('datestyle', 'dmy', false), min(day) FROM days"))
        .isEqualTo("0A000");
  }

  @Test
  void testLiteralsOfDefinitionsKeepTheirAuthorsOrder() throws SQLException {
    dayFirst.run(
        """
        CREATE TABLE seen (id int, day date DEFAULT '02/04/2026' CHECK (day < '17/04/2026'));
        CREATE VIEW spring AS SELECT id FROM seen WHERE day = ANY('{02/04/2026}')
        """);
    monthFirst.run(
        """
        INSERT INTO seen (id) VALUES (1);
        ALTER TABLE seen ALTER day SET DEFAULT '04/02/2026';
        CREATE VIEW april AS SELECT id FROM seen WHERE day = '04/02/2026'
        """);
    dayFirst.run("INSERT INTO seen (id) VALUES (2); INSERT INTO seen VALUES (3, DEFAULT)");
    dayFirst.copy("seen (id)", "4\n");
    String counts = "SELECT count(*) FROM spring JOIN april USING (id)";
    assertThat(dayFirst.run(counts)).containsExactly("4");
    assertThat(monthFirst.run(counts)).containsExactly("4");
    assertThat(monthFirst.failure("INSERT INTO seen VALUES (5, '2026-04-17')")).isEqualTo("23514");
  }

  @Test
  void testSettingIsReportedAndKeepsWhatItDoesNotName() throws SQLException {
    PGConnection driver = dayFirst.connection().unwrap(PGConnection.class);
    assertThat(driver.getParameterStatus("DateStyle")).isEqualTo("ISO, DMY");
    dayFirst.run("SET DateStyle = ISO");
    assertThat(dayFirst.run("SHOW DateStyle")).containsExactly("ISO, DMY");
    dayFirst.run("BEGIN; SET DateStyle = YMD; ROLLBACK");
    assertThat(dayFirst.run("SHOW DateStyle")).containsExactly("ISO, DMY");
    dayFirst.run("RESET DateStyle");
    assertThat(driver.getParameterStatus("DateStyle")).isEqualTo("ISO, MDY");
  }

  @Test
  void testOtherOutputStylesAndConflictingOrdersAreRefused() {
    assertThat(dayFirst.failure("SET DateStyle = SQL, DMY")).isEqualTo("0A000");
    assertThat(dayFirst.failure("SET DateStyle = DMY, YMD")).isEqualTo("22023");
    assertThat(dayFirst.failure("SET DateStyle = 'DYM'")).isEqualTo("22023");
  }

  @Test
  void testStartupOptionSurvivesTheDriversOwnValue() throws SQLException {
    String url = CLUSTER.url(1) + "&options=-c%20datestyle%3DEuropean";
    try (SqlClient client = new SqlClient(DriverManager.getConnection(url))) {
      client.run("RESET ALL");
      assertThat(client.run("SELECT '02/04/2026'::date")).containsExactly("2026-04-02");
    }
  }
}
