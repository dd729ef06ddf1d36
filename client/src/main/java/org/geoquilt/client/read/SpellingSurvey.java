package org.geoquilt.client.read;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.crs.SystemColumn;
import org.geoquilt.data.format.NullSpellings;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.data.type.Type;

/**
 * A reading of a whole file that finds out how it writes dates and numbers. A value is evidence
 * only if it can be read in just one way: 17/04/2026 puts the day first, and 1,5 has a decimal
 * comma.
 */
final class SpellingSurvey implements RowVisitor {
  /** No date or number is longer, and long values are not worth matching. */
  private static final int LONGEST_VALUE = 80;

  /** What the values of one field show. */
  private static final class Evidence {
    /** For each order, the first date that rules it out, with its place. */
    final Map<DateOrder, String> refuted = new EnumMap<>(DateOrder.class);

    final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
    boolean onlyNumbers = true;
    boolean isCoordinate;
  }

  private final InputOptions hints;
  private final boolean isSystemGiven;
  private final Map<String, Evidence> fields = new HashMap<>();
  private Heading heading;
  private List<SystemColumn> systems;

  /** Whether the coordinates of the present row are degrees. */
  private boolean inDegrees;

  SpellingSurvey(InputFile file) {
    hints = file.hints();
    isSystemGiven = file.isSystemGiven();
    file.visit(this);
  }

  @Override
  public void heading(Heading heading) {
    this.heading = heading;
    systems =
        isSystemGiven
            ? List.of()
            : SystemColumn.among(heading.fields().stream().map(Column::name).toList());
  }

  @Override
  public void row(InputRow row) {
    inDegrees =
        hints.inDegrees()
            && systems.stream()
                .filter(column -> column.position() < row.values().size())
                .flatMapToInt(column -> column.named(row.values().get(column.position())).stream())
                .allMatch(CrsTables::isInDegrees);
    for (int at = 0; at < row.values().size(); at++) {
      String value = row.values().get(at);
      if (value != null && !NullSpellings.includes(value)) {
        Evidence evidence = of(heading.field(at).name());
        evidence.isCoordinate = heading.isCoordinate(at);
        if (value.length() > LONGEST_VALUE) {
          evidence.onlyNumbers = false;
        } else {
          noteNumber(evidence, value.strip());
          noteDate(evidence, value.strip(), row.place());
        }
      }
    }
  }

  private void noteNumber(Evidence evidence, String value) {
    if (!evidence.onlyNumbers && evidence.marks.size() == DecimalMark.values().length) {
      return;
    }
    String withPoint = DecimalMark.POINT.read(value);
    String withComma = DecimalMark.COMMA.read(value);
    if (withPoint == null && withComma == null) {
      evidence.onlyNumbers &= TypeInference.of(value) != Type.TEXT;
    } else if (withComma == null) {
      evidence.marks.add(DecimalMark.POINT);
    } else if (withPoint == null) {
      // Points alone prove nothing outside a coordinate, since 192.168.100.200 is an address.
      if (value.contains(",") || (evidence.isCoordinate && !inDegrees)) {
        evidence.marks.add(DecimalMark.COMMA);
      }
    } else if (!withPoint.equals(withComma) && evidence.isCoordinate && inDegrees) {
      evidence.marks.add(value.contains(",") ? DecimalMark.COMMA : DecimalMark.POINT);
    }
  }

  private static void noteDate(Evidence evidence, String value, String place) {
    List<DateOrder> possible =
        DateSpelling.of(value).map(DateSpelling::possibleOrders).orElse(List.of());
    for (DateOrder order : DateOrder.values()) {
      if (!possible.isEmpty() && !possible.contains(order)) {
        evidence.refuted.computeIfAbsent(order, _ -> "\"" + value + "\" in " + place);
      }
    }
  }

  private Evidence of(String field) {
    return fields.computeIfAbsent(field, _ -> new Evidence());
  }

  /** For each order that a date of the field rules out, the first such date and its place. */
  Map<DateOrder, String> refutedOrders(String field) {
    return fields.getOrDefault(field, new Evidence()).refuted;
  }

  Set<DecimalMark> marks(String field) {
    return fields.getOrDefault(field, new Evidence()).marks;
  }

  /** The marks of the fields that hold only numbers, or of the coordinates alone. */
  Set<DecimalMark> marksOfFile(boolean onlyCoordinates) {
    Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
    for (Evidence each : fields.values()) {
      if (each.isCoordinate || (each.onlyNumbers && !onlyCoordinates)) {
        marks.addAll(each.marks);
      }
    }
    return marks;
  }
}
