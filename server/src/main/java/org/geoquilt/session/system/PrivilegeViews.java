package org.geoquilt.session.system;

import static java.util.stream.Collectors.joining;
import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.DefaultGrant;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.planner.RowSecurity;
import org.geoquilt.sql.tree.TableName;

/** The catalogs that list grants and policies, and the columns by which the others show them. */
record PrivilegeViews(SystemCatalog database) {
  private static final String OF_TABLE =
      "grantor name, grantee name, table_catalog name, table_schema name, table_name name, ";

  List<SystemView> views() {
    String ofTables =
        OF_TABLE + "privilege_type varchar, is_grantable varchar, with_hierarchy varchar";
    String ofColumns = OF_TABLE + "column_name name, privilege_type varchar, is_grantable varchar";
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_policy",
            "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, polqual text, polwithcheck text",
            () -> CatalogOids.numbered(CatalogOids.POLICY, policies(this::pgPolicy))),
        new SystemView(
            "pg_catalog",
            "pg_policies",
            "schemaname name, tablename name, policyname name, permissive text, roles _text, cmd text, qual text, with_check text",
            () -> policies(this::pgPolicies)),
        new SystemView(
            "pg_catalog",
            "pg_default_acl",
            "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _text",
            () ->
                CatalogOids.numbered(
                    CatalogOids.DEFAULT_ACL,
                    database.namespace().schemas().stream().flatMap(this::defaults))),
        new SystemView(
            "information_schema", "table_privileges", ofTables, () -> tablePrivileges(true)),
        new SystemView(
            "information_schema", "role_table_grants", ofTables, () -> tablePrivileges(false)),
        new SystemView(
            "information_schema", "column_privileges", ofColumns, () -> columnPrivileges(true)),
        new SystemView(
            "information_schema", "role_column_grants", ofColumns, () -> columnPrivileges(false)));
  }

  /** Returns the OID of the role that owns the schema or relation with this OID. */
  int owner(long oid) {
    return database
        .object(oid)
        .map(object -> database.roleViews().oid(object.owningRole()))
        .orElse(RoleViews.FIRST_OID);
  }

  boolean has(long oid, Protection.Option option) {
    return database
        .object(oid)
        .filter(object -> object instanceof Table && object.protection().has(option))
        .isPresent();
  }

  /** Returns the value of {@code reloptions}. */
  List<String> options(long oid) {
    List<String> options =
        Stream.of(
                Protection.Option.SECURITY_BARRIER,
                Protection.Option.SECURITY_INVOKER,
                Protection.Option.AUDIT_READS)
            .filter(option -> has(oid, option))
            .map(option -> Ascii.toLowerCase(option.name()) + "=true")
            .toList();
    return options.isEmpty() ? null : options;
  }

  /** Returns the value of {@code relacl} or {@code nspacl}, which is null if nothing is granted. */
  List<String> acl(long oid) {
    return database
        .object(oid)
        .filter(object -> !(object instanceof Index))
        .filter(
            object ->
                !object.protection().waived().isEmpty()
                    || object.protection().grants().stream()
                        .anyMatch(grant -> grant.column() == Grant.WHOLE))
        .map(
            object ->
                items(
                    withOwners(object).filter(grant -> grant.column() == Grant.WHOLE),
                    object.owningRole()))
        .orElse(null);
  }

  /** Returns the value of {@code acldefault}: what the owner has where nothing is granted. */
  static List<String> defaultAcl(ObjectClass objects, String owner) {
    Stream<Grant> toAll =
        objects == ObjectClass.FUNCTION ? Stream.of(UserFunction.PUBLIC_EXECUTE) : Stream.empty();
    return items(Stream.concat(toAll, ofOwner(objects)), owner);
  }

  static List<String> ownersAcl(CatalogObject object) {
    return items(ofOwner(ObjectClass.of(object)), object.owningRole());
  }

  private static Stream<Grant> ofOwner(ObjectClass objects) {
    return objects.privileges().stream()
        .map(privilege -> new Grant(Grant.OWNER, Grant.OWNER, privilege, Grant.WHOLE, false));
  }

  /** Returns the value of {@code attacl}. */
  List<String> acl(PgRelation.Attribute attribute) {
    if (!attribute.relation().columnNumbers().ids().contains(attribute.number())
        || !(database.object(attribute.relation().oid()).orElse(null) instanceof Table table)) {
      return null;
    }
    int id = table.columnId(attribute.column().name());
    List<String> items =
        items(
            table.protection().grants().stream().filter(grant -> grant.column() == id),
            table.owningRole());
    return items.isEmpty() ? null : items;
  }

  /** Returns the privileges that the owner has by itself, and then the object's grants. */
  private static Stream<Grant> withOwners(CatalogObject object) {
    return Stream.concat(
        ofOwner(ObjectClass.of(object))
            .filter(grant -> !object.protection().waived().contains(grant.privilege())),
        object.protection().grants().stream());
  }

  /** Writes grants as PostgreSQL writes an {@code aclitem}, such as {@code ann=ar/bob}. */
  private static List<String> items(Stream<Grant> grants, String owner) {
    UnaryOperator<String> written =
        role ->
            role.equals(Grant.PUBLIC)
                ? ""
                : Quoting.nameIfNeeded(role.equals(Grant.OWNER) ? owner : role);
    return grants
        .collect(
            Collectors.groupingBy(
                grant -> List.of(grant.grantee(), grant.grantor()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(
            alike ->
                alike.stream()
                    .sorted(Comparator.comparing(Grant::privilege))
                    .map(grant -> grant.privilege().letter() + (grant.grantable() ? "*" : ""))
                    .collect(
                        joining(
                            "",
                            written.apply(alike.getFirst().grantee()) + "=",
                            "/" + written.apply(alike.getFirst().grantor()))))
        .toList();
  }

  private Stream<Object[]> defaults(Schema schema) {
    return schema.protection().defaults().stream()
        .collect(
            Collectors.groupingBy(
                each -> List.of(each.creator(), each.objects(), each.everywhere()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(
            alike -> {
              DefaultGrant first = alike.getFirst();
              return row(
                  database.roleViews().oid(first.creator()),
                  first.everywhere() ? 0 : database.oidOfSchema(schema.name()),
                  switch (first.objects()) {
                    case TABLE -> "r";
                    case SEQUENCE -> "S";
                    case SCHEMA -> "n";
                    case FUNCTION -> "f";
                  },
                  items(
                      Stream.concat(
                          ofOwner(first.objects()).filter(_ -> first.everywhere()),
                          alike.stream().map(DefaultGrant::grant)),
                      first.creator()));
            });
  }

  private Stream<Table> tables() {
    return database.tables().stream().map(database::stored);
  }

  private Stream<Object[]> policies(BiFunction<Table, Policy, Object[]> row) {
    return tables()
        .flatMap(
            table ->
                table.protection().policies().stream()
                    .map(
                        policy ->
                            row.apply(
                                table,
                                policy.mapConditions(text -> condition(table, policy, text)))));
  }

  private String condition(Table table, Policy policy, String stored) {
    // Release 0.3 could drop what a policy reads, and the owner must be able to find that policy.
    if (!RowSecurity.fits(policy, table, database.namespace())) {
      return PolicyColumns.named(stored, table);
    }
    String text = RowSecurity.currentText(policy, stored, table, database.namespace());
    return database.qualifiesNames()
        ? database
            .portable()
            .ofExpression(text, new TableName(database.schemaOf(table), table.name()))
        : text;
  }

  private Object[] pgPolicy(Table table, Policy policy) {
    String command =
        policy.command() == Policy.Command.ALL
            ? "*"
            : String.valueOf(Privilege.valueOf(policy.command().name()).letter());
    return row(
        policy.name(),
        Oids.shown(table.oid()),
        command,
        policy.permissive(),
        policy.roles().stream().map(role -> (long) database.roleViews().oid(role)).toList(),
        Strings.emptyToNull(policy.using()),
        Strings.emptyToNull(policy.check()));
  }

  private Object[] pgPolicies(Table table, Policy policy) {
    return row(
        database.schemaOf(table),
        table.name(),
        policy.name(),
        policy.permissive() ? "PERMISSIVE" : "RESTRICTIVE",
        policy.roles(),
        policy.command().name(),
        Strings.emptyToNull(policy.using()),
        Strings.emptyToNull(policy.check()));
  }

  /** Returns the grants that the statement's role has made or received, with the owner's name. */
  private Stream<Grant> ownGrants(Table table, boolean withPublic) {
    Authority authority = database.authority();
    UnaryOperator<String> named = role -> role.equals(Grant.OWNER) ? table.owningRole() : role;
    return withOwners(table)
        .filter(
            grant ->
                authority.hasPrivilegesOf(named.apply(grant.grantor()))
                    || (grant.grantee().equals(Grant.PUBLIC)
                        ? withPublic
                        : authority.hasPrivilegesOf(named.apply(grant.grantee()))))
        .map(
            grant ->
                new Grant(
                    grant.grantee().equals(Grant.PUBLIC) ? "PUBLIC" : named.apply(grant.grantee()),
                    named.apply(grant.grantor()),
                    grant.privilege(),
                    grant.column(),
                    grant.grantable() || grant.grantee().equals(Grant.OWNER)));
  }

  private Stream<Object[]> tablePrivileges(boolean withPublic) {
    return tables()
        .flatMap(
            table ->
                ownGrants(table, withPublic)
                    .filter(grant -> grant.column() == Grant.WHOLE)
                    .map(
                        grant ->
                            row(
                                grant.grantor(),
                                grant.grantee(),
                                database.name(),
                                database.schemaOf(table),
                                table.name(),
                                grant.privilege().name(),
                                yesOrNo(grant.grantable()),
                                yesOrNo(grant.privilege() == Privilege.SELECT))));
  }

  private Stream<Object[]> columnPrivileges(boolean withPublic) {
    return tables()
        .flatMap(
            table ->
                ownGrants(table, withPublic)
                    .filter(grant -> Privilege.OF_COLUMNS.contains(grant.privilege()))
                    .flatMap(
                        grant ->
                            (grant.column() == Grant.WHOLE
                                    ? table.columns().stream()
                                    : table.column(grant.column()).stream())
                                .map(
                                    column ->
                                        List.<Object>of(
                                            grant.grantor(),
                                            grant.grantee(),
                                            database.name(),
                                            database.schemaOf(table),
                                            table.name(),
                                            column.name(),
                                            grant.privilege().name(),
                                            yesOrNo(grant.grantable())))))
        .distinct()
        .map(List::toArray);
  }

  private static String yesOrNo(boolean truth) {
    return truth ? "YES" : "NO";
  }
}
