package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.User;

/** The users and their roles, as psql's {@code \du} reads them. They show no verifier. */
record RoleViews(Accounts accounts) {
  /** The first user's, which is also given as the owner of every object. */
  private static final int FIRST_OID = 10;

  List<SystemView> views() {
    return List.of(
        new SystemView(
            "pg_catalog",
            "pg_roles",
            """
            oid oid, rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f,
            rolcreatedb bool=f, rolcanlogin bool, rolreplication bool=f, rolconnlimit int4,
            rolpassword text=********, rolvaliduntil timestamptz=null, rolbypassrls bool=f,
            rolconfig _text
            """,
            () ->
                Stream.concat(
                    accounts.users().stream().map(this::user),
                    Stream.of(Role.values()).map(this::role))),
        new SystemView(
            "pg_catalog",
            "pg_user",
            """
            usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f,
            usebypassrls bool=f, passwd text=********, valuntil timestamptz=null, useconfig _text
            """,
            () ->
                accounts.users().stream()
                    .filter(User::mayLogIn)
                    .map(
                        user ->
                            row(
                                user.name(),
                                oid(user),
                                user.holds(Role.ADMINISTRATOR),
                                configuration(user.name())))),
        new SystemView(
            "pg_catalog",
            "pg_db_role_setting",
            "setdatabase oid=0, setrole oid, setconfig _text",
            () -> accounts.settings().byRole().keySet().stream().map(this::settings)),
        new SystemView(
            "pg_catalog",
            "pg_auth_members",
            "roleid oid, member oid, grantor oid=10, admin_option bool=f",
            () ->
                accounts.users().stream()
                    .flatMap(
                        user -> user.roles().stream().map(role -> row(oid(role), oid(user))))));
  }

  private Object[] user(User user) {
    return row(
        oid(user),
        user.name(),
        user.holds(Role.ADMINISTRATOR),
        user.mayLogIn(),
        user.connectionLimit(),
        configuration(user.name()));
  }

  private Object[] role(Role role) {
    return row(
        oid(role), role.sqlName(), false, false, User.NO_LIMIT, configuration(role.sqlName()));
  }

  private Object[] settings(String role) {
    int oid =
        Role.named(role).map(this::oid).or(() -> accounts.find(role).map(this::oid)).orElse(0);
    return row(oid, configuration(role));
  }

  private List<String> configuration(String role) {
    List<String> all =
        accounts.settings().of(role).entrySet().stream()
            .map(each -> each.getKey() + "=" + each.getValue())
            .toList();
    return all.isEmpty() ? null : all;
  }

  int oid(User user) {
    return FIRST_OID + accounts.users().indexOf(user);
  }

  private int oid(Role role) {
    return FIRST_OID + accounts.users().size() + List.of(Role.values()).indexOf(role);
  }
}
