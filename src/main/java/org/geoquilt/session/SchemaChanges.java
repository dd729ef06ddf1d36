package org.geoquilt.session;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Rule;
import org.geoquilt.catalog.Sequences;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.load.Load;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.Column;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.data.Type;
import org.geoquilt.data.Vector;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.PlannedQuery;
import org.geoquilt.sql.Planner;
import org.geoquilt.sql.RowRules;
import org.geoquilt.sql.Statement;
import org.geoquilt.sql.TableDraft;
import org.geoquilt.sql.syntax.Token;

/** The statements that create, alter and drop tables and views, as part of a transaction's load. */
final class SchemaChanges {
  private final Scope scope;
  private final Writes writes;
  private final Sequences sequences;
  private final Client client;
  private boolean temporary;

  SchemaChanges(Scope scope, Writes writes, Sequences sequences, Client client) {
    this.scope = scope;
    this.writes = writes;
    this.sequences = sequences;
    this.client = client;
  }

  Result run(Statement.Definition statement) {
    return switch (statement) {
      case Statement.CreateTable create ->
          create(
              create.table(),
              create.ifNotExists(),
              () -> new Table(0, "", create.columns(), List.of()).withRules(create.rules()));
      case Statement.CreateTableLike like ->
          create(like.table(), like.ifNotExists(), () -> copyOf(like));
      case Statement.CreateTableAs create -> createAs(create, "CREATE TABLE AS", false);
      case Statement.CreateView view ->
          view.materialised()
              ? createAs(view.rows(), "CREATE MATERIALIZED VIEW", true)
              : createView(view);
      case Statement.Refresh refresh -> refresh(refresh.view());
      case Statement.AlterTable alter -> alter(alter);
      case Statement.DropTable drop -> drop(drop);
      case Statement.Temporary(Statement.Definition creation) -> {
        temporary = true;
        yield run(creation);
      }
    };
  }

  private Result create(String name, boolean ifNotExists, Supplier<Table> definition) {
    Load load = scope.transaction().load("CREATE TABLE");
    if (isFree(name, ifNotExists)) {
      Table table = definition.get();
      requireValid(create(load, name, table.columns(), table.rules()));
    }
    return new Result.Done("CREATE TABLE");
  }

  private Table create(Load load, String name, List<Column> columns, List<Rule> rules) {
    if (columns.stream().anyMatch(c -> c.type() == Type.RECORD || c.type() == Type.RECORD_ARRAY)) {
      throw SqlException.unsupported("a column of records");
    }
    return load.create(temporary ? scope.temporaries().storedName(name) : name, columns, rules);
  }

  private void requireValid(Table table) {
    RowRules _ = new RowRules(table, scope);
  }

  private Table copyOf(Statement.CreateTableLike like) {
    Table model = scope.table(like.model());
    List<Column> plain =
        model.columns().stream()
            .map(c -> new Column(c.name(), c.type(), c.modifiers(), c.notNull()))
            .toList();
    return like.withRules() && model.view().isEmpty() ? model : new Table(0, "", plain, List.of());
  }

  private Result createAs(Statement.CreateTableAs create, String tag, boolean isView) {
    Load load = scope.transaction().loadOfRows(tag);
    if (!isFree(create.table(), create.ifNotExists())) {
      return new Result.Done(tag);
    }
    PlannedQuery query = scope.plan(create);
    Table table =
        create(load, create.table(), query.columns(), isView ? viewOf(create, true) : List.of());
    return new Result.Done(
        create.withData() ? "SELECT " + writes.appendAll(load, table, query, _ -> {}) : tag);
  }

  private List<Rule> viewOf(Statement.CreateTableAs rows, boolean materialised) {
    List<String> uses = Planner.tablesOf(rows.query(), scope);
    if (!temporary && uses.stream().map(scope::table).anyMatch(this::isTemporary)) {
      throw SqlException.unsupported("a lasting view of a temporary table");
    }
    return List.of(new Rule.View(Token.written(rows.query().tokens()), uses, materialised));
  }

  private boolean isTemporary(Table table) {
    return scope.temporaries().has(table, scope.transaction().definitions().tables());
  }

  private Result createView(Statement.CreateView create) {
    Load load = scope.transaction().load("CREATE VIEW");
    String name = create.rows().table();
    List<Column> columns = Planner.describe(create.rows(), scope, List.of()).columns();
    List<Rule> rules = viewOf(create.rows(), false);
    if (create.orReplace() && scope.snapshot().table(name).isPresent()) {
      load.drop(ofKind("VIEW", name).id());
    }
    if (isFree(name, false)) {
      create(load, name, columns, rules);
    }
    // This fails if the view now reads itself.
    Planner.describe(create.rows(), scope, List.of());
    return new Result.Done("CREATE VIEW");
  }

  private Result refresh(String name) {
    Load load = scope.transaction().loadOfRows("REFRESH MATERIALIZED VIEW");
    Table view = ofKind("MATERIALIZED VIEW", name);
    PlannedQuery rows = scope.planRefresh(view);
    load.truncate(view.id());
    writes.appendAll(load, view, rows, _ -> {});
    return new Result.Done("REFRESH MATERIALIZED VIEW");
  }

  private Result alter(Statement.AlterTable alter) {
    Load load = scope.transaction().load("ALTER TABLE");
    if (!alter.ifExists() || exists("TABLE", alter.table())) {
      Table table = scope.writable(alter.table());
      TableDraft draft = new TableDraft(table);
      alter.changes().forEach(change -> change.accept(draft));
      if (draft.breaksQueries()) {
        requireUnused("alter", table.name(), List.of());
      }
      redefine(load, table, draft);
    }
    if (alter.answer() == null) {
      return new Result.Done(alter.tag());
    }
    Batch row = new Batch(1, List.of(Vector.of(Type.TEXT, alter.answer().text())));
    return new Result.Rows(
        alter.answer().columns(), BatchSource.of(List.of(row)), false, _ -> alter.tag());
  }

  /** Segments never change, so new columns or types mean a copy that takes the table's place. */
  private void redefine(Load load, Table table, TableDraft draft) {
    Table altered = draft.table();
    Table holder = table;
    boolean wasTemporary = isTemporary(table);
    if (draft.rewrites()) {
      holder = create(load, table.name() + " (altered)", altered.columns(), altered.rules());
      sequences.take(holder.id(), 0, sequences.last(table.id()));
      PlannedQuery copy = scope.plan(draft.copy(table.name(), holder.name()));
      if (!keepsEachRow(copy.plan())) {
        throw SqlException.unsupported(
            "a subquery, an aggregate or a set-returning function in ALTER TABLE");
      }
      writes.appendAll(load, holder.definedAs(altered), copy, _ -> {});
      load.dropCopied(table.id());
    } else if (!table.rules().containsAll(altered.rules(Rule.Key.class))) {
      load.noteChosenKeys(table.id());
    }
    requireValid(altered);
    load.redefine(
        holder
            .definedAs(altered)
            .named(wasTemporary ? scope.temporaries().storedName(altered.name()) : altered.name()));
  }

  private static boolean keepsEachRow(Plan plan) {
    return plan instanceof Project project ? keepsEachRow(project.input()) : plan instanceof Scan;
  }

  private Result drop(Statement.DropTable drop) {
    Load load = scope.transaction().load("DROP " + drop.kind());
    Set<String> doomed = new LinkedHashSet<>();
    for (String name : drop.tables()) {
      if (!drop.ifExists() || exists(drop.kind(), name)) {
        doomed.add(ofKind(drop.kind(), name).name());
      }
    }
    for (int count = 0; drop.cascade() && count < doomed.size(); ) {
      count = doomed.size();
      doomed.addAll(doomed.stream().flatMap(this::viewsOn).toList());
    }
    doomed.forEach(name -> requireUnused("drop", name, doomed));
    doomed.forEach(name -> load.drop(scope.table(name).id()));
    return new Result.Done("DROP " + drop.kind());
  }

  private Stream<String> viewsOn(String name) {
    return scope.snapshot().tables().stream()
        .filter(each -> each.view().filter(view -> view.uses().contains(name)).isPresent())
        .map(Table::name);
  }

  private void requireUnused(String verb, String name, Collection<String> exceptBy) {
    List<String> views = viewsOn(name).filter(view -> !exceptBy.contains(view)).toList();
    if (!views.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "cannot %s \"%s\" because other objects depend on it".formatted(verb, name),
          "Drop these views first: " + String.join(", ", views) + ".",
          null);
    }
  }

  private Table ofKind(String kind, String name) {
    Table table = scope.table(name);
    if (!table
        .view()
        .map(view -> view.materialised() ? "MATERIALIZED VIEW" : "VIEW")
        .orElse("TABLE")
        .equals(kind)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(name, kind.toLowerCase(Locale.ROOT)));
    }
    return table;
  }

  private boolean exists(String kind, String name) {
    boolean exists = scope.snapshot().table(name).isPresent();
    if (!exists) {
      client.notice(
          Notice.of(
              "%s \"%s\" does not exist, skipping".formatted(kind.toLowerCase(Locale.ROOT), name)));
    }
    return exists;
  }

  private boolean isFree(String name, boolean mayBeTaken) {
    if (scope.snapshot().table(name).isEmpty()) {
      return true;
    }
    String taken = "relation \"" + name + "\" already exists";
    // If it were skipped, what is meant for the temporary table would be done to the lasting one.
    if (!mayBeTaken || (temporary && !isTemporary(scope.table(name)))) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, taken);
    }
    client.notice(Notice.of(taken + ", skipping"));
    return false;
  }
}
