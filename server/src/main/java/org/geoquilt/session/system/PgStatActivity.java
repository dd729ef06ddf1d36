package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.net.HostAndPort;
import java.util.Arrays;
import org.geoquilt.catalog.Role;
import org.geoquilt.security.Accounts;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.activity.BackendStatus;
import org.geoquilt.session.state.GatewayServices;

/**
 * The sessions of all gateways. Of other users', only an administrator sees more than who they are.
 */
public record PgStatActivity(GatewayServices services, AccessControl access) {
  /** Positions in a row, among the columns that are not constant. */
  private static final int FIRST_PRIVATE = 5;

  private static final int QUERY = 14;

  public SystemView view() {
    return new SystemView(
        "pg_catalog",
        "pg_stat_activity",
        """
        datid oid=5, datname name, pid int4, leader_pid int4=null, usesysid oid, usename name,
        application_name text, client_addr text, client_hostname text=null, client_port int4,
        backend_start timestamptz, xact_start timestamptz, query_start timestamptz,
        state_change timestamptz, wait_event_type text, wait_event text, state text,
        backend_xid int8=null, backend_xmin int8=null, query_id int8=null, query text,
        backend_type text, gateway text
        """,
        () -> services.backends().all().sessions().stream().map(this::backend));
  }

  private Object[] backend(BackendStatus backend) {
    BackendStatus.Work work = backend.work();
    HostAndPort client = HostAndPort.fromString(backend.address());
    boolean waits = work.state().startsWith("idle");
    Accounts accounts = services.catalog().users().known();
    Object[] row =
        row(
            backend.database(),
            backend.pid(),
            accounts.find(backend.user()).map(new RoleViews(() -> accounts)::oid).orElse(null),
            backend.user(),
            work.applicationName(),
            client.getHost(),
            client.getPort(),
            backend.started(),
            time(work.transactionStarted()),
            time(work.queryStarted()),
            work.changed(),
            waits ? "Client" : backend.waitsForLock() ? "Lock" : null,
            waits ? "ClientRead" : backend.waitsForLock() ? "transactionid" : null,
            work.state(),
            work.query(),
            "client backend",
            backend.gateway());
    if (!backend.user().equals(access.name()) && !access.holds(Role.ADMINISTRATOR)) {
      Arrays.fill(row, FIRST_PRIVATE, row.length, null);
      row[QUERY] = "<insufficient privilege>";
    }
    return row;
  }

  private static Long time(long micros) {
    return micros == 0 ? null : micros;
  }
}
