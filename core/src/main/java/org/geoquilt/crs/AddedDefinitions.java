package org.geoquilt.crs;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The systems that users have added to {@code spatial_ref_sys}.
 *
 * @param pairs each SRID followed by its definition: a built-in system's code, or a PROJ string
 */
public record AddedDefinitions(List<String> pairs) {
  public static final AddedDefinitions NONE = new AddedDefinitions(List.of());
  public static final String QUERY =
      "SELECT srid::int, CASE WHEN upper(auth_name) IN ('EPSG', 'ESRI') THEN auth_srid::int END, proj4text::text"
          + " FROM public.spatial_ref_sys";

  /**
   * The name of the SQL function that returns the pairs. Like {@code ST_Transform}, which uses
   * them, it needs no right on the table.
   */
  public static final String FUNCTION = "geoquilt_added_systems";

  public static final String CALL = "pg_catalog." + FUNCTION + "()";

  /** Returns an SRID's definition if it is among the pairs, and otherwise the SRID. */
  public static Object definitionAmong(List<?> pairs, int srid) {
    for (int at = 0; at + 1 < pairs.size(); at += 2) {
      if (Integer.toString(srid).equals(pairs.get(at))) {
        return Objects.toString(pairs.get(at + 1), "");
      }
    }
    return srid;
  }

  /** Takes the rows of {@link #QUERY}, as text. */
  public static AddedDefinitions among(List<List<String>> rows) {
    Map<Integer, String> added = new TreeMap<>();
    for (List<String> row : rows) {
      if (row.getFirst() != null && !isBuiltIn(row.getFirst())) {
        added.put(
            Integer.valueOf(row.getFirst()),
            isBuiltIn(row.get(1)) ? row.get(1) : Objects.toString(row.getLast(), ""));
      }
    }
    return new AddedDefinitions(
        added.entrySet().stream()
            .flatMap(each -> Stream.of(each.getKey().toString(), each.getValue()))
            .toList());
  }

  private static boolean isBuiltIn(String code) {
    return code != null && CrsTables.isBuiltIn(Integer.parseInt(code));
  }
}
