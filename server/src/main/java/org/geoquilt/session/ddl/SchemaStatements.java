package org.geoquilt.session.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.access.NewObjects;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

/** CREATE SCHEMA, ALTER SCHEMA and DROP SCHEMA. */
record SchemaStatements(StatementContext context, DropStatements drops, Consumer<Notice> notices) {
  StatementResult run(Statement.SchemaChange change) {
    return new StatementResult.Done(
        switch (change) {
          case Statement.CreateSchema create -> create(create);
          case Statement.AlterSchema alter -> alter(alter);
          case Statement.DropSchema drop -> drop(drop);
        });
  }

  private Namespace namespace() {
    return context.snapshot().namespace();
  }

  private String create(Statement.CreateSchema create) {
    Load load = context.transaction().load("CREATE SCHEMA");
    RightsEditor editor = new RightsEditor(context, load, drops.names());
    NewObjects made = new NewObjects(context.rights().authority(), namespace());
    String owner = create.owner() == null ? made.ownerOfSchema() : editor.role(create.owner());
    String name = Objects.requireNonNullElse(create.name(), owner);
    editor.checkIsMemberOf(owner);
    if (create.ifNotExists() && namespace().schema(name).isPresent()) {
      notices.accept(Notice.of("schema \"" + name + "\" already exists, skipping"));
    } else {
      requireFree(name);
      load.ddl()
          .put(
              new Schema(
                  load.ddl().newOid(),
                  name,
                  owner,
                  Optional.empty(),
                  made.protection(ObjectClass.SCHEMA, owner, Optional.empty())));
    }
    return "CREATE SCHEMA";
  }

  private void requireFree(String name) {
    if (name.startsWith("pg_")) {
      throw new SqlException(
          SqlState.RESERVED_NAME,
          "unacceptable schema name \"" + name + "\"",
          "The prefix \"pg_\" is reserved for system schemas.",
          null);
    } else if (Schema.SYSTEM.contains(name) || namespace().schema(name).isPresent()) {
      throw Schema.duplicate(name);
    }
  }

  private String alter(Statement.AlterSchema alter) {
    Load load = context.transaction().load(alter.tag());
    if (alter.newName() == null) {
      if (namespace().schema(alter.name()).isEmpty()) {
        throw Schema.missing(alter.name());
      }
      return alter.tag();
    }
    Schema schema = changeable(alter.name()).orElseThrow(() -> Schema.missing(alter.name()));
    if (schema.isTemporary()) {
      throw SqlException.unsupported("renaming a temporary schema");
    }
    requireFree(alter.newName());
    new DependentViews(context)
        .keepRestorable(
            namespace().relationsIn(schema.oid()),
            () -> load.ddl().put(schema.named(alter.newName())));
    return alter.tag();
  }

  /** The types, functions and lists of PostGIS are in public, so that schema stays as it is. */
  private Optional<Schema> changeable(String name) {
    if (Schema.SYSTEM.contains(name) || name.equals(Schema.PUBLIC.name())) {
      throw SqlException.unsupported("dropping or renaming the schema " + name);
    }
    return namespace().schema(name);
  }

  private String drop(Statement.DropSchema drop) {
    Load load = context.transaction().load("DROP SCHEMA");
    List<Schema> schemas = new ArrayList<>();
    for (String name : drop.names()) {
      Optional<Schema> found = changeable(name);
      if (found.isEmpty() && !drop.ifExists()) {
        throw Schema.missing(name);
      }
      found.ifPresentOrElse(
          schemas::add,
          () -> notices.accept(Notice.of("schema \"" + name + "\" does not exist, skipping")));
    }
    for (Schema schema : schemas) {
      if (context.names().isOfOtherSession(schema)) {
        context.transaction().access().require(Optional.of(Role.ADMINISTRATOR));
      } else if (schema.isTemporary()) {
        throw SqlException.unsupported(
            "dropping the session's temporary schema", "Use DISCARD ALL.");
      }
      List<Relation> contents =
          namespace().relationsIn(schema.oid()).stream()
              .filter(relation -> !(relation instanceof Index))
              .toList();
      if (!contents.isEmpty() && !drop.cascade()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS,
            "cannot drop schema " + schema.name() + " because other objects depend on it",
            "Use DROP ... CASCADE to drop the dependent objects too.",
            null);
      }
      drops.drop("DROP SCHEMA", contents, true);
      load.ddl().drop(schema);
    }
    return "DROP SCHEMA";
  }
}
