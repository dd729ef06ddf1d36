package org.geoquilt.client.load;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.data.type.Column;

/**
 * Gives the fields of one load's files names that SQL can use without quotes. Those of one file
 * differ, and a field that is spelt alike has the same name in every file. For any threads.
 *
 * <p>Such a name can lose what tells two fields apart, as in "age &lt;18" and "age &gt;18". The
 * table therefore keeps the {@link #newFields fields' own spellings} for later loads.
 */
final class ColumnNaming {
  static final String GEOMETRY = "geom";
  private static final int MAX_NAME_BYTES = 63;

  /** The count tells apart the fields of one heading that have the very same name. */
  private record Field(String name, int count) {}

  private final Map<Field, String> given = new HashMap<>();
  private final List<Column> columns;
  private final int drawn;
  private final Set<String> existing;

  /** By a column's name, the field that it was made for, as far as that is known. */
  private final Map<String, String> fields;

  /** The columns that were made for a field, and whose own names are those of no known field. */
  private final Set<String> displaced;

  /** The new columns that share their usual name with another, so that order gave them theirs. */
  private final Set<String> namesakes = new HashSet<>();

  /** The table's geometry takes no field. */
  ColumnNaming(TargetColumns columns) {
    this.columns = columns.all();
    drawn = columns.drawn();
    existing =
        IntStream.range(0, columns.all().size())
            .filter(at -> at != drawn)
            .mapToObj(at -> columns.all().get(at).name())
            .collect(Collectors.toSet());
    fields = new LinkedHashMap<>(columns.fields());
    Iterator<Field> counted = counted(fields.values()).iterator();
    fields.keySet().forEach(column -> given.put(counted.next(), column));
    displaced = Set.copyOf(Sets.difference(fields.keySet(), Set.copyOf(fields.values())));
  }

  OfFile nextFile(InputFile file) {
    boolean hasGeometryColumn = columns.stream().anyMatch(each -> each.name().equals(GEOMETRY));
    boolean givesGeometryName =
        existing.contains(GEOMETRY)
            || (hasGeometryColumn
                && columns.stream().filter(each -> each.type().isSpatial()).count() > 1
                && columnOfGeometry(file.firstHeading(), file.hints()) != drawn);
    return new OfFile(
        !displaced.isEmpty() && hasTablesOwnNames(file.wholeHeading().fields()), givesGeometryName);
  }

  /**
   * Returns the position of the column that takes a file's geometry, or -1. A geometry that is
   * named after a spatial column belongs there, unless the options name its fields or another field
   * has that name. Every other column is filled by name.
   */
  int columnOfGeometry(Heading heading, InputOptions hints) {
    return heading.geometryNames().stream()
        .filter(_ -> hints.wkt() == null && hints.longitude() == null)
        .map(this::usual)
        .mapToInt(
            name ->
                Iterables.indexOf(
                    columns, each -> each.type().isSpatial() && each.name().equals(name)))
        .filter(at -> at >= 0)
        .filter(
            at ->
                at == drawn
                    || heading.fields().stream()
                        .noneMatch(field -> usual(field.name()).equals(columns.get(at).name())))
        .findFirst()
        .orElse(drawn);
  }

  /**
   * Whether a file, as an export does, names the columns and not the fields that they were made
   * for. It does if all its names are columns, and one of them was made up for another field and is
   * itself no field that the table knows. That is decided once for a whole file, so that no field
   * changes its column from one GeoJSON feature to the next.
   */
  private boolean hasTablesOwnNames(List<Column> heading) {
    Set<String> names = heading.stream().map(Column::name).collect(Collectors.toSet());
    return names.size() == heading.size()
        && existing.containsAll(names)
        && !Collections.disjoint(names, displaced);
  }

  /**
   * The name that a field gets if no other has it. One that is spelt as a column keeps its name.
   */
  String usual(String field) {
    return existing.contains(field) ? field : cut(plain(field), "");
  }

  /** By name, the new columns that their names do not tie to one field, and those fields. */
  synchronized Map<String, String> newFields() {
    Map<String, String> added = new LinkedHashMap<>();
    fields.forEach(
        (column, field) -> {
          boolean isLossy = namesakes.contains(column) || !lostMeaning(field).isEmpty();
          if (isLossy && !existing.contains(column) && !field.isBlank()) {
            added.put(column, field);
          }
        });
    return added;
  }

  private static String plain(String field) {
    String plain =
        field.strip().toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{M}\\p{N}_]+", "_");
    return plain.isEmpty() ? "unnamed" : plain;
  }

  /** Returns as much of a name as leaves room for the suffix, and the suffix. */
  private static String cut(String name, String suffix) {
    StringBuilder start = new StringBuilder();
    int bytes = suffix.length();
    for (int letter : name.codePoints().toArray()) {
      bytes += Utf8.encodedLength(Character.toString(letter));
      if (bytes <= MAX_NAME_BYTES) {
        start.appendCodePoint(letter);
      }
    }
    return start + suffix;
  }

  /**
   * Returns what a field says and its usual name does not: its symbols, and an end that was cut.
   */
  private static String lostMeaning(String field) {
    String plain = plain(field);
    return field.replaceAll("[^\\p{Sm}\\p{Sc}\\p{So}%\u2030]", "")
        + plain.substring(cut(plain, "").length());
  }

  private static List<Field> counted(Collection<String> names) {
    Map<String, Integer> counts = new HashMap<>();
    List<Field> counted = new ArrayList<>();
    names.forEach(name -> counted.add(new Field(name, counts.merge(name, 1, Integer::sum))));
    return counted;
  }

  /** The names in one file, for one thread. No two of its fields ever get the same. */
  final class OfFile {
    private final Map<String, Field> owners = new HashMap<>();
    private final boolean hasTablesOwnNames;

    /** Whether {@link #GEOMETRY} is a column that this file's geometry leaves to a field. */
    private final boolean givesGeometryName;

    private OfFile(boolean hasTablesOwnNames, boolean givesGeometryName) {
      this.givesGeometryName = givesGeometryName;
      this.hasTablesOwnNames = hasTablesOwnNames;
    }

    List<String> of(List<Column> heading) {
      List<String> spelt = heading.stream().map(Column::name).toList();
      if (hasTablesOwnNames) {
        return spelt;
      }
      List<Field> own = counted(spelt);
      synchronized (ColumnNaming.this) {
        own.stream().filter(given::containsKey).forEach(this::claim);
        return own.stream().map(this::claim).toList();
      }
    }

    private String claim(Field field) {
      String name = given.computeIfAbsent(field, _ -> choose(field.name()));
      Field owner = owners.computeIfAbsent(name, _ -> field);
      if (!owner.equals(field)) {
        throw new IllegalArgumentException(
            "it has both \"%s\" and \"%s\", which in other files are the one column %s"
                .formatted(owner.name(), field.name(), name));
      }
      return name;
    }

    private String choose(String field) {
      Optional<String> known = madeForOtherCaseOf(field);
      if (known.isPresent()) {
        return known.get();
      }
      String usual = usual(field);
      String name = usual;
      for (int number = 2; !isFree(name, field); number++) {
        name = cut(usual, "_" + number);
        namesakes.addAll(List.of(usual, name));
      }
      if (!existing.contains(name)) {
        fields.putIfAbsent(name, field);
      }
      return name;
    }

    /** Returns the column of the one known field that differs from this only in letter case. */
    private Optional<String> madeForOtherCaseOf(String field) {
      Set<String> columns = Maps.filterValues(fields, field::equalsIgnoreCase).keySet();
      return columns.stream()
          .filter(column -> columns.size() == 1 && !owners.containsKey(column))
          .findAny();
    }

    /** A field that leaves out the symbols altogether, such as "area ha", contradicts nothing. */
    private boolean isFree(String name, String field) {
      String meaning = lostMeaning(field);
      String known = lostMeaning(fields.getOrDefault(name, ""));
      return (!name.equals(GEOMETRY) || givesGeometryName)
          && !owners.containsKey(name)
          && (meaning.isEmpty() || known.isEmpty() || known.equals(meaning));
    }
  }
}
