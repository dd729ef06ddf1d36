package org.geoquilt.metadata.label;

import java.util.List;
import org.geoquilt.metadata.audit.AuditEvent;

/**
 * What a load asks the catalog to check and to record when it commits.
 *
 * @param label null if there is none. The commit fails with 23G01 if the label has committed
 * @param recordsLabel false for a transaction that only changes definitions, which leaves the label
 *     to the load that follows it
 * @param digest any text that the client wants to be stored with the label, or null
 * @param tables the lasting ids of the tables whose rows it changes
 * @param audit the records of {@code system.audit} that commit with it
 */
public record LoadRequest(
    String label,
    boolean recordsLabel,
    String user,
    String digest,
    List<Long> tables,
    long rows,
    List<AuditEvent> audit) {
  public static final LoadRequest UNLABELLED = of(null);

  /** Returns the request of a load that belongs to no user. The label may be null. */
  public static LoadRequest of(String label) {
    return new LoadRequest(label, true, null, null, List.of(), 0, List.of());
  }

  public LoadRequest withTables(List<Long> ids) {
    return new LoadRequest(label, recordsLabel, user, digest, ids, rows, audit);
  }

  public LoadRequest withRows(long count) {
    return new LoadRequest(label, recordsLabel, user, digest, tables, count, audit);
  }

  public LoadRequest withAudit(List<AuditEvent> events) {
    return new LoadRequest(label, recordsLabel, user, digest, tables, rows, events);
  }
}
