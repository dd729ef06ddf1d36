package org.geoquilt.data.format;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Where PostgreSQL lets a keyword serve as a name without quotes. */
public final class Keywords {
  private static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true union
          unique user using variadic when where window with""");

  private static final Set<String> FUNCTION_ONLY =
      words(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample
          verbose""");

  private static final Set<String> COLUMN_ONLY =
      words(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest
          xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable""");

  private static final Set<String> LABELS_THAT_NEED_AS =
      words(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  /** Functions that are written without brackets. */
  private static final Set<String> NILADIC =
      words(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user""");

  private Keywords() {}

  /** Returns each keyword that is not free, with its category as {@code pg_get_keywords} has it. */
  public static Map<String, String> categories() {
    Map<String, String> all = new TreeMap<>();
    RESERVED.forEach(word -> all.put(word, "R"));
    FUNCTION_ONLY.forEach(word -> all.put(word, "T"));
    COLUMN_ONLY.forEach(word -> all.put(word, "C"));
    return all;
  }

  public static boolean mayNameColumn(String word) {
    return !RESERVED.contains(word) && !FUNCTION_ONLY.contains(word);
  }

  static boolean mayNameAnything(String word) {
    return mayNameColumn(word) && !COLUMN_ONLY.contains(word);
  }

  public static boolean mayNameFunction(String word) {
    return !RESERVED.contains(word);
  }

  public static boolean mayLabelWithoutAs(String word) {
    return !LABELS_THAT_NEED_AS.contains(word);
  }

  public static boolean isNiladicFunction(String word) {
    return NILADIC.contains(word);
  }

  private static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }
}
