package org.geoquilt.sql.planner;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.TableName;

/**
 * Name resolution: the one place that says which relation or schema a written name means. It asks
 * for the snapshot only when it has to look in a stored schema, so that the system tables still
 * answer when the catalog does not.
 */
public record NameResolver(NameEnvironment environment, SearchPath path) {
  /** Whether it resolves the names of a view or a policy, to which no session's path applies. */
  @SuppressWarnings("ReferenceEquality") // A session may have chosen an equal path.
  boolean isOfStoredText() {
    return path == SearchPath.PUBLIC;
  }

  private Namespace namespace() {
    return environment.snapshot().namespace();
  }

  /** The name of the first schema that has a relation of this name, be it stored or computed. */
  public Optional<String> schemaHaving(TableName name) {
    List<String> candidates = name.isQualified() ? List.of(name.schema()) : path.searched();
    for (String written : candidates) {
      String schema = path.actualName(written);
      if (!canUse(schema)) {
        if (name.isQualified()) {
          throw Authority.denied(storedSchema(schema).orElseThrow());
        }
        continue;
      }
      Optional<Relation> stored = storedIn(schema, name.name());
      boolean usable =
          stored.isPresent() && (name.isQualified() || !isOfOtherSession(stored.get()));
      if (usable || environment.virtualTable(schema, name.name()).isPresent()) {
        return Optional.of(schema);
      }
    }
    return Optional.empty();
  }

  /** As in PostgreSQL, a search skips the schemas on which the role lacks USAGE. */
  private boolean canUse(String schema) {
    return storedSchema(schema).map(found -> environment.rights().canUse(found)).orElse(true);
  }

  private Optional<Relation> storedIn(String schema, String name) {
    return storedSchema(schema)
        .flatMap(
            found -> namespace().relation(found.oid(), name).or(() -> onlyFunction(found, name)));
  }

  /** Finds the function that a statement names without its parameters. */
  private Optional<Relation> onlyFunction(Schema schema, String name) {
    if (!name.endsWith(UserFunction.ANY_PARAMETERS)) {
      return Optional.empty();
    }
    String bare = name.substring(0, name.lastIndexOf('('));
    List<UserFunction> overloads = namespace().functions(schema.oid(), bare);
    if (overloads.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "function name \"" + bare + "\" is not unique");
    }
    return overloads.stream().findAny().map(Relation.class::cast);
  }

  /**
   * Returns the functions in SQL that a call may mean. One hides those of the same signature in
   * later schemas.
   *
   * @param called as in a {@link CallSite}
   */
  List<UserFunction> functions(String called) {
    int point = called.lastIndexOf('.');
    if (point == 0 || CallSite.isBuiltIn(called)) {
      return List.of();
    }
    Map<String, UserFunction> found = new LinkedHashMap<>();
    for (String written : point < 0 ? path.schemas() : List.of(called.substring(0, point))) {
      String schema = point > 0 && written.equals(ShadowedCalls.OWN) ? TableName.PUBLIC : written;
      if (canUse(schema)) {
        storedSchema(schema).stream()
            .flatMap(
                stored -> namespace().functions(stored.oid(), called.substring(point + 1)).stream())
            .forEach(function -> found.putIfAbsent(function.name(), function));
      } else if (point > 0) {
        throw Authority.denied(storedSchema(schema).orElseThrow());
      }
    }
    return List.copyOf(found.values());
  }

  private Optional<Schema> storedSchema(String name) {
    return Schema.SYSTEM.contains(name) || name.equals(Schema.OWN_TEMPORARY)
        ? Optional.empty()
        : namespace().schema(name);
  }

  /** Like {@link #find}, but it also finds another session's temporary relation. */
  public Optional<Relation> findInAnySession(TableName name) {
    return schemaHaving(name).flatMap(schema -> storedIn(schema, name.name()));
  }

  /** The stored relation that the name means. Nothing if it means none, or a system table. */
  public Optional<Relation> find(TableName name) {
    Optional<Relation> found = findInAnySession(name);
    if (found.filter(this::isOfOtherSession).isPresent()) {
      throw SqlException.unsupported("access to a temporary table of another session");
    }
    return found;
  }

  public boolean isOfOtherSession(Relation relation) {
    return isOfOtherSession(namespace().schemaOf(relation));
  }

  public boolean isOfOtherSession(Schema schema) {
    return schema.isTemporary() && !path.meansOwnTemporary(schema.name());
  }

  /** The stored relation that the name means, or the error of {@link #notStored}. */
  public Relation require(TableName name) {
    return find(name).orElseThrow(() -> notStored(name));
  }

  /** A table or a view. Fails with 42809 if the name means another kind of relation. */
  public Table requireTable(TableName name) {
    return asTable(require(name));
  }

  static Table asTable(Relation relation) {
    if (relation instanceof Table table) {
      return table;
    }
    throw RelationKind.TABLE.mismatch(relation.name());
  }

  /** The error for a name that means no stored relation: 0A000 for a system table, else 42P01. */
  public SqlException notStored(TableName name) {
    if (schemaHaving(name).isEmpty()) {
      return SqlException.noSuchTable(name.toString());
    }
    return SqlException.unsupported("changing the system table \"" + name.name() + "\"");
  }

  /** Whether the name has no schema, or one that exists. */
  public boolean hasKnownSchema(TableName name) {
    return !name.isQualified() || path.meansOwnTemporary(name.schema()) || exists(name.schema());
  }

  private boolean isSearched(String schema) {
    return exists(schema)
        && (schema.equals(Schema.PUBLIC.name()) || canUse(path.actualName(schema)));
  }

  private boolean exists(String schema) {
    return Schema.SYSTEM.contains(schema)
        || schema.equals(Schema.PUBLIC.name())
        || storedSchema(path.actualName(schema)).isPresent();
  }

  /** The value of {@code current_schemas}. */
  public List<String> currentSchemas(boolean withImplicit) {
    return (withImplicit ? path.searched() : path.schemas())
        .stream().filter(this::isSearched).map(path::actualName).distinct().toList();
  }

  /**
   * The lasting schema in which a relation of this name is to be made. Nothing if it is to be made
   * in the session's temporary schema, which may not exist yet.
   */
  public Optional<Schema> creationSchema(TableName name) {
    String written =
        name.isQualified()
            ? name.schema()
            : path.schemas().stream()
                .filter(schema -> path.meansOwnTemporary(schema) || isSearched(schema))
                .findFirst()
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.UNDEFINED_SCHEMA, "no schema has been selected to create in"));
    if (path.meansOwnTemporary(written)) {
      return Optional.empty();
    } else if (Schema.SYSTEM.contains(written)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to create \"%s.%s\"".formatted(written, name.name()));
    }
    Schema schema = storedSchema(written).orElseThrow(() -> Schema.missing(written));
    if (schema.isTemporary()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create relations in temporary schemas of other sessions");
    }
    return Optional.of(schema);
  }

  /** Whether the relation's name finds it without a schema. */
  public boolean isVisible(String schema, String name) {
    return schemaHaving(new TableName(null, name)).equals(Optional.of(schema));
  }

  /** As a {@code regclass} prints: with its schema only if the search path would not find it. */
  public String sqlName(Relation relation) {
    String schema = namespace().schemaOf(relation).name();
    String prefix = isVisible(schema, relation.name()) ? "" : Quoting.nameIfNeeded(schema) + ".";
    return prefix + Quoting.nameIfNeeded(relation.name());
  }

  /** The name that means the relation under any search path. */
  public TableName fullName(Relation relation) {
    return new TableName(namespace().schemaOf(relation).name(), relation.name());
  }

  /** The same in SQL. */
  public String qualifiedName(Relation relation) {
    return fullName(relation).sql();
  }
}
