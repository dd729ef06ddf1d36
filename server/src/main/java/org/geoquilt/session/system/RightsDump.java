package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.AccessControlList;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.planner.RowSecurity;
import org.geoquilt.sql.tree.TableName;

/**
 * Writes the statements that give an object its owner, grants and policies again.
 *
 * @param exists tells which roles a restore will find. A role may have been dropped since the
 *     snapshot was taken
 */
public record RightsDump(Namespace namespace, Predicate<String> exists, Casts casts) {
  /** Makes the calls of stored SQL mean its sources. The start makes a query of it. */
  interface Casts {
    String addTo(String start, String stored, List<ViewSource> sources);
  }

  private static final String BROKEN = " /* It read a relation that is gone. */";

  /** Writes policies as they are stored. */
  public RightsDump(Namespace namespace, Predicate<String> exists) {
    this(namespace, exists, (_, stored, _) -> stored);
  }

  public List<String> of(Schema schema) {
    String name = "SCHEMA " + Quoting.name(schema.name());
    List<String> statements = new ArrayList<>();
    if (!schema.equals(Schema.PUBLIC)) {
      statements.add(owner(name, schema));
      if (schema.oid() == Schema.PUBLIC.oid()) {
        statements.add("REVOKE USAGE ON " + name + " FROM PUBLIC");
      }
      statements.addAll(grants(name, schema));
    }
    schema.protection().defaults().stream()
        .filter(each -> exists.test(each.creator()) && isKnown(each.grant().grantee()))
        .forEach(
            each ->
                statements.add(
                    "ALTER DEFAULT PRIVILEGES FOR ROLE %s %s%s"
                        .formatted(
                            Quoting.name(each.creator()),
                            each.everywhere() ? "" : "IN " + name + " ",
                            grant(each.objects() + "S", schema, List.of(each.grant())))));
    return statements;
  }

  private List<String> ofFunction(UserFunction function) {
    String name = "FUNCTION " + function.sqlSignature(namespace);
    return Stream.concat(
            Stream.of(owner(name, function), "REVOKE EXECUTE ON " + name + " FROM PUBLIC"),
            grants(name, function).stream())
        .toList();
  }

  public List<String> of(Relation relation) {
    if (relation instanceof UserFunction function) {
      return ofFunction(function);
    }
    String name = new TableName(namespace.schemaOf(relation).name(), relation.name()).sql();
    List<String> statements = new ArrayList<>();
    if (!(relation instanceof Sequence sequence && sequence.ownedBy().isPresent())) {
      statements.add(owner("TABLE " + name, relation));
    }
    for (Protection.Option option : relation.protection().options()) {
      statements.add(
          "ALTER TABLE "
              + name
              + switch (option) {
                case ROW_SECURITY -> " ENABLE ROW LEVEL SECURITY";
                case FORCE_ROW_SECURITY -> " FORCE ROW LEVEL SECURITY";
                case SECURITY_BARRIER, SECURITY_INVOKER, AUDIT_READS ->
                    " SET (" + Ascii.toLowerCase(option.name()) + ")";
              });
    }
    relation.protection().policies().stream()
        .map(policy -> policy.withoutDroppedRoles(this::isKnown))
        .filter(policy -> !policy.roles().isEmpty())
        .forEach(policy -> statements.add(policy(name, (Table) relation, policy)));
    statements.addAll(grants(ObjectClass.of(relation) + " " + name, relation));
    return statements;
  }

  private boolean isKnown(String role) {
    return role.equals(Grant.PUBLIC) || role.equals(Grant.OWNER) || exists.test(role);
  }

  private static String owner(String name, CatalogObject object) {
    return "ALTER " + name + " OWNER TO " + Quoting.name(object.owningRole());
  }

  private List<String> grants(String name, CatalogObject object) {
    List<List<Grant>> runs = new ArrayList<>();
    Function<Grant, List<Object>> parties =
        grant -> List.of(grant.grantee(), grant.grantor(), grant.grantable());
    for (Grant grant :
        AccessControlList.supported(
            object.protection().grants().stream()
                .filter(each -> isKnown(each.grantee()))
                .toList())) {
      if (runs.isEmpty()
          || !parties.apply(runs.getLast().getFirst()).equals(parties.apply(grant))) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(grant);
    }
    return Stream.concat(
            runs.stream().map(run -> grant(name, object, run)),
            object.protection().waived().stream()
                .map(
                    privilege ->
                        "REVOKE %s ON %s FROM %s"
                            .formatted(privilege, name, Quoting.name(object.owningRole()))))
        .toList();
  }

  /** The grants differ only in their privileges and columns. */
  private static String grant(String name, CatalogObject object, List<Grant> alike) {
    Grant first = alike.getFirst();
    return "GRANT %s ON %s TO %s%s%s"
        .formatted(
            alike.stream()
                .map(
                    grant ->
                        grant.privilege()
                            + (grant.column() == Grant.WHOLE
                                ? ""
                                : " ("
                                    + Quoting.name(
                                        ((Table) object)
                                            .column(grant.column())
                                            .orElseThrow()
                                            .name())
                                    + ")"))
                .collect(joining(", ")),
            name,
            Quoting.name(
                first.grantee().equals(Grant.OWNER) ? object.owningRole() : first.grantee()),
            first.grantable() ? " WITH GRANT OPTION" : "",
            first.grantor().equals(Grant.OWNER)
                ? ""
                : " GRANTED BY " + Quoting.name(first.grantor()));
  }

  /**
   * Release 0.3 could drop a table that a policy reads. Its roles' queries then fail, so it is
   * written as a policy that lets no row pass. Its own text might find another table of that name.
   */
  private String policy(String table, Table guarded, Policy stored) {
    if (RowSecurity.fits(stored, guarded, namespace)) {
      Policy current =
          stored.mapConditions(
              text ->
                  SchemaDump.orStored(
                      () ->
                          casts.addTo(
                              "SELECT 1 FROM " + table + " WHERE",
                              RowSecurity.currentText(stored, text, guarded, namespace),
                              stored.sources()),
                      PolicyColumns.named(text, guarded)));
      return createPolicy(table, current, stored.permissive());
    }
    return createPolicy(table, stored.mapConditions(_ -> "false"), false) + BROKEN;
  }

  /** Returns the kind under which a backup lists one of a relation's statements. */
  static String kindOf(String statement) {
    return statement.endsWith(BROKEN) ? "broken policy" : "rights";
  }

  private static String createPolicy(String table, Policy policy, boolean permissive) {
    return "CREATE POLICY %s ON %s AS %s FOR %s TO %s%s%s"
        .formatted(
            Quoting.name(policy.name()),
            table,
            permissive ? "PERMISSIVE" : "RESTRICTIVE",
            policy.command(),
            policy.roles().stream().map(Quoting::name).collect(joining(", ")),
            policy.using().isEmpty() ? "" : " USING (" + policy.using() + ")",
            policy.check().isEmpty() ? "" : " WITH CHECK (" + policy.check() + ")");
  }
}
