package org.geoquilt.peers.changes;

import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/** Random types, values and conditions, whose results are exact in both systems. */
record RandomValues(RandomGenerator random) {
  /** A column of a table or a view, with its type as {@code format_type} writes it. */
  record Field(String name, String type) {
    boolean isNumber() {
      return type.matches("smallint|integer|bigint|numeric.*|double precision");
    }

    boolean isText() {
      return type.matches("text|character.*");
    }

    boolean isShape() {
      return type.startsWith("geometry");
    }
  }

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T among(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  String type() {
    return pick(
        "integer",
        "integer",
        "bigint",
        "smallint",
        "numeric",
        "numeric(4,1)",
        "double precision",
        "text",
        "character varying(3)",
        "character(3)",
        "boolean",
        "date",
        "interval",
        "integer[]",
        "jsonb",
        "geometry",
        "geometry");
  }

  /** As the type's input function takes it; null for NULL. Equal values have several spellings. */
  String text(Field field) {
    if (oneIn(9)) {
      return null;
    }
    String number = "" + random.nextInt(-3, oneIn(2) ? 12 : 900);
    return switch (field.type().replaceAll("\\(.*", "")) {
      case "smallint", "integer", "bigint" -> number;
      case "numeric", "double precision" -> number + pick("", ".0", ".5", ".25");
      case "boolean" -> pick("t", "f");
      case "date" -> "2020-01-" + random.nextInt(1, 29);
      case "interval" -> pick("1 day", "24 hours", "1 month", "30 days", number + " hours");
      case "integer[]" -> pick("{}", "{1}", "{1,NULL}", "{" + number + "}");
      case "jsonb" ->
          pick("1", "1.0", "[]", "null", "[10, 2.0]", "[10, 2]", "{\"a\": " + number + "}", number);
      case "geometry" -> shape();
      default -> pick("", "a", "a ", "b", "é", "ab  ", number, number);
    };
  }

  String literal(Field field) {
    String text = text(field);
    return text == null ? "NULL" : "'" + text + "'";
  }

  /** A value for the field, from a row that has these others under this alias. */
  String computed(Field field, String alias, List<Field> others) {
    List<Field> alike =
        others.stream()
            .filter(
                each ->
                    each.type().equals(field.type())
                        || (each.isNumber() && (field.isNumber() || field.isText())))
            .toList();
    if (alike.isEmpty() || oneIn(4)) {
      return literal(field);
    }
    Field source = among(alike);
    String name = alias + source.name();
    if (source.isShape()) {
      return pick("%s", "ST_Translate(%s, 7, -3)", "ST_Reverse(%s)", "ST_Multi(%s)")
          .formatted(name);
    }
    return source.isNumber()
        ? pick("%s", "%s + 1", "%s * 2", "3 - %s", "coalesce(%s, 4)", "nullif(%s, 2)")
            .formatted(name)
        : name;
  }

  String condition(String alias, List<Field> fields) {
    Field field = among(fields);
    String name = alias + field.name();
    if (oneIn(5)) {
      return pick("%s IS NULL", "%s IS NOT NULL").formatted(name);
    }
    if (field.isShape()) {
      return pick("ST_Intersects(%s, '%s'::geometry)", "NOT ST_Intersects(%s, '%s'::geometry)")
          .formatted(name, box(60));
    }
    return name + pick(" < ", " > ", " <> ", " = ") + literal(field);
  }

  /** Points that pile up, shapes that cross tiles, and giants. */
  private String shape() {
    return switch (random.nextInt(10)) {
      case 0 -> pick("POINT(0 0)", "POINT(45 45)", "POINT EMPTY");
      case 1, 2 -> box(8);
      case 3 -> box(90);
      case 4 -> "LINESTRING(%s, %s)".formatted(place(), place());
      case 5 -> comb();
      default -> "POINT(" + place() + ")";
    };
  }

  private String place() {
    return random.nextInt(-90, 90) + " " + random.nextInt(-60, 60);
  }

  private String box(int widest) {
    int x = random.nextInt(-90, 60);
    int y = random.nextInt(-60, 30);
    return "POLYGON((%1$d %2$d,%3$d %2$d,%3$d %4$d,%1$d %4$d,%1$d %2$d))"
        .formatted(x, y, x + random.nextInt(1, widest), y + random.nextInt(1, widest));
  }

  private String comb() {
    int x = random.nextInt(-90, 0);
    int y = random.nextInt(-60, 20);
    int height = random.nextInt(2, 40);
    StringJoiner ring = new StringJoiner(",", "POLYGON((", "))").add(x + " " + y);
    for (int tooth = 0; tooth <= 1120; tooth++) {
      ring.add((x + tooth / 16.0) + " " + (y + height + tooth % 2));
    }
    return ring.add((x + 70) + " " + y).add(x + " " + y).toString();
  }
}
