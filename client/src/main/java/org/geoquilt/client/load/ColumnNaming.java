package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.geoquilt.data.type.Column;

/** Gives the fields of one file names that SQL can use without quotes, and that differ. */
final class ColumnNaming {
  static final String GEOMETRY = "geom";

  /** The count tells apart the fields of one heading that have the very same name. */
  private record Field(String name, int count) {}

  private final Map<Field, String> given = new HashMap<>();
  private final Set<String> taken = new HashSet<>(Set.of(GEOMETRY));
  private final Set<String> existing;

  /** A field that is spelt exactly as an existing column keeps its name. */
  ColumnNaming(Set<String> existing) {
    this.existing = existing;
  }

  List<String> of(List<Column> fields) {
    Map<String, Integer> counts = new HashMap<>();
    List<String> names = new ArrayList<>();
    for (Column field : fields) {
      int count = counts.merge(field.name(), 1, Integer::sum);
      names.add(given.computeIfAbsent(new Field(field.name(), count), _ -> unused(field.name())));
    }
    return names;
  }

  private String unused(String original) {
    String plain = existing.contains(original) ? original : plain(original);
    String name = plain;
    for (int number = 2; !taken.add(name); number++) {
      name = plain + "_" + number;
    }
    return name;
  }

  private static String plain(String name) {
    String plain = name.strip().toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{M}\\p{N}_]+", "_");
    return plain.isEmpty() ? "unnamed" : plain;
  }
}
