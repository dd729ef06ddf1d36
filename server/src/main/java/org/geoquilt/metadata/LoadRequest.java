package org.geoquilt.metadata;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;

/**
 * What a load asks the catalog to remember it by.
 *
 * @param label null if it was given none
 * @param tableIds the first ids of the tables that it writes to and leaves, and the ids of those
 *     that {@code system.append} takes rows from
 * @param tablesState {@link LoadRecord#stateOf} those tables, as it leaves them; 0 if not known
 * @param rowsLeft how many rows it leaves in each of them, by its first id; none if not known
 */
public record LoadRequest(
    String label,
    LoadSignature signature,
    Set<Long> tableIds,
    long rows,
    long tablesState,
    Map<Long, Long> rowsLeft) {
  public LoadRequest(String label, LoadSignature signature, Set<Long> tableIds, long rows) {
    this(label, signature, tableIds, rows, 0, Map.of());
  }

  /** The same, for a load that leaves its tables as they are in this snapshot. */
  public LoadRequest leaving(Snapshot left) {
    Map<Long, Long> counts =
        left.tables().stream()
            .filter(table -> tableIds.contains(table.ancestry().first()))
            .collect(toUnmodifiableMap(table -> table.ancestry().first(), Table::rows, Math::max));
    return new LoadRequest(
        label, signature, tableIds, rows, LoadRecord.stateOf(tableIds, left), counts);
  }

  /**
   * Fails with 42710 unless this can be a retry of the load that has committed its label. Of
   * release 0.1's loads, only the number of rows is known.
   */
  public void requireRetryOf(LoadRecord earlier) {
    Optional<String> difference =
        earlier.signature().isPresent()
            ? signature.differenceOf(earlier.signature().get())
            : Optional.of("with " + earlier.rows() + " rows").filter(_ -> rows != earlier.rows());
    if (difference.isPresent()) {
      throw earlier.labelIsTaken(difference.get());
    }
  }
}
