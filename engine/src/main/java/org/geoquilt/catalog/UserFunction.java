package org.geoquilt.catalog;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;

/**
 * A function that is written in SQL. It is kept among the relations, under its signature, such as
 * {@code near(geometry,double precision)}. So it has an oid, an owner, grants and dependents as
 * they do, and its overloads do not collide with each other or with a table of the bare name.
 *
 * @param definition the text of CREATE FUNCTION after the function's name
 * @param sources what the names in a RETURN body were bound to. A body that is written as a string
 *     has none, since its names are looked up at each call, as in PostgreSQL
 * @param comment empty if it has none
 */
public record UserFunction(
    RelationIdentity identity, String definition, List<ViewSource> sources, String comment)
    implements Relation {
  /** Follows a bare name in place of the parameters, if a statement leaves those out. */
  public static final String ANY_PARAMETERS = "(...)";

  /** Every new function has this grant. */
  public static final Grant PUBLIC_EXECUTE =
      new Grant(Grant.PUBLIC, Grant.OWNER, Privilege.EXECUTE, Grant.WHOLE, false);

  public UserFunction {
    sources = List.copyOf(sources);
  }

  /** Makes a function whose body is not bound. */
  public UserFunction(RelationIdentity identity, String definition) {
    this(identity, definition, List.of(), "");
  }

  public UserFunction withIdentity(RelationIdentity other) {
    return new UserFunction(other, definition, sources, comment);
  }

  public UserFunction withDefinition(String text, List<ViewSource> bound) {
    return new UserFunction(identity, text, bound, comment);
  }

  public UserFunction withComment(String other) {
    return new UserFunction(identity, definition, sources, other);
  }

  public static String signature(String name, List<Type> parameters) {
    return parameters.stream().map(Type::sqlName).collect(Collectors.joining(",", name + "(", ")"));
  }

  /** Returns the name by which it is called. */
  public String bareName() {
    return name().substring(0, name().lastIndexOf('('));
  }

  /** Returns its schema and signature, as GRANT or DROP takes them. */
  public String sqlSignature(Namespace namespace) {
    return qualifiedName(namespace) + name().substring(bareName().length());
  }

  /** Returns the statement that creates it. */
  public String createStatement(Namespace namespace) {
    return "CREATE FUNCTION " + qualifiedName(namespace) + definition;
  }

  public String qualifiedName(Namespace namespace) {
    return Quoting.name(namespace.schemaOf(this).name()) + "." + Quoting.name(bareName());
  }

  @Override
  public RelationKind kind() {
    return RelationKind.FUNCTION;
  }

  @Override
  public Set<Long> dependencies() {
    return sources.stream()
        .map(ViewSource::oid)
        .filter(used -> used != oid())
        .collect(Collectors.toSet());
  }
}
