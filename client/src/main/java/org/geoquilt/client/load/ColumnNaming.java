package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Column;

/**
 * Gives the fields of one load's files names that SQL can use without quotes. Those of one file
 * differ, and a field that is spelt alike has the same name in every file. For any threads.
 */
final class ColumnNaming {
  static final String GEOMETRY = "geom";

  /** The count tells apart the fields of one heading that have the very same name. */
  private record Field(String name, int count) {}

  private final Map<Field, String> given = new ConcurrentHashMap<>();
  private final Set<String> existing;

  /** A field that is spelt exactly as an existing column keeps its name. */
  ColumnNaming(Set<String> existing) {
    this.existing = existing;
  }

  /** For a table with these columns, of which the geometry takes no field. */
  static ColumnNaming of(List<Column> columns) {
    int tiled = Column.tiledAmong(columns);
    return new ColumnNaming(
        IntStream.range(0, columns.size())
            .filter(at -> at != tiled)
            .mapToObj(at -> columns.get(at).name())
            .collect(Collectors.toSet()));
  }

  OfFile nextFile() {
    return new OfFile();
  }

  /** The name that a field gets if no other has it. */
  String usual(String field) {
    if (existing.contains(field)) {
      return field;
    }
    String plain =
        field.strip().toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{M}\\p{N}_]+", "_");
    return plain.isEmpty() ? "unnamed" : plain;
  }

  /** The names in one file, for one thread. */
  final class OfFile {
    private final Map<String, Field> owners = new HashMap<>();

    List<String> of(List<Column> heading) {
      Map<String, Integer> counts = new HashMap<>();
      List<Field> fields = new ArrayList<>();
      for (Column each : heading) {
        fields.add(new Field(each.name(), counts.merge(each.name(), 1, Integer::sum)));
      }
      fields.stream().filter(given::containsKey).forEach(this::claim);
      return fields.stream().map(this::claim).toList();
    }

    private String claim(Field field) {
      String name = given.computeIfAbsent(field, _ -> unused(usual(field.name())));
      Field owner = owners.computeIfAbsent(name, _ -> field);
      if (!owner.equals(field)) {
        throw new IllegalArgumentException(
            "it has both \"%s\" and \"%s\", which in other files are the one column %s"
                .formatted(owner.name(), field.name(), name));
      }
      return name;
    }

    private String unused(String usual) {
      String name = usual;
      for (int number = 2; name.equals(GEOMETRY) || owners.containsKey(name); number++) {
        name = usual + "_" + number;
      }
      return name;
    }
  }
}
