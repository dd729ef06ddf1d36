package org.geoquilt.peers.changes;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.peers.changes.RandomValues.Field;

/**
 * Writes one statement, which is often but not always valid. Nothing reads or writes a serial
 * column, whose numbers depend on the order of the rows.
 *
 * @param relations the tables and views that exist, each with all columns but a serial one
 */
record ChangeGenerator(RandomValues values, Map<String, List<Field>> relations) {
  static final String SERIAL = "sid";
  static final List<String> TABLES = List.of("t0", "t1", "t2", "t3");

  /** A statement of any kind. COPY has its data after the first line. */
  String any() {
    String table = values.among(TABLES);
    if (!isUsable(table)) {
      return relations.containsKey(table) ? "DROP TABLE " + table + " CASCADE" : creation(table);
    }
    String other = values.among(relations.keySet().stream().filter(this::isUsable).toList());
    return switch (values.random().nextInt(20)) {
      case 0, 1 -> insertSelect(table, other);
      case 2, 3 -> joinedChange(table, other);
      case 7, 8 -> merge(table, other);
      case 4, 5 -> viewChange(other);
      case 6 ->
          values.pick(
              "DROP TABLE " + table,
              "DROP TABLE " + table + " CASCADE",
              "ALTER TABLE " + table + " RENAME TO " + values.among(TABLES));
      default -> confinedTo(table);
    };
  }

  boolean isUsable(String relation) {
    return !relations.getOrDefault(relation, List.of()).isEmpty();
  }

  /** A statement that reads and writes no other table. */
  String confinedTo(String table) {
    List<Field> fields = relations.get(table);
    return switch (values.random().nextInt(20)) {
      case 0, 1, 2 -> insert(table);
      case 3, 4 -> insert(table) + onConflict(table);
      case 5, 6, 7 -> copy(table);
      case 8, 9, 10, 11, 12 -> removal(table);
      case 13 -> values.oneIn(2) ? "TRUNCATE " + table : viewOf(table);
      case 14 ->
          "ALTER TABLE %s RENAME %s TO %s".formatted(table, values.among(fields).name(), name());
      default ->
          "ALTER TABLE " + table + " " + several(values.oneIn(3) ? 3 : 1, () -> alteration(table));
    };
  }

  /** An UPDATE or a DELETE. */
  String removal(String table) {
    List<Field> fields = relations.get(table);
    return values.oneIn(4)
        ? "DELETE FROM " + table + where(fields)
        : "UPDATE %s SET %s%s".formatted(table, assignments(table, "", fields), where(fields));
  }

  private String creation(String table) {
    List<String> usable = relations.keySet().stream().filter(this::isUsable).toList();
    String start = "CREATE TABLE " + table;
    if (!usable.isEmpty() && values.oneIn(4)) {
      String model = values.among(usable);
      return values.oneIn(2)
          ? start + " AS " + selection(model)
          : start + " (LIKE " + model + " INCLUDING ALL)";
    }
    List<Field> fields = new ArrayList<>();
    Stream.of("a", "b", "c", "year").forEach(name -> fields.add(new Field(name, values.type())));
    fields.add(values.random().nextInt(4), new Field("geom", "geometry"));
    String serial =
        values.oneIn(3) ? ", " + SERIAL + values.pick(" serial", " serial PRIMARY KEY") : "";
    return start + " (" + each(fields, field -> column(field, fields)) + serial + ")";
  }

  private String column(Field field, List<Field> others) {
    List<Field> rest =
        others.stream()
            .filter(other -> !other.equals(field) && other.isNumber() == field.isNumber())
            .toList();
    String rule =
        switch (values.random().nextInt(30)) {
          case 0 -> " NOT NULL DEFAULT " + values.literal(field);
          case 1, 2, 3, 4 -> " DEFAULT " + values.literal(field);
          case 5 -> field.isShape() ? "" : values.pick(" UNIQUE", " PRIMARY KEY");
          case 6 -> " CHECK (" + values.condition("", List.of(field)) + ")";
          case 7, 8 -> " GENERATED ALWAYS AS (" + values.computed(field, "", rest) + ") STORED";
          default -> "";
        };
    return field.name() + " " + field.type() + rule;
  }

  private String alteration(String table) {
    List<Field> fields = relations.get(table);
    Field field = values.among(fields);
    Field retyped = new Field(field.name(), values.type());
    String alter = "ALTER " + field.name();
    String constraint = table + "_" + field.name() + values.pick("_key", "_check", "_check1");
    return switch (values.random().nextInt(14)) {
      case 0, 1, 2 -> "ADD " + column(new Field(name(), values.type()), fields);
      case 3, 4 -> "DROP " + field.name();
      case 5 -> alter + " TYPE " + retyped.type();
      case 6 ->
          alter + " TYPE " + retyped.type() + " USING " + values.computed(retyped, "", fields);
      case 7 -> alter + values.pick(" SET NOT NULL", " DROP NOT NULL", " DROP DEFAULT");
      case 8 -> alter + " SET DEFAULT " + values.literal(field);
      case 9 -> "ADD CHECK (" + values.condition("", fields) + ")";
      case 10 ->
          field.isShape()
              ? "DROP " + field.name()
              : values.pick("ADD UNIQUE (%s)", "ADD PRIMARY KEY (%s)").formatted(field.name());
      case 11 -> values.pick("ADD " + SERIAL + " serial UNIQUE", "DROP IF EXISTS " + SERIAL);
      default -> "DROP CONSTRAINT IF EXISTS " + values.pick(constraint, table + "_pkey");
    };
  }

  private String insert(String table) {
    List<Field> fields = some(table);
    Supplier<String> row =
        () ->
            "(" + each(fields, field -> values.oneIn(6) ? "DEFAULT" : values.literal(field)) + ")";
    return "INSERT INTO %s (%s) VALUES %s"
        .formatted(table, each(fields, Field::name), several(6, row));
  }

  private String onConflict(String table) {
    List<Field> fields = relations.get(table);
    String update =
        " ON CONFLICT %s DO UPDATE SET %s"
            .formatted(
                values.pick(
                    "(" + values.among(fields).name() + ")", "ON CONSTRAINT " + table + "_pkey"),
                assignments(table, values.pick("excluded.", table + "."), fields));
    return values.pick(
        " ON CONFLICT DO NOTHING",
        update,
        update + " WHERE " + values.condition(table + ".", fields));
  }

  private String merge(String table, String other) {
    List<Field> fields = relations.get(table);
    List<Field> theirs = relations.get(other);
    List<Field> filled = some(table);
    Supplier<String> clause =
        () ->
            values.oneIn(3)
                ? " WHEN NOT MATCHED AND %s THEN INSERT (%s) VALUES (%s)"
                    .formatted(
                        values.condition("", theirs),
                        each(filled, Field::name),
                        each(filled, field -> values.computed(field, "", theirs)))
                : " WHEN MATCHED AND %s THEN %s"
                    .formatted(
                        values.oneIn(2)
                            ? values.condition("x.", fields)
                            : values.condition("o.", theirs),
                        values.pick(
                            "DELETE",
                            "DO NOTHING",
                            "UPDATE SET " + assignments(table, "o.", theirs)));
    return "MERGE INTO %s x USING %s o ON %s".formatted(table, other, link(fields, theirs))
        + Stream.generate(clause).limit(values.pick(1, 2, 4)).collect(joining());
  }

  String copy(String table) {
    List<Field> fields = some(table);
    Supplier<String> row =
        () ->
            fields.stream()
                .map(field -> Objects.requireNonNullElse(values.text(field), "\\N"))
                .collect(joining("\t", "", "\n"));
    return "COPY %s (%s) FROM STDIN\n".formatted(table, each(fields, Field::name))
        + Stream.generate(row).limit(values.pick(2, 5, 40)).collect(joining());
  }

  private String insertSelect(String table, String other) {
    List<Field> fields = some(table);
    List<Field> theirs = relations.get(other);
    return "INSERT INTO %s (%s) SELECT %s FROM %s WHERE %s AND (SELECT count(*) FROM %s) < 200%s"
        .formatted(
            table,
            each(fields, Field::name),
            each(fields, field -> values.computed(field, "", theirs)),
            other,
            values.condition("", theirs),
            other,
            theirs.getFirst().isNumber()
                ? " ORDER BY " + other + "." + theirs.getFirst().name()
                : "");
  }

  /** New values come from the row itself, since it may have several matches. */
  private String joinedChange(String table, String other) {
    List<Field> fields = relations.get(table);
    String link =
        link(fields, relations.get(other)) + " AND " + values.condition("o.", relations.get(other));
    String set = "UPDATE " + table + " x SET " + assignments(table, "x.", fields);
    String delete = "DELETE FROM " + table + " x";
    return values.pick(
        set + " FROM " + other + " o WHERE " + link,
        set + " WHERE EXISTS (SELECT FROM " + other + " o WHERE " + link + ")",
        delete + " USING " + other + " o WHERE " + link,
        delete + " WHERE NOT EXISTS (SELECT FROM " + other + " o WHERE " + link + ")");
  }

  private String link(List<Field> ours, List<Field> theirs) {
    List<String> links = new ArrayList<>();
    for (Field one : ours) {
      for (Field other : theirs) {
        if (one.isShape() && other.isShape()) {
          links.add("ST_Intersects(x.%s, o.%s)".formatted(one.name(), other.name()));
        } else if (one.type().equals(other.type())) {
          links.add("x.%s = o.%s".formatted(one.name(), other.name()));
        }
      }
    }
    return links.isEmpty() ? values.condition("x.", ours) : values.among(links);
  }

  private String viewChange(String source) {
    return values.pick(
        viewOf(source),
        viewOf(source),
        "CREATE MATERIALIZED VIEW m0 AS " + selection(source) + values.pick("", " WITH NO DATA"),
        "REFRESH MATERIALIZED VIEW m0",
        values.pick("DROP VIEW v0", "DROP VIEW v1 CASCADE", "DROP MATERIALIZED VIEW m0 CASCADE"));
  }

  private String viewOf(String source) {
    // PostgreSQL lets a view read itself, and fails only when it is used.
    return (source.startsWith("t") ? "CREATE OR REPLACE VIEW " : "CREATE VIEW ")
        + values.pick("v0", "v1")
        + " AS "
        + selection(source);
  }

  private String selection(String source) {
    String columns = values.oneIn(4) ? "*" : each(some(source), Field::name);
    return "SELECT " + columns + " FROM " + source + where(relations.get(source));
  }

  private String assignments(String table, String alias, List<Field> fields) {
    return each(
        Stream.generate(() -> values.among(relations.get(table))).limit(2).distinct().toList(),
        field -> field.name() + " = " + values.computed(field, alias, fields));
  }

  private String where(List<Field> fields) {
    return values.oneIn(6) ? "" : " WHERE " + values.condition("", fields);
  }

  private List<Field> some(String relation) {
    List<Field> all = relations.get(relation);
    List<Field> some = all.stream().filter(_ -> !values.oneIn(4)).toList();
    return some.isEmpty() ? all : values.oneIn(4) ? some.reversed() : some;
  }

  private String name() {
    return values.pick("a", "b", "c", "d", "e", "year", "geom", "\"text\"");
  }

  private String several(int most, Supplier<String> item) {
    return Stream.generate(item).limit(values.random().nextInt(most) + 1L).collect(joining(", "));
  }

  private static String each(List<Field> fields, Function<Field, String> text) {
    return fields.stream().map(text).collect(joining(", "));
  }
}
