package org.geoquilt.expression;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.Interval;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.TextForm;
import org.geoquilt.data.Type;
import org.locationtech.jts.geom.Geometry;

/** One row's arguments to a function. The accessors with a fallback are for optional ones. */
record Arguments(List<Type> types, Object[] values) {
  int size() {
    return values.length;
  }

  Object get(int index) {
    return values[index];
  }

  long integer(int index) {
    return (Long) values[index];
  }

  long integer(int index, long fallback) {
    return index < values.length ? integer(index) : fallback;
  }

  boolean truth(int index, boolean fallback) {
    return index < values.length ? integer(index) != 0 : fallback;
  }

  double real(int index) {
    return (Double) values[index];
  }

  double real(int index, double fallback) {
    return index < values.length ? real(index) : fallback;
  }

  BigDecimal numeric(int index) {
    return (BigDecimal) values[index];
  }

  String text(int index) {
    return (String) values[index];
  }

  String text(int index, String fallback) {
    return index < values.length ? text(index) : fallback;
  }

  /** Any argument in its text form, or null. */
  String printed(int index) {
    return values[index] == null ? null : TextForm.print(types.get(index), values[index]);
  }

  Interval interval(int index) {
    return (Interval) values[index];
  }

  byte[] bytes(int index) {
    return (byte[]) values[index];
  }

  List<?> array(int index) {
    return (List<?>) values[index];
  }

  Geometry shape(int index) {
    return (Geometry) values[index];
  }

  /** All the shapes, those in arrays included. */
  List<Geometry> shapes() {
    return Arrays.stream(values)
        .flatMap(value -> value instanceof List<?> array ? array.stream() : Stream.of(value))
        .filter(Geometry.class::isInstance)
        .map(Geometry.class::cast)
        .toList();
  }

  static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
