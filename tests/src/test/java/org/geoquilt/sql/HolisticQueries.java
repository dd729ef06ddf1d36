package org.geoquilt.sql;

import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random groupings and windows whose functions need all the rows of a group, over the tables spots
 * and patches. Their answers depend neither on the plan nor on how clusters are numbered.
 */
final class HolisticQueries {
  private static final int SPOTS = 1500;
  private static final int PATCHES = 500;

  private final Random random;

  HolisticQueries(long seed) {
    random = new Random(seed);
  }

  /** The key k is skewed. Coordinates are multiples of an eighth, so many distances tie. */
  String tables() {
    StringJoiner spots = new StringJoiner(", ");
    for (int id = 0; id < SPOTS; id++) {
      String value =
          oneIn(40)
              ? pick("'NaN'", "'Infinity'", "'-Infinity'", "0")
              : "" + Math.scalb(random.nextGaussian(), random.nextInt(9));
      spots.add(
          "(%d, %s, %s, %s, %s)"
              .formatted(
                  id,
                  key(),
                  orNull("" + random.nextInt(300)),
                  orNull(value),
                  orNull(
                      "ST_Point(%s, %s)"
                          .formatted(40 * random.nextInt(9) - 170 + eighths(5), eighths(6) - 3))));
    }
    StringJoiner patches = new StringJoiner(", ");
    for (int id = 0; id < PATCHES; id++) {
      patches.add("(%d, %s, %s)".formatted(id, key(), orNull(shape())));
    }
    return """
        DROP TABLE IF EXISTS spots, patches;
        CREATE TABLE spots (id bigint, k int, n bigint, v float8, g geometry);
        CREATE TABLE patches (id bigint, k int, g geometry);
        INSERT INTO spots VALUES %s; INSERT INTO patches VALUES %s"""
        .formatted(spots, patches);
  }

  private String key() {
    return oneIn(2) ? "0" : orNull("" + random.nextInt(8));
  }

  private double eighths(int most) {
    return random.nextInt(8 * most) / 8.0;
  }

  /** In a strip, which is many cells long. */
  private String shape() {
    double x = eighths(400) - 200;
    double y = eighths(3) - 1;
    double width = 0.125 + eighths(oneIn(100) ? 30 : 2);
    return switch (random.nextInt(40)) {
      case 0 -> "'POLYGON EMPTY'";
      case 1, 2, 3 -> "ST_Point(%s, %s)".formatted(x, y);
      case 4, 5, 6 -> "'LINESTRING(%s %s, %s %s)'".formatted(x, y, x + width, y);
      default ->
          "ST_MakeEnvelope(%s, %s, %s, %s)".formatted(x, y, x + width, y + 0.125 + eighths(2));
    };
  }

  String next() {
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> grouping("spots", this::ofValues);
      case 3, 4 -> grouping("patches", this::ofShapes);
      case 5 -> clusters();
      case 6 -> firstRows();
      default -> windows();
    };
  }

  private String grouping(String table, Supplier<String> call) {
    String keys = pick("", "k", "k", "k % 2, id % 3");
    return "SELECT %s%s FROM %s%s%s"
        .formatted(
            keys.isEmpty() ? "" : keys + ", ",
            some(call),
            table,
            where(),
            keys.isEmpty() ? "" : " GROUP BY " + keys);
  }

  private String ofValues() {
    String fraction = pick("0", "0.01", "0.5", "0.5", "0.77", "1", "NULL::float8");
    String direction = pick("", " DESC");
    return switch (random.nextInt(7)) {
          case 0 ->
              "percentile_cont(%s) WITHIN GROUP (ORDER BY %s%s)"
                  .formatted(fraction, pick("n", "ST_X(g)"), direction);
          case 1, 2 ->
              "percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)"
                  .formatted(
                      fraction,
                      pick(
                          "v",
                          "v::real",
                          "n",
                          "n::text",
                          "timestamp '2020-01-01' + n * interval '1 day'"),
                      direction);
          case 3 ->
              "mode() WITHIN GROUP (ORDER BY %s%s)".formatted(pick("n", "k", "ST_Y(g)"), direction);
          case 4, 5 ->
              pick(
                  "count(DISTINCT n)",
                  "sum(DISTINCT n)",
                  "count(DISTINCT v)",
                  "count(DISTINCT k)",
                  "count(DISTINCT n::text)");
          default ->
              pick("count(*)", "count(v)", "sum(n)", "sum(k)", "max(v)", "min(n)", "sum(ST_X(g))");
        }
        + filter();
  }

  private String ofShapes() {
    String areas = "CASE WHEN ST_Dimension(g) = 2 THEN g END";
    String union =
        "ST_Union(%s)%s".formatted(pick("g", areas, "ST_Centroid(ST_Envelope(g))"), filter());
    String collection =
        "ST_Collect(%s)%s"
            .formatted(
                pick("g", "CASE WHEN ST_Dimension(g) < 2 THEN g END", "ST_Centroid(g)"), filter());
    return switch (random.nextInt(8)) {
      case 6 -> pick("ST_Area", "ST_Length", "ST_Perimeter", "ST_NPoints") + "(" + collection + ")";
      case 7 ->
          "round(%s(ST_Centroid(%s)) * 1000 + 0.123)".formatted(pick("ST_X", "ST_Y"), collection);
      case 0, 1 -> pick("ST_Area", "ST_Length", "ST_Perimeter") + "(" + union + ")";
      case 2 -> "ST_NumGeometries(ST_Union(%s)%s)".formatted(areas, filter());
      case 3 ->
          "ST_Area(ST_ClipByBox2D(ST_Union(%s)%s, 'BOX(-90 -9, 70 9)'))".formatted(areas, filter());
      case 4 ->
          "ST_Area(ST_ConvexHull(%s(g)%s))".formatted(pick("ST_Collect", "ST_Union"), filter());
      default -> pick("count(*)", "count(DISTINCT id)");
    };
  }

  /** A row's cluster is told by its least id. Only an order decides where a border belongs. */
  private String clusters() {
    boolean byKey = oneIn(2);
    int least = 1 + random.nextInt(5);
    // PostGIS spends a number on each NULL that is a cluster by itself.
    String points = least == 1 ? "spots WHERE g IS NOT NULL" : "spots" + where();
    return """
        SELECT id, CASE WHEN c IS NOT NULL THEN min(id) OVER (PARTITION BY %1$s c) END, max(c) OVER (%2$s)
        FROM (SELECT id, k, ST_ClusterDBSCAN(g, %3$s, %4$d) OVER (%2$s ORDER BY id) AS c FROM %5$s) t"""
        .formatted(
            byKey ? "k, " : "",
            byKey ? "PARTITION BY k" : "",
            pick("0.125", "0.2", "0.25", "0.5"),
            least,
            oneIn(4) ? "patches WHERE NOT ST_IsEmpty(g)" : points);
  }

  private String firstRows() {
    int count = 1 + random.nextInt(4);
    return switch (random.nextInt(5)) {
      case 3 ->
          "SELECT id, (SELECT count(*) FROM %s b WHERE %s) FROM %s a"
              .formatted(
                  pick("spots", "patches"),
                  pick("ST_Intersects(a.g, b.g)", "ST_DWithin(a.g, b.g, 0.3)"),
                  pick("spots", "patches"));
      case 4 ->
          "SELECT a.id, b.id FROM %s a, LATERAL (SELECT id FROM patches WHERE ST_Intersects(g, a.g) ORDER BY k, id LIMIT %d) b"
              .formatted(pick("spots", "patches"), count);
      case 0 ->
          "SELECT DISTINCT ON (k) k, id FROM spots%s ORDER BY k, n DESC, id".formatted(where());
      case 1 ->
          "SELECT p.id, s.id FROM patches p, LATERAL (SELECT id FROM spots WHERE ST_Intersects(g, p.g) ORDER BY n, id LIMIT %d) s"
              .formatted(count);
      default ->
          "SELECT id, r FROM (SELECT id, %s) AS r FROM spots%s) t WHERE r <= %d"
              .formatted(
                  pick(
                          "row_number() OVER (%s ORDER BY n, id",
                          "rank() OVER (%s ORDER BY n DESC", "dense_rank() OVER (%s ORDER BY n")
                      .formatted(partition()),
                  where(),
                  count);
    };
  }

  private String windows() {
    boolean total = oneIn(2);
    String order =
        total
            ? "ORDER BY " + pick("id", "n DESC, id", "v, id DESC")
            : pick("", "ORDER BY n", "ORDER BY k DESC");
    String window = partition() + " " + order;
    if (oneIn(8)) {
      // Whichever of two peers comes first, each value is the one before of exactly one row.
      return "SELECT sum(b), count(b), sum(r) FROM (SELECT %s OVER w b, row_number() OVER w r FROM spots WINDOW w AS (%s ORDER BY n NULLS FIRST)) t"
          .formatted(pick("lag(n)", "lead(n, 2)"), partition());
    }
    return "SELECT id, %s FROM spots%s"
        .formatted(some(() -> windowCall(total, !order.isEmpty()).formatted(window)), where());
  }

  private String windowCall(boolean total, boolean ordered) {
    String sum =
        pick("sum(n)", "count(*)", "count(v)", "max(v)", "min(n::text)", "sum(ST_X(g))") + filter();
    String unit = total ? pick("ROWS", "ROWS", "ROWS", "GROUPS") : "GROUPS";
    String frame =
        !ordered || oneIn(3)
            ? ""
            : " %s BETWEEN %s"
                .formatted(
                    unit,
                    oneIn(6)
                        ? pick(
                            "UNBOUNDED PRECEDING AND 2 PRECEDING",
                            "3 FOLLOWING AND UNBOUNDED FOLLOWING",
                            "5 PRECEDING AND 2 PRECEDING")
                        : pick("UNBOUNDED PRECEDING", "CURRENT ROW", "2 PRECEDING", "90 PRECEDING")
                            + " AND "
                            + pick(
                                "UNBOUNDED FOLLOWING",
                                "CURRENT ROW",
                                "1 FOLLOWING",
                                "70 FOLLOWING"));
    return switch (random.nextInt(total ? 7 : 3)) {
      case 0 -> pick("rank()", "dense_rank()", "percent_rank()", "cume_dist()") + " OVER (%s)";
      case 1, 2 -> sum.replace("%", "%%") + " OVER (%s" + frame + ")";
      case 3 -> pick("row_number()", "ntile(7)", "ntile(k + 1)") + " OVER (%s)";
      case 4 ->
          pick("lag", "lead")
              + pick("(id)", "(n, 3, -1::bigint)", "(id, -2)", "(id, 400)", "(id, k)")
              + " OVER (%s)";
      case 5 ->
          pick("first_value(id)", "last_value(id)", "nth_value(id, 3)") + " OVER (%s" + frame + ")";
      default -> "md5(string_agg(k::text, ',') OVER (%s" + frame + "))";
    };
  }

  private String partition() {
    return pick("", "PARTITION BY k", "PARTITION BY k", "PARTITION BY k > 0, id / 1000");
  }

  private String where() {
    return oneIn(3) ? " WHERE " + pick("id % 3 > 0", "k > 2", "id < 4", "id < 0") : "";
  }

  private String filter() {
    return oneIn(5) ? " FILTER (WHERE " + pick("id % 2 > 0", "k > 3") + ")" : "";
  }

  private String some(Supplier<String> item) {
    return Stream.generate(item).limit(1 + random.nextInt(3)).collect(Collectors.joining(", "));
  }

  private String orNull(String value) {
    return oneIn(15) ? "NULL" : value;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }
}
