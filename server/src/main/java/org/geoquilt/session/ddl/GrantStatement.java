package org.geoquilt.session.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.AccessControlList;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.DefaultGrant;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.statement.RightsChange;
import org.geoquilt.sql.tree.TableName;

/** One GRANT, REVOKE or ALTER DEFAULT PRIVILEGES, made with the rights of this authority. */
record GrantStatement(RightsEditor editor, RightsChange.Privileges change, Authority authority) {
  private static final int SHARE_OF_DEFAULTS = 4096;

  void run() {
    List<String> grantees = editor.grantees(change.grantees());
    if (change.grants() && change.grantOption() && grantees.contains(Grant.PUBLIC)) {
      throw invalid("grant options can only be granted to roles");
    }
    switch (change.targets()) {
      case RightsChange.Relations(ObjectClass objects, List<TableName> names) -> {
        for (TableName name : names) {
          if (!readsPublicList(name)) {
            Relation relation = editor.context().names().require(name);
            apply(
                objects == ObjectClass.SEQUENCE ? Sequence.require(relation) : relation, grantees);
          }
        }
      }
      case RightsChange.Schemas(List<String> names) ->
          names.forEach(name -> apply(editor.schema(name), grantees));
      case RightsChange.AllInSchemas(ObjectClass objects, List<String> schemas) -> {
        for (String name : schemas) {
          editor.context().rights().require(Privilege.USAGE, editor.schema(name));
          editor.namespace().relationsIn(editor.schema(name).oid()).stream()
              .filter(each -> !(each instanceof Index) && ObjectClass.of(each) == objects)
              .forEach(each -> apply(each, grantees));
        }
      }
      case RightsChange.FutureObjects future -> changeDefaults(future, grantees);
    }
  }

  /** Scripts for PostGIS grant SELECT on {@code geometry_columns}, which all can read here. */
  private boolean readsPublicList(TableName name) {
    NameResolver names = editor.context().names();
    return change.grants()
        && names.find(name).isEmpty()
        && names.schemaHaving(name).equals(Optional.of(Schema.PUBLIC.name()))
        && change.items().stream().allMatch(item -> item.privilege() == Privilege.SELECT);
  }

  private void apply(CatalogObject object, List<String> grantees) {
    boolean ofColumns = change.items().stream().noneMatch(item -> item.columns().isEmpty());
    if (!authority.hasAnyPrivilege(object, ofColumns ? Authority.ANY_COLUMN : Grant.WHOLE)) {
      throw Authority.denied(object);
    }
    Protection protection = object.protection();
    boolean complete = true;
    for (RightsChange.Item item : change.items()) {
      for (Privilege privilege : privileges(item, ObjectClass.of(object))) {
        for (int column : columns(item, object)) {
          Optional<String> grantor = authority.grantorOf(privilege, object, column);
          complete &= grantor.isPresent();
          for (String grantee : grantor.isPresent() ? grantees : List.<String>of()) {
            String stored = grantee.equals(object.owningRole()) ? Grant.OWNER : grantee;
            protection =
                apply(
                    protection,
                    new Grant(stored, grantor.get(), privilege, column, change.grantOption()));
          }
        }
      }
    }
    if (!complete) {
      editor.warn(
          change.grants() ? SqlState.PRIVILEGE_NOT_GRANTED : SqlState.PRIVILEGE_NOT_REVOKED,
          "not all privileges %s for \"%s\""
              .formatted(change.grants() ? "were granted" : "could be revoked", object.name()));
    } else if (editor.context().rights().authority().owns(object)) {
      editor.checkOwns(object);
    }
    editor.store(object, withoutDependents(protection));
  }

  private Protection apply(Protection protection, Grant grant) {
    if (!grant.grantee().equals(Grant.OWNER) || grant.column() != Grant.WHOLE) {
      return protection.withGrants(apply(protection.grants(), grant));
    } else if (!grant.grantor().equals(Grant.OWNER) || (!change.grants() && change.grantOption())) {
      return protection;
    }
    Set<Privilege> one = Set.of(grant.privilege());
    return protection.withWaived(
        change.grants()
            ? Sets.difference(protection.waived(), one)
            : Sets.union(protection.waived(), one));
  }

  private List<Grant> apply(List<Grant> grants, Grant grant) {
    return change.grants()
        ? AccessControlList.grant(grants, grant)
        : AccessControlList.revoke(grants, grant);
  }

  /** Takes away what was granted by means of a revoked grant option. That needs CASCADE. */
  private Protection withoutDependents(Protection protection) {
    Set<Grant> supported = Set.copyOf(AccessControlList.supported(protection.grants()));
    if (supported.size() < protection.grants().size() && !change.cascade()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "dependent privileges exist",
          "Use CASCADE to revoke them too.",
          null);
    }
    return protection.withGrants(protection.grants().stream().filter(supported::contains).toList());
  }

  private static List<Privilege> privileges(RightsChange.Item item, ObjectClass objects) {
    List<Privilege> possible =
        item.columns().isEmpty() ? objects.privileges() : Privilege.OF_COLUMNS;
    if (item.privilege() != null && !possible.contains(item.privilege())) {
      throw invalid(
          "invalid privilege type %s for %s"
              .formatted(
                  item.privilege(),
                  item.columns().isEmpty() ? Ascii.toLowerCase(objects.name()) : "column"));
    }
    return item.privilege() == null ? possible : List.of(item.privilege());
  }

  private static List<Integer> columns(RightsChange.Item item, CatalogObject object) {
    if (item.columns().isEmpty()) {
      return List.of(Grant.WHOLE);
    } else if (object instanceof Table table) {
      return item.columns().stream().map(table::columnId).toList();
    }
    throw invalid("column privileges are only valid for tables and views");
  }

  private void changeDefaults(RightsChange.FutureObjects future, List<String> grantees) {
    boolean everywhere = future.schemas().isEmpty();
    if (!everywhere && future.objects() == ObjectClass.SCHEMA) {
      throw invalid("cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    } else if (change.items().stream().anyMatch(item -> !item.columns().isEmpty())) {
      throw invalid("default privileges cannot be set for columns");
    }
    for (String written : future.creators()) {
      String creator = editor.role(written);
      editor.checkIsMemberOf(creator);
      if (!change.grants()
          && everywhere
          && future.objects() == ObjectClass.FUNCTION
          && grantees.contains(Grant.PUBLIC)) {
        throw SqlException.unsupported(
            "revoking the default EXECUTE from PUBLIC", "Revoke it on each function.");
      }
      if (!change.grants() && everywhere && grantees.contains(creator)) {
        throw SqlException.unsupported("revoking default privileges from the owner");
      }
      for (String schema : everywhere ? List.of(Schema.PUBLIC.name()) : future.schemas()) {
        changeDefaults(
            editor.schema(schema),
            future.objects(),
            grantees,
            grant -> new DefaultGrant(creator, future.objects(), everywhere, grant));
      }
    }
  }

  private void changeDefaults(
      Schema schema,
      ObjectClass objects,
      List<String> grantees,
      Function<Grant, DefaultGrant> asDefault) {
    Map<Boolean, List<DefaultGrant>> meant =
        schema.protection().defaults().stream()
            .collect(Collectors.partitioningBy(each -> each.equals(asDefault.apply(each.grant()))));
    List<Grant> grants = meant.get(true).stream().map(DefaultGrant::grant).toList();
    for (RightsChange.Item item : change.items()) {
      for (Privilege privilege : privileges(item, objects)) {
        for (String grantee : grantees) {
          grants =
              apply(
                  grants,
                  new Grant(grantee, Grant.OWNER, privilege, Grant.WHOLE, change.grantOption()));
        }
      }
    }
    List<DefaultGrant> defaults =
        Stream.concat(meant.get(false).stream(), grants.stream().map(asDefault)).toList();
    if (change.grants() && !authority.holds(Role.LOADER) && !authority.owns(schema)) {
      checkShare(schema, defaults);
    }
    editor.store(schema, schema.protection().withDefaults(defaults));
  }

  /** Anybody may store defaults with any schema, and must leave room there for others' grants. */
  private void checkShare(Schema schema, List<DefaultGrant> defaults) {
    List<DefaultGrant> own =
        defaults.stream()
            .filter(each -> editor.access().roles().canBecome(authority.name(), each.creator()))
            .toList();
    if (Protection.INITIAL.withDefaults(own).size() > SHARE_OF_DEFAULTS
        || Protection.INITIAL.withDefaults(defaults).size() > RightsEditor.MAX_SIZE / 2) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "default privileges in another's schema \"%s\" can have %d characters for one user and %d in all"
              .formatted(schema.name(), SHARE_OF_DEFAULTS, RightsEditor.MAX_SIZE / 2),
          "Grant to groups in place of single users.",
          null);
    }
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_GRANT_OPERATION, message);
  }
}
