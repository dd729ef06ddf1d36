package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Strings;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Role;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.metadata.audit.AuditLog;
import org.geoquilt.session.access.AccessControl;

/** The table {@code system.audit}, which only administrators may read. */
public record AuditView(AuditLog log, AccessControl access) {
  public static final int COLUMNS = 9;
  private static final int LONGEST_FIELD = 10_000;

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

  /** Reads a row of the table from its texts. An empty text stands for NULL. */
  public static AuditEvent parse(List<String> fields) {
    Optional<AuditEvent.Kind> kind =
        Enums.getIfPresent(AuditEvent.Kind.class, Ascii.toUpperCase(fields.get(3))).toJavaUtil();
    if (kind.isEmpty() || fields.stream().anyMatch(field -> field.length() > LONGEST_FIELD)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a restored audit record has an unknown kind, or too long a field");
    }
    return new AuditEvent(
        kind.get(),
        fields.get(4),
        fields.get(5),
        fields.get(6),
        fields.get(7),
        fields.get(8),
        instant(fields.get(0)),
        instant(fields.get(1)),
        (Long) TextFormat.parse(Type.BIGINT, fields.get(2)));
  }

  private static Instant instant(String text) {
    return Instant.EPOCH.plus((Long) TextFormat.parse(Type.TIMESTAMPTZ, text), ChronoUnit.MICROS);
  }
}
