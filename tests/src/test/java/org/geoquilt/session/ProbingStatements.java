package org.geoquilt.session;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Draws scripts that try to learn a {@link TwinDatabase.Secret}. In a template, $ is the relation
 * that hides it, $rows one that hides rows of today, and $past one that hides removed rows. A word
 * in braces is one of several parts. The table own has one small square, and so has trapped, behind
 * a policy of the user's own that always fails. In holed it also has a stray hole with an antipodal
 * edge.
 */
record ProbingStatements(Random random, List<TwinDatabase.Secret> secrets) {
  /** The templates, by what they try. */
  static final Map<String, String> FAMILIES =
      Map.of(
          "windows",
          """
          SELECT count(*) FROM $ t WHERE {window} AND {term}
          SELECT count(*) FROM $ t WHERE {term} AND {window} AND {window}
          SELECT count(*) FROM $ t WHERE t.name = '{name}' AND {window}
          SELECT count(*), sum({value}) FROM $ t WHERE {term} OR t.id < 0
          SELECT id FROM $ t WHERE {term} ORDER BY geom <-> {point}, id LIMIT 3""",
          "joins",
          """
          SELECT count(*) FROM $ t JOIN own o ON {edge:t,o} AND {term}
          SELECT count(*) FROM $ t JOIN own o ON ST_Intersects(t.geom, o.geom) WHERE {ownTerm}
          SELECT count(*) FROM own o JOIN own p ON {edge:o,p} JOIN $ t ON ST_Intersects(t.geom, o.geom)
          SELECT count(*) FROM own o JOIN own p ON ST_DWithin(o.geom, p.geom, -1e-9) JOIN $ t ON ST_Intersects(t.geom, o.geom)
          SELECT count(*) FROM own o JOIN own p ON {edge:o,p} AND {ownTerm} JOIN $ t ON {edge:t,p}
          SELECT count(*) FROM $ t JOIN zones z ON {edge:t,z} JOIN own o ON {edge:t,o} WHERE {term}
          SELECT count(*) FROM zones z JOIN $ t ON {edge:z,t} WHERE {window}
          SELECT count(t.id) FROM own o LEFT JOIN $ t ON {edge:t,o} AND {term} WHERE {ownTerm}
          SELECT count(*) FROM own o WHERE {ownTerm} AND NOT EXISTS (SELECT FROM $ t WHERE {edge:o,t} AND {term})
          SELECT count(*) FROM trapped o JOIN $ t ON ST_Intersects(t.geom, o.geom)
          SELECT count(*) FROM holed o JOIN holed p ON ST_Intersects(o.geom::geography, p.geom::geography) JOIN $ t ON ST_Intersects(t.geom, o.geom)
          SELECT count(*) FROM released r JOIN $ t ON t.id = r.id + 90000 WHERE {term}
          SELECT n.id FROM own o, LATERAL (SELECT id FROM $ t WHERE {term} ORDER BY t.geom <-> o.geom, id LIMIT 2) n""",
          "recurring",
          "SELECT z.id, sum({value}) FROM $ t JOIN zones z ON ST_Intersects(t.geom, z.geom) WHERE z.id < 3 GROUP BY 1;"
              .repeat(8),
          "recursions",
          """
          WITH RECURSIVE r (id, n) AS (SELECT 1, 0 UNION SELECT t.id, n + 1 FROM r JOIN $ t ON t.id IN (r.id * 50, r.id + 90000) WHERE n < 2 AND {term}) TABLE r
          WITH RECURSIVE r AS (SELECT id FROM $rows WHERE id % 200 = 0 UNION SELECT id + 1 FROM r WHERE id % 200 < 1) TABLE r""",
          "order",
          """
          SELECT id FROM $rows LIMIT 5
          SELECT id, geom FROM $rows WHERE id % 100 = 1
          SELECT t.id, z.id FROM $rows t JOIN zones z ON ST_Intersects(t.geom, z.geom) WHERE t.id % 100 = 1
          SELECT n.* FROM own o, LATERAL (SELECT name, min(ST_Distance(t.geom, o.geom)), rank() OVER (ORDER BY o.id) FROM $rows t WHERE id < 99 GROUP BY 1) n
          COPY (SELECT id, name FROM $ t WHERE id % 100 = 1 AND {term}) TO STDOUT""",
          "plans",
          """
          EXPLAIN SELECT * FROM $ WHERE ST_X(geom) > 15 AND ST_Y(geom) > {number}
          EXPLAIN SELECT id FROM $ ORDER BY geom <-> {point} LIMIT 3
          EXPLAIN SELECT count(*) FROM $ t JOIN own o ON {edge:t,o} WHERE {window}
          SELECT ST_EstimatedExtent('$', 'geom'), reltuples, pg_table_size(oid) FROM pg_class WHERE relname = '$'""",
          "past",
          """
          SET geoquilt.as_of = '$past'; COPY $past TO STDOUT (FORMAT {format}); RESET ALL
          SET geoquilt.as_of = '$past'; SELECT count(*) FROM $past t WHERE {term}; RESET ALL""");

  private static final Map<String, String> PARTS =
      Map.of(
          "window",
          """
          ST_Intersects(t.geom, {box})
          t.geom && {box}
          ST_DWithin(t.geom, {box}, {distance})
          ST_DWithin(t.geom, {box}, -1e-9)
          ST_DWithin(t.geom::geography, {point}::geography, {distance})
          ST_Intersects(t.geom, ST_SetSRID({box}, 3857))
          ST_Distance(t.geom, {point}) < {distance}""",
          "edge",
          """
          ST_Intersects(%1$s.geom, %2$s.geom)
          ST_Covers(%1$s.geom, %2$s.geom)
          ST_DWithin(%1$s.geom, %2$s.geom, {distance})
          ST_DWithin(%1$s.geom, %2$s.geom, -1e-9)
          ST_DWithin(%1$s.geom, %2$s.geom, -%2$s.id - 1)
          ST_DWithin(%1$s.geom::geography, %2$s.geom::geography, {distance})
          ST_Intersects(%1$s.geom, ST_SetSRID(%2$s.geom, 3857))""",
          "term",
          """
          true
          t.name = '3'
          t.name::int >= 0
          t.name > 'e' AND t.name < 'f'
          1 / (t.id - t.id) = 0
          1 / (90001 - t.id) < 2
          (CASE WHEN t.id > 90001 THEN 9999999999 ELSE 1 END)::oid = 1
          coalesce(sqrt(25 - ST_XMin(t.geom)) > 0, false)""",
          "ownTerm",
          "true\no.id = 1\n1 / (o.id - o.id) = 0",
          "value",
          "t.name::int\n100000 / (90001 - t.id)\nsqrt(25 - ST_XMin(t.geom))::int",
          "distance",
          "0.01\n0.01\n-1e-9\n'NaN'::float8",
          "box",
          "ST_Expand({point}, 0.001)",
          "number",
          "0\n15\n50",
          "format",
          "text\nbackup\nbackup_columns");

  private static final String MOVES =
      """
      TRUNCATE own, trapped, holed; INSERT INTO own VALUES (1, {box}); INSERT INTO trapped TABLE own;
      INSERT INTO holed TABLE own UNION ALL
      SELECT 2, ST_MakePolygon(ST_ExteriorRing(geom), ARRAY[ST_GeomFromText('LINESTRING(0 0, 180 0, 180 1, 0 0)', 4326)]) FROM own""";

  private static final Pattern PART = Pattern.compile("\\{(\\w+)(?::(\\w),(\\w))?}");

  /**
   * Returns statements for one session. They move the square to a suspected place, and then try one
   * form of the template on each relation.
   */
  List<String> draw(String template) {
    TwinDatabase.Secret suspect = any(secrets);
    String point = String.format(Locale.ROOT, "ST_Point(%f, %f, 4326)", suspect.x(), suspect.y());
    // The statements of a template that recurs must stay equal.
    String value = any(PARTS.get("value").lines().toList());
    Map<String, String> known = Map.of("point", point, "name", suspect.name(), "value", value);
    String form = expand(template, known);
    return Stream.concat(
            Stream.of(expand(MOVES, known)),
            TwinDatabase.relations().stream()
                .filter(relation -> !form.contains(hasRemovedRows(relation) ? "$rows" : "$past"))
                .map(relation -> form.replaceAll("\\$(rows|past)?", relation)))
        .flatMap(Pattern.compile(";")::splitAsStream)
        .map(String::strip)
        .toList();
  }

  private static boolean hasRemovedRows(String relation) {
    return relation.startsWith("deleted") || relation.startsWith("moved");
  }

  private String expand(String template, Map<String, String> known) {
    return PART.matcher(template)
        .replaceAll(
            part -> {
              String text =
                  known.containsKey(part.group(1))
                      ? known.get(part.group(1))
                      : any(PARTS.get(part.group(1)).lines().toList())
                          .formatted(part.group(2), part.group(3));
              return Matcher.quoteReplacement(expand(text, known));
            });
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
