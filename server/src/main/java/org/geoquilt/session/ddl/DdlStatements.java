package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.dml.RestoredRows;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.planner.DescribingEnvironment;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.planner.TimeLiterals;
import org.geoquilt.sql.statement.Statement;

/**
 * Transactional DDL: the statements that create, alter and drop tables and views, as part of a
 * transaction's load.
 */
public final class DdlStatements {
  private final StatementContext context;
  private final DmlStatements writes;
  private final NamedSequences sequences;
  private final Consumer<Notice> notices;
  private final DependentViews dependents;
  private boolean temporary;
  private boolean restoring;

  public DdlStatements(
      StatementContext context,
      DmlStatements writes,
      NamedSequences sequences,
      Consumer<Notice> notices) {
    this.sequences = sequences;
    this.context = context;
    this.writes = writes;
    this.notices = notices;
    dependents = new DependentViews(context);
  }

  public StatementResult run(Statement.Definition statement) {
    return switch (statement) {
      case Statement.CreateTable create ->
          create(create.table(), create.ifNotExists(), () -> definitionOf(create));
      case Statement.CreateTableLike like ->
          create(like.table(), like.ifNotExists(), () -> copyOf(like));
      case Statement.CreateTableAs create -> createAs(create, "CREATE TABLE AS", false);
      case Statement.CreateView view ->
          view.materialised()
              ? createAs(view.rows(), "CREATE MATERIALIZED VIEW", true)
              : createView(view);
      case Statement.Refresh refresh -> refresh(refresh.view());
      case Statement.AlterTable alter -> alter(alter);
      case Statement.Comment comment -> comment(comment);
      case Statement.DropTable drop -> drop(drop);
      case Statement.DropIndex drop -> dropIndexes(drop.names());
      case Statement.Temporary(Statement.Definition creation) -> {
        temporary = true;
        yield run(creation);
      }
    };
  }

  public StatementResult restore(Statement.Restoration step, Runnable checkpoint) {
    context.transaction().load("a restore").noteRestore();
    restoring = true;
    return switch (step) {
      case Statement.RestoreTable(Table table) -> {
        Load load = context.transaction().load("CREATE TABLE");
        isFree(table.name(), false);
        create(load, table.name(), table.columns(), table.rules());
        yield new StatementResult.Done("CREATE TABLE");
      }
      case Statement.RestoreView view -> SessionZone.inUtc(() -> restoreView(view));
      case Statement.RestoreRows rows ->
          new RestoredRows(context, checkpoint, this::warn).copy(rows);
    };
  }

  /**
   * A query that cannot be parsed, or whose columns cannot be told, does not fail the transaction.
   * Its view is left out, or becomes a table if it is materialised and its columns are known.
   */
  private StatementResult restoreView(Statement.RestoreView view) {
    Load load = context.transaction().load("CREATE VIEW");
    Statement.CreateTableAs rows = view.rows();
    isFree(rows.table(), false);
    List<Column> columns = view.columns();
    List<TableRule> rules = List.of();
    try {
      rules = viewOf(rows, view.materialised());
      if (columns == null) {
        columns = Planner.columnsOfEarlierView(rows, new DescribingEnvironment(context));
      }
    } catch (SqlException e) {
      if (!e.blamesStatement()) {
        throw e;
      }
      warn("the query of view \"%s\" does not work: %s".formatted(rows.table(), e.getMessage()));
    }
    if (columns != null && (view.materialised() || !rules.isEmpty())) {
      create(load, rows.table(), columns, rules);
    }
    return new StatementResult.Done("CALL");
  }

  private void warn(String message) {
    notices.accept(new Notice(Notice.Severity.WARNING, SqlState.WARNING, message));
  }

  private StatementResult create(String name, boolean ifNotExists, Supplier<Table> definition) {
    Load load = context.transaction().load("CREATE TABLE");
    if (isFree(name, ifNotExists)) {
      Table table = definition.get();
      Table created = create(load, name, table.columns(), table.rules());
      requireValid(created);
      if (hasUnownedSequence(table)) {
        sequences.resume(load, created.id(), table);
      }
    }
    return new StatementResult.Done("CREATE TABLE");
  }

  private Table create(Load load, String name, List<Column> columns, List<TableRule> rules) {
    if (columns.stream().anyMatch(c -> c.type() == Type.RECORD || c.type() == Type.RECORD_ARRAY)) {
      throw SqlException.unsupported("a column of records");
    }
    boolean storesRows =
        rules.stream()
            .noneMatch(rule -> rule instanceof TableRule.View view && !view.materialised());
    return load.create(
        storedName(name), storesRows ? PlannedQuery.lasting(columns) : columns, rules);
  }

  private String storedName(String name) {
    if (name.startsWith(Table.TEMPORARY)) {
      throw SqlException.unsupported("a name that starts with " + Table.TEMPORARY);
    }
    return temporary ? context.temporaryTables().storedName(name) : name;
  }

  private void requireValid(Table table) {
    RowRules.requireValid(table, context);
  }

  private Table definitionOf(Statement.CreateTable create) {
    Table table =
        new Table(0, create.table(), create.columns(), List.of()).withRules(create.rules());
    if (table.serial().isPresent()) {
      table = sequences.withOwn(table, 0, create.namesSequence());
    }
    return TimeLiterals.ofRules(table, create.rules(), context);
  }

  private static boolean hasUnownedSequence(Table table) {
    return table.sequence().filter(sequence -> !sequence.owned()).isPresent();
  }

  private Table copyOf(Statement.CreateTableLike like) {
    Table model = context.table(like.model());
    context.transaction().keep(SessionMemory.ofItems(model.columns().size()));
    List<Column> plain =
        model.columns().stream()
            .map(
                c ->
                    new Column(c.name(), c.type(), c.modifiers(), c.notNull())
                        .withCollation(c.collated()))
            .toList();
    return like.withRules() && model.view().isEmpty()
        ? TableBuilder.like(model, like.table())
        : new Table(0, "", plain, List.of());
  }

  private StatementResult createAs(Statement.CreateTableAs create, String tag, boolean isView) {
    Load load = context.transaction().loadOfRows(tag, create.table());
    if (!isFree(create.table(), create.ifNotExists())) {
      return new StatementResult.Done(tag);
    }
    List<TableRule> rules = isView ? viewOf(create, true) : List.of();
    if (!create.withData()) {
      create(load, create.table(), Planner.describe(create, context, List.of()).columns(), rules);
      return new StatementResult.Done(tag);
    }
    PlannedQuery query = context.plan(create).lasting();
    Table table = create(load, create.table(), query.columns(), rules);
    return new StatementResult.Done("SELECT " + writes.appendAll(load, table, query));
  }

  private List<TableRule> viewOf(Statement.CreateTableAs rows, boolean materialised) {
    List<String> uses =
        Planner.tablesOf(rows.query(), context).stream()
            .map(name -> context.storedName(context.table(name)))
            .toList();
    if (temporary && materialised) {
      throw SqlException.unsupported("a temporary materialized view");
    }
    if (!temporary && uses.stream().anyMatch(name -> name.startsWith(Table.TEMPORARY))) {
      throw SqlException.unsupported("a lasting view of a temporary table");
    }
    String query = TimeLiterals.ofView(rows.query(), context);
    return List.of(new TableRule.View(query, uses, materialised, rows.withData()));
  }

  private boolean isTemporary(Table table) {
    return !context.storedName(table).equals(table.name());
  }

  private StatementResult createView(Statement.CreateView create) {
    Load load = context.transaction().load("CREATE VIEW");
    String name = create.rows().table();
    List<Column> columns = Planner.describe(create.rows(), context, List.of()).columns();
    List<TableRule> rules = new ArrayList<>(viewOf(create.rows(), false));
    if (create.orReplace() && context.snapshot().table(name).isPresent()) {
      Table old = ofKind("VIEW", name);
      requireSamePersistence(old);
      dependents.requireReplaceable(old, columns);
      rules.addAll(old.comments());
      load.drop(old.id());
    }
    if (isFree(name, false)) {
      create(load, name, columns, rules);
    }
    // This fails if the view now reads itself, or is nested too deeply to be read.
    Statement.Query read = new Statement.Query(Lexer.tokens("TABLE public." + Quoting.name(name)));
    Planner.describe(read, context, List.of());
    return new StatementResult.Done("CREATE VIEW");
  }

  private StatementResult refresh(String name) {
    Load load = context.transaction().loadOfRows("REFRESH MATERIALIZED VIEW", name);
    Table view = ofKind("MATERIALIZED VIEW", name);
    PlannedQuery rows = context.planRefresh(view);
    load.truncate(view.id());
    writes.appendAll(load, DmlStatements.fill(load, view), rows);
    return new StatementResult.Done("REFRESH MATERIALIZED VIEW");
  }

  private StatementResult comment(Statement.Comment comment) {
    Load load = context.transaction().load("COMMENT");
    Table table =
        comment.kind() == null
            ? context.table(comment.table())
            : ofKind(comment.kind(), comment.table());
    if (!comment.column().isEmpty()) {
      Column.positions(table.columns(), List.of(comment.column()));
    }
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.removeIf(
        rule -> rule instanceof TableRule.Comment old && old.column().equals(comment.column()));
    if (!comment.text().isEmpty()) {
      rules.add(new TableRule.Comment(comment.column(), comment.text()));
    }
    load.redefine(table.withRules(rules).named(context.storedName(table)));
    return new StatementResult.Done("COMMENT");
  }

  private StatementResult alter(Statement.AlterTable alter) {
    Load load = context.transaction().load("ALTER TABLE");
    if (!sequences.renames(alter) && (!alter.ifExists() || exists("TABLE", alter.table()))) {
      Table table = context.writable(alter.table());
      temporary = isTemporary(table);
      TableBuilder builder = new TableBuilder(table);
      alter.changes().forEach(change -> change.accept(builder));
      dependents.requireUnaffected(table, builder::mayBreak);
      if (!builder.table().name().equals(table.name())) {
        isFree(builder.table().name(), false);
      }
      redefine(
          builder.retypes() ? context.transaction().loadOfRows(alter.tag(), alter.table()) : load,
          table,
          builder);
    }
    return answer(alter);
  }

  private static StatementResult answer(Statement.AlterTable alter) {
    if (alter.answer() == null) {
      return new StatementResult.Done(alter.tag());
    }
    Batch row = new Batch(1, List.of(Vector.of(Type.TEXT, alter.answer().text())));
    return new StatementResult.Rows(
        alter.answer().columns(), BatchSource.of(List.of(row)), false, _ -> alter.tag());
  }

  /** Segments never change, so new columns or types mean a copy that takes the table's place. */
  private void redefine(Load load, Table table, TableBuilder builder) {
    Table altered = TimeLiterals.ofRules(builder.table(), builder.stated(), context);
    Table holder = table;
    boolean named = builder.namesSequence() && altered.serial().isPresent();
    if (named
        || (altered.serial().isPresent()
            && altered.rules(TableRule.Sequence.class).isEmpty()
            && !altered.sequence().equals(table.sequence()))) {
      altered = sequences.withOwn(altered, table.id(), named);
    } else if (altered.serial().isEmpty() && table.serial().isPresent()) {
      sequences.release(load, table);
    }
    if (builder.rewrites()) {
      String copyName = table.name() + " (altered)";
      holder = create(load, copyName, altered.columns(), List.of());
      if (!builder.restartsSequence()) {
        load.inheritCounter(holder.id(), table.id());
      }
      if (named) {
        sequences.resume(load, holder.id(), altered);
      }
      PlannedQuery copy = context.plan(builder.copy(copyName));
      if (!keepsEachRow(copy.plan())) {
        throw SqlException.unsupported(
            "a subquery, an aggregate or a set-returning function in ALTER TABLE");
      }
      writes.copyAll(load, holder.definedAs(altered), copy);
      load.dropCopied(table.id(), holder.id());
    } else if (!table.rules().containsAll(altered.rules(TableRule.Key.class))) {
      load.noteChosenKeys(table.id());
    }
    if (named && !builder.rewrites()) {
      sequences.resume(load, table.id(), altered);
    }
    requireValid(altered);
    load.redefine(holder.definedAs(altered).named(storedName(altered.name())));
    context.transaction().noteAlterationOf(table.id());
  }

  private static boolean keepsEachRow(Plan plan) {
    return (plan instanceof Project || plan instanceof Sort)
        ? keepsEachRow(plan.inputs().getFirst())
        : plan instanceof Scan;
  }

  private StatementResult drop(Statement.DropTable drop) {
    String command = "DROP " + drop.kind();
    Load load = context.transaction().load(command);
    List<Table> named =
        drop.tables().stream()
            .filter(
                name -> foreign(name).isPresent() || !drop.ifExists() || exists(drop.kind(), name))
            .map(name -> ofKind(drop.kind(), foreign(name).orElseGet(() -> context.table(name))))
            .toList();
    List<Long> dropped = List.copyOf(dependents.droppedWith(named, drop.cascade()));
    named.stream()
        .filter(DdlStatements::hasUnownedSequence)
        .forEach(table -> sequences.release(load, table));
    dropped.forEach(table -> context.transaction().drop(command, table));
    return new StatementResult.Done(command);
  }

  /** Only a unique index has left anything behind. */
  private StatementResult dropIndexes(List<String> names) {
    for (Table table : context.snapshot().tables()) {
      if (table.rules(TableRule.Key.class).stream().anyMatch(key -> names.contains(key.name()))) {
        throw SqlException.unsupported(
            "DROP INDEX of a key", "Use ALTER TABLE " + table.name() + " DROP CONSTRAINT.");
      }
    }
    return new StatementResult.Done("DROP INDEX");
  }

  /** An administrator may drop another session's temporary table, by the name that errors give. */
  private Optional<Table> foreign(String name) {
    return name.startsWith(Table.TEMPORARY)
            && context.transaction().access().holds(Role.ADMINISTRATOR)
        ? TemporaryTables.stored(name, context.transaction().definitions())
        : Optional.empty();
  }

  private Table ofKind(String kind, String name) {
    return ofKind(kind, context.table(name));
  }

  private static Table ofKind(String kind, Table table) {
    if (!table
        .view()
        .map(view -> view.materialised() ? "MATERIALIZED VIEW" : "VIEW")
        .orElse("TABLE")
        .equals(kind)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(table.name(), kind.toLowerCase(Locale.ROOT)));
    }
    return table;
  }

  private boolean exists(String kind, String name) {
    boolean exists = context.snapshot().table(name).isPresent();
    if (!exists) {
      notices.accept(
          Notice.of(
              "%s \"%s\" does not exist, skipping".formatted(kind.toLowerCase(Locale.ROOT), name)));
    }
    return exists;
  }

  private boolean isFree(String name, boolean mayBeTaken) {
    Optional<Table> namesake = context.snapshot().table(name);
    // Earlier releases let tables hide PostGIS's lists, and their backups must restore.
    if (namesake.isEmpty() && (temporary || restoring || !TakenNames.OF_POSTGIS.contains(name))) {
      return true;
    }
    namesake.ifPresent(this::requireSamePersistence);
    String taken = "relation \"" + name + "\" already exists";
    if (!mayBeTaken) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, taken);
    }
    notices.accept(Notice.of(taken + ", skipping"));
    return false;
  }

  /** PostgreSQL would keep both, and what is meant for one must not be done to the other. */
  private void requireSamePersistence(Table namesake) {
    if (temporary != isTemporary(namesake)) {
      throw SqlException.unsupported(
          "a temporary and a lasting table that are both named \"" + namesake.name() + "\"");
    }
  }
}
