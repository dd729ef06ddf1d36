package org.geoquilt.metadata;

import java.util.List;
import java.util.Optional;

/**
 * Rollback detection: which catalog this is, and how far it has come. Nodes remember it, to notice
 * a catalog that was replaced or went back.
 *
 * @param cluster its identity, in which a {@linkplain CatalogClone clone} differs from its original
 * @param recoveries how often an operator has accepted that it may have gone back
 * @param starts the latest starts of any coordinator, in order, and never none
 */
public record Lineage(String cluster, int recoveries, long version, List<Start> starts) {
  /**
   * A catalog goes back only when its coordinators start from old disks, and each notes its start
   * before it does anything else. That gives it away even after it has passed its old version
   * again.
   *
   * @param token random, since two histories number their starts alike
   * @param version of the catalog at that moment
   */
  public record Start(long number, long token, long version) {
    static final Start CREATION = new Start(0, 0, 0);
  }

  /** What an operator can do about a catalog that went back. */
  public static final String REMEDY =
      "Restore the coordinators' newest directories, or accept the loss with"
          + " `coordinator --force-recover`";

  public Lineage {
    starts = List.copyOf(starts);
  }

  /** Why a node that has seen the earlier one must not work with this one, if it must not. */
  public Optional<String> conflictWith(Lineage earlier) {
    if (isCloneOf(earlier)) {
      return Optional.of(
          "these coordinators run a clone of this node's cluster. If this directory was copied for"
              + " the clone, start it once with --clone; otherwise give it its own coordinators");
    }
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
    if (recoveries == earlier.recoveries && !continues(earlier)) {
      return Optional.of(
          "the catalog went back to before version %d, and has been written since. %s"
              .formatted(earlier.version, REMEDY));
    }
    return Optional.empty();
  }

  public boolean isClone() {
    return CatalogClone.isClone(cluster);
  }

  /** Whether this is a clone, and the other is its original or another of that one's clones. */
  public boolean isCloneOf(Lineage other) {
    return isClone()
        && !cluster.equals(other.cluster)
        && CatalogClone.family(cluster).equals(CatalogClone.family(other.cluster));
  }

  private boolean continues(Lineage earlier) {
    Start known = earlier.starts.getLast();
    return starts.getLast().number >= known.number
        && starts.stream()
            .filter(start -> start.number >= known.number)
            .allMatch(
                start ->
                    start.number == known.number
                        ? start.equals(known)
                        : start.version >= earlier.version);
  }
}
