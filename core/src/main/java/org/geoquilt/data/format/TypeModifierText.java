package org.geoquilt.data.format;

import java.util.List;
import java.util.Locale;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.data.type.TypeModifiers.Fraction;
import org.geoquilt.data.type.TypeModifiers.Length;
import org.geoquilt.data.type.TypeModifiers.None;
import org.geoquilt.data.type.TypeModifiers.Padded;
import org.geoquilt.data.type.TypeModifiers.Precision;
import org.geoquilt.data.type.TypeModifiers.Shape;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Reads the words in a type's brackets, as PostgreSQL's {@code typmod_in} functions do. */
public final class TypeModifierText {
  private TypeModifierText() {}

  public static TypeModifiers parse(Column column) {
    return parse(column.type(), column.modifiers());
  }

  public static TypeModifiers parse(Type type, List<String> words) {
    if (words.isEmpty()) {
      return new None();
    }
    int most = type.isSpatial() || type == Type.NUMERIC || type.element() != null ? 2 : 1;
    if (words.size() > most) {
      throw invalid("too many modifiers for type " + type.sqlName());
    }
    int second = words.size() > 1 ? number(words.get(1), -1000, 999_999) : 0;
    return switch (type) {
      case VARCHAR -> new Length(number(words.getFirst(), 1, 10_485_760));
      case BPCHAR -> new Padded(new Length(number(words.getFirst(), 1, 10_485_760)));
      case NUMERIC ->
          new Precision(number(words.getFirst(), 1, 1000), number("" + second, -1000, 1000));
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          new Fraction(
              Math.min(6, number(words.getFirst(), 0, 1000)),
              type == Type.TIME ? 0 : Times.START_OF_2000);
      case GEOMETRY -> shape(words.getFirst(), Math.max(second, 0));
      case GEOGRAPHY -> shape(words.getFirst(), second > 0 ? second : Geometries.WGS_84);
      default ->
          throw type == Type.INTERVAL || type.element() != null
              ? SqlException.unsupported("a modifier for type " + type.sqlName())
              : new SqlException(
                  SqlState.SYNTAX_ERROR, "type modifier is not allowed for type " + type.sqlName());
    };
  }

  private static int number(String word, int least, int most) {
    long value = (Long) TextFormat.parse(Type.INTEGER, word);
    if (value < least || value > most) {
      throw invalid("type modifier " + value + " must be between " + least + " and " + most);
    }
    return (int) value;
  }

  private static Shape shape(String word, int srid) {
    for (Dimensions dimensions : Dimensions.values()) {
      if (word.equalsIgnoreCase("Geometry" + dimensions.suffix())) {
        return new Shape(null, dimensions, srid);
      }
      for (GeometryType kind : GeometryType.ALL) {
        if (word.equalsIgnoreCase(kind.title() + dimensions.suffix())) {
          return new Shape(kind, dimensions, srid);
        }
      }
    }
    String kind = word.toUpperCase(Locale.ROOT);
    throw WktReader.CURVED.matcher(kind).matches()
        ? SqlException.unsupported("geometry of type " + kind)
        : invalid("Invalid geometry type modifier: " + word);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
