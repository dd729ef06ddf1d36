package org.geoquilt.client.read;

import java.util.List;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/**
 * Describes the rows of a file, up to the next heading.
 *
 * @param fields all but the geometry. One has the type UNKNOWN if only its text can tell. A spatial
 *     one has its SRID as its second modifier
 * @param geometryFields the fields that the geometry is made of. Their values come last in each row
 * @param located whether the file has a geometry
 * @param doubt why a file without a geometry may be meant to have one; or null
 * @param shapeName what a file of features calls its geometry; or null
 * @param csv how a CSV file is laid out; null for other formats
 */
public record Heading(
    List<Column> fields,
    List<Column> geometryFields,
    boolean located,
    String doubt,
    String shapeName,
    CsvLayout csv) {

  private static final Pattern ENCODING =
      Pattern.compile("(?i)(?<=.)[-_. ]*(wk[tb]|geom(etry)?|lon(g|gitude)?|lng|x|easting)$");

  /** For a format whose features have a geometry beside their fields. */
  static Heading ofFeatures(List<Column> fields) {
    return new Heading(fields, List.of(), true, null, null, null);
  }

  /** GEOGRAPHY if the file declares spherical edges, GEOMETRY if planar ones, and else UNKNOWN. */
  public Type declaredShape() {
    return geometryFields.size() == 1 && geometryFields.getFirst().type().isSpatial()
        ? geometryFields.getFirst().type()
        : Type.UNKNOWN;
  }

  /**
   * Returns the names of columns that the geometry may be named after, the likelier first. Fields
   * such as {@code dropoff_wkt} and {@code dropoffLongitude} are named after {@code dropoff}.
   */
  public List<String> geometryNames() {
    String name = geometryFields.isEmpty() ? shapeName : geometryFields.getFirst().name();
    return name == null ? List.of() : List.of(name, ENCODING.matcher(name).replaceFirst(""));
  }

  /** The field of a row's value. */
  public Column field(int value) {
    return value < fields.size() ? fields.get(value) : geometryFields.get(value - fields.size());
  }

  /** Whether a row's value is its X or its Y. */
  boolean isCoordinate(int value) {
    return value >= fields.size() && geometryFields.size() == 2;
  }
}
