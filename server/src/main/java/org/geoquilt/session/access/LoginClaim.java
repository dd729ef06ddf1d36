package org.geoquilt.session.access;

import java.net.InetAddress;
import java.time.Duration;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.security.User;

/**
 * The user against whom a login is checked. A gateway that is cut off goes by its copy of the
 * users, so that an operator can still look at it; no table can be read there.
 *
 * @param current whether the copy has every change that ended before the login began
 */
public record LoginClaim(String name, User user, boolean current) {
  /** A login goes on without its record after so long, since an operator must get in to help. */
  private static final Duration AUDIT_WAIT = Duration.ofSeconds(2);

  public static LoginClaim of(Catalog catalog, String name) {
    boolean current = catalog.users().refreshIfPossible();
    return new LoginClaim(name, catalog.users().known().claimedBy(name), current);
  }

  /**
   * The answer if the password is not proved. It is the same for every name and every cause. An old
   * copy may lack a new user or password, so it cannot say that the password is wrong.
   */
  public SqlException refusal() {
    return current
        ? new SqlException(
            SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + name + "\"")
        : new SqlException(
            SqlState.UNAVAILABLE,
            "the password of user \""
                + name
                + "\" cannot be checked: the catalog cannot be reached",
            "Try another gateway.",
            null);
  }

  /**
   * Records the attempt. A name that is no user's is left out, since it may be a mistyped password.
   */
  public void audit(Catalog catalog, InetAddress from, boolean proved) {
    String known = catalog.users().roles().exists(name) ? name : "";
    catalog
        .audit()
        .record(
            AuditEvent.of(
                AuditEvent.Kind.LOGIN,
                known,
                known,
                proved ? "LOGIN" : "FAILED LOGIN",
                "",
                from.getHostAddress()),
            current ? AUDIT_WAIT : Duration.ZERO);
  }
}
