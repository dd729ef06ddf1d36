package org.geoquilt.session.ddl;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Runs {@code system.restore_table}, which brings a table back as it was. It copies the rows in an
 * ordinary load, so it is transactional, and can itself be undone. A table that exists keeps its
 * oid, rights and views. A dropped one comes back with the rights that it had last. Either way the
 * stored definition is put back whole, with its {@link RestoredDependencies}.
 */
public final class TableRestore {
  private static final String COMMAND = "system.restore_table";
  private static final int MAX_NAME_BYTES = 63;

  private final StatementContext context;
  private final DmlStatements writes;
  private final RelationNames names;
  private final Load load;
  private final SequenceCounters counters;

  public TableRestore(
      StatementContext context,
      DmlStatements writes,
      SequenceCounters counters,
      Consumer<Notice> notices) {
    this.counters = counters;
    this.context = context;
    this.writes = writes;
    names = new RelationNames(context, notices);
    load = context.transaction().load(COMMAND);
  }

  /** The arguments are the table, the point in history, and perhaps a name for a copy. */
  public void run(Statement.Call call) {
    List<String> arguments = call.arguments();
    if (arguments.size() == 2) {
      // As for TRUNCATE, open writers end first, and a feed's single inserts pass.
      writes.tableLocks().exclude(() -> overwritten(arguments), _ -> false);
    }
    PastSnapshot past = context.timeTravel().read(arguments.get(1));
    TableName name = nameOf(arguments.getFirst(), past);
    Table source = find(name, past);
    context.rights().require(authority -> authority.checkOwns(context.rights().current(source)));
    context.rights().requireOnAllRows(Privilege.SELECT, source);
    new DefinitionAudit(context)
        .record(
            call,
            () -> {
              if (arguments.size() == 3) {
                Table copy =
                    source.withIdentity(
                        identityOfCopy(
                            source,
                            inPublicByDefault(
                                TableName.ofListed(arguments.get(2), TableName::isQualified))));
                create(source, dependencies(past).copySequences(source, copy));
              } else if (context.names().find(name).isPresent()) {
                overwrite(past, source, context.writable(name));
              } else {
                undrop(past, source);
              }
              context.transaction().checkKeys();
              return new StatementResult.Done("CALL");
            });
  }

  /** Returns the table that has the name today. Only its owner may hold up its writers. */
  private List<Table> overwritten(List<String> arguments) {
    TableName name = nameOf(arguments.getFirst(), context.timeTravel().read(arguments.get(1)));
    return context.names().find(name).stream()
        .filter(relation -> relation.kind() == RelationKind.TABLE)
        .map(Table.class::cast)
        .filter(context.rights().authority()::owns)
        .toList();
  }

  private TableName nameOf(String text, PastSnapshot past) {
    return inPublicByDefault(
        TableName.ofListed(
            text,
            each ->
                Stream.of(context.namesIn(past.definitions()), context.names())
                    .anyMatch(then -> then.find(inPublicByDefault(each)).isPresent())));
  }

  /** By the search path, a name could mean one schema's table then and another's today. */
  private static TableName inPublicByDefault(TableName name) {
    return name.isQualified() ? name : new TableName(TableName.PUBLIC, name.name());
  }

  /** Returns the table that had the name then or, if none did, the one that has it today. */
  private Table find(TableName name, PastSnapshot past) {
    Relation found =
        context
            .namesIn(past.definitions())
            .find(name)
            .or(
                () ->
                    context
                        .names()
                        .find(name)
                        .flatMap(today -> past.definitions().namespace().relation(today.oid())))
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"%s\" did not exist at version %d"
                            .formatted(name, past.version())));
    if (past.definitions().namespace().isTemporary(found)) {
      throw SqlException.unsupported("restoring a temporary table, which has no history,");
    }
    return (Table) RelationNames.ofKind(RelationKind.TABLE, found);
  }

  private Namespace namespace() {
    return context.snapshot().namespace();
  }

  /** A copy has no grants or policies, so under row security only its owner sees its rows. */
  private RelationIdentity identityOfCopy(Table source, TableName name) {
    if (name.name().isEmpty()
        || name.name().getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a table's name must have 1 to " + MAX_NAME_BYTES + " bytes");
    }
    Schema schema = context.creationSchema(name, false);
    names.isFree(schema, name.name(), false);
    Protection protection = Protection.INITIAL;
    for (Protection.Option option :
        List.of(Protection.Option.ROW_SECURITY, Protection.Option.AUDIT_READS)) {
      protection = protection.with(option, source.protection().has(option));
    }
    RelationIdentity identity = context.newIdentity(schema, name.name()).withProtection(protection);
    // What a loader creates belongs to all loaders, who must not get the hidden rows that way.
    boolean isShared = identity.owner().equals(Role.LOADER.sqlName());
    return isShared && protection.has(Protection.Option.ROW_SECURITY)
        ? identity.ownedBy(source.owner())
        : identity;
  }

  private RestoredDependencies dependencies(PastSnapshot past) {
    return new RestoredDependencies(new RightsEditor(context, load, names), past, counters);
  }

  private void undrop(PastSnapshot past, Table source) {
    Table last = (Table) past.latest(source);
    if (namespace().relation(source.oid()).isPresent()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" has been renamed to %s"
              .formatted(source.name(), context.names().qualifiedName(last)),
          "Restore it under that name, or give a name for a copy as the third argument.",
          null);
    }
    Schema schema =
        context.creationSchema(
            new TableName(past.definitions().namespace().schemaOf(source).name(), source.name()),
            false);
    names.isFree(schema, source.name(), false);
    RestoredDependencies dependencies = dependencies(past);
    Table wanted =
        source
            .withColumns(
                source.columns(), new ColumnIds(source.columnIds().ids(), last.columnIds().last()))
            .withIdentity(
                new RelationIdentity(
                    source.oid(), schema.oid(), source.name(), dependencies.lastOwner(last)));
    Table created = create(source, dependencies.restoreSequences(source, wanted));
    // The policies come last, since their functions may read the table.
    Protection protection = lastProtection(last, created, dependencies);
    if (last.schema() != source.schema() && !protection.grants().isEmpty()) {
      protection = protection.withGrants(List.of());
      dependencies
          .editor()
          .warn(
              SqlState.WARNING,
              "the grants of \"%s\" were given in another schema, and are not restored"
                  .formatted(created.name()));
    }
    load.ddl().redefine(created.withIdentity(created.identity().withProtection(protection)));
  }

  /** Leaving out one restrictive policy would show more rows, so all go if one cannot be kept. */
  private Protection lastProtection(Table last, Table restored, RestoredDependencies dependencies) {
    Protection protection = dependencies.lastProtection(last);
    try {
      if (protection.policies().stream()
          .flatMap(policy -> policy.sources().stream())
          .allMatch(dependencies::ensureExists)) {
        return following(last, protection, restored);
      }
    } catch (SqlException unfit) {
      if (!Set.of(SqlState.DEPENDENT_OBJECTS, SqlState.FEATURE_NOT_SUPPORTED)
          .contains(unfit.state())) {
        throw unfit;
      }
    }
    names
        .notices()
        .accept(
            new Notice(
                Notice.Severity.WARNING,
                SqlState.WARNING,
                "the policies of \"%s\" read tables or columns that are gone, and are not restored"
                    .formatted(restored.name())));
    return following(last, protection.withPolicies(List.of()), restored);
  }

  private Protection following(Table last, Protection protection, Table restored) {
    return PolicyColumns.protect(
            last.withIdentity(last.identity().withProtection(protection)), restored, context)
        .protection();
  }

  private Table create(Table source, Table wanted) {
    Table table = withIndexesNamed(wanted, source);
    Table created =
        load.ddl().create(table.identity(), table.columns(), table.rules()).definedAs(table);
    load.ddl().redefine(created);
    context.transaction().load(COMMAND);
    copy(source, context.noteRowsOf(created));
    return created;
  }

  private void overwrite(PastSnapshot past, Table source, Table target) {
    context.rights().require(authority -> authority.checkOwns(context.rights().current(target)));
    if (source.oid() != target.oid()
        && !new NamesakeTable((Table) past.latest(source), source, target)
            .guardsAsWell(namespace())) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "another table now has the name \"%s\", and may not protect its rows as they were"
              .formatted(source.name()),
          "Drop or rename the new table first, so that the old one comes back with its rights.",
          null);
    }
    context.noteRowsOf(target);
    context.transaction().guards().checkCanEmpty(target.id());
    Table wanted =
        PolicyColumns.protect(
            target,
            target.withColumns(source.columns(), idsIn(target, source)).withRules(source.rules()),
            context);
    DependentViews dependents = new DependentViews(context);
    dependents.requireUnaffected(target, wanted);
    dependents.keepRestorable(
        List.of(target),
        () -> {
          Table table =
              withIndexesNamed(dependencies(past).restoreSequences(source, wanted), source);
          if (admitsRowsOf(target, table)) {
            refill(source, target, table);
          } else {
            replace(source, target, table);
          }
          dependents.rebindWholeRows(load, target.oid());
        });
  }

  /** Unlike a replacement, a truncation does not conflict with a feed that goes on appending. */
  private void refill(Table source, Table target, Table restored) {
    load.truncate(target.id());
    if (!restored.equals(target)) {
      load.ddl().redefine(restored);
      context.transaction().guards().noteAlterationOf(target.id());
    }
    copy(source, restored);
  }

  private void replace(Table source, Table target, Table restored) {
    String spareName = namespace().freeName(target.schema(), target.name() + " (restored)");
    RelationIdentity spare = context.newIdentity(namespace().schemaOf(target), spareName);
    Table holder = load.ddl().create(spare, restored.columns(), List.of()).definedAs(restored);
    copy(source, holder);
    load.ddl().dropCopied(target.id(), holder.id());
    load.ddl().redefine(holder);
    context.transaction().guards().noteAlterationOf(target.id());
  }

  /** Whether any row that others append to the target meanwhile is valid in the restored table. */
  private static boolean admitsRowsOf(Table target, Table restored) {
    return restored.columnIds().ids().equals(target.columnIds().ids())
        && Streams.zip(
                target.columns().stream(),
                restored.columns().stream(),
                (now, then) ->
                    storedAs(now).equals(storedAs(then))
                        && (now.notNull() || !then.notNull())
                        && target.sequenceOf(now).equals(restored.sequenceOf(then)))
            .allMatch(fits -> fits)
        && restored.bindingRules().stream()
            .allMatch(rule -> rule instanceof TableRule.Default || target.rules().contains(rule));
  }

  private static List<Object> storedAs(Column column) {
    return List.of(column.type(), column.modifiers(), column.tiling(), column.collated());
  }

  /**
   * Returns the ids of the source's columns in the target. Those of another table are matched by
   * name.
   */
  private static ColumnIds idsIn(Table target, Table source) {
    int last = target.columnIds().last();
    if (source.oid() == target.oid()) {
      return new ColumnIds(source.columnIds().ids(), last);
    }
    List<Integer> ids = new ArrayList<>();
    for (Column column : source.columns()) {
      boolean exists =
          target.columns().stream().anyMatch(each -> each.name().equals(column.name()));
      ids.add(exists ? target.columnId(column.name()) : ++last);
    }
    return new ColumnIds(ids, last);
  }

  /** Gives a new oid and a free name to each index that the table does not have today. */
  private Table withIndexesNamed(Table table, Table source) {
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.replaceAll(
        rule -> {
          if (!(rule instanceof TableRule.Indexed index)) {
            return rule;
          } else if (namespace().relation(index.oid()).orElse(null) instanceof Index live
              && live.table() == table.oid()) {
            return names.isTaken(namespace().schemaOf(table), index.name())
                ? index.as(live.oid(), live.name())
                : rule;
          }
          return table.name().equals(source.name())
              ? index.as(TableRule.Indexed.NEW, index.name())
              : index.as(TableRule.Indexed.NEW_UNNAMED, "");
        });
    return names.withIndexesNamed(load, table.withRules(rules), true);
  }

  /**
   * The rows get new ids, in their old order. They passed their checks when they were written, and
   * keep their generated values, since both may depend on the clock or the session.
   */
  private void copy(Table source, Table target) {
    int width = source.columns().size();
    Plan scan =
        new Scan(
            source.id(),
            source.name(),
            PlanBuilder.concat(PlanBuilder.positions(0, width), List.of(Scan.ROW_ID)),
            PlanBuilder.concat(
                Lists.transform(source.columns(), Column::type), List.of(Type.BIGINT)),
            Expr.TRUE);
    Plan sorted = new Sort(scan, SortKey.ascending(List.of(width)), Long.MAX_VALUE);
    List<TableRule> rules = new ArrayList<>(target.rules());
    rules.removeIf(rule -> rule instanceof TableRule.Check || rule instanceof TableRule.Generated);
    writes.appendAll(
        load,
        target.withRules(rules),
        new PlannedQuery(
            new Project(sorted, PlanBuilder.columns(sorted).subList(0, width)), target.columns()));
  }
}
