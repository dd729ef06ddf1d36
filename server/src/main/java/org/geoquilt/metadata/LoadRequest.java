package org.geoquilt.metadata;

import java.util.Optional;
import java.util.Set;

/**
 * What a load asks the catalog to remember it by.
 *
 * @param label null if it was given none
 * @param tableIds the first ids of the tables that it writes to and leaves, and the ids of those
 *     that {@code system.append} takes rows from
 */
public record LoadRequest(String label, LoadSignature signature, Set<Long> tableIds, long rows) {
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
