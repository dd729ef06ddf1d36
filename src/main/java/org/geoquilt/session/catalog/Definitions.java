package org.geoquilt.session.catalog;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.data.Quoting.literal;
import static org.geoquilt.data.Quoting.name;
import static org.geoquilt.session.catalog.View.row;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Rule;
import org.geoquilt.catalog.Sequences;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Column;
import org.geoquilt.data.Quoting;
import org.geoquilt.security.Role;
import org.geoquilt.security.User;

/**
 * The statements that make a snapshot's tables again, empty: all that a backup needs besides rows.
 * Whatever a table's definition can say must be written here, or a restore would lose it.
 *
 * @param users those whose verifiers the reader may see
 */
public record Definitions(
    Supplier<Snapshot> snapshot, Sequences sequences, Supplier<List<User>> users) {
  public List<View> views() {
    return List.of(
        new View(
            "system", "definitions", "position int4, kind text, name text, sql text", this::rows),
        new View(
            "system",
            "snapshot",
            "version int8",
            () -> Stream.<Object[]>of(row(snapshot.get().version()))));
  }

  private Stream<Object[]> rows() {
    List<Object[]> rows = new ArrayList<>();
    for (Table table : snapshot.get().tables()) {
      rows.add(row(rows.size(), "table", table.name(), create(table)));
      if (table.columns().stream().anyMatch(Column::serial)) {
        rows.add(row(rows.size(), "counter", table.name(), advance(table)));
      }
    }
    users.get().forEach(user -> rows.add(row(rows.size(), "user", user.name(), create(user))));
    return rows.stream();
  }

  private static String create(Table table) {
    return Stream.concat(
            table.columns().stream().map(Definitions::column),
            table.rules().stream().map(Definitions::rule))
        .collect(joining(", ", "CREATE TABLE " + name(table.name()) + " (", ")"));
  }

  private static String column(Column column) {
    String type =
        column.serial() ? "serial" + CatalogType.length(column.type()) : CatalogType.format(column);
    return name(column.name()) + " " + type + (column.notNull() ? " NOT NULL" : "");
  }

  private static String rule(Rule rule) {
    return switch (rule) {
      case Rule.Key key ->
          "CONSTRAINT %s %s (%s)"
              .formatted(
                  name(key.name()),
                  key.primary() ? "PRIMARY KEY" : "UNIQUE",
                  key.columns().stream().map(Quoting::name).collect(joining(", ")));
    };
  }

  /** A counter is outside the snapshot, and can only be ahead of it. */
  private String advance(Table table) {
    return "CALL system.advance(%s, %d)"
        .formatted(literal(table.name()), sequences.last(table.id()));
  }

  private static String create(User user) {
    String roles = user.roles().stream().map(Role::sqlName).collect(joining(", "));
    return "CREATE USER %s %s PASSWORD %s%s"
        .formatted(
            name(user.name()),
            user.mayLogIn() ? "LOGIN" : "NOLOGIN",
            literal(user.verifier().text()),
            roles.isEmpty() ? "" : " IN ROLE " + roles);
  }
}
