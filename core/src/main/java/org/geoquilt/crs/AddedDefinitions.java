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
