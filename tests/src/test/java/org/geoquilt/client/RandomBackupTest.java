package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.geoquilt.data.format.Quoting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Any schema and rows survive a backup and a restore. -Dbackup.seeds=N tries more. */
@Tag("slow")
class RandomBackupTest extends RestoreFixture {
  /** Each line has a type, and then values of it that may read the row's number, n. */
  private static final List<List<String>> TYPES =
      """
      boolean # n % 2 = 0
      smallint # n % 999 # -32768
      integer # n * 7 # -n # 2147483647
      bigint # n::bigint << 40 # -9223372036854775807 - 1
      oid # n # 4294967295
      real # n / 7.0 # 'NaN' # '-0' # 1e-45
      float8 # 1 / n::float8 # '-Infinity' # '-0' # 5e-324
      numeric # n / 3.0 # 1e500 # round(n, -2) # 0.000 # 1e-900
      numeric(9, 3) # n / 7.0
      numeric(6, -2) # n * 9
      text # 'a' || n # '' # E'\\\\N' # E'\\t\\r\\n\\\\.' # chr(128512) || chr(39) || '"' # chr(n % 127 + 1)
      varchar(5) # n::text # 'é  '
      char(4) # 'a' # (n % 100)::text # ''
      bpchar # 'ab ' # n::text
      name # 'x' || n # repeat('é', 50)
      "char" # 'x' # '' # E'\\\\'
      date # date '2020-01-01' + n # '0044-03-15 BC' # '12345-01-01'
      time # '24:00' # time '01:02:03.456789' + n * interval '1 s'
      time(2) # '23:59:59.999'
      timestamp # timestamp '1999-12-31' + n * interval '1.000001 s' # '4001-02-29 BC'
      timestamptz(3) # timestamptz '1880-01-01 00:00+05:30' + n * interval '1 day'
      interval # n * interval '1 mon -3 days 0.5 s' # '-178000000 years' # '-0.000001 s' # '24 h'
      bytea # '' # '\\x00ff5c0a'
      uuid # md5(n::text)
      json # ' {"a" : 1e3, "a":"\\u0000"} ' # to_json(n) # to_json(1e1100) # E'[1,\\n2]'
      jsonb # jsonb_build_object('b', n, 'aa', 1.50) # '"\\t"' # 'null'
      box2d # Box2D(ST_Point(n / 7e9::float8, 1 / n::float8))
      geometry # ST_Point(sin(n), n) # ST_Buffer(ST_Point(n % 50, n % 70), 3, 1) # 'POINT EMPTY' # 'SRID=3857;LINESTRING M (0 0 1, 1e7 1e7 2)' # 'GEOMETRYCOLLECTION(POLYGON EMPTY, POINT(-0 1e300))'
      geometry(PointZ, 4326) # ST_PointZ(n % 180, n % 90, 1 / n::float8, 4326)
      geography # ST_Point(n % 360 - 180, n % 90) # 'LINESTRING(179 0, -179 1)' # 'POINT(200 100)'
      text[] # ARRAY['NULL', NULL, '', ' "{,}\\', n::text] # '{}'
      bpchar[] # ARRAY['a'::char(3)]
      varchar[] # ARRAY[n::varchar]
      float8[] # ARRAY[1 / n::float8, 'NaN']
      interval[] # ARRAY[n * interval '-1 day 1 s']
      timestamptz[] # '{"0001-01-01 00:00+00 BC"}'
      jsonb[] # ARRAY[jsonb_build_array(n, 'a"b')]
      geometry[] # ARRAY[ST_Point(n, 0.1), NULL, 'POLYGON((0 0,1 1,1 0,0 1,0 0))']
      geography[] # ARRAY[ST_Point(n % 90, 1)::geography]
      """
          .lines()
          .map(line -> List.of(line.split(" # ", -1)))
          .toList();

  private static final List<String> NAMES =
      List.of("plain", "Two Words", "a\"b", "it's", "select", "a,b)", "é;--", "{?}", "\\");

  private Random random;
  private int named;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("backup.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSameRowsOrderDefinitionsAndAnswersComeBack(long seed) throws Exception {
    random = new Random(seed);
    List<String> questions = new ArrayList<>();
    for (int table = 0; table < 4; table++) {
      questions.addAll(makeTable());
    }
    List<String> before = answers(questions);
    trip.run(backup);
    List<String> after = answers(questions);
    assertThat(after).hasSameSizeAs(before);
    for (int line = 0; line < before.size(); line++) {
      assertThat(after.get(line)).isEqualTo(before.get(line));
    }
  }

  private List<String> answers(List<String> questions) throws SQLException {
    List<String> lines = trip.contents();
    for (String question : questions) {
      lines.addAll(sql.run(question));
    }
    return lines;
  }

  /** With its rows, its history and its views. Returns questions about them. */
  private List<String> makeTable() throws SQLException {
    String table = name();
    Map<String, List<String>> columns = new LinkedHashMap<>();
    List<String> elements = new ArrayList<>();
    elements.add(
        "id "
            + pick(
                List.of(
                    "serial", "bigserial PRIMARY KEY", "int GENERATED ALWAYS AS IDENTITY UNIQUE")));
    for (int count = 1 + random.nextInt(9); count > 0; count--) {
      String column = name();
      List<String> type = pick(TYPES);
      columns.put(column, type);
      String constant = "(" + value(type).replaceAll("(?<!\\\\)\\bn\\b", "3") + ")";
      elements.add(
          column
              + " "
              + type.getFirst()
              + pick(
                  List.of(
                      "",
                      "",
                      " DEFAULT " + constant,
                      " CHECK (id > 0 OR " + column + " IS NULL)")));
    }
    if (random.nextBoolean()) {
      elements.add(name() + " text NOT NULL GENERATED ALWAYS AS (id::text || ',') STORED");
    }
    sql.run("CREATE TABLE " + table + " (" + String.join(", ", elements) + ")");
    for (int step = random.nextInt(6); step > 0; step--) {
      sql.run("SET geoquilt.small_write_rows = " + pick(List.of(0, 32768)));
      sql.run(change(table, columns));
    }
    String column = pick(List.copyOf(columns.keySet()));
    String view = name();
    sql.run(
        "CREATE %sVIEW %s AS SELECT id, %s FROM %s WHERE id %% 3 > 0"
            .formatted(pick(List.of("", "MATERIALIZED ")), view, column, table));
    sql.run(change(table, columns));
    String exact = columns.get(column).getFirst().equals("box2d") ? "::geometry::text" : "::text";
    return List.of("SELECT md5(string_agg(id || " + column + exact + ", ' ')) FROM " + view);
  }

  private String change(String table, Map<String, List<String>> columns) {
    String column = pick(List.copyOf(columns.keySet()));
    return switch (random.nextInt(6)) {
      case 0 -> "DELETE FROM " + table + " WHERE id % 4 = " + random.nextInt(4);
      case 1 ->
          "UPDATE %s SET %s = %s WHERE id %% 5 = 1"
              .formatted(
                  table,
                  column,
                  value(columns.get(column)).replaceAll("(?<!\\\\)\\bn\\b", "id::int"));
      default ->
          "INSERT INTO %s (%s) SELECT %s FROM generate_series(1, %d) n"
              .formatted(
                  table,
                  String.join(", ", columns.keySet()),
                  columns.values().stream().map(this::mixed).collect(Collectors.joining(", ")),
                  pick(List.of(1, 40, 2500)));
    };
  }

  private String mixed(List<String> type) {
    return "CASE n %% 4 WHEN 0 THEN NULL WHEN 1 THEN %s ELSE %s END"
        .formatted(value(type), value(type));
  }

  private String value(List<String> type) {
    return "(" + pick(type.subList(1, type.size())) + ")::" + type.getFirst();
  }

  private String name() {
    return Quoting.name(pick(NAMES) + named++);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
