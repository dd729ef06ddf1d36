package org.geoquilt.session.ddl;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** RENAME TO and SET SCHEMA, for every kind of relation. Its oid and its storage stay. */
record RenameStatements(StatementContext context, RelationNames names) {
  StatementResult run(Statement.AlterRelation alter) {
    String command = "ALTER " + alter.kind().keywords();
    Load load = context.transaction().load(command);
    Optional<Relation> found = names.find(alter.name(), alter.ifExists());
    if (found.isPresent()) {
      Relation relation = found.get();
      // As in PostgreSQL, ALTER TABLE takes any relation, and ALTER INDEX renames any.
      if (alter.kind() != RelationKind.TABLE
          && !(alter.kind() == RelationKind.INDEX && alter.newName() != null)) {
        RelationNames.ofKind(alter.kind(), relation);
      }
      DependentViews views = new DependentViews(context);
      if (alter.newName() != null) {
        views.keepRestorable(List.of(relation), () -> rename(load, relation, alter.newName()));
      } else if (alter.newSchema() != null) {
        views.keepRestorable(List.of(relation), () -> move(load, relation, alter.newSchema()));
      }
    }
    return new StatementResult.Done(command);
  }

  private void rename(Load load, Relation relation, String name) {
    Schema schema = context.snapshot().namespace().schemaOf(relation);
    if (!schema.isTemporary()) {
      context.rights().require(Privilege.CREATE, schema);
    }
    names.isFree(schema, name, false);
    switch (relation) {
      case Table table -> redefine(load, PolicyColumns.protect(table, table.named(name), context));
      case Index index -> new IndexStatements(context, names).rename(load, index, name);
      case UserFunction _ -> throw RelationKind.TABLE.mismatch(relation.name());
      case Sequence sequence ->
          load.ddl().put(sequence.withIdentity(sequence.identity().named(name)));
    }
  }

  private void move(Load load, Relation relation, String schemaName) {
    Optional<Schema> schema =
        context.names().creationSchema(new TableName(schemaName, relation.name()));
    if (schema.isEmpty() || context.snapshot().namespace().isTemporary(relation)) {
      throw SqlException.unsupported("moving a relation into or out of a temporary schema");
    }
    context.rights().require(Privilege.CREATE, schema.get());
    long target = schema.get().oid();
    if (target != relation.schema()) {
      names.isFree(schema.get(), relation.name(), false);
    }
    switch (relation) {
      case Table table -> redefine(load, table.withIdentity(table.identity().inSchema(target)));
      case Index index ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot change schema of index \"" + index.name() + "\"",
              "Change the schema of the table instead.",
              null);
      case UserFunction _ -> throw RelationKind.TABLE.mismatch(relation.name());
      case Sequence sequence when sequence.ownedBy().isPresent() ->
          throw SqlException.unsupported("moving an owned sequence into another schema");
      case Sequence sequence ->
          load.ddl().put(sequence.withIdentity(sequence.identity().inSchema(target)));
    }
  }

  private void redefine(Load load, Table table) {
    load.ddl().redefine(table);
    context.transaction().guards().noteAlterationOf(table.id());
  }
}
