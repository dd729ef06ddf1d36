package org.geoquilt.expression.function;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.DeferredShape;
import org.locationtech.jts.geom.Geometry;

/** One row's arguments to a function. The accessors with a fallback are for optional ones. */
public record Arguments(List<Type> types, Object[] values) {
  public int size() {
    return values.length;
  }

  public Object get(int index) {
    return values[index];
  }

  public long integer(int index) {
    return (Long) values[index];
  }

  public long integer(int index, long fallback) {
    return index < values.length ? integer(index) : fallback;
  }

  public boolean truth(int index, boolean fallback) {
    return index < values.length ? integer(index) != 0 : fallback;
  }

  public double real(int index) {
    return (Double) values[index];
  }

  public double real(int index, double fallback) {
    return index < values.length ? real(index) : fallback;
  }

  public BigDecimal numeric(int index) {
    return (BigDecimal) values[index];
  }

  public String text(int index) {
    return (String) values[index];
  }

  public String text(int index, String fallback) {
    return index < values.length ? text(index) : fallback;
  }

  /** Any argument in its text form, or null. */
  public String printed(int index) {
    return values[index] == null ? null : TextFormat.print(types.get(index), values[index]);
  }

  public Interval interval(int index) {
    return (Interval) values[index];
  }

  public byte[] bytes(int index) {
    return (byte[]) values[index];
  }

  public List<?> array(int index) {
    return (List<?>) values[index];
  }

  public Geometry shape(int index) {
    return (Geometry) values[index];
  }

  /** All the shapes, those in arrays included. */
  public List<Geometry> shapes() {
    return Arrays.stream(values)
        .flatMap(value -> value instanceof List<?> array ? array.stream() : Stream.of(value))
        .map(value -> value instanceof DeferredShape shape ? shape.whole() : value)
        .filter(Geometry.class::isInstance)
        .map(Geometry.class::cast)
        .toList();
  }

  public static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
