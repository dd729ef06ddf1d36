package org.geoquilt.catalog;

import java.util.Optional;

/**
 * Which catalog this is, and how far it has come. Nodes remember it, to notice a catalog that was
 * replaced or went back.
 *
 * @param recoveries how often an operator has accepted that it may have gone back
 */
public record Lineage(String cluster, int recoveries, long version) {
  /** What an operator can do about a catalog that went back. */
  public static final String REMEDY =
      "Restore the coordinators' newest directories, or accept the loss with"
          + " `coordinator --force-recover`";

  /** Why a node that has seen the earlier one must not work with this one, if it must not. */
  public Optional<String> conflictWith(Lineage earlier) {
    if (!cluster.equals(earlier.cluster)) {
      return Optional.of(
          "this node's directory belongs to another cluster. Restore the coordinators'"
              + " directories, or delete this one to join empty");
    }
    if (recoveries < earlier.recoveries
        || (recoveries == earlier.recoveries && version < earlier.version)) {
      return Optional.of(
          "the catalog went back from version %d to %d. %s"
              .formatted(earlier.version, version, REMEDY));
    }
    return Optional.empty();
  }
}
