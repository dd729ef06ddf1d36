package org.geoquilt.session.ddl;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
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
import org.geoquilt.sql.parser.PolicyText;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.statement.SequenceClauses;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Runs {@code system.restore_table}, which brings a table back as it was. It copies the rows in an
 * ordinary load, so it is transactional, and can itself be undone. A table that exists keeps its
 * oid, rights and views. A dropped one comes back with the rights that it had last.
 */
public final class TableRestore {
  private static final String COMMAND = "system.restore_table";
  private static final int MAX_NAME_BYTES = 63;

  private final StatementContext context;
  private final DmlStatements writes;
  private final RelationNames names;
  private final Load load;

  public TableRestore(StatementContext context, DmlStatements writes, Consumer<Notice> notices) {
    this.context = context;
    this.writes = writes;
    names = new RelationNames(context, notices);
    load = context.transaction().load(COMMAND);
  }

  /** The arguments are the table, the point in history, and perhaps a name for a copy. */
  public void run(Statement.Call call) {
    List<String> arguments = call.arguments();
    PastSnapshot past = context.timeTravel().read(arguments.get(1));
    TableName name =
        typed(
            arguments.get(0),
            each ->
                context
                    .namesIn(past.definitions())
                    .find(each)
                    .or(() -> context.names().find(each))
                    .isPresent());
    Table source = find(name, past);
    context.rights().require(authority -> authority.checkOwns(context.rights().current(source)));
    context.rights().requireOnAllRows(Privilege.SELECT, source);
    new DefinitionAudit(context)
        .record(
            call,
            () -> {
              if (arguments.size() == 3) {
                create(
                    past,
                    source,
                    identityOfCopy(source, typed(arguments.get(2), TableName::isQualified)));
              } else if (context.names().find(name).isPresent()) {
                overwrite(past, source, context.writable(name));
              } else {
                undrop(past, source);
              }
              context.transaction().checkKeys();
              return new StatementResult.Done("CALL");
            });
  }

  /** Returns the first reading of a name that fits, or else the first of all. */
  private static TableName typed(String text, Predicate<TableName> fits) {
    return ListedName.readingsOf(text).stream()
        .map(each -> new TableName(each.schema(), each.name()))
        .filter(fits)
        .findFirst()
        .orElse(TableName.ofListed(text));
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
    return (Table) RelationNames.ofKind(RelationKind.TABLE, found);
  }

  private Namespace namespace() {
    return context.snapshot().namespace();
  }

  /** A copy has none of the policies, so under row security only its owner sees its rows. */
  private RelationIdentity identityOfCopy(Table source, TableName name) {
    if (name.name().isEmpty()
        || name.name().getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a table's name must have 1 to " + MAX_NAME_BYTES + " bytes");
    }
    RelationIdentity identity =
        context.newIdentity(context.creationSchema(name, false), name.name());
    return identity.withProtection(
        identity
            .protection()
            .with(
                Protection.Option.ROW_SECURITY,
                source.protection().has(Protection.Option.ROW_SECURITY)));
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
    Table restored =
        source.withColumns(
            source.columns(), new ColumnIds(source.columnIds().ids(), last.columnIds().last()));
    create(
        past,
        restored,
        source.identity().inSchema(schema.oid()).withProtection(lastProtection(last, source)));
  }

  /** Leaving out one restrictive policy would show more rows, so all go if one cannot be kept. */
  private Protection lastProtection(Table last, Table restored) {
    Protection protection =
        last.protection().forRoles(role -> !context.rights().authorityOf(role).roles().isEmpty());
    try {
      if (protection.policies().stream()
          .flatMap(policy -> policy.sources().stream())
          .allMatch(
              read ->
                  (read.oid() == last.oid() ? Optional.of(restored) : namespace().table(read.oid()))
                      .filter(table -> table.columnIds().ids().containsAll(read.columnIds()))
                      .isPresent())) {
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

  private static Protection following(Table last, Protection protection, Table restored) {
    return PolicyText.following(
            last.withIdentity(last.identity().withProtection(protection)), restored)
        .protection();
  }

  private void create(PastSnapshot past, Table source, RelationIdentity identity) {
    Table wanted = source.withIdentity(identity);
    names.isFree(namespace().schemaOf(wanted), identity.name(), false);
    Table table =
        names.withIndexesNamed(
            load,
            sequences()
                .define(
                    withUsableRules(wanted, past, source, Optional.empty()),
                    identities(past, source)),
            true);
    Table created = load.ddl().create(identity, table.columns(), table.rules()).definedAs(table);
    load.ddl().redefine(created);
    giveSequencesTo(created);
    context.transaction().load(COMMAND);
    copy(source, context.noteRowsOf(created));
  }

  private void overwrite(PastSnapshot past, Table source, Table target) {
    context.rights().require(authority -> authority.checkOwns(context.rights().current(target)));
    if (source.oid() != target.oid()
        && (source.protection().has(Protection.Option.ROW_SECURITY)
            || !source.owningRole().equals(target.owningRole()))) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "another table now has the name \"%s\", and may not protect its rows as they were"
              .formatted(source.name()),
          "Drop or rename the new table first, so that the old one comes back with its rights.",
          null);
    }
    context.noteRowsOf(target);
    if (unnamed(source).equals(unnamed(target))
        && idsIn(target, source).ids().equals(target.columnIds().ids())) {
      // Unlike a replacement, a truncation does not conflict with a feed that goes on appending.
      load.truncate(target.id());
      copy(source, target);
      return;
    }
    Table wanted =
        PolicyText.following(
            target,
            target.withColumns(source.columns(), idsIn(target, source)).withRules(source.rules()));
    Table ruled = withUsableRules(wanted, past, source, Optional.of(target));
    DependentViews dependents = new DependentViews(context);
    dependents.requireUnaffected(target, ruled);
    dependents.keepRestorable(
        List.of(target),
        () -> {
          Map<String, SequenceClauses> identities =
              Maps.filterKeys(
                  identities(past, source), column -> ruled.defaultOf(column).isEmpty());
          Table table = names.withIndexesNamed(load, sequences().alter(ruled, identities), true);
          String spareName = namespace().freeName(target.schema(), target.name() + " (restored)");
          Table holder =
              load.ddl()
                  .create(
                      context.newIdentity(namespace().schemaOf(target), spareName),
                      table.columns(),
                      List.of())
                  .definedAs(table);
          copy(source, holder);
          load.ddl().dropCopied(target.id(), holder.id());
          load.ddl().redefine(holder);
          giveSequencesTo(target);
          dependents.rebindWholeRows(load, target.oid());
          context.transaction().noteAlterationOf(target.id());
        });
  }

  private static List<Column> unnamed(Table table) {
    return table.columns().stream()
        .map(column -> new Column("", column.type(), column.modifiers(), false))
        .toList();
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

  /**
   * Marks the indexes that are to be made anew, and takes the defaults from columns that need a new
   * sequence.
   */
  private Table withUsableRules(
      Table table, PastSnapshot past, Table source, Optional<Table> target) {
    Set<Long> owned =
        past.definitions().namespace().sequencesOwnedBy(source.oid()).stream()
            .map(Sequence::oid)
            .collect(Collectors.toSet());
    List<TableRule> rules = new ArrayList<>();
    for (TableRule rule : table.rules()) {
      if (rule instanceof TableRule.Indexed index
          && target.stream()
              .flatMap(each -> each.indexes().stream())
              .noneMatch(each -> each.oid() == index.oid())) {
        rules.add(
            table.name().equals(source.name())
                ? index.as(TableRule.Indexed.NEW, index.name())
                : index.as(TableRule.Indexed.NEW_UNNAMED, ""));
      } else if (rule instanceof TableRule.Default value
          && value.sequences().stream()
              .anyMatch(oid -> owned.contains(oid) || namespace().sequence(oid).isEmpty())) {
        target
            .flatMap(each -> each.column(table.columnId(value.column())).flatMap(each::sequenceOf))
            .ifPresent(oid -> rules.add(TableRule.Default.nextValue(value.column(), oid)));
      } else {
        rules.add(rule);
      }
    }
    return table.withRules(rules);
  }

  private void giveSequencesTo(Table table) {
    new OwnerStatements(new RightsEditor(context, load, names))
        .giveSequencesTo(table.oid(), table.owner());
  }

  private ColumnSequences sequences() {
    return new ColumnSequences(context, names, load);
  }

  private static Map<String, SequenceClauses> identities(PastSnapshot past, Table source) {
    return ColumnSequences.identitiesOf(source, past.definitions().namespace());
  }

  /** The rows get new ids, in their old order. History still has the old ones. */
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
    writes.appendAll(
        load,
        target,
        new PlannedQuery(
            new Project(sorted, PlanBuilder.columns(sorted).subList(0, width)), target.columns()));
  }
}
