package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.metadata.AuditLog;
import org.geoquilt.session.access.AccessControl;

/** The table {@code system.audit}, which only administrators may read. */
public record AuditView(AuditLog log, AccessControl access) {
  public SystemView view() {
    return new SystemView(
        "system",
        "audit",
        "first_at timestamptz, last_at timestamptz, times int8, kind text, user_name text, role_name text, action text, object text, detail text",
        this::rows);
  }

  private Stream<Object[]> rows() {
    access.require(Optional.of(Role.ADMINISTRATOR));
    return log.all().stream()
        .map(
            event ->
                row(
                    micros(event.first()),
                    micros(event.last()),
                    event.times(),
                    Ascii.toLowerCase(event.kind().name()),
                    Strings.emptyToNull(event.user()),
                    Strings.emptyToNull(event.role()),
                    event.action(),
                    Strings.emptyToNull(event.object()),
                    Strings.emptyToNull(event.detail())));
  }

  static long micros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }
}
