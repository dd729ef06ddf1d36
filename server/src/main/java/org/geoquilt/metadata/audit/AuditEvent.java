package org.geoquilt.metadata.audit;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.ProtectionMessages;

/**
 * One record of {@code system.audit}. It may stand for several alike that happened within an hour.
 *
 * @param user who had logged in
 * @param role as whom that user acted
 * @param object the name of a schema, relation or role, or empty
 */
public record AuditEvent(
    Kind kind,
    String user,
    String role,
    String action,
    String object,
    String detail,
    Instant first,
    Instant last,
    long times) {
  private static final int MAX_DETAIL = 1000;

  /**
   * What a record is about. Each kind has its own room, so that no flood of one displaces another.
   */
  public enum Kind {
    LOGIN,
    SCHEMA,
    RIGHTS,
    DATA,
    READ
  }

  /** Returns the record of something that happens now. A long detail is cut. */
  public static AuditEvent of(
      Kind kind, String user, String role, String action, String object, String detail) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MICROS);
    return new AuditEvent(
        kind, user, role, action, object, Ascii.truncate(detail, MAX_DETAIL, "..."), now, now, 1);
  }

  /**
   * Merges the logins, writes and reads that are alike and of one hour. Other records stay apart.
   */
  static List<AuditEvent> fold(List<AuditEvent> events) {
    Map<Object, AuditEvent> folded = new LinkedHashMap<>();
    events.forEach(event -> folded.merge(event.foldingKey(), event, AuditEvent::plus));
    return List.copyOf(folded.values());
  }

  Object foldingKey() {
    return kind == Kind.SCHEMA || kind == Kind.RIGHTS
        ? new Object()
        : List.of(kind, user, role, action, object, detail, first.truncatedTo(ChronoUnit.HOURS));
  }

  AuditEvent plus(AuditEvent other) {
    return new AuditEvent(
        kind,
        user,
        role,
        action,
        object,
        detail,
        Comparators.min(first, other.first),
        Comparators.max(last, other.last),
        times + other.times);
  }

  /** Returns what is left of it where there is no room to name its object. */
  AuditEvent abridged() {
    return new AuditEvent(kind, user, role, action, "", "and others", first, last, times);
  }

  /** Returns one record for several of one action, which keeps only the names of their objects. */
  static AuditEvent listing(List<AuditEvent> alike) {
    AuditEvent all = alike.stream().reduce(AuditEvent::plus).orElseThrow();
    String objects =
        alike.stream().map(AuditEvent::object).distinct().collect(Collectors.joining(", "));
    return new AuditEvent(
        all.kind, all.user, all.role, all.action, "", objects, all.first, all.last, all.times);
  }

  int bytes() {
    return message().getSerializedSize();
  }

  CatalogProto.AuditPage.Event message() {
    return CatalogProto.AuditPage.Event.newBuilder()
        .setKind(storedKind(kind))
        .setUser(user)
        .setRole(role)
        .setAction(action)
        .setObject(object)
        .setDetail(detail)
        .setFirst(ChronoUnit.MICROS.between(Instant.EPOCH, first))
        .setLast(ChronoUnit.MICROS.between(Instant.EPOCH, last))
        .setTimes(times)
        .build();
  }

  private static CatalogProto.AuditPage.Kind storedKind(Kind kind) {
    return switch (kind) {
      case LOGIN -> CatalogProto.AuditPage.Kind.KIND_LOGIN;
      case SCHEMA -> CatalogProto.AuditPage.Kind.KIND_SCHEMA;
      case RIGHTS -> CatalogProto.AuditPage.Kind.KIND_RIGHTS;
      case DATA -> CatalogProto.AuditPage.Kind.KIND_DATA;
      case READ -> CatalogProto.AuditPage.Kind.KIND_READ;
    };
  }

  static AuditEvent of(CatalogProto.AuditPage.Event stored) {
    return new AuditEvent(
        ProtectionMessages.constant(Kind.values(), AuditEvent::storedKind, stored.getKind()),
        stored.getUser(),
        stored.getRole(),
        stored.getAction(),
        stored.getObject(),
        stored.getDetail(),
        Instant.EPOCH.plus(stored.getFirst(), ChronoUnit.MICROS),
        Instant.EPOCH.plus(stored.getLast(), ChronoUnit.MICROS),
        stored.getTimes());
  }
}
