package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.data.format.Quoting.literal;
import static org.geoquilt.data.format.Quoting.name;
import static org.geoquilt.session.system.SystemView.row;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.Sequences;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.RoleSettings;
import org.geoquilt.security.User;

/**
 * A schema-only dump: the statements that make a snapshot's tables again, empty, which is all that
 * a backup needs besides rows. Whatever a table's definition can say must be written here, or a
 * restore would lose it.
 *
 * @param accounts present if the reader may see verifiers
 * @param works whether a view's query may give its columns. It may name what is gone in ways that
 *     nothing guards, such as a cast to regclass
 */
public record SchemaDump(
    Supplier<Snapshot> snapshot,
    Sequences sequences,
    Supplier<Optional<Accounts>> accounts,
    Predicate<Table> works) {
  public List<SystemView> views() {
    return List.of(
        new SystemView(
            "system",
            "definitions",
            "position int4, kind text, name text, sql text, types text",
            this::rows),
        new SystemView(
            "system",
            "snapshot",
            "version int8",
            () -> Stream.<Object[]>of(row(snapshot.get().version()))));
  }

  private Stream<Object[]> rows() {
    List<Object[]> rows = new ArrayList<>();
    for (Table table : usedFirst(snapshot.get())) {

      boolean broken = table.view().isPresent() && !works.test(table);
      String kind = table.storesRows() ? "table" : broken ? "broken view" : "view";
      // The rows of a materialised view are kept even if its query cannot be.
      Table kept = broken && table.storesRows() ? table.withRules(List.of()) : table;
      String types = kept.view().isEmpty() || broken ? null : typesOf(kept);
      rows.add(row(rows.size(), kind, table.name(), create(kept), types));
      if (!kind.equals("broken view")) {
        table
            .comments()
            .forEach(
                each ->
                    rows.add(row(rows.size(), "comment", table.name(), comment(kept, each), null)));
      }
      if (table.serial().isPresent()) {
        rows.add(row(rows.size(), "counter", table.name(), advance(table), null));
      }
    }
    accounts.get().ifPresent(all -> addRoles(all, rows));
    return rows.stream();
  }

  private static void addRoles(Accounts accounts, List<Object[]> rows) {
    accounts
        .users()
        .forEach(user -> rows.add(row(rows.size(), "user", user.name(), create(user), null)));
    for (String role : accounts.settings().byRole().keySet()) {
      String alter = "ALTER ROLE " + (role.equals(RoleSettings.ALL) ? "ALL" : name(role));
      accounts
          .settings()
          .of(role)
          .forEach(
              (key, value) -> {
                String parameter =
                    Stream.of(key.split("\\.", -1)).map(Quoting::name).collect(joining("."));
                rows.add(
                    row(
                        rows.size(),
                        "setting",
                        role,
                        alter + " SET " + parameter + " TO " + literal(value),
                        null));
              });
    }
  }

  /** A view keeps its types, whatever a later release makes of its query. */
  private static String typesOf(Table view) {
    return view.namedColumns().stream().map(SchemaDump::typeOf).collect(joining(", "));
  }

  private static String typeOf(Column column) {
    return CatalogType.format(column) + (column.collated() ? " COLLATE \"C\"" : "");
  }

  /** All but the temporary tables, with each view after what it reads. */
  private static Set<Table> usedFirst(Snapshot snapshot) {
    Set<Table> ordered = new LinkedHashSet<>();
    snapshot.tables().stream()
        .filter(table -> !table.name().startsWith(Table.TEMPORARY))
        .forEach(table -> add(table, snapshot, ordered, 0));
    return ordered;
  }

  private static void add(Table table, Snapshot snapshot, Set<Table> ordered, int depth) {
    if (!ordered.contains(table) && depth <= snapshot.tables().size()) {
      table.view().stream()
          .flatMap(view -> view.uses().stream())
          .flatMap(name -> snapshot.table(name).stream())
          .forEach(used -> add(used, snapshot, ordered, depth + 1));
      ordered.add(table);
    }
  }

  private static String create(Table table) {
    if (table.view().isPresent()) {
      TableRule.View view = table.view().get();
      String form =
          view.materialised()
              ? "CREATE MATERIALIZED VIEW %s%s AS %s WITH NO DATA"
              : "CREATE VIEW %s%s AS %s";
      List<String> columns = table.namedColumns().stream().map(Column::name).toList();
      return form.formatted(
          name(table.name()), columns.isEmpty() ? "" : " (" + names(columns) + ")", view.query());
    }
    return Stream.concat(
            table.namedColumns().stream().map(column -> column(column, table)),
            table.rules().stream().flatMap(rule -> clause(rule, null).stream()))
        .collect(
            joining(", ", "CREATE TABLE " + name(table.name()) + " (", ")" + parameters(table)));
  }

  private static String comment(Table table, TableRule.Comment comment) {
    String kind =
        table
            .view()
            .map(view -> view.materialised() ? "MATERIALIZED VIEW " : "VIEW ")
            .orElse("TABLE ");
    String object =
        comment.column().isEmpty()
            ? kind + name(table.name())
            : "COLUMN " + name(table.name()) + "." + name(comment.column());
    return "COMMENT ON " + object + " IS " + literal(comment.text());
  }

  private static String parameters(Table table) {
    Stream<String> tiling =
        table.columns().stream().filter(Column::tiling).map(it -> "tile_by = " + name(it.name()));
    Stream<String> sequence =
        table.rules(TableRule.Sequence.class).stream()
            .map(it -> (it.owned() ? "sequence = " : "unowned_sequence = ") + name(it.name()));
    String all = Stream.concat(tiling, sequence).collect(joining(", "));
    return all.isEmpty() ? "" : " WITH (" + all + ")";
  }

  private static String column(Column column, Table table) {
    String numbering =
        table.rules(TableRule.Identity.class).stream()
            .map(
                identity ->
                    identity.always() ? "ALWAYS AS IDENTITY" : "BY DEFAULT AS IDENTITY (NO CYCLE)")
            .findAny()
            .orElse("BY DEFAULT AS IDENTITY");
    return name(column.name())
        + " "
        + typeOf(column)
        + (column.serial() ? " GENERATED " + numbering : "")
        + (column.notNull() ? " NOT NULL" : "")
        + table.rules().stream()
            .flatMap(rule -> clause(rule, column.name()).stream())
            .collect(joining());
  }

  /** What a rule adds to this column's definition, or with null to the table's. */
  private static Optional<String> clause(TableRule rule, String column) {
    return Optional.ofNullable(
        switch (rule) {
          case TableRule.Key key when column == null ->
              "CONSTRAINT %s %s (%s)"
                  .formatted(
                      name(key.name()),
                      key.primary() ? "PRIMARY KEY" : "UNIQUE",
                      names(key.columns()));
          case TableRule.Check check when column == null ->
              "CONSTRAINT %s CHECK (%s)".formatted(name(check.name()), check.condition());
          case TableRule.Default columnDefault when columnDefault.column().equals(column) ->
              " DEFAULT " + columnDefault.value();
          case TableRule.Generated how when how.column().equals(column) ->
              " GENERATED ALWAYS AS (%s) STORED".formatted(how.value());
          case TableRule.Key _,
              TableRule.Check _,
              TableRule.Default _,
              TableRule.Generated _,
              TableRule.Identity _,
              TableRule.Sequence _,
              TableRule.Comment _,
              TableRule.View _ ->
              null;
        });
  }

  private static String names(List<String> names) {
    return names.stream().map(Quoting::name).collect(joining(", "));
  }

  /** A counter is outside the snapshot, and can only be ahead of it. */
  private String advance(Table table) {
    return "CALL system.advance(%s, %d)"
        .formatted(literal(table.name()), sequences.last(table.counter()));
  }

  private static String create(User user) {
    String roles = user.roles().stream().map(Role::sqlName).collect(joining(", "));
    return "CREATE USER %s %s%s PASSWORD %s%s"
        .formatted(
            name(user.name()),
            user.mayLogIn() ? "LOGIN" : "NOLOGIN",
            user.connectionLimit() == User.NO_LIMIT
                ? ""
                : " CONNECTION LIMIT " + user.connectionLimit(),
            literal(user.verifier().text()),
            roles.isEmpty() ? "" : " IN ROLE " + roles);
  }
}
