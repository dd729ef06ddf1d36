package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.parser.IndexColumns;
import org.geoquilt.sql.statement.Statement;

/** Creates, renames and drops indexes, each by redefining its table. No row is read or written. */
record IndexStatements(StatementContext context, RelationNames names) {
  private static final int MAX_COLUMNS = 32;

  StatementResult create(Statement.CreateIndex create) {
    return create(create, false);
  }

  /** An index from a backup gets a number if its name is taken, as by its renamed table's. */
  StatementResult restore(Statement.CreateIndex create) {
    return create(create, true);
  }

  private StatementResult create(Statement.CreateIndex create, boolean renumbers) {
    Load load = context.transaction().load("CREATE INDEX");
    Table table = context.table(create.table());
    TableRule.Indexed index = create.index();
    requireIndexable(table, index);
    if (renumbers
        || index.name().isEmpty()
        || names.isFree(
            context.snapshot().namespace().schemaOf(table), index.name(), create.ifNotExists())) {
      Table indexed = table.withRules(PlanBuilder.concat(table.rules(), List.of(index)));
      if (index instanceof TableRule.Key) {

        context.transaction().guards().noteAlterationOf(table.id());
      }
      store(load, index, names.withIndexesNamed(load, indexed, renumbers));
    }
    return new StatementResult.Done("CREATE INDEX");
  }

  private static void requireIndexable(Table table, TableRule.Indexed rule) {
    if (table.kind() == RelationKind.VIEW) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot create index on relation \"" + table.name() + "\"");
    }
    switch (rule) {
      case TableRule.Key key -> Column.positions(table.columns(), key.columns());
      case TableRule.PlainIndex index -> {
        if (index.elements().size() + index.included().size() > MAX_COLUMNS) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "cannot use more than " + MAX_COLUMNS + " columns in an index");
        }
        index.elements().forEach(each -> IndexColumns.wholeColumn(each).ifPresent(table::columnId));
        index.included().forEach(table::columnId);
      }
    }
  }

  /** As in PostgreSQL, the constraint of a key is renamed with its index. */
  void rename(Load load, Index index, String name) {
    Table table = tableOf(index);
    if (index.rule() instanceof TableRule.Key
        && table.rules(TableRule.Check.class).stream().anyMatch(it -> it.name().equals(name))) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists".formatted(name, table.name()));
    }
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.set(rules.indexOf(index.rule()), index.rule().as(index.oid(), name));
    store(load, index.rule(), table.withRules(rules));
  }

  void drop(Load load, Index index) {
    Table table = tableOf(index);
    if (index.rule() instanceof TableRule.Key key && key.constraint()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "cannot drop index %1$s because constraint %1$s on table %2$s requires it"
              .formatted(index.name(), table.name()),
          "Use ALTER TABLE %s DROP CONSTRAINT.".formatted(context.names().sqlName(table)),
          null);
    }
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.remove(index.rule());
    store(load, index.rule(), table.withRules(rules));
  }

  private static void store(Load load, TableRule.Indexed changed, Table table) {
    if (changed instanceof TableRule.Key) {
      load.ddl().redefine(table);
    } else {
      load.ddl().changePlainIndexes(table);
    }
  }

  private Table tableOf(Index index) {
    return context.snapshot().namespace().table(index.table()).orElseThrow();
  }
}
