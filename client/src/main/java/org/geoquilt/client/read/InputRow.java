package org.geoquilt.client.read;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.locationtech.jts.geom.Geometry;

/**
 * One row of a file.
 *
 * @param place where a person finds it, such as "line 7"
 * @param values one for each field of the latest heading, and then of the geometry; null is NULL
 * @param shape gives the geometry with its SRID, or null; throws SqlException if the row is bad,
 *     and then the values mean nothing
 * @param original the row as nearly as text can show it
 * @param doubtful the position of a value that, if it is bad, shows that the file was cut; or -1
 * @param system gives, by a field's name, the SRID of a shape there that names none; throws
 *     SqlException if that is not known
 */
public record InputRow(
    String place,
    List<String> values,
    Supplier<Geometry> shape,
    Supplier<String> original,
    int doubtful,
    ToIntFunction<String> system) {
  InputRow(
      String place,
      List<String> values,
      Supplier<Geometry> shape,
      ToIntFunction<String> system,
      Supplier<String> original) {
    this(place, values, shape, original, -1, system);
  }

  /** Returns this row with a check that throws SqlException if it is bad. */
  InputRow checkedBy(Runnable check) {
    Supplier<Geometry> checked =
        () -> {
          check.run();
          return shape.get();
        };
    return new InputRow(place, values, checked, original, doubtful, system);
  }

  /** Returns this row of a file that says that some fields' shapes are not in the row's system. */
  InputRow withUnknownSystemOf(Set<String> fields) {
    ToIntFunction<String> known =
        field -> {
          if (fields.contains(field)) {
            throw bad(
                "the file's system for it is unknown, or has no EPSG code; load it into a geometry"
                    + " column without an SRID, or name the system of all shapes with --from-srid");
          }
          return system.applyAsInt(field);
        };
    return new InputRow(place, values, shape, original, doubtful, known);
  }

  InputRow perhapsCutIn(int value) {
    return new InputRow(place, values, shape, original, value, system);
  }

  /** The failure of a file whose last row this is. */
  public IllegalArgumentException cutShort(SqlException sign) {
    return new IllegalArgumentException(
        "it seems to be cut short in %s, which has no line end: %s"
            .formatted(place, sign.getMessage()),
        sign);
  }

  static SqlException bad(String reason) {
    return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, reason);
  }
}
