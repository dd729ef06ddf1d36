package org.geoquilt.session.ddl;

import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.session.dml.TableLocks;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Locks the tables whose open writers a definition would fail. Grants, policies, comments and plain
 * indexes fail none, or must not wait for them.
 */
public record DefinitionLocks(StatementContext context, TableLocks locks) {
  public void take(Statement.Definition statement) {
    switch (statement) {
      case Statement.AlterTable alter -> take(statement, "ALTER TABLE", () -> named(alter.table()));
      case Statement.AlterRelation alter
          when alter.newName() != null || alter.newSchema() != null ->
          take(statement, "ALTER " + alter.kind().keywords(), () -> named(alter.name()));
      case Statement.AlterSchema alter when alter.newName() != null ->
          take(statement, "ALTER SCHEMA", () -> inSchema(alter.name()));
      case Statement.CreateIndex create when create.index() instanceof TableRule.Key ->
          take(statement, "CREATE INDEX", () -> named(create.table()));
      case Statement.Drop drop
          when drop.kind() != RelationKind.FUNCTION
              && (drop.cascade() || drop.kind() != RelationKind.SEQUENCE) ->
          take(
              statement,
              "DROP " + drop.kind().keywords(),
              () -> drop.names().stream().flatMap(this::named).flatMap(this::changedWith));
      case Statement.AlterSequence alter when alter.clauses().restart() != null ->
          take(
              statement,
              "ALTER SEQUENCE",
              () ->
                  named(alter.name())
                      .filter(Sequence.class::isInstance)
                      .flatMap(this::changedWith));
      case Statement.DropGeometryTable function -> take(function.drop());
      case Statement.DropSchema drop when drop.cascade() ->
          take(
              statement,
              "DROP SCHEMA",
              () -> drop.names().stream().flatMap(this::inSchema).flatMap(this::changedWith));
      default -> {}
    }
  }

  /** Nobody may hold up a table's writers without the right to change it. */
  private void take(
      Statement.Definition statement, String command, Supplier<Stream<Relation>> relations) {
    context.transaction().load(command);
    locks.exclude(
        () -> {
          new DefinitionRights(context).check(statement);
          return relations
              .get()
              .filter(relation -> relation.kind() == RelationKind.TABLE)
              .map(Table.class::cast)
              .toList();
        });
  }

  private Stream<? extends Relation> changedWith(Relation dropped) {
    Namespace namespace = context.snapshot().namespace();
    return switch (dropped) {
      case Index index when index.rule() instanceof TableRule.Key ->
          namespace.table(index.table()).stream();
      case Sequence sequence -> namespace.dependents(sequence.oid()).stream();
      default -> Stream.of(dropped);
    };
  }

  private Stream<Relation> named(TableName name) {
    return context.names().findInAnySession(name).stream();
  }

  private Stream<Relation> inSchema(String name) {
    Namespace namespace = context.snapshot().namespace();
    return namespace.schema(name).stream()
        .flatMap(schema -> namespace.relationsIn(schema.oid()).stream());
  }
}
