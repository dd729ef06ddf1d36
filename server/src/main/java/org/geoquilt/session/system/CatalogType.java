package org.geoquilt.session.system;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;

/** How PostgreSQL's catalog and protocol describe a type. */
public final class CatalogType {
  static final List<Type> ALL =
      Arrays.stream(Type.values()).filter(type -> !type.isMatrix()).toList();

  private CatalogType() {}

  /** {@code pg_type.typname}. */
  static String name(Type type) {
    if (type.element() != null && !type.isVector()) {
      return "_" + name(type.element());
    }
    return switch (type) {
      case BOOLEAN -> "bool";
      case SMALLINT -> "int2";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case REAL -> "float4";
      case DOUBLE -> "float8";
      default -> type.name().toLowerCase(Locale.ROOT);
    };
  }

  static Type named(String name) {
    return ALL.stream().filter(type -> name(type).equals(name)).findAny().orElseThrow();
  }

  /** {@code pg_type.typlen}: in bytes, or -1 if it varies. */
  public static int length(Type type) {
    return switch (type) {
      case BOOLEAN, CHAR -> 1;
      case SMALLINT -> 2;
      case INTEGER, REAL, DATE, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> 4;
      case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ, H3INDEX -> 8;
      case INTERVAL, UUID -> 16;
      case NAME -> 64;
      default -> -1;
    };
  }

  /** {@code pg_attribute.atttypmod}. */
  public static int modifier(Column column) {
    return TypeModifierText.parse(column).packed();
  }

  /** The OID of the array of a type, or 0. */
  static int arrayOid(Type type) {
    return Arrays.stream(Type.values())
        .filter(array -> array.element() == type)
        .mapToInt(Type::oid)
        .findAny()
        .orElse(0);
  }

  /** What {@code format_type} prints. */
  public static String format(Column column) {
    String name = column.type().sqlName();
    return switch (TypeModifierText.parse(column)) {
      // In SQL, "character" alone has a length of 1.
      case TypeModifiers.None _ -> name.replaceFirst("^character(?! )", "bpchar");
      case TypeModifiers.Length length -> name + "(" + length.characters() + ")";
      case TypeModifiers.Padded padded -> name + "(" + padded.length().characters() + ")";
      case TypeModifiers.Precision number ->
          name + "(" + number.digits() + "," + number.scale() + ")";
      case TypeModifiers.Fraction time -> name.replaceFirst(" ", "(" + time.decimals() + ") ");
      case TypeModifiers.Shape shape ->
          name + "(" + title(shape) + (shape.srid() == 0 ? "" : "," + shape.srid()) + ")";
    };
  }

  /** What a spatial column demands of its values. */
  static TypeModifiers.Shape shape(Column column) {
    return TypeModifierText.parse(column) instanceof TypeModifiers.Shape shape
        ? shape
        : new TypeModifiers.Shape(null, Dimensions.XY, 0);
  }

  /** Such as {@code MultiPolygonZ}. */
  static String title(TypeModifiers.Shape shape) {
    return (shape.kind() == null ? "Geometry" : shape.kind().title()) + shape.dimensions().suffix();
  }
}
