package org.geoquilt.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * What became of a load. One that was aborted leaves no record.
 *
 * @param id of its lease
 * @param label null if it was given none
 * @param version the first that shows it; 0 while it runs
 * @param signature absent while it runs, without a label, and if release 0.1 committed it
 * @param tableIds as in {@link LoadRequest}; none without a signature. If that has no script, the
 *     ids of the tables that it added rows to, or took them from
 * @param tablesState as in {@link LoadRequest}
 * @param rowsLeft as in {@link LoadRequest}
 */
public record LoadRecord(
    long id,
    String label,
    State state,
    long version,
    long rows,
    Optional<LoadSignature> signature,
    Set<Long> tableIds,
    long tablesState,
    Map<Long, Long> rowsLeft) {
  public enum State {
    RUNNING,
    COMMITTED
  }

  static LoadRecord committed(long id, long version, LoadRequest request) {
    boolean labelled = request.label() != null;
    return new LoadRecord(
        id,
        request.label(),
        State.COMMITTED,
        version,
        request.rows(),
        Optional.of(request.signature().abridged()).filter(_ -> labelled),
        labelled ? request.tableIds() : Set.of(),
        labelled ? request.tablesState() : 0,
        labelled ? request.rowsLeft() : Map.of());
  }

  /**
   * A fingerprint of the tables that have these first ids. It stays while rows are added or merged,
   * and changes when any are removed, changed or copied. It is stored, and must never change.
   */
  public static long stateOf(Set<Long> firstIds, Snapshot snapshot) {
    return snapshot.tables().stream()
        .filter(table -> firstIds.contains(table.ancestry().first()))
        .mapToLong(table -> LoadSignature.hashOf(List.of(table.id() + " " + table.deletions())))
        .sum();
  }

  /** How many rows it left in the table, if that is known. */
  public Optional<Long> rowsLeftIn(Table table) {
    return Optional.ofNullable(rowsLeft.get(table.ancestry().first()));
  }

  /** Whether it says what all its statements were, and which tables they wrote to. */
  public boolean isTraced() {
    return signature.flatMap(LoadSignature::script).isPresent();
  }

  /** The error for another load under this one's label; {@code how} says how this one differs. */
  public SqlException labelIsTaken(String how) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "the label \"%s\" belongs to another load, which was committed %s".formatted(label, how),
        "Nothing was changed. Give this load a label of its own; a retry must send what the first attempt sent.",
        null);
  }
}
