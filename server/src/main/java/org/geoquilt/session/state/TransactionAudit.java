package org.geoquilt.session.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.sql.tree.TableName;

/** The audit records that a transaction commits together with its changes. */
public final class TransactionAudit {
  private final AccessControl access;
  private final List<AuditEvent> events = new ArrayList<>();

  /** The role, command and table of each change of rows that has a record already. */
  private final Set<List<String>> written = new HashSet<>();

  private String command = "";

  TransactionAudit(AccessControl access) {
    this.access = access;
  }

  /** Says which command makes the changes that follow. */
  void begin(String tag) {
    command = tag;
  }

  void noteRowsOf(TableName table) {
    if (written.add(List.of(access.role(), command, table.toString()))) {
      add(AuditEvent.Kind.DATA, command, table.toString(), "");
    }
  }

  /** Records reads for which no query ran, as when system.append moves a table's rows. */
  public void noteReads(List<Long> relations, Namespace namespace) {
    relations.stream()
        .flatMap(oid -> namespace.relation(oid).stream())
        .map(read -> new TableName(namespace.schemaOf(read).name(), read.name()))
        .forEach(name -> add(AuditEvent.Kind.READ, command, name.toString(), ""));
  }

  public void add(AuditEvent.Kind kind, String action, String object, String detail) {
    events.add(access.event(kind, action, object, detail));
  }

  /** Returns what forgets all later records. */
  Runnable savepoint() {
    int count = events.size();
    return () -> {
      List<AuditEvent> later = events.subList(count, events.size());
      later.forEach(event -> written.remove(List.of(event.role(), event.action(), event.object())));
      later.clear();
    };
  }

  List<AuditEvent> events() {
    return List.copyOf(events);
  }
}
