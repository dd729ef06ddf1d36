package org.geoquilt.client.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * Schema evolution: changes an existing table so that a later file of the same source fits it. No
 * stored value is lost by a change.
 *
 * <ul>
 *   <li>A file's new fields become columns if it has all of the table's. One that also lacks some
 *       may have renamed them, or be the wrong file, so there the user must ask.
 *   <li>Darwin Core allows a year, a month, a time or a range in each of its dates. A column that
 *       cannot hold such a value becomes text, as it would have if both files had come together.
 * </ul>
 */
final class SchemaEvolution {
  private static final Set<String> DARWIN_CORE_DATES =
      Set.of("eventDate", "dateIdentified", "georeferencedDate");
  private static final Set<Type> DATE_TYPES = Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ);
  private static final Pattern YEAR_MONTH_OR_RANGE =
      Pattern.compile("[12]\\d{3}(-(0[1-9]|1[0-2]))?|[12]\\d{3}[-+\\d:.TZ]*/\\d\\d[-+\\d:.TZ]*");

  /** The columns that become text, the new ones, and the fields to record for those. */
  record Alteration(List<String> widened, List<Column> added, Map<String, String> fields) {
    static final Alteration NONE = new Alteration(List.of(), List.of(), Map.of());

    boolean isEmpty() {
      return widened.isEmpty() && added.isEmpty();
    }

    /** Returns the actions of an ALTER TABLE. */
    List<String> actions() {
      return Stream.concat(
              widened.stream().map(name -> "ALTER COLUMN " + Quoting.name(name) + " TYPE text"),
              added.stream()
                  .map(
                      column ->
                          "ADD COLUMN "
                              + Quoting.name(column.name())
                              + " "
                              + TargetTable.written(column)))
          .toList();
    }

    /** Returns a table's columns as they are after this change. */
    List<Column> applyTo(List<Column> columns) {
      return Stream.concat(
              columns.stream()
                  .map(
                      each ->
                          widened.contains(each.name())
                              ? new Column(each.name(), Type.TEXT)
                              : each),
              added.stream())
          .toList();
    }

    void applyTo(TargetTable table) throws SQLException {
      table.alter(actions());
      table.recordFields(fields);
    }
  }

  private final FileLoad load;
  private final List<InputFile> files;
  private final TargetColumns columns;
  private final Map<String, Column> byName;
  private final ColumnNaming naming;
  private final Set<String> mixedDates = new LinkedHashSet<>();
  private boolean addsColumns;

  SchemaEvolution(FileLoad load, List<InputFile> files, TargetColumns columns) {
    this.load = load;
    this.files = files;
    this.columns = columns;
    byName = Maps.uniqueIndex(columns.all(), Column::name);
    naming = new ColumnNaming(columns);
  }

  /** The result has no actions if the table is to stay as it is. */
  Alteration plan(RowCounter progress) {
    files.forEach(this::examine);
    List<Column> added = new ArrayList<>();
    Map<String, String> fields = Map.of();
    if (addsColumns) {
      progress.begin("Reading", RowCounter.UNKNOWN_TOTAL);
      SchemaInference inference = new SchemaInference(files, columns, progress);
      fields = inference.newFields();
      for (Column column : inference.fieldColumns()) {
        if (!byName.containsKey(column.name())) {
          added.add(column);
        }
      }
    }
    return new Alteration(List.copyOf(mixedDates), added, fields);
  }

  private void examine(InputFile file) {
    Heading heading = file.wholeHeading();
    List<String> names = new ArrayList<>();
    file.blame(() -> names.addAll(naming.nextFile(file).of(heading.fields())));
    Optional<String> added =
        IntStream.range(0, names.size())
            .filter(at -> !heading.field(at).name().isBlank())
            .mapToObj(names::get)
            .filter(name -> !byName.containsKey(name))
            .findFirst();
    if (file.hints().addColumns()) {
      addsColumns = true;
    } else if (added.isPresent() && !load.replace()) {
      file.blame(() -> requireAllColumns(heading, names, added.get()));
      addsColumns = true;
    }
    // With either option, the user has said what becomes of a value that does not fit.
    if (load.rejects() == null && !file.hints().values().round() && heading.csv() != null) {
      findMixedDates(file, heading, names);
    }
  }

  private void requireAllColumns(Heading heading, List<String> names, String added) {
    Set<String> given = new HashSet<>(names);
    heading.geometryFields().forEach(field -> given.add(naming.usual(field.name())));
    for (Column column : columns.all()) {
      checkArgument(
          column.serial() || column.type().isSpatial() || given.contains(column.name()),
          "the table has no column \"%s\", and the file has no \"%s\"; rename one, or give --add-columns",
          added,
          column.name());
    }
  }

  private void findMixedDates(InputFile file, Heading heading, List<String> names) {
    int[] dates =
        IntStream.range(0, names.size())
            .filter(at -> DARWIN_CORE_DATES.contains(heading.field(at).name()))
            .filter(at -> byName.containsKey(names.get(at)))
            .filter(at -> DATE_TYPES.contains(byName.get(names.get(at)).type()))
            .toArray();
    if (dates.length == 0) {
      return;
    }
    file.read(
        new RowVisitor() {
          @Override
          public void heading(Heading same) {}

          @Override
          public void row(InputRow row) {
            for (int at : dates) {
              // The value at the very end of a file may be a date that was cut short.
              if (at < row.values().size()
                  && at != row.doubtful()
                  && isOtherKindOfDate(row.values().get(at), byName.get(names.get(at)).type())) {
                mixedDates.add(names.get(at));
              }
            }
          }
        });
  }

  private static boolean isOtherKindOfDate(String value, Type column) {
    if (value == null) {
      return false;
    }
    Type type = TypeInference.of(value);
    return DATE_TYPES.contains(type)
        ? column == Type.DATE && type != Type.DATE && !value.matches(".*[T ]00:00(:00(\\.0+)?)?Z?")
        : YEAR_MONTH_OR_RANGE.matcher(value).matches();
  }
}
