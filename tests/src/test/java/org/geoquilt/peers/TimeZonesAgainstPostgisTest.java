package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All that depends on a session's time zone, over stored times around the changes of summer time.
 */
@Tag("peers")
class TimeZonesAgainstPostgisTest {
  private static final String TIMES =
      """
      CREATE TABLE times AS
      SELECT at, at AT TIME ZONE 'UTC' AS wall, (at AT TIME ZONE 'UTC')::date AS day
      FROM (SELECT start + n * interval '50 min' AS at
            FROM unnest('{2021-02-14 00:00+00, 2021-03-13 12:00+00, 2021-03-27 12:00+00, 2021-04-03 00:00+00,
                          2021-10-02 00:00+00, 2021-10-30 12:00+00, 2021-11-06 12:00+00, 2100-12-31 00:00+00,
                          1960-03-19 12:00+00, 1850-01-01 00:00+00}'::timestamptz[]) start,
                 generate_series(0, 40) n) t
      """;

  private static final String EXPRESSIONS =
      """
      at, ARRAY[at], ROW(at, 1), at::text, at::varchar, ARRAY[at]::text, ROW(at)::text
      at::timestamp, at::date, at::time, date(at), wall::timestamptz, day::timestamptz, at::timestamptz(0)
      ARRAY[at]::date[], ARRAY[wall]::timestamptz[], wall::text::timestamptz, ARRAY[wall]::text::timestamptz[]
      at > wall, at < day + 1, coalesce(wall, at), greatest(day, at), nullif(at, wall), at IN (wall, day)
      at > '2021-03-14 02:30', at = ANY('{2021-03-13 04:00, 2021-03-13 13:00}'), at BETWEEN '2021-11-07' AND '2021-11-07 01:30'
      at + '1 day', at - interval '1 day', interval '1 mon 1 day 1 hour' + at, at + '24 hours', at - wall
      age(at, '2021-01-31 23:00'), age('2021-11-07 01:10', at), date_bin('7 hours', at, '2020-01-01')
      date_trunc('hour', at), date_trunc('day', at), date_trunc('week', at), date_trunc('month', day)
      extract(hour FROM at), extract(dow FROM at), extract(epoch FROM at), date_part('day', at), extract(epoch FROM day)
      extract(timezone FROM at), extract(timezone_hour FROM at), extract(timezone_minute FROM at), date_part('epoch', wall)
      to_char(at, 'YYYY-MM-DD HH24:MI OF FMOF TZH TZM'), to_char(wall, 'HH24 OF'), to_char(day, 'DD HH24 OF')
      to_timestamp(wall::text, 'YYYY-MM-DD HH24:MI:SS'), to_timestamp(extract(epoch FROM at)), to_date(wall::text, 'YYYY-MM-DD')
      make_timestamptz(2021, 3, 14, extract(hour FROM wall)::int, 30, 0), at AT TIME ZONE 'Asia/Tokyo', wall AT TIME ZONE 'UTC', day AT TIME ZONE 'UTC'
      'x' || at, at || 'x', concat(at), concat_ws(',', at, ARRAY[at]), format('%s %L', at, at), array_to_string(ARRAY[at], ',')
      to_json(at), to_jsonb(ARRAY[at]), json_build_object('a', at, 'w', wall), row_to_json(ROW(at))
      (SELECT string_agg(s::text, ',') FROM generate_series(at, at + '2 days', '1 day') s)
      (SELECT json_agg(t.at ORDER BY t.at) FROM times t WHERE t.at::date = times.day)
      count(*) OVER (PARTITION BY at::date), count(*) OVER (ORDER BY at RANGE interval '24 hours' PRECEDING)
      count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING), min(at) OVER (ORDER BY at DESC RANGE '14 days 1 hour' PRECEDING)
      count(*) OVER (ORDER BY at RANGE BETWEEN '1 day' FOLLOWING AND '15 days' FOLLOWING), last_value(at) OVER (ORDER BY at DESC RANGE BETWEEN CURRENT ROW AND '1 day' FOLLOWING)
      now()::date = current_date, now()::timestamp = localtimestamp, current_setting('TimeZone')
      """;

  private static Postgis postgis;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
    cluster = new TestCluster(2);
    for (Connection connection : List.of(postgis.connect(), cluster.connect())) {
      try (SqlClient client = new SqlClient(connection)) {
        client.run(TIMES);
      }
    }
  }

  @AfterAll
  static void stop() {
    postgis.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'UTC'",
        "'america/los_angeles'",
        "'Europe/Oslo'",
        "'Australia/Lord_Howe'",
        "'America/St_Johns'",
        "'GMT-05:45'",
        "'EST'",
        "'+02:00'",
        "-8",
        "5.5"
      })
  void answersAreTheSame(String zone) throws SQLException {
    try (SqlClient reference = new SqlClient(postgis.connect());
        SqlClient ours = new SqlClient(cluster.connect())) {
      reference.run("SET TIME ZONE " + zone);
      ours.run("SET TIME ZONE " + zone);
      for (String expressions : EXPRESSIONS.lines().toList()) {
        String query = "SELECT " + expressions + " FROM times ORDER BY times.at";
        assertThat(ours.run(query)).as(query).containsExactlyElementsOf(reference.run(query));
      }
    }
  }
}
