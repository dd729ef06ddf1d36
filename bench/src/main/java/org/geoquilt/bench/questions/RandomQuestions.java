package org.geoquilt.bench.questions;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Random questions about Atlas's tables: a scan or a join, and a summary of its rows. The work of
 * each is in proportion to the map, and its answer is a few rows at any scale.
 *
 * <p>The rows have the columns {@code id} and {@code other}, which are keys of the two sides,
 * {@code kind}, which has few values, {@code amount}, and {@code geom}, which is a point.
 */
public final class RandomQuestions {
  private final Random random;

  private RandomQuestions(long seed) {
    random = new Random(new Random(seed).nextLong());
  }

  /** Each is named after its own seed. */
  public static List<Question> generate(long firstSeed, int count) {
    return LongStream.range(firstSeed, firstSeed + count)
        .mapToObj(seed -> new Question("random_" + seed, new RandomQuestions(seed).script()))
        .toList();
  }

  private String script() {
    return summary().replace("$rows", "(" + rows() + ") t") + ";\n";
  }

  private String rows() {
    String columns = "SELECT a.id, %s AS other, a.kind, a.amount, %s AS geom FROM %s a";
    boolean points = random.nextInt(3) > 0;
    String first = points ? sightings() : shapes();
    String point = points ? "a.geom" : "ST_StartPoint(ST_ExteriorRing(a.geom))";
    String alone = columns.formatted("a.id / 3", point, first);
    String pairs = columns.formatted("b.id", point, first);
    String second = points || random.nextBoolean() ? shapes() : sightings();
    return switch (random.nextInt(10)) {
      case 0 -> alone;
      case 1, 2 ->
          "%s WHERE %sEXISTS (SELECT 1 FROM %s b WHERE %s)"
              .formatted(alone, pick("", "NOT "), second, spatialCondition());
      case 3 ->
          "%s %s JOIN %s b ON b.id = a.id + 1"
              .formatted(pairs, pick("INNER", "LEFT", "RIGHT", "FULL"), pick(first, second));
      case 4 ->
          "%s CROSS JOIN LATERAL (SELECT id FROM %s n ORDER BY n.geom <-> a.geom, id LIMIT %s) b"
              .formatted(pairs, shapes(), pick("1", "3"));
      default ->
          "%s %s JOIN %s b ON %s"
              .formatted(
                  pairs, pick("INNER", "INNER", "LEFT", "RIGHT"), second, spatialCondition());
    };
  }

  private String sightings() {
    return "(SELECT id, individuals % 5 AS kind, seen_on - DATE '2010-01-01' AS amount, geom"
        + " FROM sightings WHERE "
        + pick(
            "species = 3",
            "species > 1500",
            "id % 16 = 0",
            "seen_on BETWEEN '2020-03-01' AND '2020-05-31'")
        + ")";
  }

  private String shapes() {
    return pick(
        "(SELECT id, length(land_use) AS kind, assessed AS amount, geom FROM parcels)",
        "(SELECT id, length(land_use) AS kind, assessed AS amount, geom FROM parcels WHERE id % 4 = 0)",
        "(SELECT id, severity AS kind, id % 97 AS amount, geom FROM burns WHERE burned_on >= '2020-01-01')",
        "(SELECT id, length(category) AS kind, id % 97 AS amount, geom FROM reserves"
            + " WHERE category NOT IN ('coast', 'river'))");
  }

  private String spatialCondition() {
    return switch (random.nextInt(6)) {
      case 0 -> "ST_DWithin(a.geom, b.geom, 0.0005)";
      case 1 -> "ST_DWithin(a.geom::geography, b.geom::geography, 50)";
      case 2 -> "ST_Intersects(ST_Transform(a.geom, 3857), ST_Transform(b.geom, 3857))";
      case 3 -> "ST_Intersects(a.geom, b.geom)";
      case 4 -> "ST_Intersects(%s, b.geom)".formatted(computed("a.geom"));
      default -> "ST_Intersects(a.geom, %s)".formatted(computed("b.geom"));
    };
  }

  private String computed(String shape) {
    return pick(
            "ST_Expand(%s, 0.0002)",
            "ST_Envelope(%s)", "ST_ConvexHull(%s)", "ST_Translate(%s, 0.003, -0.002)")
        .formatted(shape);
  }

  private String summary() {
    String key = pick("id", "other", "floor(ST_X(geom) * 200) * 1e6 + floor(ST_Y(geom) * 200)");
    String partition = pick("", "PARTITION BY kind ", "PARTITION BY " + key + " ");
    return switch (random.nextInt(8)) {
      case 0, 1 -> "SELECT kind, %s FROM $rows GROUP BY 1 ORDER BY 1".formatted(aggregate());
      case 2, 3 ->
          "SELECT %s, %s FROM $rows GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"
              .formatted(key, aggregate());
      case 4 ->
          "SELECT count(*), sum(w) FROM (SELECT %s OVER (%sORDER BY amount, id, other) AS w FROM $rows) u"
              .formatted(pick("rank()", "lag(amount)", "sum(amount)", "ntile(7)"), partition);
      case 5 ->
          "SELECT count(*), sum(amount) FROM (SELECT amount, row_number() OVER (%sORDER BY amount) AS n FROM $rows) u WHERE n <= 2"
              .formatted(partition);
      case 6 ->
          "SELECT count(*) FROM (SELECT %s FROM $rows %s SELECT id FROM parcels) u"
              .formatted(pick("id", "other"), pick("UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL"));
      default -> "SELECT id, other FROM $rows ORDER BY amount DESC, id, other LIMIT 5 OFFSET 20";
    };
  }

  private String aggregate() {
    return pick(
        "count(*)",
        "round(avg(amount), 3)",
        "count(DISTINCT other)",
        "count(DISTINCT amount)",
        "percentile_disc(0.3) WITHIN GROUP (ORDER BY id)",
        "mode() WITHIN GROUP (ORDER BY amount)",
        "round(ST_Area(ST_ConvexHull(ST_Collect(geom)))::numeric, 9)");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
