package org.geoquilt.session.ddl;

import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.LoaderLimits;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Checks that a statement's role may change the objects that the statement names. The right to
 * create is checked where the schema is chosen, and a missing object is left to the statement.
 */
record DefinitionRights(StatementContext context) {
  void check(Statement.Definition statement) {
    // Even a temporary view, which needs no privilege, would read as this role.
    AccessControl access = context.transaction().access();
    context.rights().require(authority -> access.checkCanActAs(authority.name(), access.roles()));
    switch (statement) {
      case Statement.AlterTable alter -> checkCanAlter(alter.table());
      case Statement.AlterSequence alter -> checkCanAlter(alter.name());
      case Statement.Comment comment when comment.kind() == RelationKind.FUNCTION -> {
        Relation function = context.rights().current(context.names().require(comment.table()));
        context.rights().require(authority -> authority.checkOwns(function));
      }
      case Statement.Comment comment -> checkCanAlter(comment.table());
      case Statement.CreateIndex create -> checkCanAlter(create.table());
      case Statement.Refresh refresh -> checkCanAlter(refresh.view());
      case Statement.AlterRelation alter -> checkCanAlter(alter.name());
      case Statement.AlterSchema alter -> checkCanAlterSchema(alter.name());
      case Statement.DropSchema drop -> drop.names().forEach(this::checkCanAlterSchema);
      case Statement.Drop drop -> drop.names().forEach(this::checkCanDrop);
      case Statement.DropGeometryTable function -> check(function.drop());
      case Statement.CreateTableLike like ->
          context.rights().require(Privilege.SELECT, context.table(like.model()));
      case Statement.CreateTable _,
          Statement.CreateTableAs _,
          Statement.CreateView _,
          Statement.CreateSequence _,
          Statement.CreateFunction _,
          Statement.CreateSchema _,
          Statement.Temporary _,
          Statement.ChangeRights _ -> {}
    }
  }

  private void checkCanAlter(TableName name) {
    context.names().find(name).ifPresent(this::checkCanAlter);
  }

  void checkCanAlter(CatalogObject object) {
    CatalogObject current = context.rights().current(object);
    context.rights().require(authority -> authority.checkCanAlter(current));
    if (current instanceof Relation relation && limits().excludesDefinitionOf(relation)) {
      context.rights().require(authority -> authority.checkOwns(current));
    }
    if (current instanceof Table table
        && !context.rights().canSeeInErrors(table, context.snapshot().namespace())) {
      context.transaction().rights().concealKeys();
    }
  }

  /** Any function may be called by a body that is not bound, which would then call its namesake. */
  private boolean needsOwnerToRemove(Relation relation) {
    return relation instanceof UserFunction || limits().excludesDefinitionOf(relation);
  }

  private LoaderLimits limits() {
    return new LoaderLimits(context.rights(), context.snapshot().namespace());
  }

  /**
   * All loaders own the schema public, and others, but that gives them no say over what is in it.
   */
  private void checkOwnsEither(Relation relation, Schema schema) {
    context
        .rights()
        .require(
            authority -> {
              if (!authority.withoutPredefinedRoles().owns(schema)) {
                authority.checkOwns(relation);
              }
            });
  }

  private void checkCanAlterSchema(String name) {
    Namespace namespace = context.snapshot().namespace();
    namespace
        .schema(name)
        .map(context.rights()::current)
        .ifPresent(
            schema -> {
              checkCanAlter(schema);
              namespace.relationsIn(schema.oid()).stream()
                  .map(context.rights()::current)
                  .filter(this::needsOwnerToRemove)
                  .forEach(relation -> checkOwnsEither(relation, schema));
            });
  }

  private void checkCanDrop(TableName name) {
    context
        .names()
        .findInAnySession(name)
        .map(context.rights()::current)
        .ifPresent(
            relation -> {
              Schema schema =
                  context.rights().current(context.snapshot().namespace().schemaOf(relation));
              context.rights().require(authority -> authority.checkCanDrop(relation, schema));
              if (needsOwnerToRemove(relation)) {
                checkOwnsEither(relation, schema);
              }
            });
  }
}
