package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Matrices;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.access.NewObjects;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.dml.RestoredRows;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.session.system.RuleConstants;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.planner.CallBinding;
import org.geoquilt.sql.planner.DescribingEnvironment;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.planner.ShadowedCalls;
import org.geoquilt.sql.planner.TimeLiterals;
import org.geoquilt.sql.planner.ViewText;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Transactional DDL: the statements that create, alter and drop tables and views, as part of a
 * transaction's load.
 */
public final class DdlStatements {
  private final StatementContext context;
  private final DmlStatements writes;
  private final SequenceStatements sequences;
  private final Consumer<Notice> notices;
  private final DependentViews dependents;
  private final RelationNames names;
  private boolean temporary;

  public DdlStatements(StatementContext context, DmlStatements writes, Consumer<Notice> notices) {

    this.context = context;
    this.writes = writes;
    this.notices = notices;
    dependents = new DependentViews(context);
    names = new RelationNames(context, notices);
    sequences = new SequenceStatements(context, names);
  }

  public StatementResult run(Statement.Definition statement) {
    return new DefinitionAudit(context).record(statement, () -> define(statement));
  }

  private StatementResult define(Statement.Definition statement) {
    new DefinitionRights(context).check(statement);
    return switch (statement) {
      case Statement.ChangeRights change -> new RightsStatements(context, names).run(change);
      case Statement.CreateTable create ->
          create(
              create.table(),
              create.ifNotExists(),
              create.options(),
              () -> definitionOf(create),
              create::identities);
      case Statement.CreateTableLike like ->
          create(
              like.table(),
              like.ifNotExists(),
              Map.of(),
              () -> copyOf(like),
              () -> columnSequences().identitiesLike(context.table(like.model())));
      case Statement.CreateTableAs create -> createAs(create, "CREATE TABLE AS", false, Map.of());
      case Statement.CreateView view ->
          view.materialised()
              ? createAs(view.rows(), "CREATE MATERIALIZED VIEW", true, view.options())
              : createView(view);
      case Statement.Refresh refresh -> refresh(refresh.view());
      case Statement.AlterTable alter -> new TableAlteration(context, writes, names).run(alter);
      case Statement.CreateSequence create -> sequences.create(create, temporary);
      case Statement.CreateFunction create -> new FunctionStatements(context).create(create);
      case Statement.AlterSequence alter -> sequences.alter(alter);
      case Statement.Comment comment -> comment(comment);
      case Statement.AlterRelation alter -> new RenameStatements(context, names).run(alter);
      case Statement.Drop drop -> drops().run(drop);
      case Statement.DropGeometryTable drop -> drops().run(drop);
      case Statement.CreateIndex create -> new IndexStatements(context, names).create(create);
      case Statement.SchemaChange change ->
          new SchemaStatements(context, drops(), notices).run(change);
      case Statement.Temporary(Statement.Definition creation) -> {
        temporary = true;
        yield define(creation);
      }
    };
  }

  private Table withBoundConstants(Table table) {
    return RuleConstants.bind(table, _ -> true, context.names());
  }

  private ColumnSequences columnSequences() {
    return new ColumnSequences(context, names, context.transaction().load("CREATE TABLE"));
  }

  public StatementResult discard(TemporaryTables temporary) {
    return drops().discard(temporary);
  }

  private DropStatements drops() {
    return new DropStatements(context, names);
  }

  public StatementResult restore(Statement.Restoration step, Runnable checkpoint) {
    RestoredRights rights =
        new RestoredRights(
            new RightsEditor(context, context.transaction().load("a restore"), names));
    Statement statement =
        step instanceof Statement.RestoreDefinition(var definition) ? definition : step;
    return new DefinitionAudit(context)
        .record(statement, () -> rights.restrict(statement, () -> restoreStep(step, checkpoint)));
  }

  private StatementResult restoreStep(Statement.Restoration step, Runnable checkpoint) {
    context.transaction().load("a restore").noteRestore();

    return switch (step) {
      case Statement.RestoreTable(TableName name, Table table, var identities) -> {
        Load load = context.transaction().load("CREATE TABLE");
        RelationIdentity identity = context.newIdentity(schemaForRestored(load, name), name.name());
        Table numbered =
            columnSequences().restore(withBoundConstants(table.withIdentity(identity)), identities);
        create(load, names.withIndexesNamed(load, numbered, true));
        yield new StatementResult.Done("CREATE TABLE");
      }
      case Statement.RestoreDefinition(Statement.CreateIndex index) ->
          new IndexStatements(context, names).restore(index);
      case Statement.RestoreDefinition(
              Statement.ChangeRights(String tag, RightsChange.CreatePolicy policy)) ->
          define(
              new Statement.ChangeRights(
                  tag, ShadowedCalls.restored(policy, context.snapshot().namespace())));
      case Statement.RestoreDefinition(var definition) -> define(definition);
      case Statement.RestorePosition position -> sequences.restore(position);
      case Statement.RestoreOwner owner -> sequences.restore(owner);
      case Statement.RestoreView view -> SessionZone.inUtc(() -> restoreView(view));
      case Statement.RestoreRows rows ->
          new RestoredRows(context, checkpoint, this::warn).copy(rows);
    };
  }

  /**
   * Earlier releases let a table hide one of PostGIS's lists, or have the name of a key or a
   * sequence, and their backups must restore. Such a key or sequence gives way if this restore has
   * made it.
   */
  private Schema schemaForRestored(Load load, TableName name) {
    Schema schema = context.creationSchema(name, false);
    Namespace namespace = context.snapshot().namespace();
    Namespace committed = context.transaction().pin().orElseThrow().snapshot().namespace();
    Optional<Relation> namesake = namespace.relation(schema.oid(), name.name());
    if (namesake.orElse(null) instanceof Index key && committed.relation(key.oid()).isEmpty()) {
      new IndexStatements(context, names)
          .rename(load, key, namespace.freeName(schema.oid(), key.name()));
    } else if (namesake.orElse(null) instanceof Sequence sequence
        && committed.relation(sequence.oid()).isEmpty()) {
      load.ddl()
          .put(
              sequence.withIdentity(
                  sequence.identity().named(namespace.freeName(schema.oid(), name.name()))));
    } else if (namesake.isPresent()) {
      throw Relation.duplicate(name.name());
    }
    return schema;
  }

  /**
   * A query that cannot be parsed, or whose columns cannot be told, does not fail the transaction.
   * Its view is left out, or becomes a table if it is materialised and its columns are known.
   */
  private StatementResult restoreView(Statement.RestoreView view) {
    Load load = context.transaction().load("CREATE VIEW");
    Statement.CreateTableAs rows = view.rows();
    Schema schema = schemaForRestored(load, rows.table());
    List<Column> columns = view.columns();
    List<TableRule> rules = List.of();
    try {
      rows = ShadowedCalls.restored(rows, context.snapshot().namespace());
      rules = viewOf(schema, rows, view.materialised());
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
      create(load, context.newIdentity(schema, rows.table().name()), columns, rules);
    }
    return new StatementResult.Done("CALL");
  }

  private void warn(String message) {
    notices.accept(new Notice(Notice.Severity.WARNING, SqlState.WARNING, message));
  }

  private StatementResult create(
      TableName name,
      boolean ifNotExists,
      Map<Protection.Option, Boolean> options,
      Supplier<Table> definition,
      Supplier<Map<String, SequenceClauses>> identities) {
    Load load = context.transaction().load("CREATE TABLE");
    Schema schema = context.creationSchema(name, temporary);
    if (names.isFree(schema, name.name(), ifNotExists)) {
      Table table =
          definition
              .get()
              .withIdentity(withOptions(context.newIdentity(schema, name.name()), options));
      Table numbered = columnSequences().define(withBoundConstants(table), identities.get());
      RowRules.requireValid(create(load, names.withIndexesNamed(load, numbered, false)), context);
    }
    return new StatementResult.Done("CREATE TABLE");
  }

  private static Table create(
      Load load, RelationIdentity identity, List<Column> columns, List<TableRule> rules) {
    return create(
        load,
        new Table(0, identity.name(), columns, List.of()).withIdentity(identity).withRules(rules));
  }

  static Table create(Load load, Table definition) {
    List<Column> columns = definition.columns();
    if (columns.stream().anyMatch(c -> c.type() == Type.RECORD || c.type() == Type.RECORD_ARRAY)) {
      throw SqlException.unsupported("a column of records");
    } else if (columns.stream().anyMatch(column -> column.type().isMatrix())) {
      throw Matrices.refusal();
    }
    return load.ddl()
        .create(
            definition.identity(),
            definition.kind() == RelationKind.VIEW ? columns : PlannedQuery.lasting(columns),
            definition.rules());
  }

  private Table definitionOf(Statement.CreateTable create) {
    Table table =
        new Table(0, create.table().name(), create.columns(), List.of()).withRules(create.rules());
    return TimeLiterals.ofRules(table, create.rules(), context);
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
        ? TableBuilder.like(model, like.table().name())
        : new Table(0, "", plain, List.of());
  }

  private StatementResult createAs(
      Statement.CreateTableAs create,
      String tag,
      boolean isView,
      Map<Protection.Option, Boolean> options) {
    Load load = context.transaction().load(tag);
    Schema schema = context.creationSchema(create.table(), temporary);
    if (!names.isFree(schema, create.table().name(), create.ifNotExists())) {
      return new StatementResult.Done(tag);
    }
    List<TableRule> rules = isView ? viewOf(schema, create, true) : List.of();
    Supplier<RelationIdentity> identity =
        () -> withOptions(context.newIdentity(schema, create.table().name()), options);
    if (!create.withData()) {
      create(load, identity.get(), Planner.describe(create, context, List.of()).columns(), rules);
      return new StatementResult.Done(tag);
    }
    PlannedQuery query = context.plan(create).lasting();
    Table table = create(load, identity.get(), query.columns(), rules);
    long rows = writes.appendAll(load, table, query);
    // Without rows it is a mere definition, which leaves the label to the load that follows it.
    if (rows > 0) {
      context.noteRowsOf(table);
    } else if (!schema.isTemporary() && !isAlwaysEmpty(query.plan())) {
      context.transaction().noteEmptyCopy(new TableName(schema.name(), table.name()));
    }
    return new StatementResult.Done("SELECT " + rows);
  }

  /** Recognises the idioms for a mere definition, such as LIMIT 0 and WHERE false. */
  private static boolean isAlwaysEmpty(Plan plan) {
    return switch (plan) {
      case Limit limit when limit.count() == 0 -> true;
      case Filter(_, Expr.Constant condition) when !condition.equals(Expr.TRUE) -> true;
      default -> plan.inputs().size() == 1 && isAlwaysEmpty(plan.inputs().getFirst());
    };
  }

  private List<TableRule> viewOf(
      Schema schema, Statement.CreateTableAs rows, boolean materialised) {
    Namespace namespace = context.snapshot().namespace();
    List<ViewSource> sources =
        CallBinding.withoutUncalled(ViewText.bind(rows.query(), context), rows.query(), context);
    if (schema.isTemporary() && materialised) {
      throw SqlException.unsupported("a temporary materialized view");
    }
    if (!schema.isTemporary()
        && sources.stream()
            .flatMap(source -> namespace.relation(source.oid()).stream())
            .anyMatch(namespace::isTemporary)) {
      throw SqlException.unsupported("a lasting view of a temporary table");
    }
    String query = TimeLiterals.ofView(CallBinding.withCasts(rows.query(), context), context);
    return List.of(new TableRule.View(query, sources, materialised, rows.withData()));
  }

  private StatementResult createView(Statement.CreateView create) {
    Load load = context.transaction().load("CREATE VIEW");
    TableName name = create.rows().table();
    Schema schema = context.creationSchema(name, temporary);
    List<Column> columns = Planner.describe(create.rows(), context, List.of()).columns();
    List<TableRule> rules = new ArrayList<>(viewOf(schema, create.rows(), false));
    Optional<Relation> namesake =
        context.snapshot().namespace().relation(schema.oid(), name.name());
    if (create.orReplace() && namesake.isPresent()) {
      Table old = (Table) RelationNames.ofKind(RelationKind.VIEW, namesake.get());
      new DefinitionRights(context).checkCanAlter(old);
      dependents.requireReplaceable(old, columns);
      rules.addAll(old.comments());
      load.ddl().drop(old.id());
      create(
          load,
          old.withIdentity(withOptions(replacing(old, schema), create.options()))
              .withColumns(columns, ColumnIds.ofNew(columns.size()))
              .withRules(rules));
    } else if (names.isFree(schema, name.name(), false)) {
      create(
          load,
          withOptions(context.newIdentity(schema, name.name()), create.options()),
          columns,
          rules);
    }
    // This fails if the view now reads itself, or is nested too deeply to be read.
    String read = "TABLE " + new TableName(schema.name(), name.name()).sql();
    Planner.describe(new Statement.Query(Lexer.tokens(read)), context, List.of());
    return new StatementResult.Done("CREATE VIEW");
  }

  /** A loader may replace another's view, but must not write a query that runs as that role. */
  private RelationIdentity replacing(Table view, Schema schema) {
    Authority authority = context.rights().authority();
    RelationIdentity current = context.rights().current(view).identity();
    return authority.owns(view.withIdentity(current))
        ? current
        : current.ownedBy(
            new NewObjects(authority, context.snapshot().namespace()).ownerIn(schema));
  }

  private static RelationIdentity withOptions(
      RelationIdentity identity, Map<Protection.Option, Boolean> options) {
    Protection protection =
        identity
            .protection()
            .with(Protection.Option.SECURITY_BARRIER, false)
            .with(Protection.Option.SECURITY_INVOKER, false);
    for (Map.Entry<Protection.Option, Boolean> option : options.entrySet()) {
      protection = protection.with(option.getKey(), option.getValue());
    }
    return identity.withProtection(protection);
  }

  private StatementResult refresh(TableName name) {
    Load load = context.transaction().load("REFRESH MATERIALIZED VIEW");
    Table view = RelationNames.ofKind(RelationKind.MATERIALIZED_VIEW, context.table(name));
    context.noteRowsOf(view);
    PlannedQuery rows = context.planRefresh(view);
    load.truncate(view.id());
    writes.appendAll(load, DmlStatements.fill(load, view), rows);
    return new StatementResult.Done("REFRESH MATERIALIZED VIEW");
  }

  /** A comment on an index is accepted, and not kept. */
  private StatementResult comment(Statement.Comment comment) {
    Load load = context.transaction().load("COMMENT");
    Relation relation =
        comment.kind() == null
            ? context.table(comment.table())
            : RelationNames.ofKind(comment.kind(), context.names().require(comment.table()));
    if (relation instanceof Table table) {
      if (!comment.column().isEmpty()) {
        Column.positions(table.columns(), List.of(comment.column()));
      }
      List<TableRule> rules = new ArrayList<>(table.rules());
      rules.removeIf(
          rule -> rule instanceof TableRule.Comment old && old.column().equals(comment.column()));
      if (!comment.text().isEmpty()) {
        rules.add(new TableRule.Comment(comment.column(), comment.text()));
      }
      load.ddl().redefine(table.withRules(rules));
    } else if (relation instanceof UserFunction function) {
      context.transaction().keep(comment.text().length());
      load.ddl().put(function.withComment(comment.text()));
    }
    return new StatementResult.Done("COMMENT");
  }
}
