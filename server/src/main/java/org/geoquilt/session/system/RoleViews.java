package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.User;

/** The users and their roles, as psql's {@code \du} reads them. They show no verifier. */
record RoleViews(Supplier<Accounts> known) {
  /** The first user's, which is also given as the owner of all that is built in. */
  static final int FIRST_OID = 10;

  private Accounts accounts() {
    return known.get();
  }

  List<SystemView> views() {
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_roles",
            """
            oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool=f,
            rolcreatedb bool=f, rolcanlogin bool, rolreplication bool=f, rolconnlimit int4,
            rolpassword text=********, rolvaliduntil timestamptz=null, rolbypassrls bool,
            rolconfig _text
            """,
            () ->
                Stream.concat(
                    accounts().users().stream().map(this::user),
                    Stream.of(Role.values()).map(this::role))),
        new SystemView(
            "pg_catalog",
            "pg_user",
            """
            usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f,
            usebypassrls bool, passwd text=********, valuntil timestamptz=null, useconfig _text
            """,
            () ->
                accounts().users().stream()
                    .filter(User::mayLogIn)
                    .map(
                        user ->
                            row(
                                user.name(),
                                oid(user),
                                user.holds(Role.ADMINISTRATOR),
                                user.inheritance().bypassesRowSecurity(),
                                configuration(user.name())))),
        new SystemView(
            "pg_catalog",
            "pg_db_role_setting",
            "setdatabase oid=0, setrole oid, setconfig _text",
            () -> accounts().settings().byRole().keySet().stream().map(this::settings)),
        new SystemView(
            "pg_catalog",
            "pg_auth_members",
            "roleid oid, member oid, grantor oid=10, admin_option bool=f",
            () ->
                accounts().users().stream()
                    .flatMap(
                        user ->
                            user.memberships().stream().map(role -> row(oid(role), oid(user))))));
  }

  private Object[] user(User user) {
    return row(
        oid(user),
        user.name(),
        user.holds(Role.ADMINISTRATOR),
        user.inheritance().inherits(),
        user.mayLogIn(),
        user.connectionLimit(),
        user.inheritance().bypassesRowSecurity(),
        configuration(user.name()));
  }

  private Object[] role(Role role) {
    return row(
        oid(role),
        role.sqlName(),
        false,
        true,
        false,
        User.NO_LIMIT,
        false,
        configuration(role.sqlName()));
  }

  private Object[] settings(String role) {
    return row(oid(role), configuration(role));
  }

  /** Returns the name of each role by its OID. */
  Map<Long, String> names() {
    Map<Long, String> names = new LinkedHashMap<>();
    Stream.concat(
            accounts().users().stream().map(User::name),
            Stream.of(Role.values()).map(Role::sqlName))
        .forEach(name -> names.put((long) FIRST_OID + names.size(), name));
    return names;
  }

  private List<String> configuration(String role) {
    List<String> all =
        accounts().settings().of(role).entrySet().stream()
            .map(each -> each.getKey() + "=" + each.getValue())
            .toList();
    return all.isEmpty() ? null : all;
  }

  /** Returns 0 for PUBLIC, and for any other name that no role has. */
  int oid(String role) {
    return Role.named(role).map(this::oid).or(() -> accounts().find(role).map(this::oid)).orElse(0);
  }

  int oid(User user) {
    return FIRST_OID + accounts().users().indexOf(user);
  }

  private int oid(Role role) {
    return FIRST_OID + accounts().users().size() + List.of(Role.values()).indexOf(role);
  }
}
