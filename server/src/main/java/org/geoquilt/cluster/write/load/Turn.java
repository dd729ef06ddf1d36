package org.geoquilt.cluster.write.load;

import java.util.Set;

/**
 * A request for a place in the committer's order, by a load that has replicated its own parts. A
 * turn only keeps others from outdating that load's work. The catalog's compare-and-set decides, so
 * a turn that ends early, or that two committers give at once, costs only another attempt.
 *
 * @param id is random. A second request under the same id moves the turn on to its next stage
 * @param allowedNanos how long the stage may hold others up, once it is granted
 */
public record Turn(long id, Stage stage, Scope scope, long allowedNanos) {
  public enum Stage {
    /** The load searches its tables for conflicts. Nobody may write what would outdate that. */
    SEARCH,
    /** The load makes its transaction in the catalog. Nobody else may commit. */
    COMMIT
  }

  /**
   * The tables that a load is concerned with, by their ids.
   *
   * @param tables all that it changes or relies on
   * @param rowsOf those where it must search again if others delete rows
   * @param keysOf those where it must search again if others add rows
   */
  public record Scope(Set<Long> tables, Set<Long> rowsOf, Set<Long> keysOf) {
    public static final Scope NONE = new Scope(Set.of(), Set.of(), Set.of());
  }

  /** Whether this load's commit might outdate the search of the turn's holder. */
  public boolean isDisturbedBy(SmallLoad load) {
    return load.edits().stream()
        .anyMatch(
            edit ->
                (!edit.deleted().isEmpty() && scope.rowsOf().contains(edit.table().id()))
                    || (!edit.added().isEmpty() && scope.keysOf().contains(edit.table().id())));
  }
}
