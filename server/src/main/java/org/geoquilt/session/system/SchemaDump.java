package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.data.format.Quoting.literal;
import static org.geoquilt.data.format.Quoting.name;
import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.security.RoleSettings;
import org.geoquilt.security.User;
import org.geoquilt.sql.planner.CallBinding;
import org.geoquilt.sql.planner.FunctionText;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.ShadowedCalls;
import org.geoquilt.sql.planner.ViewText;
import org.geoquilt.sql.tree.TableName;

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
    SequenceCounters counters,
    Supplier<Optional<Accounts>> accounts,
    Predicate<Table> works,
    NameEnvironment session) {
  public List<SystemView> views() {
    return List.of(
        new SystemView(
            "system",
            "definitions",
            "position int4, kind text, name text, sql text, types text",
            this::rows),
        new SystemView("system", "dependencies", "name text, used text", this::dependencies),
        new SystemView(
            "system",
            "snapshot",
            "version int8",
            () -> Stream.<Object[]>of(row(snapshot.get().version()))));
  }

  private Stream<Object[]> rows() {
    List<Object[]> rows = new ArrayList<>();
    Namespace namespace = snapshot.get().namespace();
    for (Schema schema : namespace.schemas()) {
      if (!schema.isTemporary() && schema.oid() != Schema.PUBLIC.oid()) {
        rows.add(
            row(
                rows.size(),
                "schema",
                schema.name(),
                "CREATE SCHEMA IF NOT EXISTS " + name(schema.name()),
                null));
      }
    }
    namespace.functions().stream()
        .filter(function -> function.dependencies().isEmpty())
        .forEach(function -> addFunction(function, namespace, rows));
    SequenceDump sequences = new SequenceDump(namespace, counters, snapshot.get().version());
    BiConsumer<Sequence, String> ofSequence =
        (sequence, sql) ->
            rows.add(
                row(rows.size(), "sequence", dumpedName(sequence, namespace).listed(), sql, null));
    sequences.beforeTables(ofSequence);
    for (Relation relation : usedFirst(namespace)) {
      if (relation instanceof Table table) {
        addTable(withNamedConstants(table, namespace), namespace, rows);
      } else if (relation instanceof UserFunction function && !function.dependencies().isEmpty()) {
        addFunction(function, namespace, rows);
      }
    }
    sequences.afterTables(ofSequence);
    accounts
        .get()
        .ifPresent(
            all -> {
              addRoles(all, rows);
              addRights(namespace, all, rows);
            });
    return rows.stream();
  }

  /** Lists the tables, views and functions that each view, function or policy is bound to. */
  private Stream<Object[]> dependencies() {
    Namespace namespace = snapshot.get().namespace();
    return Streams.stream(usedFirst(namespace))
        .filter(user -> !(user instanceof Sequence))
        .flatMap(
            user ->
                user.dependencies().stream()
                    .flatMap(oid -> namespace.relation(oid).stream())
                    .filter(used -> used instanceof Table || used instanceof UserFunction)
                    .map(
                        used ->
                            row(
                                dumpedName(user, namespace).listed(),
                                dumpedName(used, namespace).listed())));
  }

  private static void addFunction(UserFunction function, Namespace namespace, List<Object[]> rows) {
    String sql =
        orStored(
                () -> ShadowedCalls.forBackup(FunctionText.current(function, namespace), namespace),
                function)
            .createStatement(namespace);
    rows.add(row(rows.size(), "function", dumpedName(function, namespace).listed(), sql, null));
    if (!function.comment().isEmpty()) {
      String comment =
          "COMMENT ON FUNCTION %s IS %s"
              .formatted(function.sqlSignature(namespace), Quoting.literal(function.comment()));
      rows.add(
          row(
              rows.size(),
              "function comment",
              dumpedName(function, namespace).listed(),
              comment,
              null));
    }
  }

  /** An earlier release may have stored a text that this one refuses. It must stop no backup. */
  static <T> T orStored(Supplier<T> withTodaysNames, T stored) {
    try {
      return withTodaysNames.get();
    } catch (SqlException refusal) {
      if (!refusal.blamesStatement()) {
        throw refusal;
      }
      return stored;
    }
  }

  /** These come last, since they name both relations and roles. */
  private void addRights(Namespace namespace, Accounts accounts, List<Object[]> rows) {
    for (User user : accounts.users()) {
      if (!user.inheritance().groups().isEmpty()) {
        rows.add(
            row(
                rows.size(),
                "membership",
                user.name(),
                "GRANT %s TO %s".formatted(names(user.inheritance().groups()), name(user.name())),
                null));
      }
    }
    RightsDump rights =
        new RightsDump(
            namespace,
            new RoleGraph(accounts)::exists,
            (start, stored, sources) -> withCasts(start, stored, sources, namespace));
    for (CatalogObject object : namespace.lastingObjects().toList()) {
      switch (object) {
        case Schema schema ->
            rights
                .of(schema)
                .forEach(
                    sql -> rows.add(row(rows.size(), "schema rights", schema.name(), sql, null)));
        case Relation relation ->
            rights
                .of(relation)
                .forEach(
                    sql ->
                        rows.add(
                            row(
                                rows.size(),
                                RightsDump.kindOf(sql),
                                dumpedName(relation, namespace).listed(),
                                sql,
                                null)));
      }
    }
  }

  /** The name in a dump, which is read with only public on the search path. */
  static TableName dumpedName(Relation relation, Namespace namespace) {
    return new TableName(
        relation.schema() == Schema.PUBLIC.oid() ? null : namespace.schemaOf(relation).name(),
        relation.name());
  }

  private static Table withNamedConstants(Table table, Namespace namespace) {
    return table.withRules(
        table.rules().stream()
            .map(
                rule ->
                    RuleConstants.shown(rule, namespace, used -> dumpedName(used, namespace).sql()))
            .toList());
  }

  private void addTable(Table table, Namespace namespace, List<Object[]> rows) {
    TableName name = dumpedName(table, namespace);
    boolean broken = table.view().isPresent() && !works.test(table);
    String kind = table.storesRows() ? "table" : broken ? "broken view" : "view";
    // The rows of a materialised view are kept even if its query cannot be.
    Table kept = broken && table.storesRows() ? table.withRules(table.annotations()) : table;
    String types = kept.view().isEmpty() || broken ? null : typesOf(kept);
    rows.add(row(rows.size(), kind, name.listed(), create(kept, name, namespace), types));
    if (kind.equals("broken view")) {
      return;
    }
    for (TableRule.Comment comment : table.comments()) {
      rows.add(row(rows.size(), "comment", name.listed(), comment(kept, name, comment), null));
    }
    for (TableRule.Indexed index : table.rules(TableRule.Indexed.class)) {
      if (!(index instanceof TableRule.Key key && key.constraint())) {
        rows.add(
            row(
                rows.size(),
                "index",
                name.listed(),
                PgIndexes.definition(index, name.sql()),
                null));
      }
    }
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

  /**
   * Returns all functions and lasting tables, each after what it is bound to. A view may reach a
   * function through a body that is not bound, so functions come as early as they can.
   */
  private static Iterable<Relation> usedFirst(Namespace namespace) {
    List<Long> all =
        Stream.concat(namespace.functions().stream(), namespace.tables().stream())
            .filter(each -> !namespace.isTemporary(each))
            .map(each -> each.oid())
            .toList();
    Traverser<Long> used =
        Traverser.forGraph(
            oid ->
                namespace.relation(oid).stream()
                    .filter(user -> !(user instanceof Sequence))
                    .flatMap(user -> neededFirst(user, namespace))
                    .toList());
    return Streams.stream(used.depthFirstPostOrder(all))
        .flatMap(oid -> namespace.relation(oid).stream())
        .toList();
  }

  /**
   * A table's policies are restored after all relations. It waits for no view, which may read it,
   * so a restore binds a constant that names a view at its end.
   */
  private static Stream<Long> neededFirst(Relation user, Namespace namespace) {
    return user instanceof Table table && table.kind() == RelationKind.TABLE
        ? table.rules().stream()
            .flatMap(rule -> RuleConstants.tablesOf(rule, namespace).stream())
            .filter(used -> used.kind() == RelationKind.TABLE && !namespace.isTemporary(used))
            .map(Table::oid)
        : user.dependencies().stream().sorted();
  }

  private String withCasts(
      String start, String stored, List<ViewSource> sources, Namespace namespace) {
    String cast =
        sources.isEmpty()
            ? stored
            : CallBinding.forDump(start, stored, sources, session, namespace);
    return ShadowedCalls.forBackup(start, cast, namespace);
  }

  private String create(Table table, TableName name, Namespace namespace) {
    if (table.view().isPresent()) {
      TableRule.View view = table.view().get();
      String form =
          view.materialised()
              ? "CREATE MATERIALIZED VIEW %s%s AS %s WITH NO DATA"
              : "CREATE VIEW %s%s AS %s";
      List<String> columns = table.namedColumns().stream().map(Column::name).toList();
      return form.formatted(
          name.sql(),
          columns.isEmpty() ? "" : " (" + names(columns) + ")",
          orStored(
              () -> withCasts("", ViewText.current(view, namespace), view.sources(), namespace),
              view.query()));
    }
    return Stream.concat(
            table.namedColumns().stream().map(column -> column(column, table, namespace)),
            table.rules().stream().flatMap(rule -> clause(rule, null).stream()))
        .collect(joining(", ", "CREATE TABLE " + name.sql() + " (", ")" + parameters(table)));
  }

  private static String comment(Table table, TableName name, TableRule.Comment comment) {
    String object =
        comment.column().isEmpty()
            ? table.kind().keywords() + " " + name.sql()
            : "COLUMN " + name.sql() + "." + name(comment.column());
    return "COMMENT ON " + object + " IS " + literal(comment.text());
  }

  private static String parameters(Table table) {
    String all =
        table.columns().stream()
            .filter(Column::tiling)
            .map(it -> "tile_by = " + name(it.name()))
            .collect(joining(", "));
    return all.isEmpty() ? "" : " WITH (" + all + ")";
  }

  private static String column(Column column, Table table, Namespace namespace) {
    return name(column.name())
        + " "
        + typeOf(column)
        + SequenceDump.identityClause(column, table, namespace)
        + (column.notNull() ? " NOT NULL" : "")
        + SequenceDump.defaultClause(column, table, namespace)
        + table.rules().stream()
            .flatMap(rule -> clause(rule, column.name()).stream())
            .collect(joining());
  }

  /** What a rule adds to this column's definition, or with null to the table's. */
  private static Optional<String> clause(TableRule rule, String column) {
    return Optional.ofNullable(
        switch (rule) {
          case TableRule.Key key when column == null && key.constraint() ->
              "CONSTRAINT %s %s (%s)"
                  .formatted(
                      name(key.name()),
                      key.primary() ? "PRIMARY KEY" : "UNIQUE",
                      names(key.columns()));
          case TableRule.Check check when column == null ->
              "CONSTRAINT %s CHECK (%s)".formatted(name(check.name()), check.condition());
          case TableRule.Generated how when how.column().equals(column) ->
              " GENERATED ALWAYS AS (%s) STORED".formatted(how.value());
          case TableRule.Indexed _,
              TableRule.Check _,
              TableRule.Default _,
              TableRule.Generated _,
              TableRule.Identity _,
              TableRule.EarlierSerial _,
              TableRule.Comment _,
              TableRule.View _ ->
              null;
        });
  }

  private static String names(List<String> names) {
    return names.stream().map(Quoting::name).collect(joining(", "));
  }

  private static String create(User user) {
    String roles = user.roles().stream().map(Role::sqlName).collect(joining(", "));
    return "CREATE USER %s %s%s PASSWORD %s%s"
        .formatted(
            name(user.name()),
            (user.mayLogIn() ? "LOGIN" : "NOLOGIN")
                + (user.inheritance().inherits() ? "" : " NOINHERIT")
                + (user.inheritance().bypassesRowSecurity() ? " BYPASSRLS" : ""),
            user.connectionLimit() == User.NO_LIMIT
                ? ""
                : " CONNECTION LIMIT " + user.connectionLimit(),
            literal(user.verifier().text()),
            roles.isEmpty() ? "" : " IN ROLE " + roles);
  }
}
