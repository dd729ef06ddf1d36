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
            rolcreatedb bool=f, rolcanlogin bool, rolreplication bool=f, rolconnlimit int4=-1,
            rolpassword text=********, rolvaliduntil timestamptz=null, rolbypassrls bool=f
            """,
            () ->
                Stream.concat(
                    accounts.users().stream().map(this::user),
                    Stream.of(Role.values()).map(this::role))),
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
    return row(oid(user), user.name(), user.holds(Role.ADMINISTRATOR), user.mayLogIn());
  }

  private Object[] role(Role role) {
    return row(oid(role), role.sqlName(), false, false);
  }

  private int oid(User user) {
    return FIRST_OID + accounts.users().indexOf(user);
  }

  private int oid(Role role) {
    return FIRST_OID + accounts.users().size() + List.of(Role.values()).indexOf(role);
  }
}
