package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TimeZonesTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String LOS_ANGELES = "America/Los_Angeles";

  private SqlClient west;
  private SqlClient greenwich;

  @BeforeEach
  void connect() throws SQLException {
    west = new SqlClient(connectFrom(LOS_ANGELES));
    greenwich = new SqlClient(connectFrom("UTC"));
    greenwich.run("DROP TABLE IF EXISTS seen CASCADE");
  }

  /** The driver names its JVM's zone at login. */
  private static Connection connectFrom(String zone) throws SQLException {
    TimeZone before = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try {
      return CLUSTER.connect();
    } finally {
      TimeZone.setDefault(before);
    }
  }

  @AfterEach
  void disconnect() throws SQLException {
    west.close();
    greenwich.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aZoneThatIsNamedForItsRulesIsNoCity() throws SQLException {
    west.run("SET TIME ZONE 'WET'");
    assertThat(west.run("SELECT '1995-01-01 12:00Z'::timestamptz::text"))
        .containsExactly("1995-01-01 12:00:00+00");
    west.run("SET TIME ZONE 'EST5EDT'");
    assertThat(west.run("SELECT '1960-06-01 12:00Z'::timestamptz::text"))
        .containsExactly("1960-06-01 07:00:00-05");
  }

  @Test
  void aFrameOfDaysFollowsTheClocks() throws SQLException {
    west.run(
        """
        CREATE TABLE seen (at timestamptz);
        INSERT INTO seen VALUES ('2020-03-07 11:30'), ('2020-03-08 12:00')
        """);
    for (String direction : List.of("ASC", "DESC")) {
      String counts =
          "SELECT count(*) OVER (ORDER BY at %s RANGE interval '1 day' PRECEDING) FROM seen"
              .formatted(direction);
      assertThat(west.run(counts)).containsExactly("1", "1");
      assertThat(greenwich.run(counts)).containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void timesAreStoredAsTheyAreMeantInTheZoneOfTheLogin() throws SQLException {
    west.run("CREATE TABLE seen (at timestamptz, day date)");
    west.run("INSERT INTO seen VALUES ('2020-01-01 20:00', timestamptz '2020-01-01 20:00-08')");
    west.copy("seen", "2020-01-01 20:00:00,2020-01-01\n");
    try (var insert = west.connection().prepareStatement("INSERT INTO seen VALUES (?, ?)")) {
      LocalDateTime evening = LocalDateTime.parse("2020-01-01T20:00");
      insert.setObject(1, evening);
      insert.setObject(2, evening.atOffset(ZoneOffset.ofHours(-8)));
      insert.execute();
    }
    String all = "SELECT at, day, count(*) FROM seen GROUP BY 1, 2";
    assertThat(greenwich.run(all)).containsExactly("2020-01-02 04:00:00+00|2020-01-01|3");
    assertThat(west.run(all)).containsExactly("2020-01-01 20:00:00-08|2020-01-01|3");
    assertThat(
            west.run(
                "SELECT at::date, extract(hour FROM at) FROM seen WHERE at < date '2020-01-02' LIMIT 1"))
        .containsExactly("2020-01-01|20");
  }

  @Test
  void anOffsetFromTheDriverCountsEastwards() throws SQLException {
    try (SqlClient east = new SqlClient(connectFrom("GMT+05:30"))) {
      assertThat(east.run("SELECT to_timestamp(0)")).containsExactly("1970-01-01 05:30:00+05:30");
    }
  }

  @Test
  void theLiteralsOfADefinitionKeepTheirAuthorsZoneAndItsCastsFollowTheReader()
      throws SQLException {
    west.run(
        """
        CREATE TABLE seen (id int, at timestamptz DEFAULT '2020-01-01 20:00' CHECK (at <= '2020-01-01 20:00'));
        CREATE VIEW late AS SELECT id, at::date AS day FROM seen WHERE at = '2020-01-01 20:00'
        """);
    greenwich.run(
        """
        INSERT INTO seen (id) VALUES (1);
        ALTER TABLE seen ALTER at SET DEFAULT '2020-01-02 04:00';
        CREATE VIEW early AS SELECT id FROM seen WHERE at = '2020-01-02 04:00'
        """);
    west.run("INSERT INTO seen (id) VALUES (2); INSERT INTO seen VALUES (3, DEFAULT)");
    west.copy("seen (id)", "4\n");
    assertThat(west.run("SELECT day, count(*) FROM late GROUP BY 1"))
        .containsExactly("2020-01-01|4");
    assertThat(greenwich.run("SELECT day, count(*) FROM late GROUP BY 1"))
        .containsExactly("2020-01-02|4");
    assertThat(west.run("SELECT count(*) FROM early")).containsExactly("4");
    assertThat(greenwich.failure("INSERT INTO seen VALUES (5, '2020-01-02 04:01')"))
        .isEqualTo("23514");
  }

  @Test
  void anAlterationFixesOnlyTheLiteralsThatItWrites() throws SQLException {
    greenwich.run(
        "CREATE TABLE seen (at timestamptz DEFAULT '2020-01-01'); INSERT INTO seen DEFAULT VALUES");
    west.run(
        "ALTER TABLE seen RENAME at TO first; ALTER TABLE seen ADD last timestamptz DEFAULT '2020-01-01'");
    greenwich.run("INSERT INTO seen DEFAULT VALUES");
    assertThat(greenwich.run("SELECT DISTINCT * FROM seen"))
        .containsExactly("2020-01-01 00:00:00+00|2020-01-01 08:00:00+00");
    assertThat(
            west.failure(
                "CREATE VIEW odd AS SELECT '2020-01-01' FROM seen WHERE last = '2020-01-01'"))
        .isEqualTo("0A000");
  }

  @Test
  void aGeneratedColumnIsComputedInUtcAndACheckInTheWritersZone() throws SQLException {
    String generating =
        "CREATE TABLE seen (at timestamptz, day date GENERATED ALWAYS AS (at::date) STORED)";
    assertThat(west.failure(generating)).isEqualTo("42P17");
    greenwich.run(generating);
    west.run("INSERT INTO seen VALUES ('2020-01-01 20:00')");
    west.copy("seen", "2020-01-01 20:00\n");
    assertThat(west.run("SELECT DISTINCT day FROM seen")).containsExactly("2020-01-02");

    west.run(
        "DROP TABLE seen; CREATE TABLE seen (at timestamptz, day date, CHECK (at::date = day), CHECK (day <= current_date))");
    west.run("INSERT INTO seen VALUES ('2020-01-01 20:00', '2020-01-01')");
    assertThat(west.failure("INSERT INTO seen VALUES ('2020-01-01 20:00', '2020-01-02')"))
        .isEqualTo("23514");
  }

  @Test
  void theCommandsWorkInUtcOnAnyMachine() throws SQLException {
    BenchServer server =
        BenchServer.of(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                "" + CLUSTER.port(1),
                "PGUSER",
                "geoquilt",
                "PGPASSWORD",
                TestCluster.PASSWORD));
    TimeZone before = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(LOS_ANGELES));
    try (SqlClient command = new SqlClient(server.open("backup"))) {
      assertThat(command.run("SHOW TimeZone")).containsExactly("UTC");
    } finally {
      TimeZone.setDefault(before);
    }
  }
}
